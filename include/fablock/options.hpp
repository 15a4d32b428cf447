// What a region is formatted with, and what a process opens it with.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace fablock {

enum class Backend : std::uint8_t {
  shim = 1,    // A file behind an emulated cache with no coherence. Word servers serve these too.
  direct = 2,  // Device DAX or a file, through the processor's own flush instructions.
};

// What the shim charges for an access. See docs/fabric.md.
enum class Profile : std::uint8_t {
  serial = 1,      // 600 ns for every lock-table line.
  overlapped = 2,  // 600 ns for a fenced batch, and 30 ns for each line after its first.
  free = 3,        // Nothing.
};

inline constexpr std::uint32_t kMaxPeers = 1024;
inline constexpr std::uint32_t kMaxDomains = 1U << 20;
inline constexpr std::size_t kMaxNameLength = 48;
inline constexpr std::chrono::milliseconds kLongestLease = std::chrono::hours(1);

// Stored in the region. Every opener follows it.
struct FormatOptions {
  std::uint32_t peers = 64;                     // Seats: the most peers at one time.
  std::uint32_t domains = 4096;                 // The most domains at one time.
  std::uint64_t size = std::uint64_t{1} << 36;  // Bytes. A file is sparse.
  std::chrono::milliseconds dead_after{50};     // The lease of a peer that asks for no other.
  Backend backend = Backend::shim;
  Profile profile = Profile::serial;
  std::uint32_t stripes = 1;  // Word servers that the region is spread over.
  // Replace what is there, revoking its peers. There is no gain to measure. It is off because it destroys the
  // data. Turn it on to start afresh at a path that is in use. See journal/switches.md.
  bool overwrite = false;
  // Direct only: the hosts that share the seats equally, by OpenOptions::host. None means this machine.
  std::vector<std::string> hosts{};
  // With `overwrite`, epochs go on above the old region's, and above this. It is needed if those cannot be
  // read.
  std::optional<std::uint64_t> epochs_above{};
};

struct OpenOptions {
  // Peers that give the same host and share a PID namespace learn of each other's exit at once.
  // Empty means this machine's name.
  std::string host{};
  // The secret shared with a word server. Empty means $FABLOCK_SECRET_FILE, or no secret.
  std::string secret_file{};
  // How long to wait for servers, and for a dead peer's seat. If live peers have every seat, it fails sooner.
  std::chrono::milliseconds join_timeout{30'000};
  // Direct only: a shell command that cuts $FABLOCK_FENCE_HOST off from the memory, and exits 0 once it has.
  // Empty means $FABLOCK_FENCE_COMMAND, or none. See docs/hardware.md.
  // It lets a silent host's domains be reclaimed unattended; the time gained was not measured. It is off
  // because only the site knows how to cut a host off. Set it for several hosts. See journal/switches.md.
  std::string fence_command{};
  // Whether a revoked peer carries on as a new life. If not, its calls fail with Errc::revoked for ever.
  bool rejoin = true;
  // How long this peer may be silent before it is revoked, up to an hour. Zero means the region's dead_after.
  // A crash that is seen on its own host is acted on at once, whatever the lease.
  std::chrono::milliseconds lease{0};
  // Its changes answer only to its own guards, and not to those that this process has through other Tables.
  // That spares each commit a look at those tables' lives, and keeps it working while one has a dead guard.
  // It is off because a deposed leader could write through it. Turn it on for a Table whose work relies on
  // no other's locks, such as one for each of several leaders. See journal/fences.md.
  bool independent = false;
};

}  // namespace fablock
