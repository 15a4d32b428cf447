// Over a network one death has one sweeper, and delay starts no more work.
#include <set>

#include "tests/faults/crowd.hpp"

namespace fablock::test {
namespace {

constexpr Duration kLimit = sim::kReclaimLimit;

ClusterOptions behind_a_server(std::uint32_t seats, Duration round_trip) {
  return {.seats = seats, .domains = 64, .dead_after = 10s, .world = served(round_trip)};
}

// The processes that begin a repair from now on.
std::shared_ptr<std::set<sim::Process*>> repairers(Crowd& crowd) {
  auto seen = std::make_shared<std::set<sim::Process*>>();
  crowd.world.on_mark([seen](sim::Process& process, std::string_view branch, std::uint64_t) {
    if (branch == "repair.began") seen->insert(&process);
  });
  return seen;
}

std::shared_ptr<int> fences(Crowd& crowd) {
  auto count = std::make_shared<int>(0);
  crowd.world.on_revoked([count](Seat, const detail::Revocation& ended) {
    *count += ended.cause == detail::Cause::silent ? 1 : 0;
  });
  return count;
}

// Kills the first peer. Over a network `crash` returns several round trips after the revocation, so this
// gives the time of that.
detail::Time crash_the_holder(Crowd& crowd) {
  const auto revoked_at = std::make_shared<std::optional<detail::Time>>();
  crowd.world.on_revoked(
      [revoked_at, &crowd, holder = crowd.peers.front()->seat()](Seat seat, const detail::Revocation&) {
        if (seat == holder && !*revoked_at) *revoked_at = crowd.world.now();
      });
  crowd.crash(*crowd.peers.front());
  return revoked_at->value();
}

void expect_a_reclaim_in_time(Crowd& crowd, detail::Time revoked_at) {
  EXPECT_TRUE(crowd.reclaimed_within(4 * kLimit));
  const Duration took = crowd.world.now() - revoked_at;
  EXPECT_LT(took, kLimit) << took / 1ms << " ms";
}

TEST(SweepsDuty, ReclaimLateAfterOneDeath) {
  for (const Duration round_trip : {2ms, 8ms, 14ms}) {
    Crowd crowd(behind_a_server(9, round_trip));
    const auto seen = repairers(crowd);
    expect_a_reclaim_in_time(crowd, crash_the_holder(crowd));
    crowd.await_mark("sweep.finished");
    EXPECT_EQ(seen->size(), 1U);
  }
}

// Every second peer dies, and newcomers take their seats during the sweep.
TEST(SweepsDuty, ReclaimLateAfterMassDeath) {
  Crowd crowd(behind_a_server(16, 10ms));
  const auto seen = repairers(crowd);
  for (std::size_t seat = 0; seat < 16; seat += 2) crowd.peers[seat]->process.kill();
  for (std::size_t seat = 2; seat < 16; seat += 2) crowd.peers[seat]->process.revoke();
  const detail::Time revoked_at = crash_the_holder(crowd);
  for (int number = 0; number < 8; ++number) {
    sim::Process& process = crowd.world.start_process();
    process.spawn("newcomer", [&process, number] {
      process.sleep_for(number * 20ms);
      const Result<Table> table = process.open();
      process.sleep_for(10s);
    });
  }
  expect_a_reclaim_in_time(crowd, revoked_at);
  EXPECT_EQ(seen->size(), 1U);
}

TEST(SweepsDuty, LargeClusterStallsAfterDeaths) {
  Crowd crowd(behind_a_server(kSanitized ? 24 : 96, 10ms));
  const auto seen = repairers(crowd);
  const auto fenced = fences(crowd);
  for (const Peer* peer : std::span(crowd.peers).first(8)) peer->process.kill();
  for (const Peer* peer : std::span(crowd.peers).subspan(1, 7)) peer->process.revoke();
  expect_a_reclaim_in_time(crowd, crash_the_holder(crowd));
  crowd.await_mark("sweep.finished", 8);
  EXPECT_EQ(seen->size(), 1U);
  EXPECT_EQ(*fenced, 0);
}

// The holder has not heard of its waiter's death, grants to it after that death's pass, and dies too.
void strand_a_grant(std::uint64_t seed) {
  ClusterOptions options = behind_a_server(4, 2ms);
  options.world.seed = seed;
  Cluster cluster(options);
  const std::vector<Peer*> peers = cluster.join_many(4);
  const Peer &waiter = *peers[1], &holder = *peers[3];
  Guard held = holder.lock();
  const Asking asking = cluster.queue(waiter, 10s);
  cluster.stall_heartbeat(holder);
  // The holder's sweeper hears of both deaths at once, just before the waiter is marked as swept.
  const detail::Time hears_at = cluster.world.now() + 400ms;
  peers[2]->process.pause_for(400ms);
  bool passed = false;
  const auto pause = [&] {
    passed = true;
    peers[0]->process.pause_for(hears_at + 25ms - cluster.world.now());
  };
  peers[0]->process.at_step(0, pause, "fablock-mark");
  cluster.crash(waiter);
  cluster.await([&] { return passed; });
  held.unlock().value();
  ASSERT_TRUE(cluster.record().owned) << kSceneNotSet;
  cluster.crash(holder);
  cluster.world.run_for(hears_at - cluster.world.now());
  EXPECT_TRUE(cluster.world.run_until([&] { return !cluster.record().owned; }, kLimit));
}

TEST(SweepsDuty, TwoDeathsStrandAGrant) { strand_a_grant(1); }

// The holder's sweeper may hear of that death a round trip before the waiter's.
TEST(SweepsDuty, HalfTheNewsStrandsAGrant) {
  for (std::uint64_t seed = 2; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    strand_a_grant(seed);
  }
}

// A bystander stalls across each death, more often than it has repair lives.
TEST(SweepsDuty, HealthyPeerRevoked) {
  Crowd crowd(behind_a_server(4, 2ms));
  const auto fenced = fences(crowd);
  const Peer* victim = crowd.peers[2];
  for (std::uint64_t deaths = 1; deaths <= 20; ++deaths) {
    const Guard dead = victim->lock();
    crowd.peers.front()->process.pause_for(300ms);
    crowd.world.run_for(120ms);
    crowd.crash(*victim);
    crowd.world.run_for(400ms);
    victim = &crowd.join();
  }
  EXPECT_EQ(*fenced, 0);
  EXPECT_TRUE(crowd.held.front().check());
}

TEST(SweepsDuty, PassesInTimeFromASweeperThatPausesAtAnyStep) {
  for (const Duration round_trip : {1ms, 4ms}) {
    at_every_step([&](std::uint64_t step) {
      Crowd crowd({.seats = 4, .domains = 3, .dead_after = 10s, .world = served(round_trip)});
      const Peer& sweeper = *crowd.peers.back();
      Guard own = sweeper.lock();
      bool struck = false;
      const auto pause = [&] {
        struck = true;
        sweeper.process.pause_for(1s);
      };
      sweeper.process.at_step(step, pause, "fablock-sweep");
      expect_a_reclaim_in_time(crowd, crash_the_holder(crowd));
      const bool in_the_sweep = struck;
      crowd.world.run_for(1200ms);
      EXPECT_TRUE(own.check());
      return in_the_sweep;
    });
  }
}

// The sweeper is another peer's, or the caller's own.
TEST(SweepsDuty, IsNoRivalToACallerWithNoTime) {
  for (const sim::WorldOptions& world : {kSteady, kSteadyNetwork}) {
    for (const std::size_t caller : {1, 2}) {
      Crowd crowd({.seats = 3, .domains = 1, .world = world});
      const Guard dead = crowd.peers[0]->lock();
      crowd.stall_sweeper(*crowd.peers[1]);
      sim::Process& sweeper = crowd.peers[2]->process;
      sweeper.at_mark("repair.dead_holder", [&] { sweeper.sleep_for(30ms); });
      crowd.crash(*crowd.peers[0]);
      crowd.await_mark("repair.dead_holder");
      crowd.world.run_for(27ms);
      const Result<Guard> next = crowd.peers[caller]->domain.try_lock();
      EXPECT_TRUE(next && next->dirty());
    }
  }
}

// The batch takes as long as one of thousands of domains would.
TEST(SweepsDuty, TryLockBusyDuringLargeSweep) {
  for (const std::size_t caller : {1, 2}) {
    Crowd crowd({.seats = 3, .domains = 1, .world = served(1ms)});
    const Guard dead = crowd.peers[0]->lock();
    sim::Process& sweeper = crowd.peers[2]->process;
    sweeper.at_mark("repair.dead_holder", [&] { sweeper.sleep_for(80ms); });
    crowd.crash(*crowd.peers[0]);
    crowd.await_mark("repair.dead_holder");
    const Result<Guard> next = crowd.peers[caller]->domain.try_lock();
    EXPECT_TRUE(next && next->dirty());
  }
}

// The caller meets the sweeper's flag before it has heard of the death.
TEST(SweepsDuty, TryLockBusyBeforeHearing) {
  for (const sim::WorldOptions& world : {kSteady, kSteadyNetwork}) {
    Crowd crowd({.seats = 3, .domains = 1, .world = world});
    const Guard dead = crowd.peers[0]->lock();
    const Peer& caller = *crowd.peers[1];
    crowd.stall_sweeper(caller);
    crowd.stall_heartbeat(caller);
    sim::Process& sweeper = crowd.peers[2]->process;
    sweeper.at_mark("repair.dead_holder", [&] { sweeper.sleep_for(30ms); });
    crowd.crash(*crowd.peers[0]);
    crowd.await_mark("repair.dead_holder");
    crowd.world.run_for(27ms);
    const Result<Guard> next = caller.domain.try_lock();
    EXPECT_TRUE(next && next->dirty());
  }
}

TEST(SweepsDuty, IsNotHeldUpByDamageToAnEmptySeatsSlot) {
  Cluster cluster({.seats = 3, .world = kSteadyNetwork});
  const Peer &survivor = cluster.join(), &victim = cluster.join();
  const Guard dead = victim.lock();
  detail::write_line(cluster.world.memory(), cluster.lines().slot(3 - survivor.seat() - victim.seat()), {});
  cluster.crash(victim);
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.record().dirty; }, kLimit));
}

}  // namespace
}  // namespace fablock::test
