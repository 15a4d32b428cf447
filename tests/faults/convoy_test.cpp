// A peer that has just waited long on a shared core lets a queue shorten before it joins, within limits.
#include "fablock/column.hpp"
#include "tests/faults/cluster.hpp"

namespace fablock::test {
namespace {

class Convoy : public testing::Test {
 protected:
  // Short pauses look to Bob like another thread on his core.
  void make_bob_wait_long(bool sharing_his_core) {
    Guard held = ann.lock();
    auto turn = bob.take_turns(1);
    for (int round = 0; round < 200; ++round) {
      if (sharing_his_core) bob.process.pause_for(5us);
      cluster.world.run_for(15us);
    }
    held.unlock().value();
    turn.get();
  }

  Guard anns_recorded_hold() const {
    Guard held = ann.lock();
    append(held, {}).value();
    return held;
  }

  // How long Bob takes to announce himself while Ann holds the domain.
  Duration time_to_announce(Duration timeout) {
    Guard held = anns_recorded_hold();
    const auto before = cluster.world.now();
    Asking asking = cluster.queue(bob, timeout);
    const Duration taken = cluster.world.now() - before;
    held.unlock().value();
    EXPECT_TRUE(asking.get());
    return taken;
  }

  Cluster cluster;
  const Peer& ann = cluster.join();
  const Peer& bob = cluster.join();
};

TEST_F(Convoy, IsNotSuspectedByAPeerWithACoreOfItsOwn) {
  make_bob_wait_long(false);
  EXPECT_LT(time_to_announce(1s), 80us);
}

TEST_F(Convoy, DelaysTheAnnouncementByAFewLooksAtMost) {
  make_bob_wait_long(true);
  EXPECT_THAT(time_to_announce(1s), testing::AllOf(testing::Gt(5ms), testing::Lt(6ms)));
  EXPECT_LE(cluster.checker.extremes().accesses_to_announce, 10U);
}

TEST_F(Convoy, LeavesMostOfAShortCallsTimeForTheQueue) {
  make_bob_wait_long(true);
  EXPECT_THAT(time_to_announce(2ms), testing::AllOf(testing::Gt(80us), testing::Lt(500us)));
}

TEST_F(Convoy, IsForgottenSoon) {
  make_bob_wait_long(true);
  cluster.world.run_for(25ms);
  EXPECT_LT(time_to_announce(1s), 80us);
}

TEST_F(Convoy, LetsAPeerThatHoldsBackTakeADomainThatFallsFree) {
  make_bob_wait_long(true);
  Guard held = anns_recorded_hold();
  const std::uint64_t announcements = cluster.marks("lock.announced");
  Asking asking = bob.ask();
  cluster.world.run_for(200us);
  held.unlock().value();
  EXPECT_TRUE(asking.get());
  EXPECT_EQ(cluster.marks("lock.announced"), announcements);
}

}  // namespace
}  // namespace fablock::test
