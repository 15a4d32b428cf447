// What a peek says of a holder that was revoked before it had written, and that no sweep has come to.
#include "tests/raw/plain.hpp"

namespace fablock::test {
namespace {

Seen peek(const auto& handle) { return handle.peek(std::span<Read>(), 1s).value(); }

struct Unswept {
  Unswept(Scene& scene, bool dashes, int earlier_turns) : scene(scene) {
    for (sim::Process* process : {&victim.process, &survivor.process}) {
      stall_sweeper(*process);
      if (dashes) process->state_latency(detail::Latency{8us, 30ns});
    }
    for (int turn = 0; turn < earlier_turns; ++turn) held.lock().value();
  }
  Unswept(const Unswept&) = delete;
  ~Unswept() { scene.world.shut_down(); }

  Scene& scene;
  Peer &victim = scene.join(), &survivor = scene.join();
  Domain held = victim.table.domain("plain", kPage).value(), wanted = survivor.table.find("plain").value();
  sim::Process& onlooker = scene.world.start_process();
  DomainReader reader = seatless(onlooker, "plain");
};

// One grant in a row goes through the splitter, and the sixth to a favourite.
TEST(DeadHolder, LoneSurvivorFrees200000Late) {
  for (const bool dashes : {false, true}) {
    for (const int earlier_turns : {0, 5}) {
      Scene scene;
      const Unswept all(scene, dashes, earlier_turns);
      const Guard dead = all.held.lock().value();
      EXPECT_EQ(peek(all.reader).epoch, dead.epoch() - 1);
      EXPECT_FALSE(peek(all.reader).dirty);
      all.victim.process.pause();
      scene.revoke(all.victim);
      scene.world.run_for(100ms);
      for (const Seen seen : {peek(all.reader), peek(all.wanted)}) {
        EXPECT_EQ(seen.epoch, dead.epoch());
        EXPECT_TRUE(seen.dirty);
      }
      const Guard next = all.wanted.try_lock().value();
      EXPECT_GT(next.epoch(), dead.epoch());
      EXPECT_TRUE(next.dirty());
    }
  }
}

// The survivor stops at each step of its call. Meanwhile the victim dies at each step of its own.
TEST(DeadHolder, IsNeverGivenTheEpochOfALiveRival) {
  int deaths_seen = 0, rivals_wins = 0;
  for (std::uint64_t seed = 0; seed < (kSanitized ? 4 : 12); ++seed) {
    for (std::uint64_t last_step = 0; last_step < 40; ++last_step) {
      at_every_step([&](std::uint64_t step) {
        Scene scene(seed);
        const Unswept all(scene, /*dashes=*/seed % 2 == 1, seed % 4 < 2 ? 1 : 5);
        Seen seen;
        const auto die_and_peek = [&] {
          scene.crash(all.victim, last_step, kFates.at(seed % kFates.size()), [&] {
            const Result<Guard> guard = all.held.lock(50us);
            all.victim.process.sleep_for(1us);
          });
          scene.world.run_for(100us);
          const auto look = [&] { return all.reader.peek(std::span<Read>(), 0s); };
          // It may have torn the record.
          if (const Result<Seen> found = all.onlooker.async(look).get(); !found.is(Errc::timeout))
            seen = found.value();
        };
        return scene.interrupt(all.survivor, step, die_and_peek, [&] {
          const Guard guard = all.wanted.lock().value();
          EXPECT_GT(guard.epoch(), seen.epoch) << seed << ", " << step << ", " << last_step;
          EXPECT_TRUE(guard.dirty() || !seen.dirty);
          deaths_seen += seen.dirty ? 1 : 0;
          rivals_wins += !all.victim.process.alive() && !guard.dirty() ? 1 : 0;
        });
      });
    }
  }
  EXPECT_GT(deaths_seen, 0);
  EXPECT_GT(rivals_wins, 0);
}

TEST(DeadHolder, StaysDeadToAHandleWhileACallerRepairs) {
  in_every_scene([&](Scene& scene, std::uint64_t step) {
    const Unswept all(scene, /*dashes=*/scene.world.seed() % 2 == 1, 1);
    const Guard dead = all.held.lock().value();
    all.victim.process.pause();
    scene.revoke(all.victim);
    const auto look = [&] { EXPECT_TRUE(all.onlooker.async([&] { return peek(all.reader); }).get().dirty); };
    look();
    return scene.interrupt(all.survivor, step, look, [&] { all.wanted.lock().value(); });
  });
}

}  // namespace
}  // namespace fablock::test
