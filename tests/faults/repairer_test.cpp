// Promise 4 holds whatever the lease, though a repairer stops or nearly everyone dies.
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

constexpr Duration kLimit = sim::kReclaimLimit;

enum class Mishap { paused, killed, thread_stalled, cut_off };

// Eve has died holding the domain, and Ann holds another. With Bob's sweeper held back, Ann is the repairer.
class StruckRepairer : public Trio {
 public:
  explicit StruckRepairer(const sim::WorldOptions& options) : Trio({.world = options}) {}

  // False if Ann's sweep ended before that step.
  bool strike(std::uint64_t step, Mishap mishap) {
    bob.process.at_step(
        0,
        [this] {
          while (!struck && bob.process.alive()) bob.process.sleep_for(100us);
        },
        "fablock-sweep");
    ann.process.at_mark("repair.began", [=, this] {
      ann.process.at_step(
          step, [=, this] { suffer(mishap); }, "fablock-sweep");
    });
    const std::uint64_t sweeps = marks("sweep.finished");
    crash(eve);
    revoked_at = world.now();
    await([&] { return struck || marks("sweep.finished") > sweeps; });
    return std::exchange(struck, true);
  }

  void use_up_repair_lives(const Peer& peer) {
    const std::uint64_t sweeps = marks("sweep.finished");
    world.revoke(peer.seat(), detail::kLifeStep - 1);
    detail::ring_roster_bell(peer.process.platform(), world.memory());
    await([&] { return marks("sweep.finished") > sweeps; });
    world.run_for(100ms);
  }

  bool flag_is_half_raised() {
    detail::Cell cell(slot(ann), world.layout().salt());
    cell.read(world.memory());
    return cell.torn_by_an_odd_write();
  }

  Guard own = ann.table.domain("own")->lock().value();
  const Guard dead = eve.lock();
  detail::Time revoked_at;
  bool struck = false;

  void suffer(Mishap mishap) {
    struck = true;
    if (mishap == Mishap::paused) ann.process.pause_for(1s);
    if (mishap == Mishap::killed) ann.process.kill();
    if (mishap == Mishap::cut_off) ann.process.cut_off_for(1s);
    if (mishap == Mishap::thread_stalled) ann.process.sleep_for(1s);
  }
};

class Repairer : public testing::TestWithParam<Mishap> {};

TEST_P(Repairer, ThatStopsAtAnyStepHoldsNobodyUpAndKeepsItsOwnLocks) {
  int torn_records = 0, half_raised_flags = 0;
  // Whether a line tears is the seed's choice.
  for (std::uint64_t seed = 1; seed <= 6 || (seed <= 30 && torn_records * half_raised_flags == 0); ++seed) {
    SCOPED_TRACE(detail::text("seed ", seed));
    at_every_step([&](std::uint64_t step) {
      StruckRepairer scene({.seed = seed, .hazard_one_in = seed % 2 == 0 ? 2 : 0});
      if (!scene.strike(step, GetParam())) return false;
      half_raised_flags += scene.flag_is_half_raised() ? 1 : 0;
      scene.world.run_until(scene.revoked_at + kLimit);
      Result<Guard> next = scene.bob.domain.try_lock();
      EXPECT_TRUE(next && next->dirty() && next->epoch() > scene.dead.epoch());
      torn_records += static_cast<int>(scene.marks("repair.torn_record"));
      if (GetParam() == Mishap::killed) return true;

      scene.world.run_for(1s);  // Ann wakes, and what she had meant to write must not land.
      EXPECT_TRUE(scene.own.check());
      EXPECT_THAT(scene.ann.domain.lock(1ms), FailsWith(Errc::timeout));
      EXPECT_TRUE(next && next->unlock());
      EXPECT_TRUE(scene.ann.domain.lock(1s));
      return true;
    });
  }
  EXPECT_GT(torn_records, 0);
  EXPECT_GT(half_raised_flags, 0);
}

// Bob's sweep is so slow that the baton would bring Ann in, and she suffers at any point of it.
TEST_P(Repairer, ThatHasNoRepairLifeLeftHoldsNobodyUpWhenItStops) {
  for (Duration after = 0ms; after < kLimit; after += 10ms) {
    StruckRepairer scene({.hazard_one_in = 2});
    scene.use_up_repair_lives(scene.ann);
    scene.ann.process.at_mark("repair.began", [] { ADD_FAILURE() << "a peer repaired as itself"; });
    scene.bob.process.at_step(
        0, [&] { scene.bob.process.sleep_for(170ms); }, "fablock-sweep");
    scene.crash(scene.eve);
    scene.revoked_at = scene.world.now();
    scene.ann.process.spawn("mishap", [&] {
      scene.ann.process.sleep_for(after);
      scene.suffer(GetParam());
    });
    scene.world.run_until(scene.revoked_at + kLimit);
    const Result<Guard> next = scene.bob.domain.try_lock();
    EXPECT_TRUE(next && next->dirty() && next->epoch() > scene.dead.epoch());
    scene.world.run_for(1500ms);
    EXPECT_TRUE(GetParam() == Mishap::killed || scene.own.check());
  }
}

// No other peer sweeps, so in the end she repairs as herself.
TEST_P(Repairer, RepairLivesRunOut) {
  at_every_step([&](std::uint64_t step) {
    StruckRepairer scene({.hazard_one_in = 2});
    scene.use_up_repair_lives(scene.ann);
    if (!scene.strike(step, GetParam())) return false;
    scene.world.run_for(1s + kLimit);
    if (GetParam() == Mishap::killed) {
      scene.revoke(scene.ann);
    } else {
      EXPECT_TRUE(scene.own.check());
    }
    const Result<Guard> next = scene.bob.domain.lock(kLimit);
    EXPECT_TRUE(next && next->dirty() && next->epoch() > scene.dead.epoch());
    return true;
  });
}

INSTANTIATE_TEST_SUITE_P(, Repairer, testing::Values(Mishap::paused, Mishap::killed, Mishap::thread_stalled));

TEST(Repairers, ThatAreCutOffAtAnyStepHoldNobodyUpAndKeepTheirOwnLocks) {
  at_every_step([&](std::uint64_t step) {
    StruckRepairer scene(served(500us));
    if (!scene.strike(step, Mishap::cut_off)) return false;
    const Result<Guard> next = scene.bob.domain.lock(scene.revoked_at + kLimit);
    EXPECT_TRUE(next && next->dirty() && next->epoch() > scene.dead.epoch());
    scene.world.run_for(2s);
    EXPECT_TRUE(scene.own.check());
    return true;
  });
}

TEST(Repairers, ThatAreFencedAndHaveNoOtherSurvivorMendWhatTheyTore) {
  at_every_step([&](std::uint64_t step) {
    Cluster cluster({.world = {.hazard_one_in = 2}});
    const Peer &ann = cluster.join(), &eve = cluster.join();
    const Guard dead = eve.lock();
    bool struck = false;
    ann.process.at_mark("repair.began", [&] {
      const auto fence = [&] {
        struck = true;
        cluster.world.revoke(ann.seat(), 1);
        ann.process.sleep_for(1ms);
      };
      ann.process.at_step(step, fence, "fablock-sweep");
    });
    cluster.crash(eve);
    cluster.world.run_for(kLimit);
    EXPECT_TRUE(ann.domain.try_lock().value().dirty());
    EXPECT_EQ(ann.table.identity().life, detail::kLifeStep);
    cluster.world.shut_down();
    return struck;
  });
}

// Ann has freed the domain, and pauses with her flag up. Only after the sweep does Bob need a repair.
TEST(Repairers, PausedSweeperBlocksFreeDomain) {
  for (const sim::WorldOptions& world : {kSteady, served(1ms)}) {
    for (const Duration timeout : {Duration(0), Duration(kLimit)}) {
      Trio trio({.seats = 3, .world = world});
      const Guard dead = trio.bob.lock();
      trio.eve.process.at_step(
          0, [&] { trio.eve.process.sleep_for(200ms); }, "fablock-sweep");
      trio.ann.process.at_mark("repair.dead_holder", [&] {
        trio.ann.process.before_write(trio.slot(trio.ann), [&] { trio.ann.process.pause_for(5s); });
      });
      trio.crash(trio.bob);
      trio.await_mark("sweep.finished");
      ASSERT_TRUE(trio.ann.process.paused() && trio.record().dirty) << kSceneNotSet;

      trio.spoil(trio.lines().door());
      bool granted = false;
      for (const auto end = trio.world.now() + kLimit; !granted && trio.world.now() < end;
           trio.world.run_for(20ms))
        granted = static_cast<bool>(trio.eve.domain.lock(timeout));
      EXPECT_TRUE(granted);
      EXPECT_LT(trio.world.revoked_through(trio.ann.seat()), detail::kLifeStep);
    }
  }
}

TEST(Repairers, ThatHaveNoRepairLifeLeftRepairAsThemselves) {
  Cluster cluster;
  const Peer &ann = cluster.join(), &eve = cluster.join();
  const Guard dead = eve.lock();
  cluster.world.revoke(ann.seat(), detail::kLifeStep - 1);
  cluster.crash(eve);
  cluster.world.run_for(kLimit);
  EXPECT_TRUE(cluster.record().dirty);
  EXPECT_TRUE(ann.domain.try_lock());
}

// Its sweeper leaves the domain to the thread that waits for it.
TEST(LoneSurvivor, ThatWaitsBehindASlowLinkIsGrantedInTime) {
  for (const Duration round_trip : {2ms, 8ms, 12ms}) {
    for (const Duration asked_before : {0ms, 100ms, 200ms, 300ms, 400ms}) {
      Cluster cluster({.world = served(round_trip)});
      const Peer &ann = cluster.join(), &eve = cluster.join();
      const Guard dead = eve.lock();
      std::optional<Asking> asking;
      if (asked_before != 0ms) asking.emplace(ann.ask(10s));
      cluster.world.run_for(asked_before);
      cluster.crash(eve);
      const detail::Time revoked_at = cluster.world.now();
      if (!asking) asking.emplace(ann.ask(10s));
      EXPECT_TRUE(asking->get().value().dirty());
      EXPECT_LT(cluster.world.now() - revoked_at, kLimit) << round_trip / 1ms << " ms";
    }
  }
}

TEST(LoneSurvivor, OfManyPeersReclaimsAllTheirDomainsInTime) {
  constexpr std::uint32_t kPeers = kSanitized ? 32 : 256, kDomains = 16 * kPeers;
  Cluster cluster({.seats = kPeers, .domains = kDomains + 1});
  const std::vector<Peer*> peers = cluster.join_many(kPeers);
  std::vector<Guard> dead;
  for (std::uint32_t number = 0; number < kDomains; ++number)
    dead.push_back(peers[1 + number % (kPeers - 1)]->table.domain(detail::text("d", number))->lock().value());
  for (const Peer* peer : std::span(peers).subspan(1)) peer->process.kill();
  const detail::Time start = cluster.world.now();
  for (const Peer* peer : std::span(peers).subspan(1)) peer->process.revoke();
  cluster.await_mark("sweep.finished", kPeers - 1);
  EXPECT_LT(cluster.world.now() - start, kLimit);
  RecordProperty("reclaim_us", static_cast<int>((cluster.world.now() - start) / 1us));
  for (detail::DomainIndex index = 2; index <= kDomains + 1; ++index)
    ASSERT_TRUE(cluster.record(index).dirty);
}

}  // namespace
}  // namespace fablock::test
