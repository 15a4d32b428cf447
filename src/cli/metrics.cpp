#include <fmt/core.h>
#include <sysexits.h>

#include <filesystem>
#include <map>

#include "cli/command.hpp"
#include "cli/prometheus.hpp"
#include "cli/viewer.hpp"

namespace fablock::cli {
namespace {

using namespace inspect;

struct MetricsArguments {
  RegionArguments region;
  std::string label;
  // Keeps the number of series from growing with the domains; the saving was not measured. It is off because
  // an alert then cannot name a domain. Turn it on for a table of thousands. See journal/switches.md.
  bool no_domains = false;
  bool json = false;
};

// Slots show the peers that wait, and a peer's beats show its thread that has waited longest behind another.
std::map<DomainIndex, Duration> longest_waits(const Report& report) {
  std::map<DomainIndex, Duration> waits;
  const auto note = [&](DomainIndex index, Duration age) { waits[index] = std::max(waits[index], age); };
  for (const DomainReport& domain : report.domains) {
    for (const Party& waiter : domain.waiters) note(domain.entry.index, waiter.age.value_or(Duration()));
  }
  for (const PeerReport& peer : report.peers) {
    if (peer.queue.threads != 0) note(peer.queue.domain, peer.queue.longest_wait);
  }
  return waits;
}

void add_totals(Metrics& metrics, const Report& report, double fullest_fill) {
  const Totals& totals = report.totals;
  Duration longest_hold{};
  Duration longest_wait{};
  for (const DomainReport& domain : report.domains) {
    if (!domain.readers.empty())
      longest_hold = std::max(longest_hold, domain.readers.front().age.value_or(Duration()));
    if (domain.holder) longest_hold = std::max(longest_hold, domain.holder->age.value_or(Duration()));
  }
  for (const auto& [index, wait] : longest_waits(report)) longest_wait = std::max(longest_wait, wait);
  std::size_t queued_threads = 0;
  for (const PeerReport& peer : report.peers) queued_threads += peer.queue.threads;
  metrics.gauge("size_bytes", "The size of the region.").add({}, report.geometry.size);
  metrics.gauge("allocated_bytes", "The sizes of all domains.").add({}, totals.allocated_bytes);
  metrics.gauge("row_bytes", "What the rows of all columns take.").add({}, totals.row_bytes);
  metrics
      .gauge("fullest_column_ratio",
             "The fill of the fullest column that drops no rows to make room, or 0 if none is half full.")
      .add({}, fullest_fill);
  metrics.gauge("offers", "Whether the region has all of its reserved space.")
      .add({}, report.has_offers ? 1 : 0);
  metrics.gauge("peers_max", "Seats.").add({}, report.geometry.seats);
  metrics.gauge("peers", "Seats with a life that is not revoked.").add({}, report.peers.size());
  metrics.gauge("domains_max", "The most domains that the table can have.").add({}, report.geometry.domains);
  metrics.gauge("domains", "Domains.").add({}, totals.domains);
  metrics.gauge("domains_held", "Domains with a holder, live or revoked.").add({}, totals.held);
  metrics.gauge("domains_dirty", "Dirty domains that no live peer holds.").add({}, totals.dirty);
  metrics.gauge("domains_damaged", "Domains with a damaged record or catalogue entry.")
      .add({}, totals.damaged);
  metrics.gauge("readers", "Peers with a shared hold, counted once for each domain.").add({}, totals.readers);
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
    file.add(labels, disk.file_bytes());
    if (disk.free_bytes != DiskUse::kUnlimited) left.add(labels, disk.free_bytes);
  }
}

void add_counts(Metrics& metrics, const SeatCounts& counts) {
  Family& revocations = metrics.counter("revocations_total", "Lives that ended other than by leaving.");
  for (std::size_t i = 0; i < kCountedCauses.size(); ++i)
    revocations.add({{"cause", std::string(name(kCountedCauses[i]))}}, counts.revocations[i]);
  metrics.counter("timeouts_total", "Locks and appends that waited, and met their deadline.")
      .add({}, counts.tally[Tally::kTimeouts]);
  metrics.counter("refused_rows_total", "Rows that were appended or submitted, and not committed.")
      .add({}, counts.tally[Tally::kRefusedRows]);
  metrics.histogram("commit_seconds", "From an append or a submit until its commit.")
      .add_histogram({}, kCommitBounds, std::span(counts.tally).subspan(Tally::kFirstBucket),
                     Duration(counts.tally[Tally::kCommitNanoseconds]));
}

Labels with_process(Labels labels, const Who& who) {
  const Occupant occupant = who.occupant.value_or(Occupant{});
  labels.insert({{"life", std::to_string(who.life)},
                 {"host", printable(occupant.host)},
                 {"pid", std::to_string(occupant.process.number)}});
  return labels;
}

void add_peers(Metrics& metrics, const Report& report) {
  Family& info = metrics.gauge("peer_info", "Who sits in a seat.");
  Family& silence =
      metrics.gauge("peer_silence_seconds", "A lower bound on the time since the last heartbeat.");
  Family& held_up =
      metrics.gauge("peer_revocation_held_up", "1 if a revocation of the peer cannot complete.");
  Family& holds = metrics.gauge("peer_holds", "Domains that the peer holds.");
  for (const PeerReport& peer : report.peers) {
    const Labels labels{{"seat", std::to_string(peer.who.seat)}};
    silence.add(labels, peer.silence);
    held_up.add(labels, !peer.obstacle.empty());
    holds.add(labels, peer.holds);
    info.add(with_process(labels, peer.who), 1);
  }
  Family& revoked =
      metrics.gauge("seat_revoked_life", "The seat's last life to end, if it did not simply leave.");
  for (const RevocationReport& revocation : report.revocations) {
    revoked.add(
        {{"seat", std::to_string(revocation.victim.seat)}, {"cause", std::string(name(revocation.cause))}},
        revocation.victim.life);
  }
}

void add_offices(Metrics& metrics, const Report& report) {
  Family& info = metrics.gauge("office_info", "Who holds an office, for each that is held.");
  Family& terms = metrics.counter("office_terms_total", "How often the office has been taken.");
  Family& columns = metrics.gauge("office_columns", "Columns that the office holds.");
  Family& rows = metrics.counter("office_rows_total", "Rows that its steward has committed in this term.");
  Family& bytes = metrics.counter("office_bytes_total", "The bytes of those rows.");
  Family& passes = metrics.counter("office_passes_total", "Passes in this term.");
  Family& bounces = metrics.counter("office_bounces_total", "Times that it has sent rows back in this term.");
  for (const OfficeReport& office : report.offices) {
    Labels labels{{"stripe", std::to_string(office.map.stripe())},
                  {"shard", std::to_string(office.map.shard())}};
    if (office.term.is_sound()) terms.add(labels, office.term.number);
    columns.add(labels, office.columns);
    if (office.counts) {
      rows.add(labels, office.counts->rows);
      bytes.add(labels, office.counts->bytes);
      passes.add(labels, office.counts->passes);
      bounces.add(labels, office.counts->bounces);
    }
    if (!office.holder) continue;
    labels.insert({"rank", std::string(name(office.term.rank))});
    info.add(with_process(labels, *office.holder), 1);
  }
}

void add_domains(Metrics& metrics, const Report& report) {
  Family& epochs = metrics.counter("domain_epochs_total", "The domain's epoch, which every grant raises.");
  Family& dirty = metrics.gauge("domain_dirty", "1 for each dirty domain. Clean ones are left out.");
  Family& held =
      metrics.gauge("domain_held_seconds", "The age of the hold, for each domain with a live holder.");
  Family& fill = metrics.gauge("domain_fill_ratio", "How much of its size the rows take, if it has any.");
  Family& waiters = metrics.gauge("domain_waiters", "Peers waiting, for each domain that has any.");
  Family& waited =
      metrics.gauge("domain_wait_seconds", "The age of the oldest wait, for each domain that has one.");
  const std::map<DomainIndex, Duration> waits = longest_waits(report);
  for (const DomainReport& domain : report.domains) {
    if (domain.damaged || domain.entry.index == kCatalogueIndex) continue;
    const Labels labels{{"domain", printable(domain.entry.name)}};
    epochs.add(labels, domain.spent);
    if (domain.row_bytes != 0) fill.add(labels, domain.fill());
    if (domain.dirty) dirty.add(labels, 1);
    if (domain.holder && domain.holder->age) held.add(labels, *domain.holder->age);
    if (!domain.waiters.empty()) waiters.add(labels, domain.waiters.size());
    if (waits.contains(domain.entry.index)) waited.add(labels, waits.at(domain.entry.index));
  }
}

void add_contents(Metrics& metrics, const Sight& sight) {
  Family& info = metrics.gauge("domain_info", "The domain's kind and stripe.");
  Family& first =
      metrics.gauge("domain_first", "The position of the first row that is kept, or a dataset's row number.");
  Family& next =
      metrics.gauge("domain_next", "The same for the next row. It stands still if ingest has stopped.");
  Family& refused = metrics.counter("domain_refused_rows_total", "Rows for it that were not committed.");
  for (auto domain = sight.table->domains.begin(); const auto& found : sight.contents) {
    const DomainEntry& entry = domain++->entry;
    if (!found) continue;
    const DomainContents& contents = *found;
    Labels labels{{"domain", printable(entry.name)}};
    const bool has_had_rows = contents.kind != "plain";
    if (has_had_rows && contents.bounds) {
      first.add(labels, contents.bounds->head);
      next.add(labels, contents.bounds->tail);
    }
    if (has_had_rows || contents.refused_rows != 0) refused.add(labels, contents.refused_rows);
    labels.insert({{"kind", std::string(contents.kind)}, {"stripe", std::to_string(contents.stripe)}});
    info.add(labels, 1);
  }
}

void add_consumers(Metrics& metrics, std::span<const ConsumerLag> consumers) {
  Family& bytes = metrics.gauge("consumer_lag_bytes", "What the rows past its cursors take in its columns.");
  Family& rows = metrics.gauge("consumer_lag_rows", "The rows past its cursors in its datasets.");
  Family& used = metrics.gauge("consumer_retention_used_ratio",
                               "The most of a limit of size or age that its unread rows use. At 1 they go.");
  Family& overtaken = metrics.gauge("consumer_domains_overtaken", "Those that have dropped its unread rows.");
  for (const ConsumerLag& consumer : consumers) {
    if (!consumer.fault.empty()) continue;
    const Labels labels{{"consumer", consumer.name}};
    bytes.add(labels, consumer.lag_bytes);
    rows.add(labels, consumer.lag_rows);
    used.add(labels, consumer.retention_used);
    overtaken.add(labels, consumer.count(CursorLag::State::overtaken));
  }
}

bool takes_part(const MirrorReport& mirror) {
  return mirror.reachable() && mirror.role != "starting" && mirror.role != "stopped";
}

// If a stripe is not served though none of its mirrors is missing, they are all down.
bool is_up(const MirrorReport& mirror, const MirrorReports& mirrors) {
  const auto excuses_it = [&](const MirrorReport& other) {
    return other.stripe == mirror.stripe && (other.serving || !takes_part(other));
  };
  return takes_part(mirror) && std::ranges::any_of(mirrors, excuses_it);
}

void add_mirrors(Metrics& metrics, const MirrorReports& mirrors) {
  Family& served = metrics.gauge("stripe_up", "1 if a mirror serves the stripe.");
  std::size_t stripe = 0;
  for (const bool up : stripes_in_service(mirrors)) served.add({{"stripe", std::to_string(stripe++)}}, up);
  Family& info = metrics.gauge("mirror_info", "The mirror's address and role.");
  Family& up = metrics.gauge("mirror_up",
                             "0 if it is unreachable, starting or stopped, or if all run and none serves.");
  Family& term = metrics.gauge("mirror_term", "The mirror's term, which each election raises.");
  Family& lag = metrics.gauge("mirror_lag_entries", "Entries that the mirror has yet to store.");
  Family& copied =
      metrics.gauge("mirror_copied_bytes", "How much of a copy has arrived, while one is under way.");
  for (const MirrorReport& mirror : mirrors) {
    Labels labels{{"stripe", std::to_string(mirror.stripe)}, {"mirror", std::to_string(mirror.mirror)}};
    up.add(labels, is_up(mirror, mirrors));
    if (mirror.reachable()) term.add(labels, mirror.term);
    if (mirror.lag) lag.add(labels, *mirror.lag);
    copied.add(labels, mirror.copied_bytes);
    labels.insert({{"address", printable(mirror.address)}, {"role", mirror.role}});
    info.add(labels, 1);
  }
}

std::string label_for(const MetricsArguments& arguments) {
  const std::string& region = arguments.region.path;
  if (!arguments.label.empty()) return arguments.label;
  return region.starts_with("tcp://") ? region
                                      : std::filesystem::absolute(region).lexically_normal().string();
}

int print_metrics(const MetricsArguments& arguments) {
  const Sight sight = look_once(arguments.region, kUsualWindow,
                                {.contents = !arguments.no_domains, .fullest_fill = true, .consumers = true});
  Metrics metrics(printable(label_for(arguments)));
  if (sight.table) {
    add_totals(metrics, *sight.table, sight.fullest_fill);
    add_space(metrics, sight.table->space);
    if (sight.table->counts) add_counts(metrics, *sight.table->counts);
    add_peers(metrics, *sight.table);
    add_offices(metrics, *sight.table);
    if (!arguments.no_domains) add_domains(metrics, *sight.table);
    add_contents(metrics, sight);
    add_consumers(metrics, sight.consumers);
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
  command
      .add_option("--label", arguments->label,
                  "The `region` label of every series (default: its full path or URL)")
      ->type_name("NAME");
  command.add_flag("--no-domains", arguments->no_domains, "Leave out the series that name a domain");
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock metrics /dev/shm/pool",
                         "fablock metrics --no-domains /dev/shm/pool > pool.new && mv pool.new pool.prom"});
  return [arguments] { return print_metrics(*arguments); };
}

}  // namespace fablock::cli
