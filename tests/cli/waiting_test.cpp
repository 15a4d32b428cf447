// What the command can tell of waits and leases.
#include <gtest/gtest.h>

#include "cli/run/lease.hpp"
#include "inspect/watch.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"

namespace fablock {
namespace {

using namespace std::chrono_literals;

TEST(Waiting, ThreadsThatQueueBehindTheirOwnPeerAreReported) {
  const test::TemporaryRegion file;
  const inspect::Region region(file.path());
  const auto queue = [&] { return inspect::sample(region, 0s).peers.at(0).queue; };
  const Domain domain = file.open().domain("shard").value();
  Guard guard = domain.lock().value();
  std::vector<std::jthread> waiters(3);
  for (std::jthread& waiter : waiters) waiter = std::jthread([&] { domain.lock().value(); });
  EXPECT_TRUE(test::eventually([&] { return queue().threads == 3 && queue().longest_wait > 200ms; }));
  guard.unlock().value();
  waiters.clear();
  EXPECT_TRUE(test::eventually([&] { return queue() == detail::ThreadQueue{}; }));
}

TEST(BeatTimes, ABeatFromBeforeASuspendIsOldAfterIt) {
  using cli::BootClock;
  const auto steady = [](auto since) { return detail::Time(since); };
  const auto at = [&](auto boot, auto since) {
    return cli::BeatTimes::Reading{BootClock::time_point(boot), steady(since)};
  };
  cli::BeatTimes times(at(0s, 0s));
  EXPECT_EQ(times.place(steady(1s), at(2s, 2s)), BootClock::time_point(1s));
  // An hour's suspend, which the steady clock does not count.
  EXPECT_EQ(times.place(steady(3s), at(1h + 4s, 4s)), BootClock::time_point(3s));
  EXPECT_EQ(times.place(steady(3s), at(1h + 5s, 5s)), BootClock::time_point(3s));
  EXPECT_EQ(times.place(steady(6s), at(1h + 7s, 7s)), BootClock::time_point(1h + 6s));
}

}  // namespace
}  // namespace fablock
