// What a long queue of waiters on memory costs the machine.
#include <gtest/gtest-spi.h>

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

TEST(LongQueue, CrowdOfWaitersStallsColumn) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  const int among_few = looks_of_one_among(4), among_many = looks_of_one_among(130);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(among_many, among_few / 4), "among_many");
  EXPECT_LT(among_many, 2 * among_few) << "a known issue has become worse";
}

}  // namespace
}  // namespace fablock::test
