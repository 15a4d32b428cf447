// An announced waiter is passed at most once for each peer (I5). The checker counts.
#include "fablock/column.hpp"
#include "fabric/access.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

TEST(Fairness, HoldsForAWaiterThatStallsAtAnyStepAfterItsAnnouncement) {
  std::uint64_t most = 0;
  at_every_step_of_a_cluster([&](Cluster& cluster, std::uint64_t step) {
    const std::vector<Peer*> peers = cluster.join_many(4);
    const Peer& slow = *peers[3];
    // The release misses the announcement, so the waiter goes on to claim a free domain.
    Guard held = peers[0]->lock();
    peers[0]->process.before_write(cluster.lines().record(), [&] { cluster.await_mark("lock.announced"); });
    auto release = peers[0]->process.async([&] { held.unlock().value(); });
    cluster.world.run_for(3us);

    const auto others_hurry = [&] {
      auto one = peers[1]->take_turns(8, 100us), other = peers[2]->take_turns(8, 100us);
      one.get();
      other.get();
    };
    const bool struck = cluster.interrupt(
        slow.process, step,
        [&] {
          if (cluster.marks("lock.announced") > 0) others_hurry();
        },
        [&] { slow.lock(); });
    release.get();
    most = std::max(most, cluster.checker.extremes().bypasses);
    return struck;
  });
  EXPECT_GT(most, 0U);
}

// The holder has heard no news since just before the waiter's life began, and trusts its roster for the
// notice.
TEST(Fairness, SearchPassesWaiter17Times) {
  for (const bool remote_holder : {false, true}) {
    for (const bool remote_waiter : {false, true}) {
      Cluster cluster({.world = {.mixed_paths = remote_holder != remote_waiter}});
      const Peer& holder = cluster.join();
      if (remote_holder) holder.process.state_latency(kSteadyNetwork.stated_latency);
      Guard held = holder.lock();
      cluster.world.run_for(60ms);
      cluster.stall_heartbeat(holder);

      sim::Process& waiter = cluster.world.start_process();
      if (remote_waiter) waiter.state_latency(kSteadyNetwork.stated_latency);
      const Domain domain = waiter.open().value().domain(kDomainName).value();
      Asking asking = waiter.async([&] { return domain.lock(1s); });
      cluster.await_mark("lock.announced");
      waiter.pause();
      held.unlock().value();
      EXPECT_TRUE(cluster.record().owned && cluster.record().seat == waiter.identity().seat);
      waiter.resume();
      EXPECT_TRUE(asking.get());
    }
  }
}

TEST(Fairness, HoldsWhenEveryHandOverIsARepair) {
  Cluster cluster({.seats = 4});
  std::vector<Peer*> peers = cluster.join_many(4);
  const Peer& last = *peers[3];
  cluster.stall_sweeper(last);
  Guard held = peers[0]->lock();
  const Asking patient = cluster.queue(last, 10s);
  last.process.at_step(
      0, [&] { cluster.await([&] { return cluster.record().seat == last.seat(); }); }, "task");

  // A holder dies and restarts again and again, always with a rival waiting in a lower seat than the last.
  for (std::size_t holder = 0; !patient.done() && !cluster.checker.failed(); holder = 1 - holder) {
    Asking next = cluster.queue(*peers[1 - holder], 30ms);
    cluster.crash(*peers[holder]);
    peers[holder] = &cluster.join();
    Result<Guard> granted = next.get();
    if (granted) held = *std::move(granted);
  }
  EXPECT_GT(cluster.checker.extremes().bypasses, 0U);
}

// A holder that knew of nobody ahead of the cursor cleared the bell, and that lands as late as its
// revocation.
TEST(Fairness, HoldsForAStalledWaiterWhoseRingADeadHolderErased) {
  Cluster cluster({.seats = 4});
  const std::vector<Peer*> peers = cluster.join_many(4);
  for (const Peer* peer : peers) cluster.stall_sweeper(*peer);
  Guard held = peers[0]->lock();
  Asking next = cluster.queue(*peers[1]);
  held.unlock().value();
  held = next.get().value();
  const Asking stalled = cluster.queue(*peers[0]);
  peers[0]->process.pause();
  cluster.crash(*peers[1]);

  peers[3]->process.at_mark("repair.began",
                            [&] { detail::write_line(cluster.world.memory(), cluster.lines().bell(), {}); });
  EXPECT_LE(peers[3]->take_turns(8, 200us).get(), 4);
}

TEST(Fairness, HoldsForAJoinerWhoseRingALateClearingErased) {
  at_every_step([](std::uint64_t step) {
    Cluster cluster({.world = served()});
    const Peer& holder = cluster.join();
    Guard held = holder.lock();
    append(held, {}).value();  // So that the joiner finds an owner, and waits.
    detail::write_line(cluster.world.memory(), cluster.lines().bell(), {1});
    std::optional<Asking> stalled;
    const auto join_and_stall = [&] {
      const Peer& joiner = cluster.join();
      if (!cluster.record().owned) return;
      stalled.emplace(cluster.queue(joiner));
      joiner.process.pause();
    };
    const bool struck =
        cluster.interrupt(holder.process, step, join_and_stall, [&] { held.unlock().value(); });
    if (stalled) {
      EXPECT_LE(holder.take_turns(8, 200us).get(), 2);
    }
    return struck;
  });
}

// A releaser whose heartbeat is unanswered distrusts its roster. Any other asks, and hears of the joiner.
TEST(Fairness, HoldsForAJoinerWhoseRingAClearingErasedThatTheLinkHeldUp) {
  for (const bool beats : {true, false}) {
    Cluster cluster({.world = served()});
    const Peer& holder = cluster.join();
    Guard held = holder.lock();
    append(held, {}).value();
    if (!beats) cluster.stall_heartbeat(holder);
    cluster.world.run_for(1ms);
    detail::write_line(cluster.world.memory(), cluster.lines().bell(), {1});
    holder.process.before_write(cluster.lines().bell(), [&] { holder.process.cut_off_for(80ms); });
    auto release = holder.process.async([&] { held.unlock().value(); });
    cluster.world.run_for(1ms);
    const Peer& joiner = cluster.join();
    const Asking stalled = cluster.queue(joiner);
    joiner.process.pause();
    ASSERT_FALSE(release.done()) << kSceneNotSet;
    release.get();
    EXPECT_LE(holder.take_turns(8, 200us).get(), 2);
  }
}

TEST(Fairness, HoldsAgainstAFavouriteThatKeepsComingBack) {
  Cluster cluster;
  const Peer &ann = cluster.join(), &bob = cluster.join();
  cluster.make_favourite(ann);
  auto eager = ann.take_turns(300);
  for (Duration delay = 0ns; delay < 8us; delay += 400ns) {
    cluster.world.run_for(30us + delay);
    EXPECT_TRUE(bob.domain.lock(100us));
  }
  EXPECT_EQ(eager.get(), 300);
  EXPECT_GT(cluster.marks("lock.challenged_bias"), 0U);
}

// A remote heir reads the next slots ahead, with the record that names it.
TEST(Fairness, GivesItsTurnToAWaiterThatAnnouncedBeforeThePreviousGrant) {
  Cluster cluster({.world = served()});
  const std::vector<Peer*> peers = cluster.join_many(4);
  Guard held = peers[0]->lock();
  append(held, {}).value();  // So that the record shows the waiters an owner.
  const Asking last = cluster.queue(*peers[3]);
  auto heir = peers[1]->process.async([&] { peers[1]->lock(); });
  cluster.world.run_for(100us);

  std::optional<Asking> next;
  peers[1]->process.before_read(cluster.lines().record(), [&] {
    next.emplace(cluster.queue(*peers[2]));
    held.unlock().value();
  });
  heir.get();
  EXPECT_EQ(cluster.record().seat, peers[2]->seat());
}

// The heir was chosen by the bell, so the slots that it read ahead are not those at the cursor.
TEST(Fairness, GivesItsTurnToAWaiterBetweenTheCursorAndARemoteHeir) {
  Cluster cluster({.world = {.cache_lines = 4096, .hazard_one_in = 0}});
  const std::vector<Peer*> peers = cluster.join_many(4);
  const Peer& remote = *peers[3];
  cluster.world.run_for(50ms);  // The notice that joiners give on a network.
  remote.process.state_latency(detail::Latency{100us, 30ns});
  detail::write_word(cluster.world.memory(), cluster.lines().door(), 0);
  remote.domain.try_lock().value();  // By a repair, which leaves every slot in its cache.
  Guard held = peers[0]->lock();
  append(held, {}).value();  // So that the record shows the waiters an owner.

  std::optional<Asking> next, behind;
  auto heir = remote.process.async([&] {
    const Guard guard = remote.lock();
    next.emplace(cluster.queue(*peers[2]));
    behind.emplace(cluster.queue(*peers[0]));
  });
  cluster.await_mark("lock.announced");
  held.unlock().value();
  heir.get();
  EXPECT_EQ(cluster.record().seat, peers[2]->seat());
}

TEST(Fairness, BeginsWithinAFewAccessesEvenIfTheRecordIsTorn) {
  at_every_step_of_a_cluster(
      [&](Cluster& cluster, std::uint64_t step) {
        const Peer &ann = cluster.join(), &bob = cluster.join();
        Guard held = ann.lock();
        const bool struck = cluster.interrupt(
            ann.process, step,
            [&] { EXPECT_TRUE(bob.domain.lock(50us) || cluster.marks("lock.announced") == 1); },
            [&] { held.unlock().value(); });
        EXPECT_LE(cluster.checker.extremes().accesses_to_announce, 10U);
        return struck;
      },
      {.world = {.hazard_one_in = 1}});
}

}  // namespace
}  // namespace fablock::test
