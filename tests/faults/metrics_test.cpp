// What `fablock metrics` calls a counter never falls.
#include "lock/census.hpp"
#include "tests/faults/cluster.hpp"

namespace fablock::test {
namespace {

// As `fablock metrics` counts them.
std::vector<std::uint32_t> revocations(sim::World& world) {
  const Seat seat = 0;
  detail::Revocation latest;
  world.committed_pool()->read_revocations(seat, {&latest, 1});
  const detail::Door door = detail::read_doors(world.memory(), world.layout(), {&seat, 1}).front();
  std::vector<std::uint32_t> counts;
  for (const detail::RevocationCount& of_cause : counted(door.revocations, latest))
    counts.push_back(of_cause.count);
  return counts;
}

TEST(Metrics, CountEachRevocationOnceHoweverSoonTheSeatsNextPeerDies) {
  at_every_step_of_a_cluster(
      [](Cluster& cluster, std::uint64_t step) {
        cluster.crash(cluster.join());
        const std::vector<std::uint32_t> before = revocations(cluster.world);
        EXPECT_EQ(before.back(), 1U) << kSceneNotSet;
        sim::Process& next = cluster.world.start_process();
        std::uint64_t steps = 0;
        cluster.world.on_step([&](sim::Process& process, const sim::Step&) {
          if (&process == &next && steps++ == step) next.kill(step % 2 == 0 ? Fate::lost : Fate::landed);
        });
        const auto joining = next.async([&] { return next.open(); });
        cluster.await([&] { return joining.done(); });
        const bool struck = !next.alive();
        next.kill();
        steps = step + 1;
        cluster.join();
        EXPECT_EQ(revocations(cluster.world).back(), 1U);
        cluster.world.shut_down();
        return struck;
      },
      {.seats = 1, .dead_after = 2ms});
}

TEST(Metrics, NeverTakeBackAnEpochThatCallersTriedForAndGaveUp) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Cluster cluster({.world = {.seed = seed,
                               .stated_latency = seed % 2 == 0 ? std::optional(detail::Latency{8us, 30ns})
                                                               : std::nullopt}});
    std::vector<sim::Task<int>> callers;
    for (const Peer* peer : cluster.join_many(3)) callers.push_back(peer->take_turns(100, 0s));
    detail::Epoch last = 0;
    const std::unique_ptr<detail::Fabric> fabric = cluster.world.start_process().pool()->observe();
    while (!std::ranges::all_of(callers, &sim::Task<int>::done)) {
      const auto censuses =
          take_census(*fabric, cluster.world.layout(), {&kDomainIndex, 1}, {}, [](Seat) { return 0U; });
      const detail::Epoch epoch = spent_epochs(*fabric, cluster.world.layout(), censuses).front();
      ASSERT_GE(epoch, last) << "seed " << seed;
      last = epoch;
      cluster.world.run_for(300ns);
    }
    EXPECT_GT(last, 20U) << kSceneNotSet;
  }
}

}  // namespace
}  // namespace fablock::test
