// A waiter that hears another ring hands the domain to it later, without a look at the bell.
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

// The first three seats stay idle, so the cursor finds nobody in three releases. The listener has heard the
// ringer while the second of two earlier peers held the domain.
class ShortcutByEar : public testing::Test {
 protected:
  void SetUp() override {
    Guard held = first.lock();
    listening.emplace(cluster.queue(listener));
    ringing.emplace(cluster.queue(ringer));
    Asking next = cluster.queue(second);
    listener.process.pause();
    held.unlock().value();
    held_by_second = next.get().value();
    cluster.world.run_for(2us);
    listener.process.resume();
    cluster.world.run_for(3us);
  }

  bool granted_to(const Peer& peer) { return cluster.record().owned && cluster.record().seat == peer.seat(); }

  Guard hand_to_listener() {
    held_by_second.unlock().value();
    return listening->get().value();
  }

  Cluster cluster{{.seats = 8, .world = kSteady}};
  const std::vector<Peer*> peers = cluster.join_many(7);
  const Peer &first = *peers[3], &second = *peers[4], &listener = *peers[5], &ringer = *peers[6];
  std::optional<Asking> listening, ringing;
  Guard held_by_second;
};

TEST_F(ShortcutByEar, APromptReleaseGoesToTheRingerThatItHeardWhileItWaited) {
  Guard held = hand_to_listener();
  const Meter meter(cluster, listener);
  held.unlock().value();
  EXPECT_TRUE(granted_to(ringer));
  EXPECT_EQ(meter.reads(cluster.lines().bell()), 0);
}

TEST_F(ShortcutByEar, ALateReleaseAsksWhetherTheRingerStillWaits) {
  Guard held = hand_to_listener();
  cluster.world.run_for(100us);
  const Meter meter(cluster, listener);
  held.unlock().value();
  EXPECT_TRUE(granted_to(ringer));
  EXPECT_EQ(meter.reads(cluster.lines().slot(ringer.seat())), 1);
}

TEST_F(ShortcutByEar, ARingerThatHasBeenServedSinceIsNotGrantedAgain) {
  const detail::Slot slot =
      detail::load_slot(cluster.world.memory(), cluster.world.layout(), kDomainIndex, ringer.seat(), 0);
  const detail::Bell ring(cluster.record().epoch, {ringer.seat(), slot.request});
  detail::write_line(cluster.world.memory(), cluster.lines().bell(), ring.line());
  held_by_second.unlock().value();
  ASSERT_TRUE(granted_to(ringer)) << kSceneNotSet;
  Guard held = ringing->get().value();
  cluster.world.run_for(2us);
  held.unlock().value();
  listening->get().value().unlock().value();
  EXPECT_FALSE(cluster.record().owned);
}

TEST(ShortcutByEarOnly, ARingFromLongAgoNamesNoSuccessor) {
  Cluster cluster({.seats = 8, .world = kSteady});
  const std::vector<Peer*> peers = cluster.join_many(7);
  const Peer &first = *peers[3], &second = *peers[4], &listener = *peers[5], &gone = *peers[6];
  Guard held = first.lock();
  Asking listening = cluster.queue(listener), next = cluster.queue(second);
  listener.process.pause();
  held.unlock().value();
  held = next.get().value();
  const detail::Bell late_ring(held.epoch() - 2, {gone.seat(), 1});
  detail::write_line(cluster.world.memory(), cluster.lines().bell(), late_ring.line());
  listener.process.resume();
  cluster.world.run_for(3us);
  held.unlock().value();
  listening.get().value().unlock().value();
  EXPECT_FALSE(cluster.record().owned);
}

}  // namespace
}  // namespace fablock::test
