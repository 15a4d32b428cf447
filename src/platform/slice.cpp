#include "platform/slice.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <optional>

#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr Duration kShortestSlice = std::chrono::microseconds(100);
constexpr Duration kKernelsChoice{};

// The first version of the kernel's sched_attr, which glibc declares only from 2.41 on.
struct Scheduling {
  std::uint32_t size, policy;
  std::uint64_t flags;
  std::int32_t nice, priority;
  std::int64_t slice_ns, deadline_ns, period_ns;
};

// Empty for a real-time thread too, where that field means something else.
std::optional<Scheduling> own_scheduling() {
  Scheduling scheduling{};
  if (syscall(SYS_sched_getattr, 0, &scheduling, sizeof scheduling, 0) != 0) return std::nullopt;
  if (scheduling.policy != SCHED_OTHER && scheduling.policy != SCHED_BATCH) return std::nullopt;
  return scheduling;
}

bool set_slice(Scheduling scheduling, Duration slice) {
  scheduling.slice_ns = slice.count();
  return syscall(SYS_sched_setattr, 0, &scheduling, 0) == 0;
}

}  // namespace

Duration shorten_own_slice() {
  const std::optional<Scheduling> usual = calls_are_filtered() ? std::nullopt : own_scheduling();
  if (!usual || Duration(usual->slice_ns) <= kShortestSlice || !set_slice(*usual, kShortestSlice)) return {};
  return Duration(usual->slice_ns);
}

// The kernel does not say whether a slice is its own choice. So that choice is tried, and remembered.
void restore_own_slice(Duration usual) {
  static constinit std::atomic<Duration> last_choice{kKernelsChoice};
  std::optional<Scheduling> scheduling = calls_are_filtered() ? std::nullopt : own_scheduling();
  if (!scheduling || Duration(scheduling->slice_ns) != kShortestSlice) return;
  if (!set_slice(*scheduling, kKernelsChoice) || usual == last_choice.load()) return;
  if (scheduling = own_scheduling(); !scheduling) return;
  last_choice = Duration(scheduling->slice_ns);
  if (Duration(scheduling->slice_ns) != usual) set_slice(*scheduling, usual);
}

}  // namespace fablock::detail
