// Open bugs of mirrors that have too little processor time for their clients. Slower mirrors stand in for
// more senders, since a simulation of hundreds takes minutes.
#include <gmock/gmock.h>

#include "tests/column/scene.hpp"
#include "tests/failover/busy_stripe.hpp"
#include "tests/support/known.hpp"

namespace fablock::test {
namespace {

using detail::Duration;

class SlowStripe : public BusyStripe {
 public:
  // Each mirror has time for about three messages in each `period`.
  SlowStripe(const Load& load, Duration period) : BusyStripe(load) {
    slowness_.spawn("slowness", [this, period] {
      for (;; slowness_.sleep_for(period)) {
        for (const std::uint32_t mirror : {0, 1, 2}) server(mirror).overwork_for(period - 5us);
      }
    });
  }

  Milliseconds wait_after(Duration length) { return Milliseconds(longest_wait_after(length)); }
  // The mirrors get their usual speed back.
  void expect_recovery() {
    slowness_.kill();
    world.run_for(1s);
    EXPECT_EQ(peers_revoked, 0);
    EXPECT_TRUE(has_every_row());
  }

 private:
  sim::Process& slowness_ = world.start_process();
};

class SlowMirrors : public testing::Test {
 protected:
  void SetUp() override {
    if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  }
};

Milliseconds longest_wait_for_640_rows_a_second(std::uint32_t senders) {
  SlowStripe stripe({.senders = senders, .between_rows = senders * Duration(1s) / 640}, 5ms);
  const Milliseconds longest = stripe.wait_after(3s);
  stripe.expect_recovery();
  return longest;
}

// Each sender's own packets fill the leader. The wait lasts as long as the load, and so has no ceiling.
TEST_F(SlowMirrors, CrowdOfSendersOverloadsItsMirrors) {
  ASSERT_LT(longest_wait_for_640_rows_a_second(4).count(), 1000);
  const Milliseconds in_a_crowd = longest_wait_for_640_rows_a_second(32);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(in_a_crowd.count(), 2000), "in_a_crowd");
}

// Later rows of the same load are in time.
TEST_F(SlowMirrors, FirstRowsOfACrowdWaitForSeconds) {
  SlowStripe stripe({.senders = 32, .between_rows = 100ms, .held_back = true}, 2ms);
  stripe.send_first_rows();
  const Milliseconds first = stripe.wait_after(11s), later = stripe.wait_after(1s);
  EXPECT_LT(later.count(), 2000);
  expect_late(first, 2s, 10s);
  stripe.expect_recovery();
}

// A pass writes to a record and to its journal for each column, so scattered rows cost the log more.
// Slow links stand in for mirrors whose cores cannot take that much.
Milliseconds longest_wait_among(std::uint32_t columns) {
  BusyStripe stripe({.senders = 4, .between_rows = 500us, .columns = columns});
  sim::Wires& wires = stripe.world.servers().wires();
  stripe.longest_wait_after(500ms);
  wires.set_byte_time(1us);
  const Milliseconds longest(stripe.longest_wait_after(2s));
  wires.set_byte_time(1ns);
  const detail::Time limit = stripe.world.now() + 20s;
  for (bool drained = false; !drained && stripe.world.now() < limit;)
    drained = stripe.longest_wait_after(200ms) < 100;
  EXPECT_TRUE(stripe.has_every_row());
  return longest;
}

TEST_F(SlowMirrors, RowsForManyColumnsFallBehind) {
  EXPECT_LT(longest_wait_among(1).count(), 500);
  EXPECT_LT(longest_wait_among(2048).count(), 500);
}

// The senders keep the cores, and the steward gets one for 10 ms in each 300.
TEST_F(SlowMirrors, StewardOnACrowdedMachineIsRevoked) {
  BusyStripe stripe({.senders = 8, .between_rows = 20ms});
  for (int round = 0; round < 10; ++round) {
    stripe.steward(0).pause_for(290ms);
    stripe.world.run_for(300ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stripe.stewards_revoked, 0), "stewards_revoked");
  EXPECT_EQ(stripe.peers_revoked, 0);
  stripe.world.run_for(1s);
  EXPECT_TRUE(stripe.has_every_row());
}

// Only the machine's count of stolen time tells these stalls from the leader's own work.
TEST_F(SlowMirrors, LeaderWhoseTimeIsStolenKeepsTheLead) {
  BusyStripe stripe({.senders = 16, .between_rows = 50ms});
  const auto longest_wait_in_stalls = [&](int count, Duration stall) {
    std::int64_t longest = 0;
    while (count-- > 0) {
      stripe.server(0).steal_for(stall);
      longest = std::max(longest, stripe.longest_wait_after(stall + 12ms));
    }
    return Milliseconds(longest);
  };
  longest_wait_in_stalls(5, 80ms);
  longest_wait_in_stalls(30, 200ms);
  EXPECT_LT(longest_wait_in_stalls(5, 200ms).count(), 150);
  EXPECT_EQ(stripe.peers_revoked, 0);
  EXPECT_TRUE(stripe.has_every_row());
}

}  // namespace
}  // namespace fablock::test
