#include "cli/server_monitor.hpp"

#include <condition_variable>

#include "cli/prometheus.hpp"
#include "fabric/word/client.hpp"
#include "platform/interruption.hpp"
#include "platform/network.hpp"

namespace fablock::cli {
namespace {

using namespace std::chrono_literals;
using namespace inspect;
using server::StripeTimes;

// A steward's counts go with its term, which ends a second after its last row.
constexpr Duration kBetweenLooks = 500ms, kTimeForALook = 1s;
constexpr Duration kSlow = 50ms, kBetweenLines = 10s, kTimeToFindAHolder = 2s;

Time now() { return system_platform().now(); }

void add_buckets(Family& family, const Labels& labels, const TimeBuckets& buckets) {
  family.add_histogram(labels, TimeBuckets::kBounds, buckets.counts,
                       std::chrono::microseconds(buckets.microseconds));
}

Labels with(Labels labels, const std::string& name, const std::string& value) {
  labels.emplace(name, value);
  return labels;
}

}  // namespace

ServerMonitor::ServerMonitor(const std::string& listen, std::string region, bool mirrored, Report report)
    : region_(std::move(region)),
      mirrored_(mirrored),
      report_(std::move(report)),
      page_(listen, "/metrics", "text/plain; version=0.0.4; charset=utf-8", [this] { return text(); }) {}

void ServerMonitor::start(const std::optional<std::string>& url, const word::Secret& secret) {
  for (const auto& [number, times] : times_->all()) {
    if (!mirrored_) times->leads = true;
  }
  watcher_ = std::jthread([this, url, secret](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "fablock-monitor");
    const Interruption stopped(stop, "the server is stopping");
    std::optional<StewardWatch> stewards;
    if (url)
      stewards.emplace([&] { return word::open_pool(system_platform(), system_network(), *url, secret); });
    std::mutex resting;
    std::unique_lock lock(resting);
    for (std::condition_variable_any rest; !stop.stop_requested();
         rest.wait_for(lock, stop, kBetweenLooks, [] { return false; })) {
      try {
        watch(stop, stewards);
      } catch (const std::bad_alloc&) {  // It costs only this look.
      }
    }
  });
}

void ServerMonitor::watch(const std::stop_token& stop, std::optional<StewardWatch>& stewards) {
  for (const auto& [number, times] : times_->all()) {
    if (stop.stop_requested()) return;
    std::unique_lock lock(mutex_);
    Stripe& stripe = stripes_[number];
    lock.unlock();
    log_slow_server(number, stripe, *times);
    note_steward(stripe,
                 stewards && times->leads ? stewards->look(number, now() + kTimeForALook) : std::nullopt);
    if (stripe.steward) log_slow_column(number, stripe, *stewards);
  }
}

void ServerMonitor::note_steward(Stripe& stripe, std::optional<StewardSight> sight) {
  const std::scoped_lock lock(mutex_);
  if (!sight) {
    if (stripe.steward) stripe.steward->slowest.clear();
    return;
  }
  const bool goes_on = stripe.steward && stripe.steward->term_id == sight->term_id;
  const StewardSight before = goes_on ? *stripe.steward : StewardSight{};
  for (const auto part : {&StewardDelays::judged, &StewardDelays::committed, &StewardDelays::locked_out})
    (stripe.delays.*part).add_all((sight->delays.*part).since(before.delays.*part));
  stripe.rows += sight->counts.rows - std::min(sight->counts.rows, before.counts.rows);
  stripe.steward = std::move(sight);
}

bool ServerMonitor::may_log(Stripe& stripe, const std::string& subject) {
  const auto [last, is_first] = stripe.logged_at.try_emplace(subject, now());
  if (!is_first && now() < last->second + kBetweenLines) return false;
  last->second = now();
  return true;
}

// It names only the first cause, since that explains the later ones.
void ServerMonitor::log_slow_server(std::uint32_t number, Stripe& stripe, StripeTimes& times) {
  const auto longest = times.take_longest();
  for (const auto& [kind, what] : {std::pair(StripeTimes::delay, "this server stood still for"),
                                   {StripeTimes::disk_write, "a write to this server's disk took"},
                                   {StripeTimes::replication, "the mirrors committed an entry only after"}}) {
    if (longest[kind] < kSlow || (kind == StripeTimes::replication && !mirrored_)) continue;
    if (may_log(stripe, what))
      report_(fmt::format("stripe {}: slow: {} {}", number, what, human_duration(longest[kind])));
    return;
  }
}

// The holder has most often left by now. One that keeps coming back is found in its next hold.
void ServerMonitor::log_slow_column(std::uint32_t number, Stripe& stripe, StewardWatch& stewards) {
  if (stripe.steward->slowest.empty()) return;
  const auto& [name, column] = stripe.steward->slowest.front();
  if (column.wait() < kSlow || !may_log(stripe, "column")) return;
  std::string line = fmt::format("stripe {}: slow: rows waited {} for the lock of '{}'", number,
                                 human_duration(column.wait()), printable(name));
  if (const std::optional<Who> who = stewards.await_long_holder(column.index, now() + kTimeToFindAHolder)) {
    line += fmt::format(", which seat {} holds for long", who->seat);
    if (who->occupant)
      line += fmt::format(" ({} pid {})", printable(who->occupant->host), who->occupant->process.number);
  }
  report_(line);
}

std::string ServerMonitor::text() {
  Metrics metrics(printable(region_));
  Family& commit = metrics.histogram(
      "commit_seconds",
      "At the stripe's steward: a parcel's wait to be judged, and a pass's wait to be committed.");
  Family& lock =
      metrics.histogram("lock_wait_seconds", "How long a column's holders kept its waiting rows out.");
  Family& column =
      metrics.gauge("column_lock_wait_seconds", "The longest such wait in 5 s, for the worst columns.");
  Family& rows =
      metrics.counter("stripe_rows_total", "Rows that the steward has committed while this server led.");
  Family& disk =
      metrics.histogram("disk_seconds", "A synced write, a checkpoint's sync, or a read of old pages.");
  Family& replication =
      metrics.histogram("replication_seconds", "From this leader's proposal of an entry until its commit.");
  Family& delay = metrics.histogram("server_delay_seconds", "How late the stripe's thread comes to a timer.");
  Family& leads = metrics.gauge("stripe_leader", "1 if this server leads the stripe.");
  Family& slowness =
      metrics.gauge("mirror_slowness_ratio",
                    "The share of its time that this machine loses, plus the share by which it is too full.");
  const std::scoped_lock guard(mutex_);
  for (const auto& [number, times] : times_->all()) {
    const Labels labels{{"stripe", std::to_string(number)}};
    const auto found = stripes_.find(number);
    const Stripe unseen;
    const Stripe& stripe = found != stripes_.end() ? found->second : unseen;
    add_buckets(commit, with(labels, "phase", "judged"), stripe.delays.judged);
    add_buckets(commit, with(labels, "phase", "committed"), stripe.delays.committed);
    add_buckets(lock, labels, stripe.delays.locked_out);
    for (std::size_t i = 0; stripe.steward && i < stripe.steward->slowest.size(); ++i) {
      const auto& [name, slow] = stripe.steward->slowest[i];
      column.add(with(labels, "domain", printable(name)), slow.wait());
    }
    rows.add(labels, stripe.rows);
    add_buckets(disk, with(labels, "operation", "write"), times->buckets(StripeTimes::disk_write));
    add_buckets(disk, with(labels, "operation", "sync"), times->buckets(StripeTimes::disk_sync));
    add_buckets(disk, with(labels, "operation", "read"), times->buckets(StripeTimes::disk_read));
    add_buckets(replication, labels, times->buckets(StripeTimes::replication));
    add_buckets(delay, labels, times->buckets(StripeTimes::delay));
    leads.add(labels, times->leads.load());
    if (mirrored_) slowness.add(labels, times->slowness / 100.0);
  }
  return metrics.to_text();
}

}  // namespace fablock::cli
