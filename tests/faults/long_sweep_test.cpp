// Promise 4 while a sweep takes longer than its time: no caller and no reader waits for that sweep.
#include "column/unlocked.hpp"
#include "fablock/raw.hpp"
#include "sim/net/servers.hpp"
#include "tests/faults/trio.hpp"
#include "tests/support/known.hpp"

namespace fablock::test {
namespace {

constexpr Duration kLimit = sim::kReclaimLimit;
constexpr Duration kByteOfAGigabit{8};

std::vector<Guard> hoard(const Peer& peer, std::uint32_t count) {
  std::vector<std::string> names;
  while (names.size() < count) names.push_back(detail::text("d", peer.seat(), '-', names.size()));
  return lock_all(peer.table.domains(names, 4096).value()).value();
}

// Each victim has hoarded that many. A sample of them is peeked at and then tried, at moments up to 100 ms
// after the revocation. The sweep must still be at work once the promised time is over. Gives the longest
// time from a revocation to a grant.
Duration time_callers(Cluster& cluster, std::span<Peer* const> victims, std::uint32_t count,
                      const Peer& caller) {
  constexpr std::uint32_t kSampled = 16;
  sim::World& world = cluster.world;
  std::map<Seat, detail::Time> revoked_at;
  world.on_revoked([&](Seat seat, const detail::Revocation&) { revoked_at.emplace(seat, world.now()); });
  std::vector<sim::Task<Duration>> tries;
  for (std::uint32_t number = 0; number < kSampled; ++number) {
    const Seat seat = victims[number % victims.size()]->seat();
    const std::string name = detail::text("d", seat, '-', number * count / kSampled);
    const DomainReader reader = detail::reader_of(
        std::make_shared<detail::SeatlessDomain>(caller.process.platform(), caller.process.pool(), name));
    tries.push_back(caller.process.async([&, seat, number, reader, domain = caller.table.find(name).value()] {
      while (!revoked_at.contains(seat)) caller.process.sleep_for(1ms);
      caller.process.sleep_for(100ms * number / kSampled);
      EXPECT_TRUE(reader.peek(std::span<Read>()).value().dirty) << number;
      const Result<Guard> guard = number % 2 == 0 ? domain.try_lock() : domain.lock(5s);
      EXPECT_TRUE(guard && guard->dirty()) << number;
      return world.now() - revoked_at.at(seat);
    }));
  }
  for (const Peer* victim : victims) victim->process.kill();
  EXPECT_TRUE(world.run_until([&] { return revoked_at.size() >= victims.size(); }, 5s));
  world.run_for(kLimit);
  EXPECT_LT(cluster.marks("repair.dead_holder"), victims.size() * count) << kSceneNotSet;
  Duration longest{};
  for (sim::Task<Duration>& took : tries) longest = std::max(longest, took.get());
  world.shut_down();
  return longest;
}

class LongSweep : public testing::Test {
 protected:
  void SetUp() override {
    if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  }
};

// Its sweeper never gets the core at all.
TEST_F(LongSweep, LoneSurvivorWithOneCoreReclaimsLate) {
  constexpr std::uint32_t kHeld = 512;
  Cluster cluster({.seats = 2, .domains = kHeld + 1, .dead_after = 500ms});
  const std::vector<Peer*> peers = cluster.join_many(2);
  const std::vector<Guard> held = hoard(*peers.front(), kHeld);
  cluster.stall_sweeper(*peers.back());
  EXPECT_LT(time_callers(cluster, std::span(peers).first(1), kHeld, *peers.back()), kLimit);
}

TEST_F(LongSweep, PeekDuringARepairMissesTheDeath) {
  Cluster cluster({.seats = 3, .domains = 2, .dead_after = 500ms});
  const std::vector<Peer*> peers = cluster.join_many(3);
  const std::vector<Guard> held = hoard(*peers.front(), 1);
  sim::Process& process = cluster.world.start_process();
  const DomainReader reader = detail::reader_of(std::make_shared<detail::SeatlessDomain>(
      process.platform(), process.pool(), detail::text("d", peers.front()->seat(), "-0")));
  bool repair_is_under_way = false;
  cluster.world.on_mark([&](sim::Process& repairer, std::string_view branch, std::uint64_t) {
    if (branch == "repair.dead_holder" && !std::exchange(repair_is_under_way, true))
      repairer.pause_for(100ms);
  });
  peers.front()->process.kill();
  ASSERT_TRUE(cluster.world.run_until([&] { return repair_is_under_way; }, 5s));
  const Seen seen = process.async([&] { return reader.peek(std::span<Read>()).value(); }).get();
  EXPECT_TRUE(seen.dirty);
  EXPECT_EQ(seen.epoch, held.front().epoch());
  cluster.world.shut_down();
}

TEST_F(LongSweep, ThousandsHeldReclaimLateOnGigabit) {
  constexpr std::uint32_t kHeld = 24'000;
  Cluster cluster({.seats = 64, .domains = kHeld + 1, .dead_after = 500ms, .world = served()});
  const std::vector<Peer*> peers = cluster.join_many(2);
  const std::vector<Guard> held = hoard(*peers.front(), kHeld);
  cluster.world.servers().wires().set_byte_time(kByteOfAGigabit);
  EXPECT_LT(time_callers(cluster, std::span(peers).first(1), kHeld, *peers.back()), kLimit);
}

// A third of 192 peers, on a third of their link. Their footprints are too full to rule out many slots.
TEST_F(LongSweep, HundredsOfPeersEachHoldHundreds) {
  constexpr std::uint32_t kPeers = 64, kHeld = 500;
  Cluster cluster(
      {.seats = kPeers, .domains = kPeers * kHeld + 1, .dead_after = 500ms, .world = served(2ms)});
  const std::vector<Peer*> peers = cluster.join_many(kPeers);
  std::vector<std::vector<Guard>> held;
  held.reserve(kPeers);
  for (const Peer* peer : peers) held.push_back(hoard(*peer, kHeld));
  cluster.world.servers().wires().set_byte_time(3 * kByteOfAGigabit);
  std::vector<Peer*> victims;
  for (Seat seat = 0; seat < kPeers; seat += 8) victims.push_back(peers[seat]);
  expect_late(time_callers(cluster, victims, kHeld, *peers[3]), kLimit, 1750ms);
}

}  // namespace
}  // namespace fablock::test
