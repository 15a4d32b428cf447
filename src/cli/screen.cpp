#include "cli/screen.hpp"

#include <fmt/format.h>

#include "cli/output.hpp"

namespace fablock::cli {
namespace {

using namespace inspect;
using Lines = std::vector<std::string>;

constexpr std::size_t kWaitersNamed = 3;

std::string host(const Who& who) { return who.occupant ? printable(who.occupant->host) : "?"; }
std::string pid(const Who& who) { return who.occupant ? std::to_string(who.occupant->process.number) : "?"; }

std::string about(Duration age) { return fmt::format("~{}", human_duration(age)); }

std::string heartbeat_cell(const PeerReport& peer) {
  return fmt::format("{}{} ago", peer.heard ? "" : "at least ", human_duration(peer.silence));
}

std::optional<Party> first_holder(const DomainReport& domain) {
  return domain.holder || domain.readers.empty() ? domain.holder : domain.readers.front();
}

std::string holder_cell(const DomainReport& domain) {
  const std::optional<Party> holder = first_holder(domain);
  if (!holder) return domain.delegated ? "its office" : "-";
  const std::size_t others = domain.holder ? domain.readers.size() : domain.readers.size() - 1;
  return fmt::format("seat {} ({} pid {}){}", holder->who.seat, host(holder->who), pid(holder->who),
                     others == 0 ? "" : " and " + counted(others, "reader"));
}

std::string age_cell(const std::optional<Party>& party) {
  return party && party->age ? about(*party->age) : "-";
}

std::string waiters_cell(const DomainReport& domain) {
  Cells parts;
  for (const Party& waiter : domain.waiters) {
    if (parts.size() == kWaitersNamed) {
      parts.push_back(fmt::format("{} more", domain.waiters.size() - kWaitersNamed));
      break;
    }
    parts.push_back(fmt::format("seat {} {}", waiter.who.seat, age_cell(waiter)));
  }
  return parts.empty() ? "-" : fmt::to_string(fmt::join(parts, ", "));
}

Cells domain_row(const DomainReport* domain) {
  return {printable(domain->entry.name),   std::string(domain->state()) + (domain->dirty ? ",dirty" : ""),
          std::to_string(domain->epoch),   holder_cell(*domain),
          age_cell(first_holder(*domain)), waiters_cell(*domain)};
}

Cells hot_row(const DomainReport* domain) {
  return {printable(domain->entry.name), fmt::format("{:.0f}", domain->grants_per_s),
          std::to_string(domain->epoch)};
}

Cells peer_row(const PeerReport& peer) {
  return {std::to_string(peer.who.seat),
          std::to_string(peer.who.life),
          host(peer.who),
          pid(peer.who),
          about(peer.age),
          heartbeat_cell(peer),
          std::to_string(peer.holds),
          std::to_string(peer.waits) +
              (peer.queue.threads == 0 ? "" : ", and " + counted(peer.queue.threads, "thread"))};
}

Cells office_row(const OfficeReport* office) {
  const std::optional<Who>& who = office->holder;
  return {fmt::format("{}.{}", office->map.stripe(), office->map.shard()),
          std::string(office->state()),
          std::to_string(office->term.number),
          who ? fmt::format("{} ({} pid {})", name(office->term.rank), host(*who), pid(*who)) : "-",
          std::to_string(office->columns),
          fmt::format("{:.0f}", office->rows_per_s),
          fmt::format("{:.0f}", office->passes_per_s)};
}

std::string p99_cell(const TimeBuckets& buckets) {
  const Duration bound = buckets.p99();
  if (bound == Duration::max()) return "over " + human_duration(TimeBuckets::kBounds.back());
  return bound == Duration{} ? "-"
                             : "under " + human_duration(std::chrono::ceil<std::chrono::milliseconds>(bound));
}

Cells slow_stripe_row(const OfficeReport* office) {
  const StewardDelays& recent = office->recent.value();
  return {std::to_string(office->map.stripe()), p99_cell(recent.judged), p99_cell(recent.committed),
          p99_cell(recent.locked_out)};
}

Cells slow_column_row(const SlowDomain& column) {
  return {printable(column.first->entry.name), human_duration(column.second), holder_cell(*column.first)};
}

Cells fill_row(const DomainReport* domain) {
  return {printable(domain->entry.name) + (domain->entry.dataset ? " (dataset)" : ""),
          fmt::format("{:.0f}%", 100 * domain->fill()), human_bytes(domain->row_bytes),
          human_bytes(domain->entry.extent.size)};
}

Cells revocation_row(const RevocationReport& revocation) {
  const Who& victim = revocation.victim;
  std::string by = revocation.cause == Cause::silent ? "a joiner" : "an operator";
  if (revocation.by) by = *revocation.by == victim.seat ? "itself" : fmt::format("seat {}", *revocation.by);
  return {fmt::format("seat {}", victim.seat),
          std::to_string(victim.life),
          host(victim),
          pid(victim),
          by,
          std::string(explain(revocation.cause)),
          revocation.swept ? "yes" : "not yet"};
}

template <class Items, class ToRow>
void add_table(Lines& lines, const Cells& heading, const Items& items, std::size_t limit, ToRow to_row) {
  if (items.empty()) return;
  std::vector<Cells> rows{heading};
  for (std::size_t i = 0; i < std::min(limit, items.size()); ++i) rows.push_back(to_row(items[i]));
  lines.emplace_back();
  std::ranges::move(align(rows), std::back_inserter(lines));
  if (items.size() > limit) lines.push_back(fmt::format("... and {} more", items.size() - limit));
}

// Of several disks, it shows the one that will fill first.
std::string space_line(const Space& space, std::uint32_t stripes) {
  std::string pool =
      fmt::format("{} free, {} in one piece{}", human_bytes(space.free_bytes),
                  human_bytes(space.largest_free_bytes), stripes > 1 ? " on the roomiest stripe" : "");
  if (space.disks.empty()) return pool;
  const auto disk = std::ranges::min_element(space.disks, {}, &DiskUse::free_bytes);
  return fmt::format(
      "{}; {} takes {} of a disk with {} free", pool,
      space.disks.size() == 1 ? "its file" : fmt::format("stripe {}", disk - space.disks.begin()),
      human_bytes(disk->file_bytes()),
      disk->free_bytes == DiskUse::kUnlimited ? "all" : human_bytes(disk->free_bytes));
}

void add_second_mark(const Space& space, Lines& lines) {
  const auto worst = std::ranges::max_element(space.disks, {}, &DiskUse::second_mark);
  if (worst == space.disks.end() || worst->second_mark < SecondMark::same_disk) return;
  lines.push_back(fmt::format(
      "{} disk could go back unnoticed: its second mark {}; set XDG_STATE_HOME to a folder on another",
      space.disks.size() == 1 ? "its" : fmt::format("stripe {}'s", worst - space.disks.begin()),
      worst->second_mark == SecondMark::same_disk ? "is on it too" : "cannot be written"));
}

Lines summary(const std::string& region, const Report& report) {
  const Totals& totals = report.totals;
  const Geometry& geometry = report.geometry;
  Lines lines{fmt::format("{}: {} fabric, {} of {} allocated, dead after {}", printable(region),
                          name(report.backend), human_bytes(totals.allocated_bytes),
                          human_bytes(geometry.size), human_duration(geometry.dead_after)),
              fmt::format("{} of {} seats, {} of {} domains: {} held, {} waiting, {} dirty, {:.0f} grants/s",
                          report.peers.size(), geometry.seats, totals.domains, geometry.domains, totals.held,
                          totals.waiters, totals.dirty, totals.grants_per_s)};
  lines.push_back(space_line(report.space, geometry.stripes));
  add_second_mark(report.space, lines);
  if (totals.damaged != 0) lines.push_back(fmt::format("! {} damaged: see `fablock check`", totals.damaged));
  if (!report.has_offers) {
    lines.push_back(
        report.gap_needed_for_offers == 0
            ? "little reserved space, so creations through servers take turns: sharing them needs a "
              "larger region, or fewer seats"
            : fmt::format("no reserved space, so no transactions and no counts: remove domains until each "
                          "stripe has {} free in one piece",
                          human_bytes(report.gap_needed_for_offers)));
  }
  const auto silent = [&](const PeerReport& peer) {
    return !peer.heard && peer.silence > geometry.dead_after && peer.obstacle.empty();
  };
  if (!report.peers.empty() && std::ranges::all_of(report.peers, silent)) {
    lines.emplace_back("! every peer is silent; the next one to join will revoke them");
  }
  for (const PeerReport& peer : report.peers) {
    if (peer.obstacle.empty()) continue;
    lines.push_back(
        fmt::format("! the revocation of seat {} is held up, so its domains stay locked:", peer.who.seat));
    lines.push_back(fmt::format("  {}", printable(peer.obstacle)));
  }
  return lines;
}

}  // namespace

Lines draw(const std::string& region, const Report& report, bool all, const RowLimits& limits) {
  Lines lines = summary(region, report);
  std::vector<const DomainReport*> shown;
  for (const DomainReport& domain : report.domains) {
    if (all || domain.notable()) shown.push_back(&domain);
  }
  add_table(lines, {"DOMAIN", "STATE", "EPOCH", "HOLDER", "HELD", "WAITING"}, shown, limits.domains,
            domain_row);
  std::vector<const OfficeReport*> offices;
  for (const OfficeReport& office : report.offices) {
    if (office.notable()) offices.push_back(&office);
  }
  add_table(lines, {"OFFICE", "STATE", "TERM", "STEWARD", "COLUMNS", "ROWS/S", "PASSES/S"}, offices,
            limits.offices, office_row);
  add_table(lines, {"SLOWEST STRIPE", "P99 JUDGED", "P99 COMMITTED", "P99 LOCKED OUT"},
            slowest_stripes(report), limits.offices, slow_stripe_row);
  add_table(lines, {"SLOWEST COLUMN", "ROWS WAITED", "HOLDER NOW"}, slowest_columns(report), limits.hottest,
            slow_column_row);
  add_table(lines, {"HOTTEST", "GRANTS/S", "EPOCH"}, hottest(report, limits.hottest), SIZE_MAX, hot_row);

  add_table(lines, {"FULLEST", "FILL", "ROWS TAKE", "SIZE"},
            all ? fullest(report, limits.domains, 0) : fullest(report, limits.hottest), SIZE_MAX, fill_row);

  std::vector<PeerReport> peers = report.peers;
  if (peers.size() > limits.peers) {
    std::ranges::stable_sort(peers, std::greater(), [&](const PeerReport& peer) {
      return std::tuple(peer.silence > report.geometry.dead_after / 2, peer.holds, peer.waits);
    });
  }
  add_table(lines, {"SEAT", "LIFE", "HOST", "PID", "UP", "LAST HEARTBEAT", "HOLDS", "WAITS"}, peers,
            limits.peers, peer_row);
  add_table(lines, {"REVOKED", "LIFE", "HOST", "PID", "BY", "WHY", "RECLAIMED"}, report.revocations,
            limits.revocations, revocation_row);
  return lines;
}

}  // namespace fablock::cli
