// Over a network a caller dashes at a domain unseen, with a slot that names no epoch. That must not keep a
// domain from being reclaimed, nor lose or prolong the dirty notice.
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

ClusterOptions across(Duration round_trip, std::uint32_t seats, std::uint64_t seed = 1) {
  return {
      .seats = seats, .dead_after = 400ms, .profile = Profile::overlapped, .world = served(round_trip, seed)};
}

void await_reclaim_from(Cluster& cluster, const Peer& victim) {
  cluster.crash(victim);
  cluster.checker.await_reclaim();
  EXPECT_GT(cluster.checker.extremes().reclaim, 0ms);
}

TEST(Dash, ByManyThatKeepTryingLeavesADeadHoldersDomainToBeReclaimed) {
  for (std::uint64_t seed = 1; seed <= (kSanitized ? 1 : 4); ++seed) {
    for (const Duration round_trip : {20us, 200us, 2000us}) {
      for (const Duration timeout : {0 * round_trip, 3 * round_trip, 40 * round_trip}) {
        Cluster cluster(across(round_trip, 64, seed));
        const Peer &victim = cluster.join(), &patient = cluster.join();
        const std::vector<Peer*> peers = cluster.join_at_once(48, 20 * round_trip);
        const Guard dead = victim.lock();
        std::vector<sim::Task<void>> callers;
        for (const Peer* peer : peers) {
          callers.push_back(peer->pester(timeout));
          cluster.world.run_for(Duration(cluster.world.random(round_trip.count() / 4)));
        }
        await_reclaim_from(cluster, victim);
        EXPECT_TRUE(patient.lock().dirty());
      }
    }
  }
}

TEST(Dash, ByAStreamOfJoinersLeavesADeadHoldersDomainToBeReclaimed) {
  for (std::uint64_t seed = 1; seed <= (kSanitized ? 1 : 4); ++seed) {
    for (const Duration round_trip : {20us, 200us, 2000us}) {
      Cluster cluster(across(round_trip, 64, seed));
      const Peer& victim = cluster.join();
      cluster.join();
      const Guard dead = victim.lock();
      std::vector<sim::Task<void>> visitors;
      for (int visitor = 0; visitor < 24; ++visitor) {
        sim::Process& process = cluster.world.start_process();
        visitors.push_back(process.async([&process] {
          for (;; process.sleep_for(1us)) {
            const Result<Table> table = process.open();
            const Result<Domain> domain = table ? table->find(kDomainName) : table.error();
            const Result<Guard> guard = domain ? domain->try_lock() : domain.error();
            EXPECT_TRUE(!guard || guard->dirty());
          }
        }));
        cluster.world.run_for(5ms);
      }
      await_reclaim_from(cluster, victim);
    }
  }
}

TEST(Dash, ThatEndsInDeathAtAnyStepIsToldIfItEnteredAndForgottenOnceSwept) {
  for (const bool restart : {false, true}) {
    at_every_step_of_a_cluster(
        [&](Cluster& cluster, std::uint64_t step) {
          const Peer &victim = cluster.join(), &survivor = cluster.join();
          const bool struck = cluster.interrupt(
              victim.process, step, [&] { cluster.crash(victim); }, [&] { victim.lock(); });
          if (!struck) return false;
          const Peer& next = restart ? cluster.join() : survivor;
          cluster.await_mark("sweep.finished");
          cluster.world.run_for(30ms);
          next.lock().mark_clean();  // The checker has judged this notice.

          // A spoilt door has the next caller repair, and so read the dead life's slot if it still would.
          const Peer& later = restart ? survivor : cluster.join();
          for (const Peer* peer : {&later, &next}) {
            detail::write_word(cluster.world.memory(), cluster.lines().door(), 0);
            EXPECT_FALSE(peer->lock().dirty());
          }
          return true;
        },
        {.seats = 2, .world = {.stated_latency = kSteadyNetwork.stated_latency}});
  }
}

TEST(Dash, ThatLostToALongHolderAndDiedIsSweptOnceTheHolderLeaves) {
  Trio trio({.world = kSteadyNetwork});
  Guard lasting = trio.ann.lock();
  trio.eve.process.before_write(trio.lines().door(), [&] { trio.eve.process.kill(); });
  const Asking doomed = trio.eve.ask();
  trio.await([&] { return !trio.eve.process.alive(); });
  trio.revoke(trio.eve);
  trio.world.run_for(1s);
  lasting.unlock().value();
  trio.await_mark("sweep.finished");
  EXPECT_FALSE(trio.bob.lock().dirty());
}

}  // namespace
}  // namespace fablock::test
