// What the director, the peers and the collector of one machine share. None of it decides who owns a domain.
#pragma once

#include "check/accounts.hpp"
#include "load/plan.hpp"
#include "report/report.hpp"
#include "run/atomic_columns.hpp"
#include "run/intentions.hpp"
#include "run/log.hpp"
#include "run/tally.hpp"

namespace fablock::bench {

// What a peer is doing when a fault is aimed at it.
enum class Aim : std::uint8_t { anyone, holder, waiter, repairer, revoker };
inline constexpr std::array<std::string_view, 5> kAimNames{"anyone", "holder", "waiter", "repairer",
                                                           "revoker"};

// The direct back end revokes a peer by killing it. A run ends if that happens to one peer more often,
// unasked.
inline constexpr std::uint32_t kMostFencingsOfAPeer = 8;

// A short text in shared memory, set once.
template <std::size_t kSize>
class SharedText {
 public:
  void set(std::string_view text) {
    if (claimed_.exchange(true)) return;
    length_ = text.copy(letters_.data(), kSize);
  }
  std::string_view get() const { return {letters_.data(), length_}; }

 private:
  std::atomic<bool> claimed_;
  std::atomic<std::size_t> length_;
  std::array<char, kSize> letters_;
};

// Named counts. Any thread may add to them.
class Counters {
 public:
  void add(std::string_view name, std::uint64_t amount = 1);
  void add_time(std::string_view name, Duration time) { add(name, time.count()); }
  void add_to(Totals& totals) const;

 private:
  struct Counter {
    SharedText<40> name;
    std::atomic<std::uint64_t> count;
  };
  std::array<Counter, 128> counters_;
};

struct alignas(64) PeerStatus {
  std::atomic<std::uint32_t> ready;     // Workers that have opened their domains,
  std::atomic<std::uint32_t> finished;  // and that have made their last call.
  std::atomic<Aim> caught;              // Set by a peer that stops itself to be struck.
  std::atomic<std::uint32_t> seat;
  std::atomic<std::uint32_t> life;
  std::atomic<std::uint64_t> private_bytes;
  std::atomic<std::uint32_t> helpers;  // Its reader and its mixers, while they have calls to make.
  Counters counters;
};

struct ColumnStatus {
  std::atomic<std::uint64_t> audited;  // The audit has passed this position, so it may be truncated there.
  // These two are for a run that keeps accounts.
  std::atomic<bool> wants_audit;
  std::atomic<bool> wants_truncation;
};

class Board {
 public:
  struct Signals {
    std::atomic<Duration> start;  // When the load begins. 0 until that is known.
    std::atomic<bool> answered;   // Every request of the load has been.
    std::atomic<bool> dismissed;
    std::atomic<Duration> longest_sync;      // By any server, in the timed part,
    std::atomic<Duration> longest_log_sync;  // and of those that a commit waits for.
    // The next peer to do that stops itself, one less than so many accesses later.
    std::array<std::atomic<std::uint32_t>, kAimNames.size()> armed;
    SharedText<512> failure;
    SharedText<4096> made;  // The region, or the file that mirrors are to serve.
    SharedText<4096> region;
    std::atomic<bool> directed;  // The peers have all gone.
    Counters counters;           // The director's.
    alignas(64) std::atomic<bool> truncations_wanted;
  };

  Board(const Plan& plan, Time origin, std::size_t log_capacity);

  Signals& signals() const { return signals_[0]; }
  // From the start of the load until the peers leave.
  bool loading() const { return signals().start.load() != Duration{} && !signals().dismissed; }
  // Whether the timed part is under way at that moment.
  bool timing(Time now) const {
    return loading() && !signals().answered && now >= origin + signals().start.load() + plan.warm_up();
  }
  Period period_of(Duration intended) const {
    const Duration at = intended - signals().start.load(std::memory_order_relaxed);
    const bool of_load = at >= Duration{};
    return {.first_second = of_load && at < std::chrono::seconds(1),
            .warm_up = of_load && at < plan.warm_up()};
  }
  PeerStatus& status(std::uint32_t peer) const { return peers_[peer]; }
  ColumnStatus& column(std::uint32_t domain) const { return columns_[domain]; }
  const Accounts& accounts() const { return accounts_; }
  // Null unless the settings ask for them.
  const AtomicColumns* atomic_columns() const { return atomic_columns_.get(); }
  // Only with Api::submit.
  Tally& tally(std::uint32_t peer, std::uint32_t worker) const {
    return tallies_[peer * settings.workers + worker];
  }
  std::span<Tally> tallies() const { return tallies_; }
  RowSamples& samples(std::uint32_t peer, std::uint32_t worker) const {
    return samples_[peer * settings.workers + worker];
  }
  // Only in a mix.
  Tally& tally(std::uint32_t peer, Kind kind) const {
    return tallies_of_mix_[peer * kKindsOfAMix.size() + static_cast<std::size_t>(kind)];
  }
  // Whether some peer has found the columns.
  bool has_columns() const;
  // How long ago a timed row of this machine was meant to start, for its follower.
  std::optional<Duration> age_of(CallId id, Duration now) const;

  // Worked out once, so that a restart does not spend the other peers' cores on it.
  const std::vector<std::uint32_t>& domains_used_by(std::uint32_t peer) const { return used_[peer]; }

  // A peer has a log for each worker, one for its reader, one for each mixer, and then one for the library's
  // own threads.
  std::span<Log> logs_of(std::uint32_t peer);
  Log& reader_log(std::uint32_t peer) { return logs_of(peer)[settings.workers]; }
  // One for each thread of the peer that closes the run.
  std::span<Log> closing_logs() { return closing_logs_; }
  Log& director_log() { return logs_.back(); }
  std::span<Log> logs() { return logs_; }
  Totals totals() const;

  const Plan& plan;
  const Settings& settings;
  const Time origin;  // Events' times count from here.
  const Intentions intentions{settings.followers != 0 || settings.mix};

 private:
  SharedArray<Signals> signals_{1};
  SharedArray<PeerStatus> peers_;
  SharedArray<ColumnStatus> columns_;
  Accounts accounts_;
  std::unique_ptr<AtomicColumns> atomic_columns_;
  SharedArray<Tally> tallies_;
  SharedArray<Tally> tallies_of_mix_;
  SharedArray<RowSamples> samples_;
  std::vector<std::vector<std::uint32_t>> used_;
  std::vector<Log> logs_;
  std::vector<std::span<Log>> peer_logs_;
  std::span<Log> closing_logs_;
};

}  // namespace fablock::bench
