#include <fmt/core.h>
#include <sysexits.h>

#include <deque>
#include <map>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/viewer.hpp"

namespace fablock::cli {
namespace {

using namespace inspect;
using Labels = std::map<std::string, std::string>;

struct MetricsArguments {
  RegionArguments region;
  bool no_domains = false;
  bool json = false;
};

struct Family {
  std::string name;
  std::string type;
  std::string help;
  std::vector<std::pair<Labels, double>> samples;

  template <class Number>
  void add(const Labels& labels, Number value) {
    samples.emplace_back(labels, static_cast<double>(value));
  }
  void add(const Labels& labels, Duration value) {
    add(labels, std::chrono::duration<double>(value).count());
  }
};

class Metrics {
 public:
  Family& gauge(const std::string& name, const std::string& help) { return declare(name, "gauge", help); }
  Family& counter(const std::string& name, const std::string& help) { return declare(name, "counter", help); }

  std::string to_text() const {
    std::string text;
    for (const Family& family : families_) {
      text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", family.name, family.help, family.type);
      for (const auto& [labels, value] : family.samples)
        text += fmt::format("{}{} {}\n", family.name, braces(labels), value);
    }
    return text;
  }

  Json to_json() const {
    Json json;
    for (const Family& family : families_) {
      Json samples = Json::array();
      for (const auto& [labels, value] : family.samples)
        samples.push_back({{"labels", labels}, {"value", value}});
      json[family.name] = {{"type", family.type}, {"help", family.help}, {"samples", std::move(samples)}};
    }
    return json;
  }

 private:
  Family& declare(const std::string& name, const std::string& type, const std::string& help) {
    families_.push_back({"fablock_" + name, type, help, {}});
    return families_.back();
  }

  // Values are printable ASCII already, so only quotes and backslashes could break out.
  static std::string braces(const Labels& labels) {
    std::string text;
    for (const auto& [name, value] : labels) {
      text.append(text.empty() ? "{" : ",").append(name).append("=\"");
      for (const char letter : value) text.append(letter == '"' || letter == '\\' ? "\\" : "") += letter;
      text += '"';
    }
    return text.empty() ? text : text + '}';
  }

  std::deque<Family> families_;
};

void add_totals(Metrics& metrics, const Report& report) {
  const Totals& totals = report.totals;
  Duration longest_hold{};
  Duration longest_wait{};
  for (const DomainReport& domain : report.domains) {
    if (domain.holder) longest_hold = std::max(longest_hold, domain.holder->age.value_or(Duration()));
    for (const Party& waiter : domain.waiters)
      longest_wait = std::max(longest_wait, waiter.age.value_or(Duration()));
  }
  std::size_t queued_threads = 0;
  for (const PeerReport& peer : report.peers) {
    queued_threads += peer.queue.threads;
    longest_wait = std::max<Duration>(longest_wait, peer.queue.longest_wait);
  }
  metrics.gauge("size_bytes", "The size of the region.").add({}, report.geometry.size);
  metrics.gauge("allocated_bytes", "The sizes of all domains.").add({}, totals.allocated_bytes);
  metrics.gauge("row_bytes", "What the rows of all columns take.").add({}, totals.row_bytes);
  const auto full = fullest(report, 1);
  metrics.gauge("fullest_column_ratio", "The fill of the fullest column, or 0 if none is half full.")
      .add({}, full.empty() ? 0 : full.front()->fill());
  metrics.gauge("offers", "Whether the region has space for offers.").add({}, report.has_offers ? 1 : 0);
  metrics.gauge("peers_max", "Seats.").add({}, report.geometry.seats);
  metrics.gauge("peers", "Seats with a life that is not revoked.").add({}, report.peers.size());
  metrics.gauge("domains_max", "The most domains that the table can have.").add({}, report.geometry.domains);
  metrics.gauge("domains", "Domains.").add({}, totals.domains);
  metrics.gauge("domains_held", "Domains with a holder, live or revoked.").add({}, totals.held);
  metrics.gauge("domains_dirty", "Domains whose next owner will be told dirty.").add({}, totals.dirty);
  metrics.gauge("domains_damaged", "Domains with a damaged record or catalogue entry.")
      .add({}, totals.damaged);
  metrics.gauge("waiters", "Peers waiting, counted once for each domain.").add({}, totals.waiters);
  metrics.gauge("queued_threads", "Threads that wait behind another thread of their own peer.")
      .add({}, queued_threads);
  metrics.gauge("grants_per_second", "Grants, during this look.").add({}, totals.grants_per_s);
  metrics.gauge("longest_hold_seconds", "The age of the oldest hold.").add({}, longest_hold);
  metrics.gauge("longest_wait_seconds", "The age of the oldest wait.").add({}, longest_wait);
}

void add_space(Metrics& metrics, const Space& space) {
  metrics.gauge("free_bytes", "What is left for new domains and growth.").add({}, space.free_bytes);
  metrics.gauge("largest_free_bytes", "The most of that in one piece.").add({}, space.largest_free_bytes);
  Family& file = metrics.gauge("disk_file_bytes", "What the file takes, or that of the stripe's server.");
  Family& left = metrics.gauge("disk_free_bytes", "What is free on that file's file system.");
  for (std::size_t stripe = 0; const DiskUse& disk : space.disks) {
    const Labels labels{{"stripe", std::to_string(stripe++)}};
    file.add(labels, disk.file_bytes);
    if (disk.free_bytes != DiskUse::kUnlimited) left.add(labels, disk.free_bytes);
  }
}

void add_peers(Metrics& metrics, const Report& report) {
  Family& info = metrics.gauge("peer_info", "Who sits in a seat.");
  Family& silence =
      metrics.gauge("peer_silence_seconds", "A lower bound on the time since the last heartbeat.");
  Family& held_up =
      metrics.gauge("peer_revocation_held_up", "1 if a revocation of the peer cannot complete.");
  Family& holds = metrics.gauge("peer_holds", "Domains that the peer holds.");
  for (const PeerReport& peer : report.peers) {
    Labels labels{{"seat", std::to_string(peer.who.seat)}};
    silence.add(labels, peer.silence);
    held_up.add(labels, !peer.obstacle.empty());
    holds.add(labels, peer.holds);
    const Occupant occupant = peer.who.occupant.value_or(Occupant{});
    labels.insert({{"life", std::to_string(peer.who.life)},
                   {"host", printable(occupant.host)},
                   {"pid", std::to_string(occupant.process.number)}});
    info.add(labels, 1);
  }
  Family& revoked =
      metrics.gauge("seat_revoked_life", "The seat's last life to end, if it did not simply leave.");
  for (const RevocationReport& revocation : report.revocations) {
    revoked.add(
        {{"seat", std::to_string(revocation.victim.seat)}, {"cause", std::string(name(revocation.cause))}},
        revocation.victim.life);
  }
}

void add_domains(Metrics& metrics, const Report& report) {
  Family& epochs = metrics.counter("domain_epochs_total", "The domain's epoch, which every grant raises.");
  Family& dirty = metrics.gauge("domain_dirty", "1 for each dirty domain. Clean ones are left out.");
  Family& held =
      metrics.gauge("domain_held_seconds", "The age of the hold, for each domain with a live holder.");
  Family& fill = metrics.gauge("domain_fill_ratio", "How much of its size the rows take, if it has any.");
  Family& waiters = metrics.gauge("domain_waiters", "Peers waiting, for each domain that has any.");
  for (const DomainReport& domain : report.domains) {
    if (domain.damaged || domain.entry.index == kCatalogueIndex) continue;
    const Labels labels{{"domain", printable(domain.entry.name)}};
    epochs.add(labels, domain.epoch);
    if (domain.row_bytes != 0) fill.add(labels, domain.fill());
    if (domain.dirty) dirty.add(labels, 1);
    if (domain.holder && domain.holder->age) held.add(labels, *domain.holder->age);
    if (!domain.waiters.empty()) waiters.add(labels, domain.waiters.size());
  }
}

void add_mirrors(Metrics& metrics, const MirrorReports& mirrors) {
  Family& served = metrics.gauge("stripe_up", "1 if a mirror serves the stripe.");
  std::size_t stripe = 0;
  for (const bool up : stripes_in_service(mirrors)) served.add({{"stripe", std::to_string(stripe++)}}, up);
  Family& info = metrics.gauge("mirror_info", "The mirror's address and role.");
  Family& up = metrics.gauge("mirror_up", "1 if the mirror answers, and has not stopped.");
  Family& term = metrics.gauge("mirror_term", "The mirror's term, which each election raises.");
  Family& lag = metrics.gauge("mirror_lag_entries", "Entries that the mirror has yet to store.");
  Family& copied =
      metrics.gauge("mirror_copied_bytes", "How much of a copy has arrived, while one is under way.");
  for (const MirrorReport& mirror : mirrors) {
    Labels labels{{"stripe", std::to_string(mirror.stripe)}, {"mirror", std::to_string(mirror.mirror)}};
    up.add(labels, mirror.reachable() && mirror.role != "stopped");
    if (mirror.reachable()) term.add(labels, mirror.term);
    if (mirror.lag) lag.add(labels, *mirror.lag);
    copied.add(labels, mirror.copied_bytes);
    labels.insert({{"address", printable(mirror.address)}, {"role", mirror.role}});
    info.add(labels, 1);
  }
}

int print_metrics(const MetricsArguments& arguments) {
  const Sight sight = look_once(arguments.region, kUsualWindow);
  Metrics metrics;
  if (sight.table) {
    add_totals(metrics, *sight.table);
    add_space(metrics, sight.table->space);
    add_peers(metrics, *sight.table);
    if (!arguments.no_domains) add_domains(metrics, *sight.table);
  }
  if (!sight.mirrors.empty()) add_mirrors(metrics, sight.mirrors);
  if (arguments.json) {
    print_json(metrics.to_json());
  } else {
    print(metrics.to_text());
  }
  return EX_OK;
}

}  // namespace

Action declare_metrics(CLI::App& command) {
  const auto arguments = std::make_shared<MetricsArguments>();
  add_region(command, arguments->region);
  command.add_flag("--no-domains", arguments->no_domains, "Leave out the series that name a domain");
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock metrics /dev/shm/pool",
                         "fablock metrics --no-domains /dev/shm/pool > pool.new && mv pool.new pool.prom"});
  return [arguments] { return print_metrics(*arguments); };
}

}  // namespace fablock::cli
