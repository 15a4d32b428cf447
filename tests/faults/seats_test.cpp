// Taking seats without atomics, and watching for silence.
#include <set>

#include "membership/check.hpp"
#include "sim/net/servers.hpp"
#include "table/open_domain.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

TEST(Seats, GoToOneJoinerEachHoweverTheyRace) {
  std::uint64_t lost = 0;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Cluster cluster({.seats = 4, .dead_after = 2ms, .world = {.seed = seed, .stall_one_in = 10}});
    std::set<Seat> seats;
    for (const Peer* peer : cluster.join_at_once(4)) seats.insert(peer->seat());
    EXPECT_EQ(seats.size(), 4U);
    lost += cluster.marks("join.lost_seat");
  }
  EXPECT_GT(lost, 0U);
}

TEST(Seats, ThatNobodyWonComeFreeLongBeforeTheLease) {
  std::uint64_t evicted = 0;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Cluster cluster({.seats = 2, .dead_after = 10min, .world = {.seed = seed, .stall_one_in = 10}});
    const auto start = cluster.world.now();
    cluster.join_at_once(2);
    ASSERT_LT(cluster.world.now() - start, 20s) << seed;
    evicted += cluster.marks("join.evicting");
  }
  EXPECT_GT(evicted, 0U);
}

TEST(Seats, GoToOneOfTwoJoinersWhereverTheFirstStalls) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    at_every_step([&](std::uint64_t step) {
      Cluster cluster({.seats = 1, .dead_after = 20ms, .world = {.seed = seed, .hazard_one_in = 2}});
      sim::Process& first = cluster.world.start_process();
      first.before_write(detail::Layout::seat(0).claim(), [&] {
        first.at_step(
            step, [&] { first.pause_for(1ms); }, "fablock-beat");
      });
      auto joining = first.async([&] { return first.open(); });
      cluster.await([&] { return first.paused() || joining.done(); });
      const bool contending = cluster.marks("join.won_seat") == 0;
      const Result<Table> second = cluster.world.start_process().open();
      EXPECT_NE(bool(joining.get()), bool(second));
      return contending;
    });
  }
}

TEST(Seats, ShowAJoinerByTheTimeThatItsRingIsHeard) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    at_every_step([&](std::uint64_t step) {
      Cluster cluster({.seats = 2, .world = {.seed = seed, .hazard_one_in = 2}});
      const Guard held = cluster.join().lock();
      const detail::Roster& roster = detail::Access::holding(held)->tenure().member->roster;
      sim::Process& joiner = cluster.world.start_process();
      bool struck = false;
      const auto stall = [&] {
        struck = true;
        joiner.pause_for(60ms);
      };
      joiner.at_mark("join.won_seat", [&] { joiner.at_step(step, stall, "fablock-beat"); });
      const Table table = joiner.open().value();
      const bool struck_while_joining = struck;
      cluster.world.run_for(150ms);
      EXPECT_TRUE(roster.state(table.identity().seat).live());
      cluster.world.shut_down();
      return struck_while_joining;
    });
  }
}

TEST(Seats, KeepNoSweptMarkFromAJoinerForLivesThatARestoreMayHaveLost) {
  Cluster cluster({.seats = 1});
  cluster.world.revoke(0, 1000 * detail::kLifeStep);
  cluster.world.run_for(1ms);
  sim::Process& joiner = cluster.world.start_process();
  joiner.before_write(detail::Layout::seat(0).identity(), [&] {
    EXPECT_EQ(read_swept(cluster.world.memory(), cluster.world.layout(), std::array{Seat{0}}).front(), 0U);
  });
  EXPECT_TRUE(joiner.open());
}

TEST(Seats, ThatAreTakenAreNotContendedFor) {
  Trio full({.seats = 3});
  EXPECT_THAT(full.world.start_process().open(), FailsWith(Errc::no_seat));
  EXPECT_EQ(full.marks("join.lost_seat"), 0U);
}

TEST(Seats, OfALeaverThatDiedBeforeItsRevocationComeFreeWithoutItsLease) {
  Cluster cluster({.seats = 1});
  const Peer& leaver = cluster.join();
  const Identity life = leaver.table.identity();
  leaver.process.kill();
  post_swept(cluster.world.memory(), cluster.world.layout(), life.seat, life.life);
  EXPECT_TRUE(cluster.world.start_process().open({.join_timeout = 250ms}));
}

TEST(Seats, AreTakenAgainByAJoinerThatIsRevokedBeforeItsCallerKnows) {
  Cluster cluster({.seats = 1});
  sim::Process& joiner = cluster.world.start_process();
  joiner.before_write(detail::Layout::roster_bell(), [&] {
    joiner.before_read(detail::Layout::roster_bell(), [&] {
      cluster.world.revoke(0, detail::kLifeStep);
      joiner.sleep_for(1ms);
    });
  });
  EXPECT_EQ(joiner.open({.rejoin = false})->identity().life, 2 * detail::kLifeStep);
}

TEST(Seats, HaveAZeroedBellNamedUntilTheNextBeatRingsOverIt) {
  Trio trio;
  sim::Process& checker = trio.world.start_process();
  const auto pool = checker.pool();
  const auto observer = pool->observe();
  const auto faults = [&] { return check_seats(*observer, *pool, trio.world.layout()); };
  EXPECT_THAT(faults(), testing::IsEmpty());
  for (const Peer* peer : trio.peers) peer->process.pause_for(1ms);
  trio.world.run_for(100us);
  detail::write_word(trio.world.memory(), detail::Layout::roster_bell(), 0);
  EXPECT_THAT(faults(), testing::ElementsAre(testing::HasSubstr("roster bell")));
  trio.world.run_for(100ms);
  EXPECT_THAT(faults(), testing::IsEmpty());
}

TEST(Seats, AreLostByAPeerWhoseBeatsArriveButGetNoAnswer) {
  Cluster cluster({.dead_after = 1500ms, .world = served(2ms)});
  const Peer &deaf = cluster.join(), &other = cluster.join();
  const Guard held = deaf.lock();
  cluster.world.servers().wires().cut(sim::kAnyMachine, deaf.process.number(), 10s);
  EXPECT_TRUE(other.domain.lock(4s));
}

TEST(Seats, GoToACrowdThatFillsThemAllAtOnceWithNoPeerRevoked) {
  constexpr std::uint32_t kSeats = kSanitized ? 32 : 256;
  Cluster cluster({.seats = kSeats, .dead_after = 50ms});
  cluster.world.on_revoked(
      [](Seat, const detail::Revocation& revocation) { EXPECT_EQ(revocation.cause, detail::Cause::left); });
  const detail::Time start = cluster.world.now();
  std::vector<sim::Task<Result<Table>>> joining;
  while (joining.size() < kSeats) {
    sim::Process& process = cluster.world.start_process();
    joining.push_back(process.async([&process] { return process.open(); }));
  }
  std::vector<Table> tables;
  tables.reserve(kSeats);
  for (auto& task : joining) tables.push_back(task.get().value());
  EXPECT_LT(cluster.world.now() - start, 1s);
  RecordProperty("join_ms", static_cast<int>((cluster.world.now() - start) / 1ms));
}

TEST(Seats, AreKeptThroughAStallWhileACrowdJoinsButNotAfterwards) {
  Cluster cluster({.seats = 160, .dead_after = 50ms});
  const std::vector<Peer*> crowd = cluster.join_at_once(150, 200us);
  const auto survives_a_stall = [&](const Peer& peer) {
    const Identity life = peer.table.identity();
    peer.process.pause_for(80ms);
    cluster.world.run_for(120ms);
    return cluster.world.revoked_through(life.seat) < life.life;
  };
  EXPECT_TRUE(survives_a_stall(*crowd.back()));
  cluster.world.run_for(1s);
  EXPECT_FALSE(survives_a_stall(*crowd.front()));
}

TEST(Seats, AreUntouchedByAJoinerThatStalledInAnEarlierLife) {
  at_every_step([&](std::uint64_t step) {
    Cluster cluster({.seats = 1, .dead_after = 2ms});
    sim::Process& slow = cluster.world.start_process();
    slow.at_step(step, [&] { slow.pause(); });
    auto joining = slow.async([&] { return slow.open(); });
    cluster.await([&] { return slow.paused() || joining.done(); });
    if (joining.done()) {
      slow.kill();
      return false;
    }

    const Peer& winner = cluster.join();
    Guard held = winner.lock();
    slow.resume();
    cluster.world.run_for(10ms);
    EXPECT_TRUE(held.check());
    EXPECT_EQ(winner.table.identity().life, detail::next_life(cluster.world.revoked_through(0)));
    return true;
  });
}

TEST(Seats, AdmitAJoinerWithoutWaitingForASilentPeer) {
  Cluster cluster;
  const std::vector<Peer*> peers = cluster.join_many(3);
  peers[1]->process.pause();
  const detail::Time start = cluster.world.now();
  const Guard held = cluster.join().lock();
  EXPECT_LT(cluster.world.now() - start, 5ms);

  peers[1]->process.resume();
  EXPECT_THAT(peers[1]->domain.lock(1ms), FailsWith(Errc::timeout));
}

// A scan that did not know the seat would pass it by (I8).
TEST(Seats, OfAJoinerAreReadByARepairerWhoseHeartbeatHasNotHeardOfIt) {
  Cluster cluster;
  const Peer& deaf = cluster.join();
  cluster.stall_heartbeat(deaf);
  std::optional<Guard> held;
  // It has found nobody who accounts for the shut door, and then the joiner repairs the domain and enters.
  detail::write_word(cluster.world.memory(), cluster.lines().door(), 0);
  deaf.process.before_write(cluster.lines().slot(deaf.seat()), [&] { held.emplace(cluster.join().lock()); });
  EXPECT_THAT(deaf.domain.lock(20ms), FailsWith(Errc::timeout));
  EXPECT_TRUE(held && held->check());
}

TEST(Seats, OfAJoinerGetTheirTurnFromAReleaserWhoseHeartbeatHasNotHeardOfIt) {
  Cluster cluster;
  const Peer& deaf = cluster.join();
  cluster.stall_heartbeat(deaf);
  Guard held = deaf.lock();
  const Peer& joiner = cluster.join();
  const Asking waiting = cluster.queue(joiner);
  held.unlock().value();
  EXPECT_TRUE(cluster.record().owned && cluster.record().seat == joiner.seat());
}

TEST(Seats, AreWatchedByAFewPeersEachWhateverTheirNumber) {
  Cluster cluster({.seats = 80, .dead_after = 50ms});
  const std::vector<Peer*> peers = cluster.join_many(64);
  cluster.world.run_for(100ms);
  std::set<Address> read;
  cluster.world.on_step([&](sim::Process& process, const sim::Step& step) {
    if (&process == &peers[0]->process && step.kind == sim::Step::read) read.insert(step.address);
  });
  cluster.world.run_for(100ms);
  EXPECT_LE(read.size(), 4U);
  cluster.world.shut_down();
}

// The peer hears a neighbour's ring from their cache. That ring lands only after a joiner's, and hides it.
TEST(Seats, AreReadAgainThoughARingThatWasHeardEarlyLandsLate) {
  Cluster cluster({.seats = 3, .world = {.cache_lines = 4096, .hazard_one_in = 0}});
  const Peer& peer = cluster.join(0);
  const Address bell = detail::Layout::roster_bell();
  const auto neighbour = cluster.world.start_process(0).pool()->attach((peer.seat() + 1) % 3, 1);
  bool heard = false;
  peer.process.before_read(bell, [&] {
    const detail::Line ring{7};
    neighbour->store(bell, std::as_bytes(std::span(ring)));
    heard = true;
  });
  cluster.await([&] { return heard; });
  cluster.world.run_for(100us);

  const Peer& joiner = cluster.join(1);
  Guard held = peer.lock();
  const Asking waiting = cluster.queue(joiner);
  held.unlock().value();
  EXPECT_TRUE(cluster.record().owned) << "the peer does not know of the joiner";
}

TEST(Seats, OfOtherHostsArePassedOver) {
  Cluster cluster({.seats = 8, .world = {.foreign_seats = 6}});
  for (const Peer* peer : cluster.join_many(2)) EXPECT_GE(peer->seat(), 6U);
  EXPECT_THAT(cluster.world.start_process().open(), FailsWith(Errc::no_seat));
}

}  // namespace
}  // namespace fablock::test
