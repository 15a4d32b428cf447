// What one run of the benchmark is asked to do. The defaults are the headline load.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "fablock/options.hpp"
#include "platform/platform.hpp"

namespace fablock::bench {

using detail::Duration;
using detail::Time;

enum class Fault : std::uint8_t { kill, pause, restart, server, steward };

// How a worker adds a row: lock, write and unlock; Column::append; or Column::submit.
enum class Api : std::uint8_t { lock, append, submit };
inline constexpr std::array<std::string_view, 3> kApiNames{"lock", "append", "submit"};

struct Settings {
  std::string fabric = "sim";
  std::string lock = "fablock";
  Api api = Api::lock;
  Profile profile = Profile::serial;
  // The region uses the processor's own flush instructions, and not the shim. It is faster, as
  // journal/baseline.md shows, and is off because this machine's coherent caches hide a missing flush. Turn
  // it on to time the path that real hardware takes.
  bool direct = false;
  std::uint32_t peers = 64;
  std::uint32_t workers = 1;
  std::uint32_t domains = 4096;
  double rate = 400'000;
  double zipf = 0.99;
  std::uint32_t bytes = 64;
  double seconds = 1;  // Of the timed part,
  double warm_up = 0;  // and of the load before it, which is checked like the rest.
  std::uint64_t seed = 1;
  std::uint32_t dead_after_ms = 50;
  std::uint32_t timeout_ms = 2000;
  std::uint64_t pool_gb = 2048;
  std::uint64_t column_bytes = 0;  // 0 sizes each column by its traffic.
  // Submits go to columns that hold the whole run if that takes no more than this.
  double room_bytes = 0x1p29;
  // Submits too go to columns that must be truncated as the run goes on, as in a long-lived service. It gains
  // no speed, and is off so that a short run times appends alone. Turn it on to time them beside a consumer.
  // See journal/switches.md.
  bool consume = false;
  bool sources = false;  // Each worker submits through a source of its own in each column.
  // Submits go to columns that hold a second of their rows, and make room by their retention. It gains no
  // speed, and is off because the rows that are dropped can only be counted. Turn it on to time a service
  // that never stops. See journal/retention.md.
  bool retain = false;
  double retain_seconds = 0;  // With that, a limit of age too.
  double kept_seconds = 1;    // A column that makes room holds its rows of so long.
  // Adds the calls of load/mix.hpp, and has followers audit the rows. It needs `retain`.
  bool mix = false;
  std::uint32_t new_columns = 0;  // Plan adds those of a mix to `domains`, and counts them here.

  std::uint32_t followers = 0;
  std::uint32_t busy = 0;    // Other programs, each of which wants a whole core.
  double steal_percent = 0;  // Of each core's time, which is taken from the peers in pieces of 2 ms.
  std::vector<Fault> faults{};
  double fault_rate = 6;
  std::uint32_t pause_ms = 80;
  // The rate is twice as high from the first of these seconds of the load until the second.
  std::pair<std::uint32_t, std::uint32_t> doubled{};
  double kill_half_at = 0;  // Seconds into the load, or 0 for never.

  std::string trace{};
  std::string history{};
  std::string directory = "/dev/shm";
  // Of the word servers that the run starts itself.
  std::uint32_t stripes = 1;
  std::uint32_t mirrors = 1;
  // The servers wait for their disks, as they do in service. It gains no speed, and is off so that a run
  // times the protocol and not this machine's disk. Turn it on to size a deployment. See
  // journal/server-store.md.
  bool durable = false;
  // Starts no steward beside those servers, so that senders serve. It gains no speed, and is off because
  // `fablock serve` starts one. Turn it on to compare. See journal/steward-processes.md.
  bool no_stewards = false;
  Duration round_trip{};  // In the simulator, which has no servers if it is 0.
  bool progress = false;

  // One run on several machines: this one is `part` of `parts`. 0 parts means that the whole run is here.
  std::uint32_t part = 0;
  std::uint32_t parts = 0;
  // Gives a report though a machine's history is lost; there is no gain to measure. It is off because that
  // machine's calls then go unchecked. Turn it on when a run destroys machines. See journal/switches.md.
  bool only_prepares = false;  // It makes the columns, and runs no load.
  bool allow_lost_parts = false;
  double patience_s = 120;  // For the other parts.

  bool simulated() const { return fabric == "sim"; }
  bool starts_servers() const { return fabric == "tcp"; }
  bool starts_stewards() const { return starts_servers() && !no_stewards; }
  bool makes_region() const { return fabric == "shm" || starts_servers(); }
  bool networked() const { return fabric.starts_with("tcp") || round_trip != Duration{}; }
  // Peers 2k and 2k+1 share a host, and so a part.
  std::uint32_t part_of(std::uint32_t peer) const { return parts == 0 ? 0 : peer / 2 % parts; }
  bool runs_here(std::uint32_t peer) const { return part_of(peer) == part; }
  // Whether rows are checked by their writers' accounts, and not each by the event of its call.
  bool accounted() const { return api == Api::submit || (parts != 0 && history.empty()); }
  // Without a lock the columns hold rubbish, so there is nothing to check.
  bool checked() const { return lock != "none"; }
  // Rows go to AtomicColumns, and not to the library.
  bool atomic() const { return lock == "atomic"; }
};

inline Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace fablock::bench
