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
  EXPECT_THAT(
      stripe.server(0).news,
      testing::Contains(testing::ContainsRegex(
          R"(hands over to mirror 2, since its machine is slow\. Slowness here: [78][0-9] .*mirror 2: 0 )")));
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

TEST_F(SlowMachines, APileOfLeadsIsShedWithNoLoadAndPreferenceDoesNotRebuildIt) {
  stripe.server(0).other_leads = stripe.server(2).other_leads = 1;
  EXPECT_THAT(calm(9s), ElementsAre(1));
  EXPECT_THAT(stall({1}, {1ms, 4ms}, 12s), IsEmpty());
  stripe.server(0).other_leads = 0;
  EXPECT_THAT(calm(3s), ElementsAre(0));
}

TEST_F(SlowMachines, APileIsNotShedToASlowMachine) {
  stripe.server(0).other_leads = stripe.server(2).other_leads = 1;
  EXPECT_THAT(stall({1}, {2ms, 5ms}, 12s), IsEmpty());
}

TEST_F(SlowMachines, OnlyAVerySlowLeaderAddsToAPileAndThenRests) {
  stripe.server(1).other_leads = stripe.server(2).other_leads = 1;
  EXPECT_THAT(stall({0}, {1ms, 4ms}, 12s), IsEmpty());
  EXPECT_THAT(stall({0}, kThrottled, 4s), ElementsAre(2));
  EXPECT_THAT(calm(20s), IsEmpty());
  EXPECT_THAT(calm(12s), ElementsAre(0));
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

// Machines of four cores, on which a lead takes 1.5. The first two figures are in cores.
struct Machine {
  double busy, stolen;
  double stalled = 0;  // A share of the time.
  unsigned other_leads = 0;
};
constexpr Machine kWithNoLead{1.4, 0.1, 0.02}, kWithALead{2.9, 0.2, 0.05}, kWithTwoLeads{3.3, 0.3, 0.14, 1};
constexpr double kNever = 0;

double seconds_to_hand_over(const Machine& leader, const Machine& follower, unsigned rank = 0) {
  using namespace detail::server::mirror;
  const Tuning tuning;
  RecentLoad own(tuning), other(tuning);
  const auto sample = [](RecentLoad& load, const Machine& machine, Duration at) {
    const auto times = [at](double cores) { return std::chrono::duration_cast<Duration>(cores * at); };
    load.add_sample(Time(at),
                    {.stalled = times(machine.stalled),
                     .stolen = times(machine.stolen),
                     .busy = times(machine.busy),
                     .idle = times(4 - machine.busy - machine.stolen),
                     .own = times(0.75)},
                    machine.other_leads);
  };
  sample(own, leader, 0s);
  sample(other, follower, 0s);
  Comparison comparison(own, tuning, rank, /*was_invited=*/false);
  for (Duration at = tuning.sample; at < 60s; at += tuning.sample) {
    sample(own, leader, at);
    sample(other, follower, at);
    comparison.hear(1, other.usual());
    if (comparison.favours(1) || comparison.could_take_from_pile(1)) return at / 1.0s;
  }
  return kNever;
}

TEST(FullMachines, ALeadGoesOnlyWhereItWouldBeClearlyBetterOff) {
  EXPECT_EQ(seconds_to_hand_over(kWithALead, kWithNoLead), kNever);
  EXPECT_EQ(seconds_to_hand_over(kWithTwoLeads, kWithALead), kNever);
  constexpr Machine kRobbed{2.1, 1.6, 0.14}, kRobbedOfMost{1.0, 2.8, 0.18};
  EXPECT_DOUBLE_EQ(seconds_to_hand_over(kRobbed, kWithNoLead), 1.2);
  EXPECT_EQ(seconds_to_hand_over(kRobbed, kWithALead), kNever);
  EXPECT_GT(seconds_to_hand_over(kRobbedOfMost, kWithALead), kNever);
}

// These machines were measured at 333,000 rows a second for each stripe.
TEST(FullMachines, ARobbedLeaderGoesToAFreeCoreBesideAnotherLeadAndStaysThere) {
  constexpr Machine kRobbed{1.9, 1.43, 0.1}, kRobbedALittle{1.96, 0.8, 0.05}, kHealthy{2.08, 0.05, 0.02, 1};
  EXPECT_DOUBLE_EQ(seconds_to_hand_over(kRobbed, kHealthy), 1.2);
  EXPECT_EQ(seconds_to_hand_over(kRobbedALittle, {2.08, 0.2, 0.02, 1}), kNever);
  EXPECT_EQ(seconds_to_hand_over({1.3, 1.2, 0.06}, kHealthy), kNever) << "it has time to spare";
  EXPECT_EQ(seconds_to_hand_over({2.85, 0.11, 0.04, 1}, {1.2, 0.4, 0.07}), kNever);
}

// A loaded leader's machine is healthy for 10 s, and then loses 35% of its time for so many samples.
std::optional<int> samples_to_hand_over(int robbed_samples) {
  using namespace detail::server::mirror;
  constexpr int kHealthySamples = 25;
  const Tuning tuning;
  RecentLoad own(tuning);
  MachineTimes times;
  own.add_sample(Time(0s), times, /*other_leads=*/0);
  Comparison comparison(own, tuning, /*rank=*/0, /*was_invited=*/false);
  comparison.hear(1, {.stalled = 2, .cores = 400, .wanted = 210, .other_leads = 1});
  for (int sample = 1; sample < 3 * kHealthySamples; ++sample) {
    const bool is_robbed = sample > kHealthySamples && sample <= kHealthySamples + robbed_samples;
    (is_robbed ? times.stolen : times.idle) += tuning.sample * 14 / 10;
    times.idle += tuning.sample * 6 / 10;
    times.busy += tuning.sample * 2;
    times.own += tuning.sample * 6 / 10;
    own.add_sample(Time(sample * tuning.sample), times, /*other_leads=*/0);
    if (comparison.favours(1)) return sample - kHealthySamples;
  }
  return std::nullopt;
}

TEST(FullMachines, ALoadedLeaderLeavesAtItsThirdBadSample) {
  EXPECT_EQ(samples_to_hand_over(2), std::nullopt);
  EXPECT_EQ(samples_to_hand_over(10), 3);
}

TEST(FullMachines, StripesLeaveOneAtATimeAndThePreferredLast) {
  const auto seconds = [](unsigned rank) { return seconds_to_hand_over(kWithTwoLeads, kWithNoLead, rank); };
  EXPECT_THAT(seconds(1), testing::AllOf(testing::Gt(2), testing::Lt(5)));
  EXPECT_GT(seconds(2), seconds(1) + 2.5);
  EXPECT_GT(seconds(0), seconds(2) + 2.5);
}

TEST(FullMachines, PreferenceMovesNoBusyLead) {
  using namespace detail::server::mirror;
  const auto yields = [](Duration own_work_in_a_second) {
    const Tuning tuning;
    RecentLoad own(tuning);
    own.add_sample(Time(0s), {}, /*other_leads=*/0);
    own.add_sample(Time(1s), {.busy = 2s, .idle = 14s, .own = own_work_in_a_second}, /*other_leads=*/0);
    Comparison comparison(own, tuning, /*rank=*/1, /*was_invited=*/false);
    comparison.hear(0, own.usual());
    return comparison.yields_to_preference(0);
  };
  EXPECT_TRUE(yields(100ms));
  EXPECT_FALSE(yields(900ms));
}

TEST(IdleMachines, ALittleStolenTimeMovesNothing) {
  EXPECT_EQ(seconds_to_hand_over({0.8, 0.6, 0.04}, {0.6, 0, 0.01}), kNever);
}

}  // namespace
}  // namespace fablock::test
