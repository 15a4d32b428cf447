// What a long queue of waiters on memory costs the machine.
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

// The simulator gives each thread a core, so this counts the looks of the last in the queue.
int looks_of_one_among(std::uint32_t waiters) {
  Cluster cluster({.seats = waiters + 1, .dead_after = 1s, .world = kSteady});
  const std::vector<Peer*> peers = cluster.join_many(waiters + 1);
  const Guard held = peers.front()->lock();
  std::vector<Asking> asking;
  for (const Peer* peer : std::span(peers).subspan(1)) asking.push_back(cluster.queue(*peer));
  cluster.world.run_for(10ms);
  const Meter meter(cluster, *peers.back());
  cluster.world.run_for(10ms);
  const int looks = meter.reads(cluster.lines().record());
  cluster.world.shut_down();
  return looks;
}

TEST(LongQueue, WaitersFarFromTheFrontLookSeldom) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  const int among_few = looks_of_one_among(4), among_many = looks_of_one_among(130);
  EXPECT_LT(among_many, among_few / 4);
}

// The seats between it and the cursor are idle, so nobody else will use the domain meanwhile.
TEST(LongQueue, LoneWaiterInAFarSeatLosesLittleByItsSleep) {
  Cluster cluster({.seats = 64, .world = kSteady});
  const std::vector<Peer*> peers = cluster.join_many(64);
  for (const Duration hold : {1100us, 1500us, 2000us, 3000us, 5000us}) {
    Guard held = peers.front()->lock();
    Asking asking = cluster.queue(*peers.back());
    cluster.world.run_for(hold);
    const detail::Time released = cluster.world.now();
    held.unlock().value();
    const Guard guard = asking.get().value();
    EXPECT_LT(cluster.world.now() - released, hold / 7);
  }
}

}  // namespace
}  // namespace fablock::test
