// Tasks on the real platform. tests/sim has those of the simulator.
#include <gtest/gtest.h>

#include <set>

#include "platform/signal.hpp"
#include "platform/system.hpp"
#include "tests/support/child.hpp"

namespace fablock::test {
namespace {

using namespace std::chrono_literals;
using detail::kNever;
using detail::Signal;
using Tasks = std::vector<std::unique_ptr<detail::Activity>>;

detail::Platform& platform() { return detail::system_platform(); }

TEST(Tasks, ShareOneThreadByTheThousandAndEachHasItsOwnLocals) {
  constexpr int kCount = 2000;
  Signal all_started(platform());
  std::set<std::thread::id> threads;
  int started = 0;
  Tasks tasks;
  for (int number = 0; number < kCount; ++number) {
    tasks.push_back(platform().start_task([&, number] {
      platform().locals().get<int>() = number;
      threads.insert(std::this_thread::get_id());
      if (++started == kCount) all_started.raise();
      all_started.wait(0, kNever);
      EXPECT_EQ(platform().locals().get<int>(), number);
    }));
  }
  tasks.clear();
  EXPECT_EQ(threads.size(), 1);
}

TEST(Tasks, WakeAndAreWokenByThreadsAndUrgentTasks) {
  constexpr std::uint32_t kTurns = 3000;
  std::atomic<std::uint32_t> turn{0};
  const auto play = [&](std::uint32_t player) {
    for (std::uint32_t seen = turn; seen < kTurns; seen = turn) {
      // Deadlines race with the wakes.
      if (seen % 3 != player) platform().wait(turn, seen, seen % 2 == 0 ? kNever : platform().now() + 5us);
      if (seen % 3 != player) continue;
      ++turn;
      platform().wake(&turn);
    }
  };
  const auto task = platform().start_task([&] { play(0); });
  const auto urgent = platform().start_urgent_task([&] { play(1); });
  play(2);
  EXPECT_EQ(turn, kTurns);
}

TEST(Tasks, SleepUntilTheirOwnTimesAndJoinEachOther) {
  std::vector<int> woke;
  platform().start_task([&] {
    const detail::Time start = platform().now();
    Tasks sleepers;
    for (const int delay : {3, 1, 2}) {
      sleepers.push_back(platform().start_task([&, delay] {
        platform().sleep_until(start + delay * 1ms);
        EXPECT_GE(platform().now(), start + delay * 1ms);
        woke.push_back(delay);
      }));
    }
    sleepers.clear();
    woke.push_back(4);
  });
  EXPECT_EQ(woke, (std::vector{1, 2, 3, 4}));
}

TEST(Tasks, ThatNeverRestKeepNoSleeperOrUrgentTaskWaiting) {
  std::atomic<int> done{0};
  const auto spinner = platform().start_task([&] {
    while (done < 1) platform().yield();
    while (done < 2) std::this_thread::yield();
  });
  const auto sleeper = platform().start_task([&] {
    platform().sleep_until(platform().now() + 1ms);
    done = 1;
  });
  platform().start_urgent_task([&] {
    while (done < 1) platform().sleep_until(platform().now() + 1ms);
    done = 2;
  });
  EXPECT_EQ(done, 2);
}

TEST(Tasks, KeepTheirOwnExceptionsAcrossAWait) {
  Tasks tasks;
  for (const char* const name : {"ann", "bob"}) {
    tasks.push_back(platform().start_task([name] {
      const Result<> result = detail::attempt([&] {
        try {
          detail::fail(Errc::system, name);
        } catch (const Error&) {
          platform().sleep_until(platform().now() + 1ms);
          throw;
        }
      });
      EXPECT_STREQ(result.error().what(), name);
    }));
  }
}

#ifndef __SANITIZE_THREAD__  // It lets no such child start a thread.
TEST(Tasks, OfAForkedChildRunAndItsParentsDoNot) {
  Signal go(platform());
  int ran = 0;
  const auto waiter = platform().start_task([&] {
    go.wait(0, kNever);
    ran += 1;
  });
  platform().start_task([] {});  // After the first has begun to wait.
  Child child([&] {
    go.raise();
    platform().start_task([&] { ran += 10; });
    return ran;
  });
  EXPECT_EQ(child.wait(), 10);
  go.raise();
}
#endif

}  // namespace
}  // namespace fablock::test
