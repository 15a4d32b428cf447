// The lead goes to the machine that can carry it. All times are simulated.
#include <gmock/gmock.h>

#include "server/mirror/slowness.hpp"
#include "tests/failover/busy_stripe.hpp"

namespace fablock::test {
namespace {

using namespace std::chrono_literals;
using detail::Duration;
using detail::Time;
using testing::ElementsAre;
using testing::IsEmpty;

struct Stalls {
  Duration each, every;
  void (sim::Server::*kind)(Duration) = &sim::Server::pause_for;
};
constexpr Stalls kThrottled{25ms, 30ms};
constexpr std::uint32_t kWhoeverLeads = 3;

class SlowMachines : public testing::Test {
 protected:
  void TearDown() override {
    EXPECT_EQ(stripe.peers_revoked, 0);
    EXPECT_TRUE(stripe.has_every_row());
  }

  // Gives the mirrors that came to lead meanwhile.
  std::vector<std::uint32_t> stall(std::initializer_list<std::uint32_t> mirrors, const Stalls& stalls,
                                   Duration length) {
    std::vector<std::uint32_t> leaders;
    for (const Time end = stripe.world.now() + length; stripe.world.now() < end;) {
      for (const std::uint32_t mirror : mirrors)
        (stripe.server(mirror == kWhoeverLeads ? leader : mirror).*stalls.kind)(stalls.each);
      stripe.world.run_for(stalls.every);
      for (const std::uint32_t mirror : {0, 1, 2}) {
        if (stripe.server(mirror).serving() && !stripe.server(leader).serving())
          leaders.push_back(leader = mirror);
      }
    }
    return leaders;
  }
  std::vector<std::uint32_t> calm(Duration length) { return stall({}, {0ms, 100ms}, length); }

  BusyStripe stripe{{.senders = 2, .between_rows = 50ms}};
  std::uint32_t leader = 0;
};

TEST_F(SlowMachines, AThrottledLeaderHandsOverSoonAndLeadsAgainOnlyOnceItIsWell) {
  EXPECT_THAT(stall({0}, kThrottled, 2500ms), ElementsAre(2));
  EXPECT_THAT(stall({0}, kThrottled, 33s), IsEmpty());
  EXPECT_THAT(calm(3s), ElementsAre(0));
  EXPECT_THAT(stripe.server(0).news,
              testing::Contains(testing::ContainsRegex(
                  R"(hands over to mirror 2, since its machine is slow\. Slowness: [78][0-9] .* here, 0 )")));
}

TEST_F(SlowMachines, ALeaderChoosesTheFasterFollower) {
  EXPECT_THAT(stall({0, 2}, {2ms, 5ms, &sim::Server::steal_for}, 3s), ElementsAre(1));
}

TEST_F(SlowMachines, APauseMovesNothing) {
  EXPECT_THAT(stall({0, 1, 2}, {1s, 1s}, 1s), IsEmpty());
  EXPECT_THAT(stall({0}, {100ms, 110ms}, 1s), IsEmpty());
  EXPECT_THAT(calm(4s), IsEmpty());
}

TEST_F(SlowMachines, ThatAreAllAsSlowMoveNothing) {
  EXPECT_THAT(stall({0, 1, 2}, kThrottled, 5s), IsEmpty());
}

TEST_F(SlowMachines, SlownessThatFollowsTheLeadMovesItOnceInHalfAMinute) {
  EXPECT_THAT(stall({kWhoeverLeads}, kThrottled, 30s), ElementsAre(2));
}

TEST_F(SlowMachines, ASuccessorThatBecomesSlowLaterHandsOverAsSoon) {
  ASSERT_THAT(stall({0}, kThrottled, 8s), ElementsAre(2));
  EXPECT_THAT(stall({0, 2}, kThrottled, 2500ms), ElementsAre(1));
}

// Its stalls are too short to make it answer late, so only its own measurement shows them.
TEST_F(SlowMachines, APreferredMirrorThatRestartsOnASlowMachineStaysAFollower) {
  stripe.stop(0);
  ASSERT_THAT(calm(500ms), ElementsAre(2));
  stripe.start(0);
  EXPECT_THAT(stall({0}, {2ms, 5ms}, 6s), IsEmpty());
  EXPECT_THAT(calm(3s), ElementsAre(0));
}

TEST(SlowFollower, DoesNotKeepThePreferredMirrorFromItsLead) {
  BusyStripe stripe({.senders = 16, .between_rows = 200ms});
  const auto stall_third_for = [&](Duration length) {
    for (const Time end = stripe.world.now() + length; stripe.world.now() < end; stripe.world.run_for(400ms))
      stripe.server(1).pause_for(80ms);
  };
  stall_third_for(2s);
  stripe.stop(0);
  stripe.start(0);
  stall_third_for(3s);
  EXPECT_TRUE(stripe.server(0).serving());
  EXPECT_TRUE(stripe.has_every_row());
}

// Machines of four cores, on which a lead takes one. The first two figures are in cores.
struct Machine {
  double busy, stolen;
  double stalled = 0;  // A share of the time.
};

bool would_hand_over(const Machine& leader, const Machine& follower) {
  using namespace detail::server::mirror;
  const Tuning tuning;
  RecentLoad own(tuning), other(tuning);
  const auto sample = [](RecentLoad& load, const Machine& machine, Duration at) {
    const auto times = [at](double cores) { return std::chrono::duration_cast<Duration>(cores * at); };
    load.add_sample(Time(at), {.stalled = times(machine.stalled),
                               .stolen = times(machine.stolen),
                               .busy = times(machine.busy),
                               .idle = times(4 - machine.busy - machine.stolen),
                               .own = at});
  };
  sample(own, leader, 0s);
  Comparison comparison(own, tuning, /*was_invited=*/false);
  bool would = false;
  for (Duration at = tuning.sample; at < 4s; at += tuning.sample) {
    sample(own, leader, at);
    sample(other, follower, at);
    comparison.hear(1, other.usual());
    would |= comparison.favours(1);
  }
  return would;
}

TEST(FullMachines, ALeadGoesOnlyWhereItWouldBeClearlyBetterOff) {
  constexpr Machine kHalfIdle{1.6, 0.1}, kWithALead{3.1, 0.2};
  EXPECT_FALSE(would_hand_over({3.3, 0.2, 0.1}, kHalfIdle));
  EXPECT_TRUE(would_hand_over({2.9, 1.0}, kHalfIdle));
  EXPECT_FALSE(would_hand_over({2.9, 1.0}, kWithALead));
  EXPECT_TRUE(would_hand_over({1.6, 2.4}, kWithALead));
  EXPECT_TRUE(would_hand_over({3.9, 0.1, 0.1}, kHalfIdle)) << "it has two leads";
}

}  // namespace
}  // namespace fablock::test
