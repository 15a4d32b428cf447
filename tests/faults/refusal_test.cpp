// A domain that nobody holds is not refused.
#include "tests/faults/cluster.hpp"

namespace fablock::test {
namespace {

TEST(Refusals, TryLockRefusesEverybody) {
  for (std::uint64_t seed = 1; seed <= (kSanitized ? 30 : 600); ++seed) {
    SCOPED_TRACE(detail::text("seed ", seed));
    Cluster cluster(
        {.profile = seed % 2 == 0 ? Profile::serial : Profile::overlapped, .world = {.seed = seed}});
    const std::vector<Peer*> peers = cluster.join_many(2 + seed % 3);
    for (int round = 0; round < 10; ++round) {
      std::vector<Asking> tries;
      tries.reserve(peers.size());
      for (Peer* peer : peers) {
        tries.push_back(peer->process.async([peer, lag = Duration(cluster.world.random(3000))] {
          peer->process.sleep_for(lag);
          return peer->domain.try_lock();
        }));
      }
      std::vector<Result<Guard>> answers;
      answers.reserve(tries.size());
      for (Asking& asking : tries) answers.push_back(asking.get());
      ASSERT_EQ(std::ranges::count_if(answers, [](const auto& answer) { return bool(answer); }), 1);
    }
  }
}

TEST(Refusals, TornReleaseStaysCorrupt) {
  int torn = 0;
  for (std::uint64_t trial = 0; trial < 100; ++trial) {
    sim::World world({.seed = trial / 10 + 1, .hazard_one_in = 2});
    world.format({.peers = 4, .domains = 8, .size = 8 << 20});
    sim::Process& holder = world.start_process();
    Guard guard = holder.open({.lease = 2s})->domain(kDomainName)->lock().value();
    const Domain wanted = world.start_process().open()->domain(kDomainName).value();
    const Identity life = holder.identity();
    world.run_for(100ms);
    holder.at_step(
        trial % 10, [&] { holder.kill(Fate::torn); }, "task");
    auto release = holder.async([&] { return guard.unlock(); });
    world.run_for(1ms);
    detail::Cell record(world.layout().domain(kDomainIndex).record(), world.layout().salt());
    record.read(world.memory());
    if (holder.alive() || !record.torn()) continue;
    ++torn;

    ASSERT_THAT(wanted.lock(1s), FailsWith(Errc::timeout));
    world.run_until([&] { return world.revoked_through(life.seat) >= life.life; });
    world.run_for(250ms);
    EXPECT_TRUE(wanted.try_lock().value().dirty());
    if (torn == 3) break;
  }
  EXPECT_GT(torn, 0) << kSceneNotSet;
}

}  // namespace
}  // namespace fablock::test
