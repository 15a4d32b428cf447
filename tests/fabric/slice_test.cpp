// A caller's thread is scheduled after a wait as it was before, whatever the kernel makes of the library's
// calls.
#include "platform/slice.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <thread>

#include "platform/system.hpp"

namespace fablock::test {
namespace {

// The words of the kernel's sched_attr.
using Scheduling = std::array<std::int64_t, 6>;
constexpr std::size_t kSliceWord = 3;

Scheduling scheduling() {
  Scheduling words{};
  syscall(SYS_sched_getattr, 0, &words, sizeof words, 0);
  return words;
}

void expect_no_trace_of_waits() {
  detail::Platform& platform = detail::system_platform();
  const Scheduling before = scheduling();
  for (int round = 0; round < 2; ++round) {
    if (const detail::Duration usual = platform.shorten_slice(); usual != detail::Duration{}) {
      EXPECT_LT(scheduling()[kSliceWord], before[kSliceWord]);
      platform.restore_slice(usual);
    }
    platform.step_aside();
    EXPECT_EQ(scheduling(), before);
  }
}

TEST(AThreadsScheduling, IsAsItWasAfterTheLibrarysWaits) {
  std::jthread([] {
    expect_no_trace_of_waits();
    setpriority(PRIO_PROCESS, gettid(), 19);
    expect_no_trace_of_waits();

    Scheduling own = scheduling();
    own[kSliceWord] = 7'000'000;
    syscall(SYS_sched_setattr, 0, &own, 0);
    expect_no_trace_of_waits();

    for (const int policy : {SCHED_BATCH, SCHED_IDLE}) {
      const sched_param none{};
      sched_setscheduler(0, policy, &none);
      expect_no_trace_of_waits();
    }
  }).join();
}

TEST(AThreadsScheduling, KeepsWhatWasChangedDuringANap) {
  std::jthread([] {
    const detail::Duration usual = detail::shorten_own_slice();
    setpriority(PRIO_PROCESS, gettid(), 19);
    detail::restore_own_slice(usual);
    EXPECT_EQ(getpriority(PRIO_PROCESS, gettid()), 19);
  }).join();
}

}  // namespace
}  // namespace fablock::test
