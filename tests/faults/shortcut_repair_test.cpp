// A repair reads every peer's slot, so waiters use hints to do without one, and cut short one that is in
// vain.
#include "fablock/column.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

TEST(ShortcutPastRepair, TheDoorShowsAWinnerWhoseClaimIsOverwritten) {
  Trio trio;
  trio.crowd();  // So the waiter leaves the claim alone, and its cache knows only an older door.
  const Guard held = trio.ann.lock();
  trio.spoil(trio.lines().claim(), held.epoch());
  EXPECT_THAT(trio.bob.domain.lock(1ms), FailsWith(Errc::timeout));
  EXPECT_EQ(trio.repairs(), 0U);
}

TEST(ShortcutPastRepair, AHolderThatNoHintShowsCostsOneShortRepair) {
  Trio trio;
  const Guard held = trio.eve.lock();
  trio.spoil(trio.lines().door());
  const Meter meter(trio, trio.ann);
  EXPECT_THAT(trio.ann.domain.lock(1ms), FailsWith(Errc::timeout));
  EXPECT_EQ(trio.repairs(), 1U);
  EXPECT_LT(10 * meter.reads(trio.slot(trio.eve)), meter.reads(trio.lines().record()));
}

// Ann waits for a holder that has died. Bob, in a higher seat, has stopped at the last write of his repair.
class ShortcutBehindARepairer : public testing::Test, public Trio {
 protected:
  ShortcutBehindARepairer() {
    stall_sweepers();
    dead = eve.lock();
    append(dead, {}).value();  // So that the record names it, and the cursor stays at rest.
    waiting.emplace(queue(ann));

    ann.process.before_read(slot(eve), [&] { ann.process.pause(); });
    await([&] { return ann.process.paused(); });
    crash(eve);
    bob.process.before_write(lines().record(), [&] { bob.process.pause(); });
    repairing.emplace(bob.ask());
    await([&] { return bob.process.paused(); });
  }

  Guard dead;
  std::optional<Asking> waiting, repairing;
};

TEST_F(ShortcutBehindARepairer, TheClaimShowsItSoThatNoSecondRepairBegins) {
  ann.process.resume();
  world.run_for(1ms);
  EXPECT_EQ(repairs(), 1U);
}

TEST_F(ShortcutBehindARepairer, ASecondRepairEndsAsSoonAsTheRecordMoves) {
  spoil(lines().claim());
  ann.process.resume();
  await_mark("repair.waited_out", 2);
  bob.process.before_write(slot(bob), [&] { bob.process.pause(); });
  bob.process.resume();
  world.run_for(1ms);
  ASSERT_TRUE(granted_to(ann)) << kSceneNotSet;
  EXPECT_TRUE(waiting->done());
}

TEST(ShortcutPastRepair, OfTwoCallersWithNoTimeThatRepairAtOnceOneSucceeds) {
  Trio trio;
  trio.stall_sweepers();
  const Guard dead = trio.hand_to(trio.eve, trio.bob);
  trio.crash(trio.eve);
  trio.world.run_for(2 * detail::beat_interval(ClusterOptions().dead_after));
  Asking low = trio.ann.ask(0us), high = trio.bob.ask(0us);
  const Result<Guard> first = low.get(), second = high.get();
  ASSERT_GE(trio.repairs(), 2U) << kSceneNotSet;
  EXPECT_TRUE(first || second);
}

TEST(ShortcutPastRepair, ADeadFavouritesChallengerThatRepairsIsNotTakenForAHolder) {
  Trio trio;
  trio.stall_sweepers();
  trio.make_favourite(trio.eve);
  const Guard dead = trio.eve.lock();
  trio.crash(trio.eve);
  std::optional<sim::Task<int>> rival;
  trio.bob.process.at_mark("repair.began", [&] {
    trio.bob.process.before_write(trio.lines().claim(), [&] {
      trio.spoil(trio.lines().door());
      rival.emplace(trio.ann.take_turns(1));
      trio.world.run_for(100us);
    });
  });
  trio.bob.lock();
  ASSERT_TRUE(rival) << kSceneNotSet;
  EXPECT_EQ(rival.value().get(), 1);
  EXPECT_EQ(trio.marks("repair.found_holder"), 0U);
}

TEST(ShortcutPastRepair, AGrantToAWithdrawnRequestIsNotTakenForALaterOnes) {
  Trio trio;
  trio.stall_sweepers();
  Guard held = trio.ann.lock();
  Asking brief = trio.queue(trio.bob, 20us);
  trio.ann.process.before_write(trio.lines().record(), [&] { ASSERT_FALSE(brief.get()) << kSceneNotSet; });
  held.unlock().value();
  const Asking doomed = trio.queue(trio.bob);
  trio.crash(trio.bob);
  EXPECT_FALSE(trio.eve.lock().dirty());
}

TEST(ShortcutPastRepair, ASweepsWritesDoNotWaitForTheNextBeat) {
  Trio trio({.world = served()});
  trio.stall_sweeper(trio.ann);
  const Guard dead = trio.eve.lock();
  bool looked = false;
  trio.bob.process.at_mark("repair.dead_holder", [&] {
    trio.ann.process.spawn("look", [&] {
      trio.ann.process.sleep_for(300us);  // A first repair connects, attaches and then writes.
      EXPECT_GT(trio.record().epoch, dead.epoch());
      looked = true;
    });
  });
  trio.crash(trio.eve);
  trio.await([&] { return looked; });
}

}  // namespace
}  // namespace fablock::test
