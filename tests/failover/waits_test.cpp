// The longest wait of any row of the main job in each fault, in simulated milliseconds.
#include <gmock/gmock.h>

#include "server/mirror/leeway.hpp"
#include "tests/failover/busy_stripe.hpp"
#include "tests/support/known.hpp"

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

// Requests still reach the leader, as through a tunnel that is stuck one way.
TEST(LightLoad, LostRepliesStallStripe) {
  constexpr std::uint32_t kSenders = 8;
  BusyStripe stripe({.senders = kSenders, .between_rows = 160ms});
  stripe.longest_wait_after(2500ms);
  for (std::uint32_t sender = 0; sender < kSenders; ++sender)
    stripe.world.servers().wires().cut(stripe.server(0).machine(), stripe.sender(sender).number(), 1h);
  EXPECT_LT(stripe.longest_wait_after(4s), 500);  // By then the old leader could have taken the lead back.
  EXPECT_EQ(stripe.peers_revoked, 0);
  EXPECT_TRUE(stripe.has_every_row());
}

// A server that is short of cores runs in fits and starts, and the gaps grow with its backlog.
class Overload : public LongestWait {
 protected:
  void starve(std::initializer_list<std::uint32_t> mirrors) {
    for (const detail::Duration stall : {70ms, 90ms, 80ms, 230ms, 110ms, 450ms, 180ms, 300ms}) {
      for (const std::uint32_t mirror : mirrors) stripe.server(mirror).pause_for(stall);
      stripe.world.run_for(stall + 5ms);
      ASSERT_TRUE(stripe.server(0).serving());
    }
  }
};

TEST_F(Overload, OfTheLeaderCostsItNeitherItsLeadNorItsStewardAndEndsWithItsCause) {
  starve({0});
  stripe.longest_wait_after(700ms);
  EXPECT_LT(stripe.longest_wait_after(200ms), 20);
  EXPECT_EQ(stripe.stewards_revoked, 0);
}

TEST_F(Overload, OfBothFollowersDoesNotMakeTheLeaderStepDown) { starve({1, 2}); }

TEST_F(Overload, DelaysOnlyAFailoverThatComesSoonAfter) {
  starve({0});
  stripe.longest_wait_after(6500ms);
  stripe.destroy(0);
  EXPECT_LT(stripe.longest_wait_after(400ms), 240);
}

TEST_F(Overload, DoesNotKeepALostLeaderFromBeingReplaced) {
  starve({0});
  stripe.longest_wait_after(300ms);
  stripe.destroy(0);
  EXPECT_LT(stripe.longest_wait_after(2100ms), 1900);
}

// The mirror runs for 12 ms between stalls. Gives the time until the first leader has a successor, or the
// limit.
Milliseconds stall_until_replaced(BusyStripe& stripe, std::uint32_t mirror, detail::Duration stall,
                                  detail::Duration limit) {
  const detail::Time start = stripe.world.now();
  while (stripe.world.now() < start + limit && !stripe.server(1).serving() && !stripe.server(2).serving()) {
    stripe.server(mirror).pause_for(stall);
    stripe.world.run_for(stall + 12ms);
  }
  return stripe.world.now() - start;
}

TEST(Leeway, StallingLeaderKeepsLeadForEver) {
  BusyStripe stripe({.senders = 2, .between_rows = 50ms});
  stripe.world.run_for(3s);
  stall_until_replaced(stripe, 0, 80ms, 400ms);
  EXPECT_LT(stall_until_replaced(stripe, 0, 300ms, 3s).count(), 700);
}

TEST(Leeway, StallingLeaderOfBusyStripeKeepsLead) {
  BusyStripe stripe({.senders = 16, .between_rows = 50ms});
  stall_until_replaced(stripe, 0, 80ms, 400ms);
  const Milliseconds took = stall_until_replaced(stripe, 0, 200ms, 4s);
  EXPECT_LT(took.count(), 3000);
  // It is the preferred mirror, and must not get the lead back while it stalls.
  for (int stall = 0; stall < 25; ++stall) {
    stripe.server(0).pause_for(200ms);
    const std::int64_t wait = stripe.longest_wait_after(212ms);
    ASSERT_TRUE(stall < 5 || wait < 150) << wait;
  }
  EXPECT_EQ(stripe.peers_revoked, 0);
  EXPECT_TRUE(stripe.has_every_row());
}

// Whichever mirror leads has stalls of 80 ms, for so long. Gives the number of changes of leader.
int stall_every_leader(BusyStripe& stripe, void (sim::Server::*stall)(detail::Duration),
                       detail::Duration length) {
  int changes = 0;
  std::uint32_t leader = 0;
  for (const detail::Time end = stripe.world.now() + length; stripe.world.now() < end;) {
    (stripe.server(leader).*stall)(80ms);
    stripe.world.run_for(92ms);
    for (const std::uint32_t mirror : {0, 1, 2}) {
      if (stripe.server(mirror).serving() && !stripe.server(leader).serving()) leader = mirror, ++changes;
    }
  }
  return changes;
}

TEST(Leeway, ALeaderThatItsOwnWorkStallsKeepsTheLead) {
  BusyStripe stripe({.senders = 16, .between_rows = 200ms});
  EXPECT_EQ(stall_every_leader(stripe, &sim::Server::overwork_for, 4s), 0);
}

TEST(Leeway, StallsThatFollowTheLeadMoveItOnce) {
  BusyStripe stripe({.senders = 16, .between_rows = 200ms});
  EXPECT_EQ(stall_every_leader(stripe, &sim::Server::pause_for, 7s), 1);
}

// New calls wait at the leader's door: those of a follower, and of a sender that then tries the followers.
TEST(Leeway, ALeaderThatIsTooBusyToTakeCallsKeepsTheLead) {
  BusyStripe stripe({.senders = 16, .between_rows = 200ms});
  sim::Wires& wires = stripe.world.servers().wires();
  wires.listen(stripe.server(0).address(), stripe.server(0).machine(),
               [waiting = std::vector<std::shared_ptr<sim::End>>()](std::shared_ptr<sim::End> call) mutable {
                 waiting.push_back(std::move(call));
               });
  wires.reset(stripe.server(1).machine());
  wires.reset(stripe.sender(0).number());
  EXPECT_EQ(stall_every_leader(stripe, &sim::Server::overwork_for, 3s), 0);
  EXPECT_TRUE(stripe.world.run_until([&] { return !stripe.server(0).serving(); }, 5s)) << "with no overload";
}

// A mirror counts only the clients that it serves, and a stripe with no leader logs nothing.
TEST(Leeway, OutlastsSecondsWithNoLeader) {
  const detail::server::mirror::Tuning tuning;
  detail::server::mirror::Leeway leeway(tuning);
  detail::Time now{};
  const auto stall_for = [&](detail::Duration length) {
    for (const detail::Time end = now + length; now < end; now += 100ms) {
      leeway.tick(now);
      leeway.note_clients(0);
    }
  };
  leeway.note_clients(64);
  stall_for(20s);
  EXPECT_TRUE(leeway.is_overloaded());
  stall_for(20s);
  EXPECT_FALSE(leeway.is_overloaded());
}

TEST(Leeway, OfOneSecondLastsMany) {
  BusyStripe stripe({.senders = 4});
  stall_until_replaced(stripe, 2, 90ms, 600ms);
  stripe.destroy(0);
  const Milliseconds took = stall_until_replaced(stripe, 2, 90ms, 3s);
  EXPECT_GT(took.count(), 1000) << "there was no leeway";
  EXPECT_LT(took.count(), 1900);
}

TEST(Leeway, DeafLeaderGetsItTwice) {
  BusyStripe stripe({.senders = 4});
  stall_until_replaced(stripe, 0, 80ms, 400ms);
  stripe.world.run_for(100ms);
  for (const std::uint32_t follower : {1, 2})
    stripe.world.servers().wires().cut(stripe.server(follower).machine(), stripe.server(0).machine(), 1h);
  stripe.world.run_for(900ms);
  EXPECT_TRUE(stripe.server(0).serving()) << "there was no leeway";
  stripe.world.run_for(800ms);
  EXPECT_TRUE(stripe.server(1).serving() || stripe.server(2).serving());
}

class CrowdedFailover : public testing::Test {
 protected:
  static constexpr std::uint32_t kSenders = 20, kLinksOfASender = 5;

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
  const std::uint64_t before = stripe.calls_of_senders();
  stripe.stop(0);
  EXPECT_LT(stripe.longest_wait_after(100ms), 80);
  EXPECT_LE(stripe.calls_of_senders() - before, kLinksOfASender * kSenders);
}

// Most of a real hand-over's work is its clients' handshakes. Slower ones stand in for more senders.
TEST(CrowdedHandOver, WaitsForTheHandshakesAndCausesNoMore) {
  constexpr std::uint32_t kSenders = 16, kBusyLinksOfASender = 4;
  BusyStripe stripe(
      {.senders = kSenders,
       .between_rows = 20ms,
       .columns = 4,
       .servers = {.round_trip = 2ms, .mirrors = 3, .has_steward = true, .handshake_time = 5ms}});
  stripe.longest_wait_after(1s);
  const std::uint64_t before = stripe.calls_of_senders();
  stripe.stop(0);
  EXPECT_LT(stripe.longest_wait_after(200ms), 100);
  EXPECT_LE(stripe.calls_of_senders() - before, kBusyLinksOfASender * kSenders + kSenders / 4);
  EXPECT_EQ(stripe.peers_revoked, 0);
  EXPECT_TRUE(stripe.has_every_row());
}

}  // namespace
}  // namespace fablock::test
