// How a release finds an heir cheaply, and leaves the next caller nothing to repair.
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

TEST(ShortcutOut, APromptReleaseTakesTheRingersWordWithoutReadingItsSlot) {
  Trio trio;
  Guard held = trio.ann.lock();
  const Asking waiting = trio.queue(trio.eve);
  const Meter meter(trio, trio.ann);
  held.unlock().value();
  EXPECT_TRUE(trio.granted_to(trio.eve));
  EXPECT_EQ(meter.reads(trio.slot(trio.eve)), 0);
}

TEST(ShortcutOut, ALateReleaseFindsTheRingerStillWaitingThoughItsCacheKnowsAnOlderSlot) {
  Trio trio;
  for (int round = 0; round < 2; ++round) {
    Guard held = trio.ann.lock();
    Asking waiting = trio.queue(trio.eve);
    trio.world.run_for(100us);
    held.unlock().value();
    EXPECT_TRUE(trio.granted_to(trio.eve));
    waiting.get().value();
    trio.bring_cursor_to_rest();
  }
  EXPECT_EQ(trio.repairs(), 0U);
}

// Here an invalidated line comes back at once, so only a second read is fresh.
TEST(ShortcutOut, ARingIsAnsweredThoughItComesWhileTheCursorsSlotIsRead) {
  Trio trio({.world = {.hazard_one_in = 1, .stall_one_in = 0}});
  Guard held = trio.hand_to(trio.bob, trio.eve);
  ASSERT_EQ(trio.record().cursor, trio.ann.seat() + 1) << kSceneNotSet;
  std::optional<Asking> waiting;
  trio.bob.process.before_read(trio.slot(trio.eve), [&] { waiting.emplace(trio.queue(trio.ann)); });
  held.unlock().value();
  EXPECT_TRUE(trio.granted_to(trio.ann));
}

TEST(ShortcutOut, AJoinerInTheMiddleOfARoundCostsNoSecondRead) {
  Trio trio({.world = served()});
  Guard held = trio.hand_to(trio.ann, trio.eve);
  ASSERT_EQ(trio.record().cursor, trio.ann.seat() + 1) << kSceneNotSet;
  const Asking waiting = trio.queue(trio.bob);
  trio.ann.process.before_read(trio.slot(trio.bob), [&] { trio.join(); });
  const Meter meter(trio, trio.ann);
  held.unlock().value();
  EXPECT_EQ(meter.reads(trio.slot(trio.bob)), 1);
}

TEST(ShortcutOut, AfterContentionTheDomainIsSoonAsCheapAsEver) {
  Trio trio;
  trio.hand_to(trio.bob, trio.ann);
  trio.bring_cursor_to_rest();
  for (const Peer* peer : trio.peers) {
    Guard guard = peer->lock();
    EXPECT_EQ(trio.accesses([&] { guard.unlock().value(); }), 2U);
  }
  EXPECT_EQ(trio.repairs(), 0U);
}

TEST(ShortcutOut, AWaiterKnownToBeDeadIsPassedOver) {
  Trio trio;
  trio.stall_sweepers();
  Guard held = trio.ann.lock();
  const Asking doomed = trio.queue(trio.eve);
  trio.crash(trio.eve);
  trio.world.run_for(10ms);
  held.unlock().value();
  EXPECT_FALSE(trio.bob.lock().dirty());
  EXPECT_EQ(trio.repairs(), 0U);
}

TEST(ShortcutOut, ARingIsSentBeforeItsWaiterCountsAsWaiting) {
  Trio trio({.world = served()});
  Guard held = trio.ann.lock();
  trio.bob.process.at_mark("lock.announced", [&] {
    held.unlock().value();
    EXPECT_TRUE(trio.granted_to(trio.bob));
  });
  trio.bob.lock();
}

}  // namespace
}  // namespace fablock::test
