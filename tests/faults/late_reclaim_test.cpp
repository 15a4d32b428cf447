// Known issues: reclaims that take longer than promise 4 allows. Each is an expected failure.
#include <gtest/gtest-spi.h>

#include "tests/faults/crowd.hpp"

namespace fablock::test {
namespace {

constexpr Duration kLimit = sim::kReclaimLimit;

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

void expect_late(Duration took) { EXPECT_NONFATAL_FAILURE(EXPECT_LT(took, kLimit), "kLimit"); }

TEST(LateReclaim, SlowLinkReclaimsLate) {
  Crowd crowd({.seats = 4, .domains = 64, .dead_after = 10s, .world = served(40ms)});
  expect_late(time_a_reclaim(crowd));
}

TEST(LateReclaim, PausedSweeperReclaimsLate) {
  Crowd crowd({.seats = 4, .domains = 3, .dead_after = 10s, .world = served(10ms)});
  sim::Process& sweeper = crowd.peers.back()->process;
  sweeper.at_mark("repair.dead_holder", [&] { sweeper.pause_for(1s); });
  expect_late(time_a_reclaim(crowd));
}

// The death falls to a peer that has paused, before anybody has missed its beats.
TEST(LateReclaim, PausedSweeperReclaimsLateThoughItNeverBegan) {
  Crowd crowd({.seats = 6, .domains = 3, .dead_after = 10s, .world = served(14ms)});
  crowd.peers.back()->process.pause_for(3s);
  expect_late(time_a_reclaim(crowd));
}

// Ann pauses in her own call, where she repairs as herself. Bob sweeps only from then on.
TEST(LateReclaim, RepairerWithNoLifeLeftHoldsDomain) {
  Crowd crowd({.seats = 3, .domains = 1});
  const Peer &eve = *crowd.peers[0], &ann = *crowd.peers[1], &bob = *crowd.peers[2];
  crowd.world.revoke(ann.seat(), detail::kLifeStep - 1);
  detail::ring_roster_bell(ann.process.platform(), crowd.world.memory());
  crowd.await_mark("sweep.finished");
  crowd.world.run_for(100ms);

  const Guard dead = eve.lock();
  const sim::Task<int> turn = ann.take_turns(1, 5s);
  bool paused = false;
  bob.process.at_step(
      0,
      [&] {
        while (!paused && bob.process.alive()) bob.process.sleep_for(100us);
      },
      "fablock-sweep");
  ann.process.at_mark("repair.dead_holder", [&] {
    paused = true;
    ann.process.pause_for(1s);
  });
  crowd.crash(eve);
  const detail::Time revoked_at = crowd.world.now();
  crowd.await([&] { return paused; });
  const Result<Guard> next = bob.domain.lock(5s);
  ASSERT_TRUE(next);
  expect_late(crowd.world.now() - revoked_at);
}

}  // namespace
}  // namespace fablock::test
