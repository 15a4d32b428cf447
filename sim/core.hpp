// What all parts of one simulation share.
#pragma once

#include <forward_list>
#include <optional>

#include "fabric/shim/cache.hpp"
#include "fabric/shim/cost.hpp"
#include "lock/protocol.hpp"
#include "sim/scheduler.hpp"
#include "sim/timeline.hpp"

namespace fablock::sim {

using detail::Address;
using detail::Life;
using detail::Seat;

class Device;
class Process;
class Servers;

// The real word client and servers, with a simulated network and disks.
struct ServerOptions {
  Duration round_trip = std::chrono::microseconds(100);  // Between any two machines.
  std::uint32_t mirrors = 1;                             // Of each of the pool's stripes.
  bool memory = false;                                   // As `serve --memory`.
  Duration sync_time = std::chrono::microseconds(500);
  bool judged = false;       // Keep every write, to check that the answers are linearizable.
  bool has_steward = false;  // They say so. The caller must start one.
  // What a server's core spends on each message in or out, and on each connection that it accepts.
  Duration message_time = std::chrono::microseconds(2), handshake_time{};
};

struct WorldOptions {
  std::uint64_t seed = 1;
  // Processes of one host share a cache. A dirty line that a neighbour has seen is written back before its
  // writer's revocation completes, unless `lose_shared_lines` says that it may be lost like any other.
  bool shared_caches = true;
  bool lose_shared_lines = false;
  std::size_t cache_lines = 128;  // Costs do not depend on it. A small one keeps the simulator fast.
  // The odds against tearing, early eviction, refill and reordering. Empty means the shim's own; 0, never.
  std::optional<std::uint32_t> hazard_one_in{};
  std::uint32_t stall_one_in = 1700;  // Accesses that stall a further 2 to 20 us. 0 means none.
  Duration longest_revocation = std::chrono::microseconds(50);  // From the request until it is complete.
  // With this, shared memory declares itself a network, so that those paths meet the hazards of caches too.
  std::optional<detail::Latency> stated_latency{};
  bool mixed_paths = false;                // Some processes may do so, and others not.
  std::optional<ServerOptions> servers{};  // With none, processes share the memory itself.
  bool for_servers = false;  // The table gets the layout that `init --mirrors 3` gives, with quotas.
  Seat foreign_seats = 0;    // So many of the first seats belong to other hosts, as on real hardware.
  bool office_seats = true;  // Without them a steward is an ordinary peer, as on real hardware.
  Duration longest_yield{};  // How long another thread may keep a core that was yielded.
  // With this, each thread of a program shares its core with a busy one that has such a time slice.
  Duration busy_slice{};
  std::uint32_t idle_revoke_one_in = 0;  // Calls of revoke() that achieve nothing, and must be made again.
  // Each process finds that the memory has been started anew, and has a clock that may be wrong by years.
  bool wild_starts = false;
  std::size_t timeline_events = 0;  // How many of the latest events are kept.
};

// What becomes of the stores that a killed process had not flushed. With `any` they may also linger in the
// cache, and land as late as the revocation.
enum class Fate : std::uint8_t { any, lost, landed, torn };

// Something that a process is about to do to the pool.
struct Step {
  enum Kind : std::uint8_t {
    read,     // Load a line that it has not paid for.
    store,    // Store into its cache.
    write,    // Write a flushed line back.
    words,    // Move more words of a line that is tearing.
    control,  // Call the control plane.
  };
  Kind kind;
  Address address;
};

// Words that have just reached the memory.
struct Landing {
  Seat seat;  // kNoSeat while formatting.
  Life life;
  Address line;
};

// SplitMix64. The standard distributions differ between libraries, so a seed would not replay.
class Chance {
 public:
  explicit Chance(std::uint64_t seed) : state_(seed) {}

  std::uint64_t next() {
    std::uint64_t mixed = state_ += 0x9E3779B97F4A7C15;
    mixed = (mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9;
    mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB;
    return mixed ^ mixed >> 31;
  }
  std::uint64_t below(std::uint64_t bound) {
    return static_cast<std::uint64_t>(static_cast<unsigned __int128>(next()) * bound >> 64);
  }
  bool one_in(std::uint64_t odds) { return odds != 0 && below(odds) == 0; }
  Duration between(Duration low, Duration high) { return low + Duration(below((high - low).count() + 1)); }

 private:
  std::uint64_t state_;
};

template <class... Arguments>
class Observers {
 public:
  void add(std::function<void(Arguments...)> observer) { observers_.push_front(std::move(observer)); }
  void operator()(Arguments... arguments) const {
    for (const auto& observer : observers_) observer(arguments...);
  }

 private:
  // A list, since one may be added while another is waiting.
  std::forward_list<std::function<void(Arguments...)>> observers_;
};

struct Core {
  explicit Core(const WorldOptions& options);
  ~Core();

  // What an access of that price takes this time.
  Duration vary(Duration price);
  // May fail with Errc::timeout, if the calling thread's deadline for the pool has passed.
  void maybe_time_out();
  // Starts to revoke a life, as an operator would.
  void revoke(Seat seat, Life life) const;

  const WorldOptions options;
  Scheduler scheduler;
  Chance chance;
  Timeline timeline;
  detail::HazardCounts hazards{};
  std::uint32_t late_timeout_one_in = 0;
  Duration date_error{};

  std::unique_ptr<Device> device;
  std::unique_ptr<Servers> servers;
  std::optional<detail::Layout> layout;
  const detail::Protocol* protocol = nullptr;

  Observers<Process&, const Step&> on_step;
  Observers<Process&, std::string_view, std::uint64_t> on_mark;
  Observers<const Landing&> on_landing;
  Observers<Seat, const detail::Revocation&> on_revoked, on_steward_revoked;

  struct ExitWatch {
    std::uint32_t process;
    std::function<void()> on_exit;
  };
  std::vector<ExitWatch*> exit_watches;
  std::vector<bool> exited;  // By process number.
};

}  // namespace fablock::sim
