// Each life has its own lease, and a crash that a host can see waits for none.
#include "table/open_domain.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

class Leases : public testing::Test, protected Cluster {
 protected:
  explicit Leases(std::uint32_t seats = 6) : Cluster({.seats = seats, .dead_after = 50ms}) {}

  Peer join_with(std::chrono::milliseconds lease, std::optional<std::uint32_t> host = {}) {
    sim::Process& process = world.start_process(host);
    const Table table = process.open({.lease = lease}).value();
    return {process, table, table.domain(kDomainName).value()};
  }

  bool revoked(const Peer& peer) const {
    return world.revoked_through(peer.seat()) >= peer.table.identity().life;
  }
};

TEST_F(Leases, AreHonouredByWatchersWithAnyOther) {
  for (const auto own : {10ms, 1000ms}) {
    const Peer watcher = join_with(own);
    for (const auto lease : {8ms, 50ms, 10'000ms}) {
      const Peer silent = join_with(lease);
      const Guard held = silent.lock();
      world.run_for(100ms);
      silent.process.pause();
      world.run_until(detail::Access::holding(held)->tenure().member->unaccused_until());
      EXPECT_FALSE(revoked(silent));
      world.run_for(std::min(lease / 2, 300ms) + 3 * detail::beat_interval(own));
      EXPECT_TRUE(revoked(silent));
      silent.process.kill();
    }
  }
}

// Each pause begins at another point between two beats.
TEST_F(Leases, PauseWithinLeaseRevokes) {
  const Peer watcher = join_with(50ms);
  for (const auto lease : {50ms, 2000ms}) {
    for (int phase = 0; phase < 8; ++phase) {
      const Peer idle = join_with(lease);
      Guard held = idle.lock();
      world.run_for(300ms + phase * lease / 160 * (lease == 50ms ? 5 : 1));
      idle.process.pause_for(lease - 100us);
      world.run_for(lease + 200ms);
      EXPECT_TRUE(held.check()) << lease.count() << " ms, phase " << phase;
      idle.process.kill();
      world.run_for(2 * lease + 500ms);
    }
  }
}

TEST_F(Leases, AreStretchedForAWhileAfterANarrowEscape) {
  const Peer watcher = join_with(50ms);
  const Peer starved = join_with(50ms);
  const auto survives = [&](Duration stall) {
    const detail::Life life = starved.table.identity().life;
    starved.process.before_read(detail::Layout::roster_bell(),
                                [&starved, stall] { starved.process.pause_for(stall); });
    world.run_for(stall + 30ms);
    return world.revoked_through(starved.seat()) < life;
  };
  EXPECT_TRUE(survives(40ms));
  EXPECT_TRUE(survives(200ms));
  world.run_for(3s);
  EXPECT_FALSE(survives(80ms));
}

TEST_F(Leases, ThatAreOutOfRangeAreRefused) {
  for (const auto lease : {-1ms, kLongestLease + 1ms})
    EXPECT_THAT(world.start_process().open({.lease = lease}), FailsWith(Errc::invalid_argument));
}

TEST_F(Leases, DoNotDelayANewcomerOnTheHostOfACrash) {
  const Peer holder = join_with(10s, 0), other = join_with(10s, 0);
  const Guard dead = holder.lock();
  world.kill_host(0);
  const Peer newcomer = join_with(10s, 0);
  EXPECT_TRUE(newcomer.domain.lock(10ms).value().dirty());
  world.run_for(10ms);
  EXPECT_TRUE(revoked(other));
}

// Those between the neighbours sit on other hosts, so that no neighbour is among the next few seats.
TEST(Exits, PausedNeighbourHidesCrash) {
  Cluster cluster({.seats = 12, .world = kSteady});
  std::vector<Peer*> peers = cluster.join_many(12), neighbours;
  for (const std::size_t seat : {0, 3, 6, 9}) {
    cluster.crash(*peers[seat]);
    neighbours.push_back(&cluster.join(100));
  }
  const Guard dead = neighbours[3]->lock();
  neighbours[1]->process.pause();
  neighbours[2]->process.pause();
  cluster.world.run_for(500ms);
  neighbours[3]->process.kill();
  EXPECT_TRUE(neighbours[0]->domain.lock(10ms).value().dirty());
}

// Each revocation comes at another point between two beats, and the standby is restful or prompt.
TEST(RestfulPeers, UnrungRevocationReclaimsLate) {
  for (const auto standbys_lease : {10'000ms, 500ms}) {
    for (Duration phase = 0ms; phase < 150ms; phase += 10ms) {
      Cluster cluster({.dead_after = 500ms, .world = served()});
      sim::Process &leader = cluster.world.start_process(), &standby = cluster.world.start_process();
      const Guard dead = leader.open({.lease = 10s}).value().domain(kDomainName)->lock().value();
      cluster.world.run_for(phase * 7);
      const Domain domain = standby.open({.lease = standbys_lease}).value().domain(kDomainName).value();
      Asking asking = standby.async([&] { return domain.lock(20s); });
      cluster.world.run_for(2s + phase);
      leader.pause();
      leader.revoke();
      EXPECT_TRUE(cluster.world.run_until([&] { return asking.done(); }, sim::kReclaimLimit)) << phase / 1ms;
      EXPECT_TRUE(asking.get().value().dirty());
      cluster.world.shut_down();
    }
  }
}

class LeasesOfTheOnlySeat : public Leases {
 protected:
  LeasesOfTheOnlySeat() : Leases(1) {}
};

TEST_F(LeasesOfTheOnlySeat, AreHonouredByAJoinerUnlessItsHostSawTheExit) {
  const Peer holder = join_with(10s, 0);
  holder.process.kill();
  EXPECT_FALSE(world.start_process(1).open({.join_timeout = 1s}));
  const detail::Time start = world.now();
  join_with(10s, 0);
  EXPECT_LT(world.now() - start, 100ms);
}

TEST_F(Leases, CountNoSilenceWhileOthersMayStillBeLookingForTheServer) {
  const detail::Time recovered = world.now();
  detail::Silence silence(detail::kLifeStep, 50ms);
  for (detail::Time now = recovered; now < recovered + detail::kRecoverySpread + 40ms; now += 5ms)
    silence.observe({detail::kLifeStep, 1, 50ms}, now, recovered);
  EXPECT_TRUE(silence.late());
  EXPECT_FALSE(silence.dead());
}

TEST(Silence, OfALongLeaseIsJudgedInAFewLooksBehindSlowMemory) {
  detail::Silence silence(detail::kLifeStep, 5s);
  int looks = 0;
  for (detail::Time now; !silence.dead(); now += 1s, ++looks)
    silence.observe({detail::kLifeStep, 1, 5s}, now, detail::Time::min());
  EXPECT_THAT(looks, testing::AllOf(testing::Ge(8), testing::Le(10)));
}

TEST(SweptMark, WaitsForTheHigherLayerWhileTheDomainsDoNot) {
  Cluster cluster;
  bool settled = false;
  sim::Process& process = cluster.world.start_process();
  const auto survivor = detail::Peer::join(process.platform(), process.pool(), detail::default_protocol(), {},
                                           [&](detail::Member&, Seat, detail::Life) { return settled; });
  const Peer& victim = cluster.join();
  const Guard dead = victim.lock();
  cluster.crash(victim);
  cluster.world.run_for(200ms);
  EXPECT_TRUE(cluster.record().dirty);
  EXPECT_EQ(cluster.marks("sweep.finished"), 0U);
  settled = true;
  cluster.await_mark("sweep.finished");
}

TEST(EndedLife, IsFreedThoughADomainThatItLockedIsNeverUsedAgain) {
  Cluster cluster;
  const Peer& peer = cluster.join();
  peer.lock();
  const std::weak_ptr<detail::Tenure> first = detail::Access::peer(peer.table).tenure(detail::kNever);
  cluster.revoke(peer);
  cluster.world.run_for(100ms);
  while (peer.table.domain("another").is(Errc::revoked)) continue;
  EXPECT_TRUE(first.expired());
}

// A restful peer looks at a late one four times as often as it would beat.
TEST(BeatCount, StatusOverstatesTimes) {
  Cluster cluster({.seats = 2, .dead_after = 60s});
  const Peer& late = cluster.join();
  const Table watcher = cluster.world.start_process().open({.lease = 120s}).value();
  const auto age = [&] {
    const std::array seat{watcher.identity().seat};
    return read_beats(cluster.world.memory(), cluster.world.layout(), seat).front().count *
           detail::beat_interval(120s);
  };
  late.process.pause_for(20s);
  const Duration before = age();
  cluster.world.run_for(10s);
  EXPECT_NEAR((age() - before) / 1ms, 10'000, 400);
}

}  // namespace
}  // namespace fablock::test
