// The office and a caller meet in one column's lock, and one of them is killed or paused at each of its
// steps.
#include "column/record.hpp"
#include "tests/faults/office_holder.hpp"

namespace fablock::test {
namespace {

struct Start {
  std::string name;
  std::function<void(Trio&)> set;
};

class OfficeAtEveryStep : public testing::TestWithParam<Start> {
 protected:
  // Every third seed has the peers dash.
  template <class Trial>
  void run(Trial&& trial) {
    for (std::uint64_t seed = 1; seed <= (kSanitized ? 1 : 3); ++seed) {
      SCOPED_TRACE(detail::text("seed ", seed));
      ClusterOptions options{.seats = 3,
                             .profile = seed % 2 == 1 ? Profile::serial : Profile::overlapped,
                             .world = {.seed = seed}};
      at_every_step([&](std::uint64_t step) {
        Trio trio(options);
        GetParam().set(trio);
        if (seed % 3 == 0) trio.eve.process.state_latency(kSteadyNetwork.stated_latency);
        return trial(trio, step);
      });
    }
  }

  static void take_and_let_go(OfficeHolder& steward) {
    if (steward.take(1ms)) steward.let_go();
  }
};

INSTANTIATE_TEST_SUITE_P(, OfficeAtEveryStep,
                         testing::Values(Start{"idle", [](Trio&) {}},
                                         Start{"biased", [](Trio& trio) { trio.make_favourite(trio.bob); }},
                                         Start{"in_a_round", [](Trio& trio) { trio.crowd(); }},
                                         Start{"shut", [](Trio& trio) { trio.spoil(trio.lines().door()); }},
                                         Start{"delegated", [](Trio& trio) { delegate(trio.eve); }}),
                         kByName);

TEST_P(OfficeAtEveryStep, ADeadStewardLeavesACleanColumnThatEvenATryLockGets) {
  run([](Trio& trio, std::uint64_t step) {
    OfficeHolder steward(trio.ann);
    steward.open();
    const bool struck = trio.interrupt(
        trio.ann.process, step, [&] { trio.ann.process.kill(); }, [&] { take_and_let_go(steward); });
    trio.crash(trio.ann);
    EXPECT_FALSE(trio.peers[1 + step % 2]->domain.try_lock().value().dirty());
    return struck;
  });
}

TEST_P(OfficeAtEveryStep, ADeadStewardsSuccessorTakesTheColumn) {
  run([](Trio& trio, std::uint64_t step) {
    OfficeHolder steward(trio.ann), successor(trio.eve);
    steward.open();
    const bool struck = trio.interrupt(
        trio.ann.process, step, [&] { trio.ann.process.kill(Fate::torn); },
        [&] { take_and_let_go(steward); });
    trio.crash(trio.ann);
    successor.open();
    EXPECT_TRUE(successor.take(50ms));
    EXPECT_FALSE(trio.record().dirty);
    return struck;
  });
}

TEST_P(OfficeAtEveryStep, CallersThatComeWhileTheStewardIsPausedNeverShareTheColumnWithIt) {
  run([](Trio& trio, std::uint64_t step) {
    OfficeHolder steward(trio.ann);
    steward.open();
    std::optional<Asking> asking;
    const bool struck = trio.interrupt(
        trio.ann.process, step,
        [&] {
          asking.emplace((trio.world.seed() % 3 == 0 ? trio.eve : trio.bob).ask());
          trio.world.run_for(200us);
        },
        [&] { take_and_let_go(steward); });
    EXPECT_TRUE(!asking || asking->get());
    return struck;
  });
}

TEST_P(OfficeAtEveryStep, AStewardThatComesWhileACallerIsPausedNeverSharesTheColumnWithIt) {
  run([](Trio& trio, std::uint64_t step) {
    OfficeHolder steward(trio.ann);
    steward.open();
    const Peer& caller = trio.world.seed() % 3 == 0 ? trio.eve : trio.bob;
    bool due = false, tried = false;
    const auto serving = trio.ann.process.async([&] {
      for (;; trio.ann.process.sleep_for(5us)) {
        if (due && !tried && steward.take(600us)) steward.commit();
        if (due && !std::exchange(tried, true)) trio.ann.process.sleep_for(50us);
        if (trio.record().delegated()) steward.let_go();
      }
    });
    const auto pause = [&] {
      due = true;
      trio.await([&] { return tried; });
    };
    return trio.interrupt(caller.process, step, pause, [&] { EXPECT_FALSE(caller.lock().dirty()); });
  });
}

TEST(OfficeFaults, ACallerThatDiesWhileItStandsInLeavesTheColumnToTheNext) {
  at_every_step([&](std::uint64_t step) {
    Trio trio({.seats = 3, .world = {.seed = 5}});
    delegate(trio.ann);
    bool struck = false;
    trio.bob.process.at_mark("office.stood_in", [&] {
      trio.bob.process.at_step(
          step, [&] { struck = true, trio.bob.process.kill(Fate::torn); }, "task");
    });
    const Asking asking = trio.bob.ask();
    trio.await([&] { return asking.done(); });
    trio.crash(trio.bob);
    trio.await_mark("sweep.finished");
    EXPECT_TRUE(trio.eve.domain.try_lock());
    return struck;
  });
}

// The repairer shuts a door that the office has yet to open.
TEST(OfficeFaults, ARepairerThatCrossesTheOfficesReleaseMakesNoSecondOwner) {
  Trio trio;
  OfficeHolder steward(trio.ann);
  steward.open();
  ASSERT_TRUE(steward.take());
  trio.ann.process.before_write(trio.lines().door(), [&] { trio.ann.process.pause(); });
  auto letting_go = trio.ann.process.async([&] { steward.let_go(); });
  trio.await([&] { return trio.ann.process.paused(); });

  std::optional<Guard> entered;
  trio.bob.process.at_mark("repair.began", [&] {
    trio.bob.process.before_write(trio.lines().claim(), [&] {
      trio.ann.process.resume();
      trio.await([&] { return letting_go.done(); });
    });
  });
  for (const std::string_view end : {"repair.found_office", "repair.no_holder"})
    trio.bob.process.at_mark(end, [&] { entered = entered ? std::move(entered) : trio.eve.lock(); });
  Asking asking = trio.bob.ask();
  trio.await([&] { return entered.has_value(); });
  trio.world.run_for(1ms);
  EXPECT_FALSE(asking.done());
  entered.value().unlock().value();
  EXPECT_TRUE(asking.get());
}

TEST(OfficeFaults, AHolderThatLeavesAndComesBackDuringATakeKeepsTheColumn) {
  Trio trio;
  OfficeHolder steward(trio.ann);
  steward.open();
  Guard guard = trio.bob.lock();
  const detail::Epoch first = guard.epoch();
  detail::write_word(trio.world.memory(), trio.lines().claim(), ~0ULL);  // Or it would tell of the holder.
  trio.ann.process.before_read(trio.lines().slot(0), [&] {
    guard.unlock().value();
    guard = trio.bob.lock();
  });
  EXPECT_FALSE(steward.take(10ms));
  EXPECT_GT(guard.epoch(), first) << kSceneNotSet;
}

TEST(OfficeFaults, ASuccessorDoesNotLetGoAgainOnceTheDoorHasOpened) {
  Trio trio;
  OfficeHolder steward(trio.ann), successor(trio.eve);
  steward.open();
  ASSERT_TRUE(steward.take());
  trio.ann.process.before_write(trio.lines().door(), [&] {
    trio.ann.process.before_write(steward.map().slot(kDomainIndex),
                                  [&] { trio.ann.process.kill(Fate::lost); });
  });
  const auto letting_go = trio.ann.process.async([&] { steward.let_go(); });
  trio.await([&] { return letting_go.done(); });
  const Guard guard = trio.bob.lock();
  trio.crash(trio.ann);
  successor.open();
  successor.let_go();
  EXPECT_THAT(trio.eve.domain.try_lock(), FailsWith(Errc::busy));
}

TEST(OfficeFaults, AMendStopsForAnOfficeThatHasWonTheHiddenRecord) {
  Trio trio;
  trio.stall_sweepers();
  Guard dead = trio.hand_to(trio.eve, trio.bob);
  trio.eve.process.before_write(trio.slot(trio.eve), [&] { trio.eve.process.kill(Fate::lost); });
  const auto unlocking = trio.eve.process.async([&] { std::ignore = dead.unlock(); });
  trio.await([&] { return unlocking.done(); });
  trio.crash(trio.eve);
  trio.world.run_for(100ms);

  OfficeHolder steward(trio.ann);
  steward.open();
  bool mend_tried = false;
  trio.ann.process.before_write(trio.lines().record(), [&] {
    trio.turn_back(trio.lines().record());
    EXPECT_TRUE(trio.granted_to(trio.eve)) << kSceneNotSet;
    EXPECT_THAT(trio.bob.domain.lock(1ms), FailsWith(Errc::timeout));
    mend_tried = trio.marks("repair.found_office") > 0;
  });
  EXPECT_TRUE(steward.take());
  EXPECT_TRUE(mend_tried);
  EXPECT_EQ(trio.marks("repair.torn_record"), 0U);
}

TEST(OfficeFaults, ASweepGetsPastTheSlotOfAnOfficeThatNobodyHolds) {
  Trio trio;
  OfficeHolder steward(trio.ann);
  steward.open();
  std::optional<Guard> dead;
  trio.ann.process.before_write(trio.lines().claim(), [&] {
    dead = trio.bob.lock();
    trio.ann.process.kill();
  });
  const auto taking = trio.ann.process.async([&] { steward.take(); });
  trio.await([&] { return taking.done(); });
  trio.crash(trio.ann);
  trio.crash(trio.bob);
  trio.checker.await_reclaim();
  EXPECT_GT(trio.marks("office.stood_in"), 0U);
  EXPECT_TRUE(trio.eve.lock().dirty());
}

TEST(OfficeFaults, ARepairWhoseReadOfTheOfficesSlotTimesOutLowersItsFlag) {
  Trio trio;
  trio.spoil(trio.lines().door());
  trio.ann.process.at_mark("repair.began", [&] { trio.world.time_out_late_calls(1); });
  EXPECT_FALSE(trio.ann.domain.try_lock());
  trio.world.time_out_late_calls(0);
  EXPECT_TRUE(trio.bob.domain.try_lock());
}

TEST(OfficeFaults, ReadersTakeARedoOverATearForNoDamage) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Trio trio({.world = {.seed = seed}});
    delegate(trio.eve);
    const detail::RecordUpdate update{kDomainIndex, trio.record().cargo.value + 1, trio.record().epoch};
    for (const Peer* peer : {&trio.ann, &trio.bob}) {
      OfficeHolder steward(*peer);
      steward.open();
      peer->process.before_write(trio.lines().record(), [&] {
        peer->process.at_step(
            0, [&] { peer->process.kill(Fate::torn); }, "task");
      });
      const auto redoing = peer->process.async([&] { steward.redo(update); });
      trio.await([&] { return redoing.done(); });
      trio.crash(*peer);
      EXPECT_TRUE(read_undamaged_record(trio.world.memory(), trio.world.layout(), kDomainIndex).delegated());
    }
    OfficeHolder last(trio.eve);
    last.open();
    last.redo(update);
    ASSERT_TRUE(last.take(50ms));
    EXPECT_EQ(trio.record().cargo.value, update.tail);
  }
}

}  // namespace
}  // namespace fablock::test
