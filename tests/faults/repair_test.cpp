// Recovery that races other recoveries, restarts, joiners and deadlines.
#include "fablock/column.hpp"
#include "tests/faults/cluster.hpp"

namespace fablock::test {
namespace {

// Leaves the domain with a revoked holder, in the last peer's seat, and no sweeper to free it.
std::vector<Peer*> orphan_the_domain(Cluster& cluster, std::size_t survivors) {
  std::vector<Peer*> peers = cluster.join_many(survivors + 1);
  for (const Peer* peer : peers) cluster.stall_sweeper(*peer);
  const Guard dead = peers.back()->lock();
  cluster.crash(*peers.back());
  peers.pop_back();
  return peers;
}

// Has the peer's next repair stop just before it writes the record.
void pause_in_repair(Cluster& cluster, const Peer& peer) {
  peer.process.before_write(cluster.lines().record(), [&peer] { peer.process.pause(); });
}

TEST(Repair, ThatIsOvertakenLeavesTheVictimsNewLifeItsLockAndItsAccess) {
  int overtaken = 0;
  at_every_step_of_a_cluster(
      [&](Cluster& cluster, std::uint64_t step) {
        const std::vector<Peer*> peers = orphan_the_domain(cluster, 2);
        Result<Guard> reborn = Guard();
        const auto overtake = [&] {
          if (!peers[0]->domain.lock(200us)) return;
          reborn = cluster.join().domain.lock(200us);
        };
        Result<Guard> late = Guard();
        const bool struck =
            cluster.interrupt(peers[1]->process, step, overtake, [&] { late = peers[1]->domain.lock(20ms); });
        if (!reborn || !reborn->held()) return struck;
        ++overtaken;
        EXPECT_THAT(late, FailsWith(Errc::timeout));
        EXPECT_TRUE(reborn->check());
        EXPECT_TRUE(reborn->unlock());
        return struck;
      },
      {.seats = 3});
  EXPECT_GT(overtaken, 0);
}

// The new life overwrites the slot that was the only proof of the old one's death.
TEST(Repair, ReportsAHolderThatRestartsAtAnyStepOfIt) {
  at_every_step_of_a_cluster(
      [&](Cluster& cluster, std::uint64_t step) {
        const Peer &holder = cluster.join(), &waiter = cluster.join();
        cluster.stall_sweeper(waiter);
        const Guard dead = holder.lock();
        cluster.crash(holder);
        const auto restart = [&] {
          const Peer& reborn = cluster.join();
          const Result<Guard> guard = reborn.domain.lock(5us);
          EXPECT_TRUE(!guard || guard->dirty());
        };
        return cluster.interrupt(waiter.process, step, restart, [&] { EXPECT_TRUE(waiter.lock().dirty()); });
      },
      {.seats = 2});
}

TEST(Repair, ReportsAHolderWhoseSeatHasHadOneOrTwoLivesSince) {
  for (const bool second_life : {false, true}) {
    Cluster cluster({.seats = 2});
    const Peer &holder = cluster.join(), &survivor = cluster.join();
    cluster.stall_sweeper(survivor);
    const Guard dead = holder.lock();
    cluster.crash(holder);

    sim::Process& brief = cluster.world.start_process();
    brief.at_mark("repair.dead_holder", [&] { brief.kill(); });
    const Result<Table> table = brief.open();
    cluster.await([&] { return !brief.alive(); });
    brief.revoke();
    if (second_life) cluster.join();
    EXPECT_TRUE(survivor.lock().dirty());
  }
}

TEST(Repair, ByTwoSurvivorsOutlastsTheDeathOfEitherWhileAPeerJoins) {
  for (const std::size_t victim : {0, 1}) {
    for (const Fate fate : kFates) {
      at_every_step_of_a_cluster([&](Cluster& cluster, std::uint64_t step) {
        const std::vector<Peer*> peers = orphan_the_domain(cluster, 3);
        const Domain elsewhere = peers[2]->table.domain("elsewhere").value();
        auto rival = peers[1 - victim]->take_turns(1);
        auto joiner = cluster.world.start_process().async([&] { return cluster.join().lock().dirty(); });
        const auto die = [&] {
          peers[victim]->process.kill(fate);
          EXPECT_TRUE(elsewhere.try_lock());
          cluster.revoke(*peers[victim]);
        };
        const bool struck =
            cluster.interrupt(peers[victim]->process, step, die, [&] { peers[victim]->lock(); });
        EXPECT_EQ(rival.get(), 1);
        EXPECT_TRUE(joiner.get());
        return struck;
      });
    }
  }
}

TEST(Repair, ScansForOtherRepairersEvenIfTheOwnerIsKnownToBeDead) {
  for (const std::size_t first : {0, 1}) {
    Cluster cluster;
    const std::vector<Peer*> peers = orphan_the_domain(cluster, 2);
    pause_in_repair(cluster, *peers[first]);
    Asking slow = peers[first]->ask();
    cluster.await([&] { return peers[first]->process.paused(); });

    const Record before = cluster.record();
    EXPECT_THAT(peers[1 - first]->domain.lock(1ms), FailsWith(Errc::timeout));
    EXPECT_THAT(peers[1 - first]->domain.try_lock(), FailsWith(Errc::busy));
    EXPECT_EQ(cluster.record(), before);
    peers[first]->process.resume();
    EXPECT_TRUE(slow.get()->dirty());
  }
}

TEST(Repair, ByASweeperScansForOtherRepairersToo) {
  Cluster cluster;
  const std::vector<Peer*> peers = cluster.join_many(3);
  const Guard dead = peers[2]->lock();
  for (const Peer* peer : {peers[0], peers[1]}) pause_in_repair(cluster, *peer);
  cluster.crash(*peers[2]);
  cluster.await_mark("repair.gave_way");

  EXPECT_NE(peers[0]->process.paused(), peers[1]->process.paused());
  EXPECT_EQ(cluster.marks("repair.dead_holder"), 1U);
  EXPECT_GT(cluster.marks("repair.gave_way"), 0U);
  for (const Peer* peer : peers) peer->process.resume();
  cluster.checker.await_reclaim();
}

TEST(Repair, ThatWaitsOutAnotherHeedsItsDeadlineAndARevocation) {
  Cluster cluster;
  const std::vector<Peer*> peers = orphan_the_domain(cluster, 3);
  // No likely slot shows the repairer that stalls, so the waiter finds it only in its scan.
  peers[2]->process.before_write(cluster.lines().door(), [&] { peers[2]->process.pause(); });
  const Asking stalled = peers[2]->ask();
  cluster.await([&] { return peers[2]->process.paused(); });

  const detail::Time start = cluster.world.now();
  EXPECT_THAT(peers[0]->domain.lock(500us), FailsWith(Errc::timeout));
  EXPECT_LT(cluster.world.now() - start, 600us);
  const std::uint64_t waits = cluster.marks("repair.waited_out");
  EXPECT_GT(waits, 0U);

  Asking patient = peers[1]->ask();
  cluster.await_mark("repair.waited_out", waits + 1);
  cluster.revoke(*peers[2]);
  EXPECT_TRUE(patient.get(2ms)->dirty());
}

TEST(Repair, ByManyWaitersAtOnceDoesNotLivelock) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Cluster cluster({.seats = 40, .world = {.seed = seed}});
    std::vector<sim::Task<int>> waiters;
    for (const Peer* peer : orphan_the_domain(cluster, 24)) waiters.push_back(peer->take_turns(1));
    const detail::Time start = cluster.world.now();
    for (sim::Task<int>& waiter : waiters) EXPECT_EQ(waiter.get(), 1);
    EXPECT_LT(cluster.world.now() - start, 1ms);
    EXPECT_LE(cluster.marks("repair.began"), 2 * waiters.size());
  }
}

// Each flag raised in vain would be one more for the repairer to wait out.
TEST(Repair, IsNotBegunWhileAnotherIsSeenToBeUnderWay) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {  // It decides who sits where.
    Cluster cluster({.world = {.seed = seed}});
    const std::vector<Peer*> peers = orphan_the_domain(cluster, 3);
    pause_in_repair(cluster, *peers[0]);
    const Asking slow = peers[0]->ask();
    cluster.await([&] { return peers[0]->process.paused(); });
    auto one = peers[1]->take_turns(1, 1ms), other = peers[2]->take_turns(20, 50us);
    EXPECT_EQ(one.get() + other.get(), 0);
    EXPECT_EQ(cluster.marks("repair.began"), 1U);
  }
}

TEST(Repair, IsDoneEvenByCallersWithShortDeadlines) {
  for (const Duration timeout : {0us, 1us, 5us, 12us}) {
    Cluster cluster;
    EXPECT_TRUE(orphan_the_domain(cluster, 1).front()->domain.lock(timeout)->dirty());
  }
}

// None of them has time to wait for another, and their own sweepers cannot get a turn.
TEST(Repair, IsDoneInTimeByACrowdThatOnlyEverTries) {
  for (const Profile profile : {Profile::serial, Profile::overlapped}) {
    const std::uint32_t crowd = kSanitized ? 16 : 256;
    Cluster cluster({.seats = crowd + 8, .dead_after = 400ms, .profile = profile});
    const Peer& victim = cluster.join();
    const std::vector<Peer*> peers = cluster.join_at_once(crowd, 14us);
    Guard dead = victim.lock();
    append(dead, {}).value();  // So that the record names its owner, and the door is no hint.
    std::vector<sim::Task<void>> callers;
    callers.reserve(crowd);
    for (const Peer* peer : peers) callers.push_back(peer->pester(0us));
    cluster.world.run_for(50us);
    cluster.crash(victim);
    EXPECT_TRUE(cluster.world.run_until([&] { return cluster.record().epoch > dead.epoch(); }, 20ms));
  }
}

// The joiner's slot is not among those that the repairer has read (I8).
TEST(Repair, StartsOverIfAPeerJoinedDuringItsScan) {
  Cluster cluster;
  const std::vector<Peer*> peers = cluster.join_many(2);
  for (const Peer* peer : peers) cluster.stall_sweeper(*peer);
  const Guard dead = peers[1]->lock();
  const Address dead_slot = cluster.lines().slot(peers[1]->seat());
  cluster.crash(*peers[1]);
  peers[0]->process.at_mark("repair.began", [&] {
    peers[0]->process.before_read(dead_slot, [&] {
      // Until the joiner has a seat that the repairer's list lacks.
      while (cluster.join().seat() == peers[1]->seat()) continue;
    });
  });
  EXPECT_TRUE(peers[0]->lock().dirty());
  EXPECT_EQ(cluster.marks("repair.missed_joiner"), 1U);
}

TEST(Repair, FollowsAStalledReleasersGrantToAPeerAlreadySwept) {
  Cluster cluster;
  const std::vector<Peer*> peers = cluster.join_many(3);
  Guard held = peers[0]->lock();
  const Asking doomed = cluster.queue(*peers[1]);
  peers[0]->process.before_write(cluster.lines().record(), [&] {
    cluster.crash(*peers[1]);
    cluster.await_mark("sweep.finished");
  });
  held.unlock().value();
  cluster.await([&] { return !cluster.record().owned; });
  EXPECT_EQ(cluster.marks("unlock.heir_died"), 1U);
}

}  // namespace
}  // namespace fablock::test
