// Submitted rows outlast any number of their peer's lives.
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;

// Another task keeps the core, so whole lives begin and end while the row's task waits for its turn.
TEST(Lives, TwoPausesDropSubmittedRow) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Scene scene(seed, table_of_four());
    const Column held = scene.join().column("x");
    Guard blocker = held.domain().lock().value();
    Peer& ann = scene.join();
    const Submission submission = ann.column("x").submit(bytes("row")).value();
    bool crowded = true;
    const auto rival = ann.process.platform().start_task([&] {
      while (crowded) {
        ann.process.spend(1us * scene.world.random(30'000));
        ann.process.platform().sleep_until(scene.world.now() + 1us * scene.world.random(2000));
      }
    });
    for (int revocation = 0; revocation < 400; ++revocation) {
      scene.revoke(ann);
      scene.world.run_for(1us * scene.world.random(5000));
    }
    crowded = false;
    EXPECT_TRUE(blocker.unlock());
    EXPECT_TRUE(submission.wait(10s).value()) << seed;
    EXPECT_THAT(rows_unlocked(held), ElementsAre("row"));
  }
}

}  // namespace
}  // namespace fablock::test
