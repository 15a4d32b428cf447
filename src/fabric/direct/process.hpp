// Naming a process so that it can be ended later, and no other in its place.
#pragma once

#include <cstdint>

namespace fablock::detail {

struct ProcessName {
  std::uint64_t machine = 0;
  std::uint64_t boot = 0;
  std::uint64_t kernel = 0;  // As in ProcessId.
  std::uint32_t number = 0;
  std::uint32_t clock = 0;    // Its time namespace. Each one shows another start time.
  std::uint64_t started = 0;  // Tells it from a later process with the same number.

  bool operator==(const ProcessName&) const = default;
};

ProcessName this_process();

enum class ProcessFate : std::uint8_t {
  exited,
  running,
  other_boot,    // Its machine has restarted since, or else has a twin of the same name.
  out_of_reach,  // It is on another machine, in another PID or time namespace, or belongs to another user.
};

ProcessFate fate_of(const ProcessName& process);
// Sends SIGKILL, and waits a moment for the exit.
ProcessFate end_process(const ProcessName& process);

}  // namespace fablock::detail
