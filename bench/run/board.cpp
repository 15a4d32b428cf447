#include "run/board.hpp"

#include <thread>

#include "load/mix.hpp"
#include "run/parallel.hpp"

namespace fablock::bench {
namespace {

// Each start of a worker or a mixer may open two, and a fault may restart both peers of a host.
std::size_t most_streams(const Plan& plan) {
  const Settings& settings = plan.settings();
  const double seconds = settings.warm_up + settings.seconds;
  const auto aimed =
      static_cast<std::size_t>(settings.faults.empty() ? 0 : 2 * (settings.fault_rate * seconds + 1));
  const std::size_t fenced = settings.direct ? aimed + kMostFencingsOfAPeer * settings.peers : 0;
  return (settings.peers + plan.faults().size() + aimed + fenced) *
         (settings.workers + mixers_of_a_peer(settings)) * 2;
}

// Over a network they mostly wait.
std::size_t closing_threads(const Settings& settings) {
  constexpr std::size_t kColumnsOfAThread = 32;
  const std::size_t most = settings.simulated() ? 1 : settings.networked() ? 128 : 4;
  return std::min(most, settings.domains / kColumnsOfAThread + 1);
}

}  // namespace

// Two threads may each start a counter of one name. The totals add them up.
void Counters::add(std::string_view name, std::uint64_t amount) {
  for (Counter& counter : counters_) {
    if (counter.name.get().empty()) counter.name.set(name);
    if (counter.name.get() != name) continue;
    counter.count.fetch_add(amount, std::memory_order_relaxed);
    return;
  }
}

void Counters::add_to(Totals& totals) const {
  for (const Counter& counter : counters_) {
    if (!counter.name.get().empty()) totals[std::string(counter.name.get())] += counter.count;
  }
}

Board::Board(const Plan& plan, Time origin, std::size_t log_capacity)
    : plan(plan),
      settings(plan.settings()),
      origin(origin),
      peers_(settings.peers),
      columns_(settings.domains),
      accounts_(settings.part, settings.accounted() ? most_streams(plan) : 0, settings.domains),
      atomic_columns_(settings.atomic() ? std::make_unique<AtomicColumns>(plan) : nullptr),
      tallies_(settings.api == Api::submit ? settings.peers * settings.workers : 1),
      tallies_of_mix_(settings.mix ? settings.peers * kKindsOfAMix.size() : 1),
      samples_(tallies_.size()),
      used_(settings.peers),
      peer_logs_(settings.peers) {
  const std::size_t each = settings.workers + mixers_of_a_peer(settings) + 2;
  const std::size_t longest_call = plan.most_domains_in_a_call();
  const std::size_t closers = closing_threads(settings);
  logs_.reserve(settings.peers * each + closers + 1);
  std::vector<std::uint32_t> here;
  for (std::uint32_t peer = 0; peer < settings.peers; ++peer) {
    if (!settings.runs_here(peer)) continue;
    for (std::size_t log = 0; log < each; ++log)
      logs_.emplace_back(log_capacity + longest_call, longest_call);
    here.push_back(peer);
    peer_logs_[peer] = std::span(logs_).last(each);
  }
  if (settings.only_prepares) here.clear();
  in_parallel(std::thread::hardware_concurrency(), here,
              [&](std::uint32_t peer) { used_[peer] = plan.domains_used_by(peer); });
  for (std::size_t log = 0; log < closers; ++log) logs_.emplace_back(log_capacity, 1);
  closing_logs_ = std::span(logs_).last(closers);
  logs_.emplace_back(log_capacity, 1);
  for (Log& log : logs_) log.complete_before(Duration::max());
}

std::span<Log> Board::logs_of(std::uint32_t peer) { return peer_logs_[peer]; }

bool Board::has_columns() const {
  return std::ranges::any_of(peers_, [](const PeerStatus& peer) { return peer.ready != 0; });
}

std::optional<Duration> Board::age_of(CallId id, Duration now) const {
  const std::optional<Duration> intended = intentions.find(id);
  return !intended || period_of(*intended).warm_up ? std::nullopt : std::optional(now - *intended);
}

Totals Board::totals() const {
  Totals totals;
  signals().counters.add_to(totals);
  totals["longest_sync_ns"] = signals().longest_sync.load().count();
  totals["longest_log_sync_ns"] = signals().longest_log_sync.load().count();
  std::uint64_t& most_private = totals["private_bytes"];
  for (const PeerStatus& peer : peers_) {
    peer.counters.add_to(totals);
    most_private = std::max<std::uint64_t>(most_private, peer.private_bytes);
  }
  return totals;
}

}  // namespace fablock::bench
