// Peers that each share a core with a busy program, where a yield costs a whole time slice.
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

constexpr sim::WorldOptions beside_busy_programs() {
  sim::WorldOptions world = kSteady;
  world.busy_slice = 3ms;
  return world;
}

// Bob has waited for long enough to find that his core is crowded.
class BesideABusyProgram : public testing::Test, public Trio {
 protected:
  BesideABusyProgram() : Trio({.world = beside_busy_programs()}) { wait_behind_ann(10ms); }

  // Gives the time from her unlock until he is inside.
  Duration wait_behind_ann(Duration hold) {
    Guard held = ann.lock();
    auto entered = bob.process.async([&] {
      const Guard guard = bob.lock();
      // Nothing can be shortened that is still short.
      const Duration usual = bob.process.platform().shorten_slice();
      EXPECT_NE(usual, Duration{}) << "the caller was left with a short slice";
      bob.process.platform().restore_slice(usual);
      return world.now();
    });
    world.run_for(hold);
    const detail::Time released = world.now();
    held.unlock().value();
    return entered.get() - released;
  }
};

// His share is half of the core. If he yielded after each turn of 1 ms, he would have a quarter.
TEST_F(BesideABusyProgram, APeerKeepsItsShareOfTheCore) {
  constexpr Duration kRun = 200ms, kWork = 50us;
  Duration worked{};
  for (const detail::Time end = world.now() + kRun; world.now() < end; worked += kWork) {
    const Guard guard = bob.lock();
    world.run_for(kWork);
  }
  EXPECT_GT(worked, kRun * 2 / 5);
}

TEST_F(BesideABusyProgram, AnHeirThatNapsIsSoonInside) {
  for (int turn = 0; turn < 20; ++turn) EXPECT_LT(wait_behind_ann(5ms), 200us);
}

}  // namespace
}  // namespace fablock::test
