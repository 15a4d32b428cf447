#include "platform/shared_clock.hpp"

#include "platform/fail.hpp"
#include "platform/per_process.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

// One that cannot be named is like no other.
std::uint64_t name_of_time_namespace() {
  constexpr std::uint32_t kFirstNamespace = 0xEFFFFFFA;  // The kernel's PROC_TIME_INIT_INO.
  if (const std::uint32_t number = time_namespace(); number == 0 || number == kFirstNamespace) return 0;
  const Result<std::uint64_t> name = attempt(steady_clock_name);
  return name ? *name : system_platform().random();
}

struct TimeNamespace {
  std::uint64_t name = name_of_time_namespace();
};

}  // namespace

std::uint64_t shared_clock_name(Platform& platform) {
  return platform.process().kernel ^ per_process<TimeNamespace>().name;
}

}  // namespace fablock::detail
