// The longest wait of any row of the main job in each fault, in simulated milliseconds.
#include <gmock/gmock.h>

#include "tests/failover/busy_stripe.hpp"

namespace fablock::test {
namespace {

using namespace std::chrono_literals;

class LongestWait : public testing::Test {
 protected:
  void TearDown() override {
    EXPECT_EQ(stripe.peers_revoked, 0);
    EXPECT_TRUE(stripe.has_every_row());
  }

  BusyStripe stripe{{.senders = 4}};
};

TEST_F(LongestWait, WhenTheLeadersMachineIsDestroyed) {
  stripe.destroy(0);
  EXPECT_LT(stripe.longest_wait_after(800ms), 240);
  EXPECT_EQ(stripe.stewards_revoked, 1);
}

TEST_F(LongestWait, WhenALeaderThatWasAlreadyBusyIsDestroyed) {
  stripe.world.servers().wires().set_distance(stripe.server(0).machine(), 2ms);
  stripe.world.run_for(300ms);
  stripe.destroy(0);
  EXPECT_LT(stripe.longest_wait_after(800ms), 250);
}

TEST_F(LongestWait, WhenTheLeaderIsKilled) {
  stripe.server(0).kill();
  stripe.steward(0).kill();
  EXPECT_LT(stripe.longest_wait_after(400ms), 105);
}

TEST_F(LongestWait, WhenTheStewardIsKilled) {
  stripe.steward(0).kill();
  stripe.start_steward(0);
  EXPECT_LT(stripe.longest_wait_after(400ms), 100);
  EXPECT_EQ(stripe.stewards_revoked, 1);
}

TEST_F(LongestWait, WhenTheLeaderIsStoppedAndWhenItTakesTheLeadBack) {
  stripe.stop(0);
  EXPECT_EQ(stripe.stewards_revoked, 1);
  EXPECT_LT(stripe.longest_wait_after(200ms), 75);
  stripe.start(0);
  ASSERT_TRUE(stripe.world.run_until([&] { return stripe.server(0).serving(); }));
  EXPECT_LT(stripe.longest_wait_after(400ms), 75);
  EXPECT_EQ(stripe.stewards_revoked, 2);
}

TEST_F(LongestWait, WhenAFollowerIsStopped) {
  stripe.stop(1);
  EXPECT_LT(stripe.longest_wait_after(300ms), 20);
  EXPECT_EQ(stripe.stewards_revoked, 0);
}

TEST_F(LongestWait, WhenTheSuccessorStallsDuringAHandOver) {
  stripe.world.at(stripe.world.now() + 25ms, [&] { stripe.server(2).pause_for(400ms); });
  stripe.stop(0);
  EXPECT_TRUE(stripe.server(1).serving());
  EXPECT_LT(stripe.longest_wait_after(200ms), 200);
}

class CrowdedFailover : public testing::Test {
 protected:
  static constexpr std::uint32_t kSenders = 20, kLinksOfASender = 5;

  std::uint64_t calls() {
    std::uint64_t all = 0;
    for (std::uint32_t sender = 0; sender < kSenders; ++sender)
      all += stripe.world.servers().wires().calls(stripe.sender(sender).number());
    return all;
  }

  BusyStripe stripe{{.senders = kSenders, .between_rows = 10ms}};
};

TEST_F(CrowdedFailover, AfterHalfOfThePeersHaveDiedTakesLittleLongerAndCostsNoOtherLife) {
  for (std::uint32_t sender = 0; sender < kSenders / 2; ++sender) stripe.sender(sender).kill();
  stripe.world.run_for(550ms);
  stripe.destroy(0);
  EXPECT_LT(stripe.longest_wait_after(1500ms), 300);
  EXPECT_EQ(stripe.peers_revoked, kSenders / 2);
  EXPECT_TRUE(stripe.has_every_row());
}

TEST_F(CrowdedFailover, ThatIsPlannedCostsEachLinkOneCall) {
  const std::uint64_t before = calls();
  stripe.stop(0);
  EXPECT_LT(stripe.longest_wait_after(100ms), 80);
  EXPECT_LE(calls() - before, kLinksOfASender * kSenders);
}

}  // namespace
}  // namespace fablock::test
