// What may not cost a healthy peer its life.
#include <gtest/gtest.h>

#include "fablock/column.hpp"
#include "membership/held_up.hpp"
#include "membership/silence.hpp"
#include "platform/proc.hpp"
#include "tests/edges/rig.hpp"
#include "tests/support/child.hpp"

namespace fablock::test {
namespace {

using namespace detail;

// Each start or end of a thread lasts for two more beats, as one does while the program frees memory.
class SlowMappings final : public Rig {
 public:
  SlowMappings() {
    on_mark = [this](std::string_view branch) {
      if (branch == "join.won_seat") beating_ = std::this_thread::get_id();
    };
    before_store = [this] { beats_ += is_beating_thread() ? 1 : 0; };
  }

  std::unique_ptr<Activity> start_thread(std::string_view name, std::function<void()> body) override {
    if (beating_ == std::thread::id()) return Rig::start_thread(name, std::move(body));
    wait_for_the_program();
    if (name == "fablock-count") ++counters;
    if (name == "fablock-exit") ++exit_watches;
    return std::make_unique<Thread>(*this, Rig::start_thread(name, std::move(body)));
  }

  std::atomic<int> counters{0}, exit_watches{0}, ended{0};
  std::atomic<int> stalls{0};  // Of the heartbeat.

 private:
  struct Thread final : Activity {
    Thread(SlowMappings& rig, std::unique_ptr<Activity> real) : rig(rig), real(std::move(real)) {}
    ~Thread() override {
      rig.wait_for_the_program();
      ++rig.ended;
    }

    SlowMappings& rig;
    std::unique_ptr<Activity> real;
  };

  bool is_beating_thread() const { return beating_ == std::this_thread::get_id(); }
  void wait_for_the_program() {
    if (is_beating_thread() || !eventually([this, before = beats_.load()] { return beats_ >= before + 2; }))
      ++stalls;
  }

  std::atomic<std::thread::id> beating_;
  std::atomic<int> beats_{0};
};

TEST(Beats, GoOnWhileThreadsStartAndEnd) {
  FormatOptions options;
  options.dead_after = 60s;
  const TemporaryRegion region(options);
  Shared<std::atomic<bool>> may_join;
  Child neighbour([&]() -> int {
    eventually([&] { return may_join->load(); });
    const Table table = Table::open(region.path()).value();
    wait_to_be_killed();
  });
  SlowMappings rig;
  {
    const Table table = rig.open(region.path()).value();
    Column(table.domain("events").value()).append(std::as_bytes(std::span("row"))).value();
    *may_join = true;
    ASSERT_TRUE(eventually([&] { return rig.counters == 1 && rig.exit_watches == 1; }));
    neighbour.kill();
    ASSERT_TRUE(eventually([&] { return rig.ended == 1; }));
  }
  EXPECT_GE(rig.ended, 4);
  EXPECT_EQ(rig.stalls, 0);
}

// To the kernel, a thread that spins is as runnable as one that waits for a core.
class HeldUp : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return has_thread_named(neighbour.pid(), "fablock-beat"); }));
  }

  Duration silence_that_it_is_allowed() const {
    const ProcessId id{system_platform().process().kernel, static_cast<std::uint32_t>(neighbour.pid())};
    Silence silence(16, 50ms);
    for (Time now; !silence.dead(); now += 12500us) {
      silence.excuse_if_held_up(id);
      silence.observe({.life = 16, .lease = 50ms}, now, Time::min());
    }
    return silence.length();
  }

  Child neighbour{[]() -> int {
    pthread_setname_np(pthread_self(), "fablock-beat");
    for (;;) sched_yield();
  }};
};

TEST_F(HeldUp, IsANeighbourThatWaitsForACoreButNotForEver) {
  // Its last page faults may still be under way.
  EXPECT_TRUE(eventually([&] { return silence_that_it_is_allowed() == 400ms; }));
}

TEST_F(HeldUp, IsNoNeighbourThatIsPausedOrDead) {
  neighbour.pause();
  ASSERT_TRUE(eventually([&] { return read_stat(neighbour.pid()).value_or(ProcessStat{}).state == 'T'; }));
  EXPECT_EQ(silence_that_it_is_allowed(), 62500us);
  neighbour.kill();
  EXPECT_EQ(silence_that_it_is_allowed(), 62500us);
}

}  // namespace
}  // namespace fablock::test
