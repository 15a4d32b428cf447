// What spares the peers a sweep, a collision for a seat, or a wait for silence.
#include "membership/seats.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

using detail::Layout;

const Duration kBeat = detail::beat_interval(ClusterOptions().dead_after);

TEST(ShortcutAmongPeers, OneSurvivorsSweepServesThemAll) {
  Trio trio;
  trio.crash(trio.eve);
  trio.world.run_for(200ms);
  EXPECT_EQ(trio.marks("sweep.finished"), 1U);
}

TEST(ShortcutAmongPeers, ANewTablesFirstSweepWaitsForNobodysTurn) {
  Trio trio;
  trio.crash(trio.eve);
  trio.world.run_for(kBeat + 10ms);
  EXPECT_EQ(trio.marks("sweep.finished"), 1U);
}

TEST(ShortcutAmongPeers, ALoneSurvivorSweepsWithoutBiddingForTheBaton) {
  Cluster cluster({.world = kSteady});
  const Peer &survivor = cluster.join(), &victim = cluster.join();
  const Meter meter(cluster, survivor);
  cluster.crash(victim);
  cluster.await_mark("sweep.finished");
  EXPECT_EQ(meter.writes(cluster.world.layout().baton()), 0);
}

TEST(ShortcutAmongPeers, ASweeperWithNothingToDoSetsNoAlarm) {
  Trio trio;
  const sim::Thread* sweeper = nullptr;
  trio.stall_sweeper(trio.bob);
  trio.ann.process.at_mark("sweep.finished", [&] { sweeper = &trio.world.scheduler().current(); });
  trio.crash(trio.eve);
  trio.await([&] { return sweeper != nullptr; });
  trio.world.run_for(100ms);
  EXPECT_EQ(sweeper->alarm, 0U);
}

TEST(ShortcutAmongPeers, ASweptSeatIsLeftOutOfEveryonesRepairsWithinTwoBeats) {
  Trio trio;
  trio.stall_sweeper(trio.bob);
  trio.ann.process.before_write(Layout::seat(trio.eve.seat()).swept(), [&] { trio.world.run_for(10ms); });
  trio.crash(trio.eve);
  trio.await_mark("sweep.finished");
  trio.world.run_for(2 * kBeat);
  trio.spoil(trio.lines().door());
  const Meter meter(trio, trio.bob);
  trio.bob.lock();
  EXPECT_EQ(meter.reads(trio.slot(trio.eve)), 0);
}

TEST(ShortcutAmongPeers, OneThatLeavesIsNeitherSweptNorWatchedAnyMore) {
  Trio trio;
  sim::Process& leaver = trio.world.start_process();
  leaver.open().value();
  trio.world.run_for(2 * kBeat);
  const Meter meter(trio, trio.ann), other(trio, trio.bob), third(trio, trio.eve);
  trio.world.run_for(200ms);
  const Address beat = Layout::seat(leaver.identity().seat).beat();
  EXPECT_EQ(meter.reads(beat) + other.reads(beat) + third.reads(beat), 0);
  EXPECT_EQ(trio.marks("sweep.finished"), 0U);
}

TEST(ShortcutAmongPeers, ANeighboursExitIsSeenWithoutWaitingForSilenceAndToldToAll) {
  Cluster cluster({.seats = 3, .world = kSteady});
  const Peer &watcher = cluster.join(0), &far = cluster.join(1);
  cluster.stall_sweeper(watcher);
  for (int life = 0; life < 2; ++life) {
    const Peer& neighbour = cluster.join(0);
    cluster.stall_sweeper(neighbour);
    cluster.world.run_for(100ms);
    const Meter meter(cluster, far);
    neighbour.process.kill();
    cluster.world.run_for(10ms);
    EXPECT_EQ(cluster.world.revoked_through(neighbour.seat()), neighbour.process.identity().life);
    cluster.world.run_for(kBeat);
    EXPECT_GT(meter.reads(Layout::seat(neighbour.seat()).swept()), 0) << "it has not read the seats again";
  }
}

TEST(ShortcutAmongPeers, PeersThatFellSilentTogetherAreRevokedInOneBeat) {
  Trio trio({.dead_after = 50ms, .world = kSteady});
  trio.ann.process.pause_for(10ms);  // So that one look shows her the last beat of each.
  trio.world.run_for(5ms);
  trio.bob.process.kill();
  trio.eve.process.kill();
  trio.await([&] { return trio.world.revoked_through(trio.eve.seat()) > 0; });
  trio.world.run_for(1ms);
  for (const Peer* peer : {&trio.bob, &trio.eve})
    EXPECT_EQ(trio.world.revoked_through(peer->seat()), detail::kLifeStep);
}

TEST(ShortcutAmongPeers, ARevocationForSilenceReachesThoseThatDidNotWatchWithinTwoBeats) {
  Cluster cluster({.dead_after = 50ms, .world = kSteady});
  const std::vector<Peer*> peers = cluster.join_many(5);
  for (const Peer* peer : peers) cluster.stall_sweeper(*peer);
  cluster.world.run_for(20ms);
  const Meter meter(cluster, *peers[0]);
  peers[4]->process.kill();
  cluster.await([&] { return cluster.world.revoked_through(peers[4]->seat()) > 0; });
  cluster.world.run_for(2 * detail::beat_interval(50ms));
  EXPECT_GT(meter.reads(Layout::seat(peers[4]->seat()).swept()), 0) << "it has not read the seats again";
}

TEST(ShortcutAmongPeers, ALateJoinerDoesNotSpoilASeatThatIsAllButWon) {
  Cluster cluster({.seats = 1, .world = kSteady});
  cluster.crash(cluster.join(0));  // It leaves the seat's door in the late joiner's cache.
  sim::Process &late = cluster.world.start_process(0), &early = cluster.world.start_process(1);
  cluster.world.on_step([&](sim::Process& process, const sim::Step& step) {
    if (&process == &late && late.identity().life != 0 && step.address == Layout::header() &&
        !early.steps()) {
      late.pause();
    }
  });
  const auto refused = late.async([&] { return late.open(); });
  cluster.await([&] { return late.paused(); });
  early.before_read(Layout::seat(0).claim(), [&] {
    late.resume();
    cluster.await_mark("join.lost_seat");
  });
  auto seated = early.async([&] { return early.open(); });
  cluster.world.run_for(10ms);
  EXPECT_TRUE(seated.done() && seated.get());
}

}  // namespace
}  // namespace fablock::test
