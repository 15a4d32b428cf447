#include <gtest/gtest.h>
#include <sys/shm.h>

#include "platform/system.hpp"
#include "tests/support/child.hpp"

namespace fablock::test {
namespace {

using detail::system_platform;

// A process with one thread that holds a lifeline until it is told to end.
class ExitWatch : public testing::Test {
 protected:
  struct Between {
    std::atomic<std::uint32_t> lifeline;
    std::atomic<bool> end_thread;
  };

  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return between->lifeline != 0; }));
  }

  detail::ProcessId id_of(const Child& child) const {
    return {system_platform().process().kernel, static_cast<std::uint32_t>(child.pid())};
  }
  std::unique_ptr<detail::Activity> watch(const Child& child, std::uint32_t lifeline) {
    return system_platform().watch_exit({0, id_of(child), lifeline}, [this] { ++told; });
  }
  bool comes_to(int count) const {
    return eventually([&] { return told == count; });
  }

  Shared<Between> between;
  Child holder{[this]() -> int {
    std::thread([this] {
      between->lifeline = system_platform().lifeline();
      eventually([this] { return between->end_thread.load(); });
    }).join();
    wait_to_be_killed();
  }};
  std::atomic<int> told{0};
};

TEST_F(ExitWatch, HearsOfTheThreadsEndWhileItsProcessStillExists) {
  const auto watching = watch(holder, between->lifeline);
  between->end_thread = true;
  EXPECT_TRUE(comes_to(1));
}

TEST_F(ExitWatch, TellsEveryWatcherOfAKill) {
  const std::array watching{watch(holder, between->lifeline), watch(holder, between->lifeline),
                            watch(holder, between->lifeline)};
  holder.kill();
  EXPECT_TRUE(comes_to(3));
}

TEST_F(ExitWatch, TakesNeitherAPauseNorAnotherWatchersLeavingForAnExit) {
  {
    const auto staying = watch(holder, between->lifeline);
    holder.pause();
    for (int round = 0; round < 200; ++round) watch(holder, between->lifeline);
  }
  EXPECT_EQ(told, 0);
}

TEST_F(ExitWatch, HearsOfAKillThatCameFirst) {
  holder.kill();
  const auto watching = watch(holder, between->lifeline);
  EXPECT_TRUE(comes_to(1));
}

TEST_F(ExitWatch, HearsOfTheExitOfAProcessWithNoLifeline) {
  const auto watching = watch(holder, 0);
  holder.kill();
  EXPECT_TRUE(comes_to(1));
}

// In another IPC namespace the same number may be anybody's.
TEST_F(ExitWatch, IgnoresALifelineThatIsAnotherProcesses) {
  Child other([]() -> int { wait_to_be_killed(); });
  const auto watching = watch(other, between->lifeline);
  other.kill();
  EXPECT_TRUE(comes_to(1));
}

TEST_F(ExitWatch, LeavesNoSegmentBehindAKilledProcess) {
  const int segment = static_cast<int>(between->lifeline - 1);
  shmid_ds facts{};
  ASSERT_EQ(shmctl(segment, IPC_STAT, &facts), 0);
  holder.kill();
  EXPECT_TRUE(eventually([&] { return shmctl(segment, IPC_STAT, &facts) != 0; }));
}

}  // namespace
}  // namespace fablock::test
