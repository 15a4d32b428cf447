#include "membership/held_up.hpp"

#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::detail {

bool is_held_up(ProcessId process) {
  if (process.kernel != system_platform().process().kernel) return false;
  bool any_runs = false, beat_waits = false;
  for (const auto& [name, stat] : threads_of(static_cast<pid_t>(process.number))) {
    if (stat.exiting) continue;
    any_runs |= stat.state == 'R';
    // Over a network the beats are made beside the sockets.
    if (name == "fablock-beat" || name == "fablock-urgent")
      beat_waits |= stat.state == 'R' || stat.state == 'D';
  }
  return any_runs && beat_waits;
}

}  // namespace fablock::detail
