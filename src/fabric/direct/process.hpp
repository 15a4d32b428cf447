// Naming a process so that it can be ended later, and no other in its place.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace fablock::detail {

struct ProcessName {
  std::uint64_t machine = 0;  // See machine.hpp.
  std::uint64_t boot = 0;
  std::uint64_t kernel = 0;  // As in ProcessId.
  std::uint32_t number = 0;
  std::uint32_t clock = 0;    // Its time namespace. Each one shows another start time.
  std::uint64_t started = 0;  // Tells it from a later process with the same number.

  // A boot belongs to one machine, however much of its hardware the process could see.
  bool operator==(const ProcessName& other) const {
    return boot == other.boot && kernel == other.kernel && number == other.number && clock == other.clock &&
           started == other.started;
  }
};

// Its machine has only a name, since the hardware takes long to read.
ProcessName this_process();
// An exec(2) keeps a process's name, and changes this. Every copy of the library in a process gives the same.
std::uint64_t this_program();

enum class ProcessFate : std::uint8_t {
  exited,  // Or it is past running.
  running,
  other_boot,    // Its machine has restarted since, or else has a twin that shows no difference.
  out_of_reach,  // It is on another machine, in another PID or time namespace, or belongs to another user.
};

ProcessFate fate_of(const ProcessName& process);

// Whoever can write a region can put any name in a seat. So a peer wears a badge, as the name of one of its
// threads, which only the process itself can set and any user can read. `medium` is the kernel's number for
// the region.
std::string badge_for(std::uint64_t medium);
// Sends SIGKILL if the process wears the badge and `is_due` says so after that, and waits a moment for the
// exit. One with no badge has as good as exited if it has no mapped file to write, as after an exec(2).
ProcessFate end_process(const ProcessName& process, const std::string& badge,
                        const std::function<bool()>& is_due);

}  // namespace fablock::detail
