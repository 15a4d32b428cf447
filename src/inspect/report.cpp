#include "inspect/report.hpp"

#include <map>

#include <algorithm>

namespace fablock::inspect {
namespace {

bool hotter(const DomainReport& one, const DomainReport& other) {
  return std::tie(one.grants_per_s, one.epoch, other.entry.index) >
         std::tie(other.grants_per_s, other.epoch, one.entry.index);
}

auto urgency(const DomainReport& domain) {
  return std::tuple(domain.damaged, domain.orphaned(), !domain.waiters.empty(),
                    domain.holder || !domain.readers.empty(), domain.dirty);
}

bool comes_first(const DomainReport& one, const DomainReport& other) {
  return urgency(one) != urgency(other) ? urgency(one) > urgency(other) : hotter(one, other);
}

}  // namespace

std::string_view DomainReport::state() const {
  if (damaged) return "damaged";
  if (orphaned()) return "orphaned";
  if (delegated) return "delegated";
  if (!readers.empty()) return "shared";
  return holder ? "held" : "free";
}

std::string_view name(Backend backend) { return backend == Backend::direct ? "direct" : "shim"; }

void summarize(Report& report) {
  std::ranges::sort(report.domains, comes_first);
  std::vector<std::size_t> holds(kMaxPeers);
  std::vector<std::size_t> waits(kMaxPeers);
  Totals& totals = report.totals;
  totals.damaged = report.catalogue_faults.size();
  for (const DomainReport& domain : report.domains) {
    if (domain.holder && !domain.orphaned()) ++holds[domain.holder->who.seat];
    for (const Party& reader : domain.readers) ++holds[reader.who.seat];
    for (const Party& waiter : domain.waiters) ++waits[waiter.who.seat];
    totals.damaged += domain.damaged ? 1 : 0;
    if (domain.entry.index == kCatalogueIndex) continue;
    totals.domains += 1;
    totals.held += domain.holder ? 1 : 0;
    if (domain.delegated) {
      ++totals.delegated;
      for (OfficeReport& office : report.offices)
        office.columns += office.map.covers(domain.entry.index) ? 1 : 0;
    }
    totals.readers += domain.readers.size();
    totals.waiters += domain.waiters.size();
    totals.dirty += domain.awaits_repair() ? 1 : 0;
    totals.row_bytes += domain.row_bytes;
    totals.allocated_bytes += domain.entry.extent.size;
    totals.grants_per_s += domain.grants_per_s;
  }
  for (PeerReport& peer : report.peers) {
    peer.holds = holds[peer.who.seat];
    peer.waits = waits[peer.who.seat];
  }
}

std::vector<const OfficeReport*> slowest_stripes(const Report& report) {
  std::vector<const OfficeReport*> offices;
  for (const OfficeReport& office : report.offices) {
    if (office.recent && office.recent->judged.count() != 0) offices.push_back(&office);
  }
  std::ranges::stable_sort(offices, std::greater(), [](const OfficeReport* office) {
    const StewardDelays& recent = office->recent.value();
    const Duration judged = recent.judged.p99(), committed = recent.committed.p99();
    return std::pair(std::max(judged, committed), std::min(judged, committed));
  });
  return offices;
}

std::vector<SlowDomain> slowest_columns(const Report& report) {
  std::map<DomainIndex, Duration> waits;
  for (const OfficeReport& office : report.offices) {
    for (const SlowColumn& column : office.delays.value_or(StewardDelays{}).slowest) {
      if (column.index != kCatalogueIndex) waits[column.index] = column.wait();
    }
  }
  std::vector<SlowDomain> columns;
  for (const DomainReport& domain : report.domains) {
    if (const auto wait = waits.find(domain.entry.index); wait != waits.end())
      columns.emplace_back(&domain, wait->second);
  }
  std::ranges::stable_sort(columns, std::greater(), &SlowDomain::second);
  return columns;
}

std::vector<const DomainReport*> hottest(const Report& report, std::size_t count) {
  std::vector<const DomainReport*> domains;
  for (const DomainReport& domain : report.domains) {
    if (domain.entry.index != kCatalogueIndex) domains.push_back(&domain);
  }
  count = std::min(count, domains.size());
  std::ranges::partial_sort(
      domains, domains.begin() + static_cast<std::ptrdiff_t>(count),
      [](const DomainReport* one, const DomainReport* other) { return hotter(*one, *other); });
  domains.resize(count);
  return domains;
}

std::vector<const DomainReport*> fullest(const Report& report, std::size_t count, double least) {
  std::vector<const DomainReport*> columns;
  for (const DomainReport& domain : report.domains) {
    if (domain.row_bytes != 0 && domain.fill() >= least) columns.push_back(&domain);
  }
  std::ranges::stable_sort(columns, std::greater(), &DomainReport::fill);
  columns.resize(std::min(count, columns.size()));
  return columns;
}

}  // namespace fablock::inspect
