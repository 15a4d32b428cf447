// Real signals against the mapped back end's stores.
#include <sys/resource.h>

#include <random>
#include <semaphore>

#include "fabric/mapped/mapped_pool.hpp"
#include "fabric/mapped/stopwatch.hpp"
#include "fabric/rseq/switch_out.hpp"
#include "fabric/rseq/visitor.hpp"
#include "platform/system.hpp"
#include "tests/fabric/pool_in_file.hpp"

namespace fablock::test {
namespace {

constexpr Seat kVictim = 1;
constexpr std::uint64_t kOursBit = std::uint64_t{1} << 63;
constexpr std::size_t kLines = 16;  // A wide write keeps the victim in its stores for most of the time.

std::uint64_t trials() {
  const char* asked = secure_getenv("FABLOCK_RACE_TRIALS");
  return asked != nullptr ? std::stoull(asked) : 4000;
}

class RevocationRace : public PoolInFile {
 protected:
  struct Progress {
    std::atomic<Life> allowed;  // The life that the victim may start.
    std::atomic<Life> writing;
    std::atomic<Life> told;  // The last life that learnt of its revocation.
  };

  void SetUp() override {
    create();
    pool_ = open();
    survivor_ = pool_->attach(0, 1);
  }

  static void write_all(Fabric& fabric, std::uint64_t word) {
    for (std::size_t line = 0; line < kLines; ++line)
      post_line(fabric, kData + line * kLineBytes, filled(word));
    fabric.complete();
  }

  static void await_value(const std::atomic<Life>& word, Life value) {
    while (word != value) std::this_thread::yield();
  }

  int write_from_life_to_life(Life first) {
    for (Life life = first;; ++life) {
      await_value(progress_->allowed, life);
      const auto fabric = pool_->attach(kVictim, life);
      const Result<> ended = attempt([&] {
        write_all(*fabric, life);
        for (progress_->writing = life;;) write_all(*fabric, life);
      });
      if (!ended.is(Errc::revoked)) return 1;
      progress_->told = life;
    }
  }

  void start_life(Life life) {
    progress_->allowed = life;
    await_value(progress_->writing, life);
    spin_for(Duration(chance_() % 5000));
  }

  // One call must be enough, whatever state the victim is in.
  void revoke_and_overwrite(Life life) {
    const Time start = system_platform().now();
    pool_->revoke(kVictim, {life, 0, Cause::silent});
    times_.push_back(system_platform().now() - start);
    ASSERT_EQ(pool_->revoked_through(kVictim), life);
    write_all(*survivor_, kOursBit | life);
  }

  bool landed_late(Life life) {
    bool late = false;
    for (std::size_t line = 0; line < kLines; ++line) {
      late |= read_line(*survivor_, kData + line * kLineBytes) != filled(kOursBit | life);
    }
    return late;
  }

  void race(const std::function<void(Child&)>& before, const std::function<void(Child&)>& after) {
    Child victim([&] { return write_from_life_to_life(1); });
    std::uint64_t late = 0;
    for (Life life = 1; life <= trials(); ++life) {
      start_life(life);
      before(victim);
      ASSERT_NO_FATAL_FAILURE(revoke_and_overwrite(life));
      after(victim);
      await_value(progress_->told, life);
      late += landed_late(life) ? 1 : 0;
    }
    EXPECT_EQ(late, 0);
    std::ranges::sort(times_);
    std::cout << trials() << " trials, " << late << " late; revoke() took "
              << times_[times_.size() / 2].count() << " ns at the median and "
              << times_[times_.size() * 99 / 100].count() << " at the 99th percentile\n";
  }

  static void spin_for(Duration duration) {
    const Time until = system_platform().now() + duration;
    while (system_platform().now() < until) continue;
  }

  std::shared_ptr<Pool> pool_;
  std::unique_ptr<Fabric> survivor_;
  Shared<Progress> progress_;
  std::minstd_rand chance_{1};
  std::vector<Duration> times_;
};

TEST_F(RevocationRace, AWriterStoppedAtAnyInstructionLandsNothingAfterwards) {
  race([](Child& victim) { victim.pause(); }, [](Child& victim) { victim.resume(); });
}

TEST_F(RevocationRace, AWriterThatIsStoppingMeanwhileLandsNothingAfterwards) {
  race([](Child& victim) { victim.send(SIGSTOP); }, [](Child& victim) { victim.resume(); });
}

TEST_F(RevocationRace, ARunningWriterLandsNothingAfterwards) {
  race([](Child&) {}, [](Child&) {});
}

TEST_F(RevocationRace, ADiscardNeverLandsAfterwardsAndAStopDoesNotHoldUpTheRevocation) {
  constexpr Address kPages = (kData / 4096 + 1) * 4096;
  for (Life life = 1; life <= 200; ++life) {
    Child victim([&] {
      const auto fabric = pool_->attach(kVictim, life);
      const Result<> ended = attempt([&] {
        for (;; progress_->writing = life) {
          write_word(*fabric, kPages, 1);
          fabric->discard(kPages, 4096);
          fabric->complete();
        }
      });
      return ended.is(Errc::revoked) ? 0 : 1;
    });
    await_value(progress_->writing, life);
    spin_for(Duration(chance_() % 500'000));
    victim.send(SIGSTOP);
    revoke_fully(system_platform(), *pool_, kVictim, {life, 0, Cause::silent});
    write_word(*survivor_, kPages, kOursBit);
    victim.resume();
    ASSERT_EQ(victim.wait(), 0);
    ASSERT_EQ(read_word(*survivor_, kPages), kOursBit);
  }
}

TEST(Stopwatch, NeverEndsAChargeEarly) {
  Stopwatch stopwatch;
  for (const Duration charge : {600ns, 30'000ns, 5'000'000ns}) {
    const Time before = Time::clock::now();
    stopwatch.start();
    stopwatch.spin_until(charge);
    EXPECT_GE(Time::clock::now() - before, charge);
  }
}

TEST(SwitchOut, IsProvedForAThreadThatIsStoppedOrGoneAndNeverForOneThatRuns) {
  const Shared<std::atomic<std::uint64_t>> word;
  const unsigned processor = sched_getcpu();
  Child spinner([&] {
    visit(processor, [&] {
      for (;;) *word = this_thread_word();
    });
    return 0;
  });
  ASSERT_TRUE(eventually([&] { return *word != 0; }));
  EXPECT_FALSE(has_left(*word, processor));
  EXPECT_FALSE(has_left(*word ^ 1 << 20, processor));
  EXPECT_TRUE(has_left(*word, processor + 1));
  spinner.pause();
  EXPECT_TRUE(eventually([&] { return has_left(*word, processor); }));
  spinner.kill();
  EXPECT_TRUE(has_left(*word, processor));
}

// The visit is held up where a real-time thread would hold it.
TEST(Visitor, RealTimeThreadStallsRevoker) {
  const unsigned processor = sched_getcpu();
  std::binary_semaphore let_through(0);
  Visitor visitor([&] { EXPECT_TRUE(let_through.try_acquire_for(60s)); });
  EXPECT_FALSE(visitor.saw_a_switch(processor, 1, Time::clock::now() + 1ms));
  let_through.release();
  EXPECT_TRUE(visitor.saw_a_switch(processor, 1, kNever));
  // An earlier visit proves nothing about a later request.
  EXPECT_FALSE(visitor.saw_a_switch(processor, 2, Time::clock::now() + 1ms));
  let_through.release();
}

TEST(Visitor, OutranksRealTimeThreadsWhereItMay) {
  const sched_param highest{sched_get_priority_max(SCHED_FIFO)};
  bool may = false;
  std::thread([&] {
    may = !calls_are_filtered() && sched_setscheduler(0, SCHED_FIFO, &highest) == 0;
  }).join();
  if (rlimit limit{}; !may || getrlimit(RLIMIT_RTTIME, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY)
    GTEST_SKIP() << "this process may not have a real-time priority";
  std::atomic<int> policy = -1;
  EXPECT_TRUE(Visitor([&] {
                policy = sched_getscheduler(0);
              }).saw_a_switch(sched_getcpu(), 1, Time::clock::now() + 60s));
  EXPECT_EQ(policy, SCHED_FIFO);
}

TEST_F(RevocationRace, AKilledWriterDoesNotHoldUpItsRevocation) {
  for (Life life = 1; life <= 100; ++life) {
    Child victim([&] { return write_from_life_to_life(life); });
    start_life(life);
    victim.kill();
    ASSERT_NO_FATAL_FAILURE(revoke_and_overwrite(life));
  }
}

TEST_F(RevocationRace, AWriterWhoseProcessorHasGoneDoesNotHoldUpItsRevocation) {
  const PoolFile file(Medium(path_), read_label(Medium(path_)));
  ControlPlane(file).processors.back().writer = writer_word(kVictim, 1);
  revoke_and_overwrite(1);
}

TEST_F(RevocationRace, AKilledRevokerDoesNotHoldUpTheNext) {
  for (int round = 0; round < 100; ++round) {
    const Life before = pool_->revoked_through(kVictim);
    Child revoker([&] {
      for (Life life = before + 1;; ++life) pool_->revoke(kVictim, {life, 2, Cause::silent});
      return 0;
    });
    ASSERT_TRUE(eventually([&] { return pool_->revoked_through(kVictim) > before; }));
    revoker.kill();
    ASSERT_NO_FATAL_FAILURE(revoke_and_overwrite(pool_->revoked_through(kVictim) + 1));
    EXPECT_EQ(pool_->revocation_obstacle(kVictim), "");
  }
}

TEST_F(RevocationRace, RevokingLeavesTheThreadOnItsOwnProcessors) {
  cpu_set_t before;
  cpu_set_t after;
  sched_getaffinity(0, sizeof before, &before);
  const PoolFile file(Medium(path_), read_label(Medium(path_)));
  const ControlPlane control(file);
  const int processor = sched_getcpu();
  control.processors[processor].writer = writer_word(kVictim, 1);  // As a stopped writer leaves it.
  pool_->revoke(kVictim, {1, 0, Cause::silent});
  sched_getaffinity(0, sizeof after, &after);
  EXPECT_TRUE(CPU_EQUAL(&before, &after));
  EXPECT_EQ(control.processors[processor].writer, kNoWriter);
  EXPECT_EQ(pool_->revoked_through(kVictim), 1);
}

}  // namespace
}  // namespace fablock::test
