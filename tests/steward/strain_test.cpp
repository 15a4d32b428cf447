// A steward on a host that is short of processors is not revoked again and again.
#include "tests/steward/standing_by.hpp"

namespace fablock::test {
namespace {

class StrainedSteward : public testing::Test {
 protected:
  // A standby waits until somebody has served.
  StrainedSteward() {
    scene.crash(scene.start_steward());
    scene.world.run_for(1s);
  }

  bool is_revoked_in_a_pause_of(detail::Duration length) {
    const detail::OfficeState before = watch.look();
    EXPECT_TRUE(before.served());
    process.pause_for(length);
    for (const detail::Time end = scene.world.now() + length + 200ms; scene.world.now() < end;) {
      watch.look();
      scene.world.run_for(detail::OfficeWatch::kInterval);
    }
    return scene.world.revoked_through(scene.map.own_seat()) >= before.term.holder.life;
  }

  StewardScene scene{{.servers = sim::ServerOptions{}}, StewardScene::small_table()};
  sim::Process& process = scene.world.start_process();
  const std::shared_ptr<detail::Pool> pool = scene.owner.process.pool();
  const std::unique_ptr<detail::Fabric> observer = pool->observe();
  detail::OfficeWatch watch{scene.owner.process.platform(), *pool, *observer, scene.map};
  const sim::Task<void> standby = process.async([this] {
    process.sleep_for(500ms);
    stand_by(process, scene.map);
  });
};

TEST_F(StrainedSteward, IsGivenMoreTimeForAWhileOnceItHasBeenTakenForDead) {
  EXPECT_TRUE(is_revoked_in_a_pause_of(200ms));
  scene.world.run_for(3s);
  EXPECT_FALSE(is_revoked_in_a_pause_of(200ms));
  EXPECT_TRUE(is_revoked_in_a_pause_of(600ms));
  scene.world.run_for(11s);
  EXPECT_TRUE(is_revoked_in_a_pause_of(200ms));
}

TEST_F(StrainedSteward, IsGivenMoreTimeOnceItsBeatsHaveBeenAnsweredLate) {
  scene.world.servers().server(0).pause_for(60ms);
  scene.world.run_for(3s);
  EXPECT_FALSE(is_revoked_in_a_pause_of(200ms));
}

TEST_F(StrainedSteward, PausedStewardAfterLateBeatStopsRows) {
  scene.world.servers().server(0).pause_for(80ms);
  scene.world.run_for(3s);
  const detail::OfficeState before = watch.look();
  ASSERT_TRUE(before.served());
  process.pause_for(2s);
  const detail::Time began = scene.world.now();
  while (process.paused() && scene.world.revoked_through(scene.map.own_seat()) < before.term.holder.life) {
    watch.look();
    scene.world.run_for(detail::OfficeWatch::kInterval);
  }
  EXPECT_LT(scene.world.now() - began, 250ms);
}

TEST_F(StrainedSteward, ThatDiesKeepsNoColumnFromAFirstTry) {
  const detail::DomainEntry x = scene.column("x");
  scene.world.servers().server(0).pause_for(60ms);
  scene.world.run_for(3s);
  scene.add_sender();
  ASSERT_EQ(scene.verdict_of(scene.senders.back().send(x, {"row"})).kind, detail::RunVerdict::committed);
  const Domain domain = scene.world.start_process().open()->find("x").value();
  process.kill();
  EXPECT_TRUE(domain.try_lock());
}

}  // namespace
}  // namespace fablock::test
