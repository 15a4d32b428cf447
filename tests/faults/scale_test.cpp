// Costs that must not grow with the number of peers, in accesses and in virtual time.
#include "tests/faults/cluster.hpp"

namespace fablock::test {
namespace {

class AmongPeers : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    if (kSanitized && GetParam() > 64) GTEST_SKIP() << "too slow under a sanitizer";
  }

  static ClusterOptions options(std::uint32_t domains) {
    return {.seats = GetParam(), .domains = domains, .dead_after = 50ms};
  }

  // Fills the seats that are left, and lets the news of it die down.
  static void fill(Cluster& cluster, std::uint32_t joined) {
    cluster.join_at_once(GetParam() - joined, 8us);
    cluster.world.run_for(10ms);
  }
};

std::uint64_t accesses_to_lock(Cluster& cluster, const Peer& peer) {
  Guard guard;
  return cluster.accesses([&] { guard = peer.lock(); });
}

using Cost = AmongPeers;

TEST_P(Cost, IsEightAccessesWhenIdleThreeToComeBackAndTenToChallenge) {
  Cluster cluster(options(8));
  const Peer &ann = cluster.join(), &bob = cluster.join();
  fill(cluster, 2);

  for (int round = 0; round < 20; ++round) {
    for (const Duration rest : {Duration(1ms), Duration(0)}) {
      for (const Peer* peer : {&ann, &bob}) {
        EXPECT_LE(accesses_to_lock(cluster, *peer), 8U);
        cluster.world.run_for(rest);
      }
    }
    cluster.make_favourite(ann);
    EXPECT_LE(accesses_to_lock(cluster, ann), 3U);
    EXPECT_LE(accesses_to_lock(cluster, bob), 10U);
  }
}

INSTANTIATE_TEST_SUITE_P(, Cost, testing::Values(8, 64, 1024), testing::PrintToStringParamName());

using Reclaiming = AmongPeers;

TEST_P(Reclaiming, AllOfAVictimsDomainsTakesUnderFiftyMilliseconds) {
  constexpr std::uint32_t kDomains = 4096;
  Cluster cluster(options(kDomains));
  const Peer &victim = cluster.join(), &heir = cluster.join();
  std::vector<Domain> domains{victim.domain};
  while (domains.size() < kDomains) {
    domains.push_back(victim.table.domain(detail::text("d", domains.size())).value());
  }
  fill(cluster, 2);
  const std::vector<Guard> dead = lock_all(domains).value();

  // Nobody is told: the survivors find the silence and revoke the victim themselves.
  victim.process.kill();
  cluster.await(
      [&] { return cluster.world.revoked_through(victim.seat()) >= victim.process.identity().life; });
  cluster.checker.await_reclaim();
  EXPECT_GT(cluster.checker.extremes().reclaim, 0ms);
  EXPECT_LE(cluster.checker.extremes().reclaim, 50ms);
  RecordProperty("reclaim_us", static_cast<int>(cluster.checker.extremes().reclaim / 1us));

  for (std::size_t i = 0; i < kDomains && !HasFailure(); ++i) {
    const Guard guard = heir.table.find(domains[i].name())->lock(10ms).value();
    EXPECT_GT(guard.epoch(), dead[i].epoch());
    EXPECT_TRUE(guard.dirty());
  }
}

INSTANTIATE_TEST_SUITE_P(, Reclaiming, testing::Values(2, 3, 8, 64, 256, 1024),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace fablock::test
