// Chains of chances that end in two owners if one step is missing, and are too long for the searches.
#include "catalogue/lines.hpp"
#include "fablock/column.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

// Eve's slot still says that she holds the record before.
void release_and_die(Trio& trio, Guard eves) {
  trio.stall_sweepers();
  trio.eve.process.before_write(trio.slot(trio.eve), [&] { trio.crash(trio.eve); });
  std::ignore = eves.unlock();
}

// Bob wins the splitter while the favourite is on its way in. By the time that it has backed out he has begun
// a repair, and so his slot no longer says "claiming".
TEST(Chain, AChallengerThatBeganARepairDoesNotEnterOnItsEarlierWin) {
  Trio trio;
  const Address claim = trio.lines().claim();
  sim::Process &favourite = trio.eve.process, &challenger = trio.bob.process, &repairer = trio.ann.process;
  trio.make_favourite(trio.eve);
  favourite.before_read(claim, [&] { favourite.pause(); });
  const Asking brief = trio.eve.ask(0us);
  trio.await([&] { return favourite.paused(); });

  const Asking challenge = trio.queue(trio.bob);
  std::optional<Asking> rival;
  challenger.before_read(claim, [&] {
    favourite.resume();
    trio.await([&] { return brief.done(); });
    challenger.before_write(claim, [&] {
      trio.spoil(trio.lines().door());
      repairer.before_read(trio.slot(trio.bob), [&] { repairer.pause(); });
      rival.emplace(trio.ann.ask());
      trio.await([&] { return repairer.paused(); });
    });
  });
  trio.world.run_for(1ms);
  ASSERT_GT(trio.marks("repair.gave_way"), 0U) << kSceneNotSet;
  repairer.resume();
  trio.world.run_for(1ms);
  EXPECT_NE(challenge.done(), rival->done());
}

// A favourite leaves the door open, so the record before Ann's hand-over looks as if it could be entered.
Guard take_over_from_a_favourite(Trio& trio) {
  trio.crowd();
  trio.make_favourite(trio.ann);
  Guard held = trio.ann.lock();
  trio.spoil(trio.lines().claim(), held.epoch());  // So that Bob waits without shutting the door.
  Asking waiting = trio.queue(trio.bob);
  held.unlock().value();
  trio.spoil(trio.lines().claim());
  return waiting.get().value();
}

TEST(Chain, AFavouriteDoesNotComeBackInOnARecordThatDamageHasTurnedBack) {
  Trio trio;
  const Guard held = take_over_from_a_favourite(trio);
  trio.turn_back(trio.lines().record());
  EXPECT_FALSE(trio.ann.domain.try_lock());
}

TEST(Chain, AFavouritesSuccessorDoesNotDashInOnARecordThatDamageHasTurnedBack) {
  Trio trio({.seats = 3, .world = kSteady});
  const Guard held = take_over_from_a_favourite(trio);
  trio.crash(trio.ann);
  trio.await_mark("sweep.finished");
  trio.turn_back(trio.lines().record());
  const Peer& successor = trio.join();
  successor.process.state_latency(kSteadyNetwork.stated_latency);
  EXPECT_FALSE(successor.domain.try_lock());
}

TEST(Chain, ARepairerWhoseFlagDamageHasTurnedBackIsStillAlone) {
  Trio trio;
  trio.stall_sweepers();
  const Guard dead = trio.hand_to(trio.eve, trio.bob);
  trio.crash(trio.eve);
  trio.bob.process.before_write(trio.lines().record(), [&] {
    trio.turn_back(trio.slot(trio.bob));
    EXPECT_FALSE(trio.ann.domain.try_lock());
  });
  EXPECT_TRUE(trio.bob.domain.try_lock());
}

// Eve dies just after freeing the record, and damage then hides that write. Ann has seen it, and takes some
// steps of the splitter between Bob's scan and his mending. She takes the rest afterwards.
TEST(Chain, AMendingStopsOrFindsAClaimerOfTheHiddenRecordAtAnyStep) {
  at_every_step([](std::uint64_t step) {
    Trio trio;
    sim::Process& claimer = trio.ann.process;
    release_and_die(trio, trio.hand_to(trio.eve, trio.bob));
    claimer.before_write(trio.lines().claim(), [&] { claimer.pause(); });
    const Asking claiming = trio.ann.ask(0us);
    trio.await([&] { return claimer.paused(); });
    trio.turn_back(trio.lines().record());

    bool struck = false;
    const auto stop = [&] { struck = true, claimer.pause(); };
    claimer.at_step(step, stop, "task");
    trio.bob.process.before_write(trio.lines().door(), [&] {
      claimer.resume();
      trio.await([&] { return struck || claiming.done(); });
    });
    const Asking mending = trio.bob.ask();
    trio.world.run_for(1ms);
    claimer.resume();
    trio.world.run_for(1ms);
    EXPECT_GT(trio.marks("repair.torn_record") + trio.marks("repair.tear_in_doubt"), 0U) << kSceneNotSet;
    return struck;
  });
}

// A claim that its writer gave up makes Bob repair a domain whose door is still open.
TEST(Chain, NobodyEntersBetweenARepairersScanAndItsGrant) {
  Trio trio;
  const Peer& newcomer = trio.join();
  trio.crowd();
  trio.spoil(trio.lines().claim(), trio.record().holder_epoch());
  trio.bob.process.before_write(trio.lines().record(), [&] {
    trio.spoil(trio.lines().claim());
    EXPECT_FALSE(newcomer.domain.try_lock());
  });
  trio.bob.lock();
  EXPECT_GT(trio.repairs(), 0U) << kSceneNotSet;
}

TEST(Chain, AClaimerThatStalledPastTheDoorDoesNotEnterBehindARepairersScan) {
  Trio trio;
  trio.crowd();  // So that Bob leaves Ann's claim alone until he repairs.
  trio.ann.process.before_write(trio.slot(trio.ann), [&] { trio.ann.process.pause(); });
  Asking stalled = trio.ann.ask(0us);
  trio.await([&] { return trio.ann.process.paused(); });
  trio.bob.process.before_write(trio.lines().record(), [&] {
    trio.ann.process.resume();
    EXPECT_FALSE(stalled.get());
  });
  trio.bob.lock();
  EXPECT_GT(trio.repairs(), 0U) << kSceneNotSet;
}

// Under some seeds a line that shares a fence with the slot's write is fetched before that write lands.
TEST(Chain, AFavouriteDoesNotTrustAClaimThatItReadBeforeItsSlotLanded) {
  int challenges = 0;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Trio trio({.world = {.seed = seed, .hazard_one_in = 2}});
    trio.make_favourite(trio.ann);
    Result<Guard> challenger = Guard();
    trio.ann.process.before_write(trio.slot(trio.ann), [&] {
      trio.ann.process.at_step(
          0, [&] { challenger = trio.bob.domain.try_lock(); }, "main");
    });
    const Result<Guard> favourite = trio.ann.domain.try_lock();
    EXPECT_FALSE(favourite && challenger);
    challenges += challenger ? 1 : 0;
  }
  EXPECT_GT(challenges, 0) << kSceneNotSet;
}

TEST(Chain, AMendingDoesNotOverwriteWhatAHolderOfTheHiddenRecordHasLeftSinceTheScan) {
  Trio trio;
  release_and_die(trio, trio.hand_to(trio.eve, trio.bob));
  Guard held = trio.ann.lock();
  trio.turn_back(trio.lines().record());
  trio.bob.process.before_write(trio.lines().door(), [&] {
    append(held, {}).value();
    held.unlock().value();
  });
  EXPECT_EQ(Column(trio.bob.domain).append({}).position, 1U);
}

TEST(Chain, AMendingKeepsTheDirtyNoticeOfTheHiddenRecord) {
  Trio trio;
  trio.stall_sweepers();
  trio.hand_to(trio.ann, trio.bob).mark_dirty();
  trio.spoil(trio.lines().door());
  trio.eve.process.at_mark("repair.began", [&] {
    trio.eve.process.before_write(trio.lines().door(), [&] { trio.crash(trio.eve); });
  });
  std::ignore = trio.eve.domain.try_lock();
  trio.turn_back(trio.lines().record());
  EXPECT_TRUE(trio.bob.lock().dirty());
}

TEST(Chain, AnHeirThatOnceSaidItWasOutsideIsNotMendedAway) {
  Trio trio;
  const Address record = trio.lines().record();
  Guard dead = trio.hand_to(trio.eve, trio.ann);
  Asking waiting = trio.queue(trio.bob);
  const detail::Line whole = detail::read_line(trio.world.memory(), record);
  trio.turn_back(record);
  trio.world.run_for(200us);
  detail::write_line(trio.world.memory(), record, whole);
  release_and_die(trio, std::move(dead));
  const Guard held = waiting.get().value();
  trio.turn_back(record);
  EXPECT_FALSE(trio.ann.domain.try_lock());
  EXPECT_EQ(trio.marks("repair.torn_record"), 0U);
}

TEST(Chain, ANewcomerDoesNotTakeAZeroedClaimForItsOwn) {
  Trio trio;
  trio.make_favourite(trio.ann);
  const Peer& newcomer = trio.join();
  const Guard held = trio.ann.lock();
  detail::write_word(trio.world.memory(), trio.lines().claim(), 0);
  EXPECT_FALSE(newcomer.domain.try_lock());
}

// Here an invalidated line comes back at once, so the survivor's cache has the entry as it was.
TEST(Chain, ADeletionThatADeathCutShortIsFinishedByAPeerThatKnewTheDomain) {
  Trio trio({.world = {.cache_lines = 4096, .hazard_one_in = 1}});
  trio.ann.table.domain("doomed").value();
  trio.bob.process.before_write(trio.world.layout().ledger(0), [&] { trio.crash(trio.bob); });
  std::ignore = trio.bob.table.remove("doomed");
  trio.ann.table.domain("next").value();
  EXPECT_THAT(check_catalogue(trio.world.memory(), trio.world.layout()), testing::IsEmpty());
}

// The repairer's list of seats is older than its writes, which wait to travel with its first read. The
// door stands for any reason to repair a domain that can still be entered, such as a dead claimer's slot.
TEST(Chain, ARepairerDoesNotMissAJoinerThatEnteredBeforeItsWritesLanded) {
  Cluster cluster({.world = served()});
  const Peer& repairer = cluster.join();
  const Address door = cluster.lines().door();
  const std::uint64_t open = detail::read_word(cluster.world.memory(), door);
  detail::write_word(cluster.world.memory(), door, 0);
  Guard held;
  repairer.process.at_mark("repair.began", [&] {
    repairer.process.before_write(cluster.lines().slot(repairer.seat()), [&] {
      detail::write_word(cluster.world.memory(), door, open);
      held = cluster.join().lock();
    });
  });
  EXPECT_THAT(repairer.domain.try_lock(), FailsWith(Errc::busy));
  EXPECT_TRUE(held.held()) << kSceneNotSet;
}

TEST(Chain, ARepairersGrantOnANeighboursUnflushedRequestIsNotRepairedAway) {
  Cluster cluster({.world = kSteady});
  const Peer &repairer = cluster.join(0), &neighbour = cluster.join(0), &far = cluster.join(1);
  const Peer& victim = cluster.join(2);
  for (const Peer* peer : {&repairer, &neighbour, &far}) cluster.stall_sweeper(*peer);
  const Guard dead = victim.lock();
  cluster.crash(victim);

  const Address slot = cluster.lines().slot(neighbour.seat());
  std::optional<Asking> waiting;
  repairer.process.before_read(slot, [&] {
    neighbour.process.before_write(slot, [&] {
      neighbour.process.at_step(
          0, [&] { neighbour.process.pause(); }, "task");
    });
    waiting.emplace(neighbour.ask());
    cluster.await([&] { return neighbour.process.paused(); });
  });
  ASSERT_FALSE(repairer.domain.try_lock()) << kSceneNotSet;
  far.process.before_write(cluster.lines().record(), [&] {
    neighbour.process.resume();
    cluster.world.run_for(20us);
  });
  EXPECT_THAT(far.domain.try_lock(), FailsWith(Errc::busy));
}

}  // namespace
}  // namespace fablock::test
