// A domain stands still while its heir is off its core, so an heir must not give that up.
#include "fablock/column.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

// Every yield may cost so long.
constexpr sim::WorldOptions beside_others(Duration longest_yield) {
  sim::WorldOptions world = kSteady;
  world.longest_yield = longest_yield;
  return world;
}

// Bob has waited long enough to say that he is outside. From when he takes that back, he has one line to
// read.
TEST(AnHeirThatWasOutside, EntersWithNoRingAndNoPause) {
  for (const Duration longest_yield : {0ms, 4ms}) {
    SCOPED_TRACE(longest_yield.count());
    Trio trio({.seats = 3, .world = beside_others(longest_yield)});
    Guard held = trio.ann.lock();
    auto entered = trio.bob.process.async([&] {
      const Guard guard = trio.bob.lock();
      return trio.world.now();
    });
    trio.world.run_for(7ms);
    detail::Time came_back{};
    std::optional<Meter> meter;
    trio.bob.process.before_write(trio.slot(trio.bob), [&] {
      came_back = trio.world.now();
      meter.emplace(trio, trio.bob);
    });
    held.unlock().value();
    const detail::Time inside = entered.get();
    ASSERT_TRUE(meter) << kSceneNotSet;
    EXPECT_LE((inside - came_back) / trio.bob.process.pool()->costs().access, 3);
    EXPECT_EQ(meter->writes(trio.lines().bell()), 0);
  }
}

// Peers that all have a backlog, with a few microseconds of other work between two turns at one domain. Each
// loses its core for 2 ms at a time, for 4% of the time. Gives the turns that they take in a millisecond.
std::int64_t turns_on_stolen_cores(const std::function<void(const Peer&)>& take_turn) {
  constexpr Duration kRun = 200ms;
  Cluster cluster({.seats = 48, .domains = 1, .world = beside_others(10us)});
  const std::vector<Peer*> peers = cluster.join_many(48);
  const detail::Time end = cluster.world.now() + kRun;
  std::int64_t turns = 0;
  std::vector<sim::Task<void>> callers;
  callers.reserve(peers.size());
  for (const Peer* peer : peers) {
    callers.push_back(peer->process.async([&, peer] {
      for (; cluster.world.now() < end; ++turns) {
        take_turn(*peer);
        peer->process.sleep_for(100us);
      }
    }));
  }
  for (; cluster.world.now() < end; cluster.world.run_for(50ms / peers.size()))
    peers[cluster.world.random(peers.size())]->process.pause_for(2ms);
  for (sim::Task<void>& caller : callers) caller.get();
  return turns / (kRun / 1ms);
}

TEST(OnStolenCores, LockKeepsItsQueueShort) {
  EXPECT_GT(turns_on_stolen_cores([](const Peer& peer) { peer.lock().unlock().value(); }), 120);
}

TEST(OnStolenCores, AppendKeepsItsQueueShort) {
  EXPECT_GT(turns_on_stolen_cores([](const Peer& peer) { Column(peer.domain).append({}).value(); }), 120);
}

}  // namespace
}  // namespace fablock::test
