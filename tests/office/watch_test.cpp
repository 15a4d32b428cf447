// When a steward with a life of its own is revoked, and when it is not. The servers are simulated.
#include "tests/office/scene.hpp"

namespace fablock::test {
namespace {

struct StewardWatch : testing::Test {
  static constexpr std::uint32_t kStripe = 1;

  static sim::World& formatted(sim::World& world) {
    FormatOptions options = table_with_offices();
    options.stripes = 2;
    world.format(options);
    world.run_for(2s);
    return world;
  }

  // Gives how long it was until the steward was found revoked, or else the limit.
  Duration watch_for(Duration limit) {
    const Time start = world.now();
    for (; world.now() < start + limit; world.run_for(OfficeWatch::kInterval)) {
      if (!watcher.candidacy.watch().look().held) return world.now() - start;
    }
    return limit;
  }

  sim::World world{{.servers = {{.round_trip = 2ms, .mirrors = 3}}}};
  OfficeContender steward{formatted(world), Rank::beside_leader, kStripe},
      watcher{world, Rank::sender, kStripe};
  std::unique_ptr<Stewardship> held = steward.take();
};

TEST_F(StewardWatch, RevokesAPausedStewardSoonAfterItsLease) {
  EXPECT_EQ(watch_for(500ms), 500ms);
  steward.process.pause();
  EXPECT_THAT(watch_for(1s), testing::AllOf(testing::Ge(50ms), testing::Lt(125ms)));
  steward.process.resume();
}

TEST_F(StewardWatch, NeedsNoOtherStripeForATakeover) {
  for (std::uint32_t mirror = 0; mirror < 3; ++mirror) world.servers().server(0, mirror).cut_power();
  steward.process.kill();
  const Time killed = world.now();
  EXPECT_TRUE(watcher.take()->term().previous().open);
  EXPECT_LT(world.now() - killed, 200ms);
}

TEST_F(StewardWatch, SparesAStewardWhileTheDisksStall) {
  for (std::uint32_t mirror = 0; mirror < 3; ++mirror)
    world.servers().server(kStripe, mirror).stall_disk_for(600ms);
  write_word(held->term().fabric(), held->term().map().verdicts(0), 1);
  held->term().fabric().dispatch();
  EXPECT_EQ(watch_for(2s), 2s);
}

TEST_F(StewardWatch, SparesAStewardThroughALeadersPause) {
  watch_for(100ms);
  world.servers().leader(kStripe).pause_for(1s);
  EXPECT_EQ(watch_for(3s), 3s);
}

TEST_F(StewardWatch, SparesAStewardThroughAFailover) {
  watch_for(100ms);
  world.servers().leader(kStripe).cut_power();
  EXPECT_EQ(watch_for(3s), 3s);
}

TEST_F(StewardWatch, SparesAStewardThatStalledTogetherWithItsWatcher) {
  watch_for(100ms);
  steward.process.pause_for(510ms);
  world.run_for(500ms);
  EXPECT_EQ(watch_for(1s), 1s);
}

TEST_F(StewardWatch, IsPatientForAWhileWithAStewardWhoseBeatWasLate) {
  watch_for(100ms);
  steward.process.pause_for(40ms);
  EXPECT_EQ(watch_for(100ms), 100ms);
  steward.process.pause_for(200ms);
  EXPECT_EQ(watch_for(3s), 3s);
  steward.process.pause_for(200ms);
  EXPECT_LT(watch_for(1s), 125ms);
}

TEST_F(StewardWatch, IsPatientWithAStewardThatWasLatelyTakenForDead) {
  steward.process.pause_for(200ms);
  EXPECT_LT(watch_for(1s), 125ms);
  held.reset();
  held = steward.take();
  watch_for(50ms);
  steward.process.pause_for(200ms);
  EXPECT_EQ(watch_for(1s), 1s);
}

}  // namespace
}  // namespace fablock::test
