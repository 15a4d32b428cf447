// Promise 4 at its limits: behind slow links and paused sweepers, and at scale. A reclaim that is a known
// issue is an expected failure.
#include "fablock/column.hpp"
#include "sim/net/servers.hpp"
#include "tests/faults/crowd.hpp"
#include "tests/support/known.hpp"

namespace fablock::test {
namespace {

constexpr Duration kLimit = sim::kReclaimLimit;
constexpr Duration kByteOfAGigabit{8};

// Kills the first peer, and times the freeing of all that it held, which must happen in the end.
Duration time_a_reclaim(Crowd& crowd) {
  // Over a network `crash` returns several round trips after the revocation.
  const auto revoked_at = std::make_shared<std::optional<detail::Time>>();
  crowd.world.on_revoked([revoked_at, &crowd](Seat, const detail::Revocation&) {
    if (!*revoked_at) *revoked_at = crowd.world.now();
  });
  crowd.crash(*crowd.peers.front());
  EXPECT_TRUE(crowd.reclaimed_within(8 * kLimit));
  return crowd.world.now() - revoked_at->value();
}

// From the sweeper's first access. It has not opened the domains, and has made no repair before.
TEST(PromptReclaim, TakesSevenRoundTrips) {
  constexpr Duration kRoundTrip = 10ms;
  Crowd crowd({.seats = 4, .domains = 64, .dead_after = 10s, .world = served(kRoundTrip)});
  std::optional<detail::Time> began;
  crowd.peers.back()->process.at_step(
      0, [&] { began = crowd.world.now(); }, "fablock-sweep");
  time_a_reclaim(crowd);
  EXPECT_LT(crowd.world.now() - began.value(), 7.5 * kRoundTrip);
}

// From the call, which comes once its peer has heard of the death. No sweeper helps.
TEST(PromptReclaim, TakesACallerTenRoundTrips) {
  constexpr Duration kRoundTrip = 10ms;
  for (const bool committed : {false, true}) {
    Trio trio({.seats = 3, .dead_after = 10s, .world = served(kRoundTrip)});
    trio.stall_sweepers();
    Guard dead = trio.eve.lock();
    if (committed) append(dead, {}).value();
    trio.crash(trio.eve);
    trio.world.run_for(200ms);
    const detail::Time began = trio.world.now();
    const Guard next = trio.ann.lock();
    EXPECT_LT((trio.world.now() - began) / 1ms, 11 * kRoundTrip / 1ms);
    EXPECT_TRUE(next.dirty());
  }
}

// The second falls to the same sweeper, just as that has begun its pass for the first.
TEST(PromptReclaim, DeathDuringAPassReclaimsLate) {
  Crowd crowd({.seats = 4, .domains = 64, .dead_after = 10s, .world = served(24ms)});
  const Peer &first = *crowd.peers[0], &second = *crowd.peers[1];
  const Guard dead = second.lock();
  bool passing = false;
  crowd.peers.back()->process.at_step(
      0, [&] { passing = true; }, "fablock-sweep");
  second.process.kill();
  first.process.kill();
  first.process.revoke();
  crowd.await([&] { return passing; });
  std::optional<detail::Time> revoked_at;
  crowd.world.on_revoked([&](Seat, const detail::Revocation&) { revoked_at = crowd.world.now(); });
  crowd.revoke(second);
  crowd.await([&] { return crowd.record().dirty; });
  EXPECT_LT((crowd.world.now() - revoked_at.value()) / 1ms, kLimit / 1ms);
}

// Two peers die. One sweeper meets a domain that is the other's job, and the other is stalled.
class AnothersDomain : public testing::Test {
 protected:
  AnothersDomain() { append(dead, {}).value(); }

  Meter meter_a_sweep() {
    crowd.stall_sweeper(*crowd.peers[1]);
    Meter meter(crowd, *crowd.peers.back());
    owner.process.kill();
    owner.process.revoke();
    crowd.crash(*crowd.peers.front());
    crowd.world.run_for(150ms);
    EXPECT_FALSE(crowd.record().dirty) << kSceneNotSet;
    return meter;
  }

  Crowd crowd{{.seats = 8, .domains = 2, .dead_after = 10s, .world = served(10ms)}};
  const Peer &owner = *crowd.peers[2], &bystander = *crowd.peers[3];
  Guard dead = owner.lock();
};

TEST_F(AnothersDomain, IsWatchedWithoutReadingEverySlot) {
  const Meter meter = meter_a_sweep();
  EXPECT_GE(meter.reads(crowd.lines().slot(owner.seat())), 2);
  EXPECT_EQ(meter.reads(crowd.lines().slot(bystander.seat())), 0);
}

TEST(LateReclaim, SlowLinkReclaimsLate) {
  Crowd crowd({.seats = 4, .domains = 64, .dead_after = 10s, .world = served(40ms)});
  expect_late(time_a_reclaim(crowd), kLimit, 400ms);
}

TEST(LateReclaim, PausedSweeperReclaimsLate) {
  Crowd crowd({.seats = 4, .domains = 3, .dead_after = 10s, .world = served(10ms)});
  sim::Process& sweeper = crowd.peers.back()->process;
  sweeper.at_mark("repair.dead_holder", [&] { sweeper.pause_for(1s); });
  expect_late(time_a_reclaim(crowd), kLimit, 500ms);
}

// The death falls to a peer that has paused, before anybody has missed its beats.
TEST(PromptReclaim, PausedSweeperReclaimsLateThoughItNeverBegan) {
  for (std::uint64_t seed = 1; seed <= (kSanitized ? 4 : 100); ++seed) {
    Crowd crowd({.seats = 6, .domains = 3, .dead_after = 10s, .world = served(14ms, seed)});
    crowd.peers.back()->process.pause_for(3s);
    EXPECT_LT(time_a_reclaim(crowd) / 1ms, kLimit / 1ms) << "seed " << seed;
  }
}

// The same among peers that beat seldom, wherever the pause falls between their beats.
TEST(PromptReclaim, PassesFromARestfulSweeperThatHasPaused) {
  for (Duration phase = 0ms; phase < 150ms; phase += 15ms) {
    Cluster cluster({.seats = 4, .dead_after = 500ms, .world = served(4ms)});
    std::map<Seat, Peer> peers;
    while (peers.size() < 4) {
      sim::Process& process = cluster.world.start_process();
      const Table table = process.open({.lease = 10s}).value();
      peers.emplace(table.identity().seat, Peer{process, table, table.domain(kDomainName).value()});
    }
    const Guard dead = peers.at(0).lock();
    cluster.world.run_for(1s + phase);
    peers.at(3).process.pause_for(3s);
    std::optional<detail::Time> revoked_at;
    cluster.world.on_revoked([&](Seat, const detail::Revocation&) { revoked_at = cluster.world.now(); });
    cluster.crash(peers.at(0));
    cluster.await([&] { return cluster.record().dirty; });
    EXPECT_LT(cluster.world.now() - revoked_at.value(), kLimit) << phase / 1ms << " ms";
    cluster.world.shut_down();
  }
}

// Eve dies with her record half written. Bob waits behind Ann, and pauses once he has waited so long.
Duration time_a_torn_reclaim(Duration waited) {
  Trio trio({.seats = 3, .world = kSteady});
  Guard held = trio.eve.lock();
  append(held, {}).value();
  Asking first = trio.queue(trio.ann, 5s);
  const Asking second = trio.queue(trio.bob, 5s);
  trio.world.run_for(waited);
  trio.bob.process.pause_for(1s);
  detail::Cell record(trio.lines().record(), trio.world.layout().salt());
  record.post(trio.world.memory(), record.read(trio.world.memory()));
  trio.turn_back(trio.lines().record());
  trio.crash(trio.eve);
  const detail::Time revoked_at = trio.world.now();
  EXPECT_TRUE(first.get().value().dirty());
  EXPECT_EQ(trio.marks("repair.torn_record"), 1U) << kSceneNotSet;
  return trio.world.now() - revoked_at;
}

TEST(PromptReclaim, PausedWaiterBlocksTornReclaim) { EXPECT_LT(time_a_torn_reclaim(1ms), kLimit); }

TEST(LateReclaim, WaiterThatPausesAtOnceBlocksTornReclaim) {
  expect_late(time_a_torn_reclaim(0ms), kLimit, 1s + kLimit);
}

// Dan dies with a second of his lease left, perhaps in a write of his slot. Eve then takes the lock, and dies
// too.
Duration time_a_reclaim_beside_a_dead_caller(bool slot_is_torn) {
  Trio trio({.seats = 4, .world = kSteady});
  sim::Process& dan = trio.world.start_process(/*host=*/7);
  const Table table = dan.open({.lease = 1s}).value();
  const Domain domain = table.find(kDomainName).value();
  domain.lock()->unlock().value();
  dan.kill();
  if (slot_is_torn) {
    const detail::Address line = trio.lines().slot(table.identity().seat);
    detail::Cell slot(line, trio.world.layout().salt(), detail::Cell::Kind::slot);
    slot.post(trio.world.memory(), slot.read(trio.world.memory()), detail::Cell::Parity::even);
    trio.turn_back(line);
  }
  const Guard held = trio.eve.lock();
  trio.crash(trio.eve);
  const detail::Time revoked_at = trio.world.now();
  EXPECT_TRUE(trio.ann.domain.lock(5s).value().dirty());
  const Duration took = trio.world.now() - revoked_at;
  trio.world.shut_down();
  return took;
}

TEST(LateReclaim, TornSlotOfUnnoticedDeathBlocksReclaim) {
  ASSERT_LT(time_a_reclaim_beside_a_dead_caller(/*slot_is_torn=*/false), kLimit);
  expect_late(time_a_reclaim_beside_a_dead_caller(/*slot_is_torn=*/true), kLimit, 1s + kLimit);
}

// More of its threads sleep behind long holds than its heartbeat looks out for.
TEST(Standby, StandbyOfManyTakesOverLate) {
  constexpr std::size_t kShards = 48;
  Cluster cluster({.seats = 2, .domains = kShards + 1, .dead_after = 10s, .world = kSteady});
  const Peer &leader = cluster.join(), &standby = cluster.join();
  std::vector<Guard> held;
  std::vector<Asking> asking;
  while (held.size() < kShards) {
    const std::string name = detail::text("shard", held.size());
    held.push_back(leader.table.domain(name)->lock().value());
    asking.push_back(
        standby.process.async([&standby, name] { return standby.table.domain(name)->lock(60s); }));
  }
  cluster.world.run_for(3s);
  for (std::size_t shard = kShards; shard-- > 0; cluster.world.run_for(7ms)) {
    held[shard].unlock().value();
    EXPECT_TRUE(cluster.world.run_until([&] { return asking[shard].done(); }, 101ms)) << shard;
  }
}

// Eve has died inside. Ann has no repair life left, and pauses if she repairs in her own call.
class SpentRepairer : public testing::Test {
 protected:
  void use_up_repair_lives(const Peer& peer) {
    const std::uint64_t sweeps = crowd.marks("sweep.finished");
    crowd.world.revoke(peer.seat(), detail::kLifeStep - 1);
    detail::ring_roster_bell(peer.process.platform(), crowd.world.memory());
    crowd.await_mark("sweep.finished", sweeps + 1);
    crowd.world.run_for(100ms);
  }

  // Bob's sweep is slow to begin. Gives the time until he has the lock.
  Duration time_bobs_turn() {
    use_up_repair_lives(ann);
    const Guard dead = eve.lock();
    sim::Task<int> turn = ann.take_turns(1, 5s);
    crowd.await_mark("lock.announced");
    bob.process.at_step(
        0, [&] { bob.process.sleep_for(100ms); }, "fablock-sweep");
    ann.process.at_mark("repair.dead_holder", [&] { ann.process.pause_for(1s); });
    crowd.crash(eve);
    const detail::Time revoked_at = crowd.world.now();
    crowd.world.run_for(150ms);
    EXPECT_TRUE(bob.domain.lock(5s));
    const Duration took = crowd.world.now() - revoked_at;
    EXPECT_EQ(turn.get(), 1);
    return took;
  }

  Crowd crowd{{.seats = 3, .domains = 1}};
  const Peer &eve = *crowd.peers[0], &ann = *crowd.peers[1], &bob = *crowd.peers[2];
};

TEST_F(SpentRepairer, RepairerWithNoLifeLeftHoldsDomain) { EXPECT_LT(time_bobs_turn(), kLimit); }

TEST_F(SpentRepairer, HoldsDomainIfNoSurvivorHasALifeLeft) {
  use_up_repair_lives(bob);
  expect_late(time_bobs_turn(), kLimit, 1s + kLimit);
}

// Of 64 peers that share one server's link, some die at once and are found by their silence. Gives the
// longest time from a revocation until all that its life held is free.
Duration time_deaths(std::size_t deaths, std::uint32_t held_by_each, Duration round_trip,
                     Duration byte_time) {
  constexpr std::uint32_t kPeers = 64;
  Cluster cluster({.seats = kPeers, .domains = 4096, .dead_after = 500ms, .world = served(round_trip)});
  const std::vector<Peer*> peers = cluster.join_many(kPeers);
  std::map<Seat, std::vector<detail::DomainIndex>> held;
  std::vector<std::vector<Guard>> guards;
  detail::DomainIndex index = kDomainIndex;
  for (Seat seat = 0; seat < kPeers; seat += kPeers / deaths) {
    std::vector<std::string> names;
    while (names.size() < held_by_each) names.push_back(detail::text("d", held[seat].emplace_back(++index)));
    guards.push_back(lock_all(peers[seat]->table.domains(names, 4096).value()).value());
  }
  cluster.world.servers().wires().set_byte_time(byte_time);
  std::map<Seat, detail::Time> revoked_at;
  cluster.world.on_revoked(
      [&](Seat seat, const detail::Revocation&) { revoked_at.emplace(seat, cluster.world.now()); });
  for (const auto& victim : held) peers[victim.first]->process.kill();

  Duration longest{};
  for (const detail::Time end = cluster.world.now() + 5s; !held.empty() && cluster.world.now() < end;) {
    cluster.world.run_for(2ms);
    for (const auto& [seat, since] : revoked_at) {
      if (!held.contains(seat)) continue;
      std::vector<detail::DomainIndex>& left = held.at(seat);
      while (!left.empty() && cluster.record(left.back()).dirty) left.pop_back();
      longest = std::max(longest, cluster.world.now() - since);
      if (left.empty()) held.erase(seat);
    }
  }
  EXPECT_TRUE(held.empty());
  cluster.world.shut_down();
  return longest;
}

class ManyDeaths : public testing::Test {
 protected:
  void SetUp() override {
    if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  }
};

TEST_F(ManyDeaths, ReclaimLateAfterMassDeath) {
  EXPECT_LT(time_deaths(32, 62, 2ms, kByteOfAGigabit), kLimit);
}

// A third of 192 peers, on a third of their link: a repair's reads take as long.
TEST_F(ManyDeaths, LargeClusterStallsAfterDeaths) {
  EXPECT_LT(time_deaths(8, 21, 4ms, 3 * kByteOfAGigabit), kLimit);
}

// All the slots of these domains would take 250 ms of the link.
TEST_F(ManyDeaths, LargeClusterStallsAfterDeathsThatHeldThousands) {
  EXPECT_LT(time_deaths(8, 320, 4ms, 3 * kByteOfAGigabit), kLimit);
}

// The peer holds a sample of the largest table, which must be freed in its share of the time.
TEST(PromptReclaim, LoneSurvivorReclaimsLate) {
  constexpr std::uint32_t kDomains = 1 << 20, kHeld = 8192;
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  Cluster cluster({.seats = 2, .domains = kDomains});
  const Peer& victim = *cluster.join_many(2).front();
  std::vector<Guard> held;
  while (held.size() < kHeld)
    held.push_back(victim.table.domain(detail::text("d", held.size()), 4096)->lock().value());
  std::vector<detail::Time> repairs;
  cluster.world.on_mark([&](sim::Process&, std::string_view branch, std::uint64_t) {
    if (branch == "repair.dead_holder") repairs.push_back(cluster.world.now());
  });
  cluster.crash(victim);
  cluster.await_mark("sweep.finished");
  ASSERT_EQ(repairs.size(), kHeld);
  EXPECT_LT((repairs.back() - repairs.front()) * (kDomains / kHeld), kLimit);
}

// The simulator gives each thread a core. So this adds up their accesses, for a sample of 32,768 domains.
TEST(LateReclaim, LoneSurvivorWithOneCoreReclaimsLate) {
  constexpr std::uint32_t kDomains = 1 << 15, kHeld = 512;
  Crowd crowd({.seats = 2, .domains = kHeld + 1});
  const sim::Process& survivor = crowd.peers.back()->process;
  const Duration before = survivor.background_time();
  time_a_reclaim(crowd);
  expect_late((survivor.background_time() - before) * (kDomains / kHeld), kLimit, 500ms);
}

}  // namespace
}  // namespace fablock::test
