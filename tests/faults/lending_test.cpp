// How a column goes to its office and back, with no fault in the middle of a move.
#include "tests/faults/office_holder.hpp"

namespace fablock::test {
namespace {

using detail::TakeState;

struct BackEnd {
  std::string name;
  sim::WorldOptions world;
};

class Lending : public testing::TestWithParam<BackEnd>, public Trio {
 protected:
  Lending() : Trio({.world = GetParam().world}) {}
};

INSTANTIATE_TEST_SUITE_P(, Lending, testing::Values(BackEnd{"memory", kSteady}, BackEnd{"served", served()}),
                         kByName);

TEST_P(Lending, ACallerGetsAColumnFromItsStewardAtAHigherEpoch) {
  OfficeHolder steward(ann);
  steward.open();
  ASSERT_TRUE(steward.take());
  steward.commit();
  const Record delegated = record();
  ASSERT_TRUE(delegated.delegated());
  const auto answering = ann.process.async([&] { steward.keep_answering(); });

  const detail::Time asked = world.now();
  const Guard guard = bob.lock();
  EXPECT_GT(guard.epoch(), delegated.epoch);
  EXPECT_FALSE(guard.dirty());
  EXPECT_EQ(record().cargo, delegated.cargo);
  EXPECT_EQ(marks("office.stood_in"), 0U);
  EXPECT_LT(world.now() - asked, 3ms);
}

TEST_P(Lending, ATryLockGetsAColumnFromItsSteward) {
  OfficeHolder steward(ann);
  steward.open();
  ASSERT_TRUE(steward.take());
  const auto answering = ann.process.async([&] { steward.keep_answering(); });
  EXPECT_TRUE(bob.domain.try_lock());
}

TEST_P(Lending, ATryLockOutwaitsAStewardsLease) {
  OfficeHolder steward(ann);
  steward.open();
  ASSERT_TRUE(steward.take());
  const auto answering = ann.process.async([&] {
    ann.process.sleep_for(200ms);
    steward.keep_answering();
  });
  EXPECT_TRUE(bob.domain.try_lock());
}

TEST_P(Lending, WithNoStewardACallerStandsInAndLeavesTheOfficeFree) {
  delegate(ann);
  EXPECT_FALSE(bob.lock().dirty());
  delegate(ann);
  EXPECT_TRUE(bob.domain.try_lock());
  EXPECT_EQ(marks("office.stood_in"), 2U);
}

TEST_P(Lending, AStewardsDeathLeavesItsColumnsDelegatedAndClean) {
  OfficeHolder steward(ann);
  steward.open();
  ASSERT_TRUE(steward.take());
  crash(ann);
  await_mark("sweep.finished");
  EXPECT_TRUE(record().delegated());
  EXPECT_FALSE(bob.domain.try_lock().value().dirty());
}

TEST_P(Lending, CallsTimeOutBehindAPausedStewardAndSayWhy) {
  OfficeHolder steward(ann);
  steward.open();
  ASSERT_TRUE(steward.take());
  EXPECT_THAT(bob.domain.try_lock(), FailsWith(Errc::busy));
  const detail::Time asked = world.now();
  const Result<Guard> guard = bob.domain.lock(1ms);
  EXPECT_LT(world.now() - asked, GetParam().world.servers ? 120ms : 20ms);
  ASSERT_THAT(guard, FailsWith(Errc::timeout));
  EXPECT_THAT(guard.error().what(), testing::HasSubstr("steward"));
  EXPECT_TRUE(record().delegated());
}

TEST_P(Lending, AWaiterStillAsksAfterSecondsBehindTheOffice) {
  OfficeHolder steward(ann);
  steward.open();
  ASSERT_TRUE(steward.take());
  Asking asking = queue(bob, 20s);
  world.run_for(3s);
  steward.close();
  EXPECT_TRUE(asking.get(100ms));
}

TEST_P(Lending, AnIdleOfficeLeavesALockThatNeedsNoRepair) {
  delegate(eve);
  OfficeHolder steward(ann);
  steward.open();
  steward.columns().let_go_of_all();
  steward.finish();
  EXPECT_TRUE(record().let_go());
  EXPECT_TRUE(bob.domain.try_lock());
  EXPECT_EQ(repairs(), 0U);
  EXPECT_EQ(marks("office.asked"), 0U);
}

TEST_P(Lending, TheOfficeTakesNoColumnThatIsHeld) {
  OfficeHolder steward(ann);
  steward.open();
  Guard unrecorded = bob.lock();
  EXPECT_FALSE(steward.take(10ms));
  unrecorded.unlock().value();
  Guard recorded = hand_to(eve, bob);
  EXPECT_FALSE(steward.take(50ms));
  recorded.unlock().value();
  EXPECT_TRUE(steward.take(50ms));
}

TEST_P(Lending, TheOfficeTakesNoColumnWhoseHolderDied) {
  stall_sweepers();
  const Guard dead = bob.lock();
  crash(bob);
  OfficeHolder steward(ann);
  steward.open();
  EXPECT_FALSE(steward.take(10ms));
  EXPECT_TRUE(eve.lock().dirty());
}

TEST_P(Lending, TheOfficeTakesAColumnWhoseDoorWasLeftShut) {
  spoil(lines().door());
  delegate(ann);
  EXPECT_TRUE(record().delegated());
}

TEST_P(Lending, TheOfficeEndsARoundInWhichNobodyWaits) {
  std::ignore = hand_to(ann, bob);
  detail::write_line(world.memory(), lines().bell(), detail::Bell::knock(1).line());
  delegate(ann);
  EXPECT_EQ(record().cursor, 0U);
  EXPECT_FALSE(detail::Bell(detail::read_line(world.memory(), lines().bell())).rung());
}

TEST_P(Lending, EachTermHasAnEpochOfItsOwnAtOrAboveTheFloor) {
  detail::Epoch last = 0;
  for (const Peer* peer : peers) {
    OfficeHolder steward(*peer);
    steward.open();
    ASSERT_TRUE(steward.take());
    steward.commit();
    EXPECT_GT(record().epoch, last);
    EXPECT_EQ(steward.columns().held(kDomainIndex)->place().generation, kDomainIndex);

    last = record().epoch + 1000;
    EXPECT_EQ(steward.columns().take(kDomainIndex, last), TakeState::taking);
    steward.finish();
    steward.commit();
    EXPECT_EQ(record().epoch, last);
    steward.close();
  }
  EXPECT_GT(bob.lock().epoch(), last);
}

TEST_P(Lending, NoLaterTermPassesAWaiterThatWasPausedBeforeItAsked) {
  delegate(ann);
  bob.process.at_mark("lock.announced", [&] { bob.process.pause(); });
  Asking asking = queue(bob);
  for (int term = 0; term < 4; ++term) {
    OfficeHolder steward(ann);
    steward.open();
    EXPECT_FALSE(steward.take(10ms));
    steward.close();
  }
  EXPECT_THAT(eve.domain.try_lock(), FailsWith(Errc::busy));
  bob.process.resume();
  EXPECT_TRUE(asking.get());
}

TEST_P(Lending, ACallerThatStandsInPassesNoWaiter) {
  delegate(ann);
  bob.process.at_mark("lock.announced", [&] { bob.process.pause(); });
  Asking asking = queue(bob);
  EXPECT_THAT(eve.domain.try_lock(), FailsWith(Errc::busy));
  EXPECT_EQ(marks("office.stood_in"), 1U) << kSceneNotSet;
  bob.process.resume();
  EXPECT_TRUE(asking.get());
}

TEST_P(Lending, ARedoWritesOnlyARecordThatIsBehindIt) {
  OfficeHolder steward(ann);
  steward.open();
  ASSERT_TRUE(steward.take());
  const Record taken = record();
  const auto redo = [&](std::uint64_t rows, detail::Epoch epoch) {
    steward.redo({kDomainIndex, taken.cargo.value + rows, epoch});
    return record().cargo.value - taken.cargo.value;
  };
  EXPECT_EQ(redo(5, taken.epoch + 1), 5U);
  EXPECT_EQ(record().epoch, taken.epoch + 1);
  EXPECT_EQ(redo(4, taken.epoch + 1), 5U);
  EXPECT_EQ(redo(6, taken.epoch), 5U);
  steward.let_go();
  EXPECT_EQ(redo(6, taken.epoch + 9), 5U);
}

TEST_P(Lending, DamageThatTurnsBackATailIsReportedAndLosesNoRow) {
  OfficeHolder steward(ann);
  steward.open();
  ASSERT_TRUE(steward.take());
  steward.commit();
  steward.close();
  turn_back(lines().record());
  const detail::Line damaged = detail::read_line(world.memory(), lines().record());
  EXPECT_FALSE(bob.domain.try_lock());
  EXPECT_EQ(detail::read_line(world.memory(), lines().record()), damaged);
}

TEST_P(Lending, ADamagedOfficeSlotKeepsNobodyOut) {
  const Address slot = OfficeHolder(ann).map().slot(kDomainIndex);
  spoil(lines().door());
  detail::write_line(world.memory(), slot, {1, 2, 3});
  EXPECT_TRUE(bob.domain.try_lock());
  delegate(ann);
  detail::write_line(world.memory(), slot, {});
  EXPECT_TRUE(bob.domain.try_lock());
}

TEST(Office, TakesABiasedColumnUnlessItsFavouriteHasComeBack) {
  Trio trio;
  trio.make_favourite(trio.bob);
  OfficeHolder steward(trio.ann);
  steward.open();
  Guard guard = trio.bob.lock();
  EXPECT_FALSE(steward.take());
  guard.unlock().value();
  trio.make_favourite(trio.bob);
  ASSERT_TRUE(steward.take(50ms));
  EXPECT_THAT(trio.bob.domain.try_lock(), FailsWith(Errc::busy));
}

TEST(Office, TakesAndLetsGoOfHundredsOfColumnsInAFewRoundTrips) {
  constexpr detail::DomainIndex kColumns = 300;
  constexpr Duration kRoundTrip = 2ms;
  Cluster cluster({.domains = kColumns, .world = served(kRoundTrip)});
  const Peer& ann = cluster.join();
  std::vector<std::string> names;
  while (names.size() + 1 < kColumns) names.push_back(detail::text("column", names.size()));
  ann.table.domains(names).value();
  OfficeHolder steward(ann);
  steward.open();

  detail::Time began = cluster.world.now();
  for (detail::DomainIndex index = 1; index <= kColumns; ++index) steward.columns().take(index);
  steward.finish();
  EXPECT_EQ(steward.columns().held_count(), kColumns);
  EXPECT_LT(cluster.world.now() - std::exchange(began, cluster.world.now()), 6 * kRoundTrip);

  steward.columns().let_go_of_all();
  steward.finish();
  EXPECT_LT(cluster.world.now() - began, 5 * kRoundTrip);
  for (detail::DomainIndex index = 1; index <= kColumns; ++index) ASSERT_TRUE(cluster.record(index).let_go());
}

TEST(OfficeSlot, DamageToAWordNeverGivesAnotherStateOrPlace) {
  Trio trio;
  const detail::OfficeMap map = OfficeHolder(trio.ann).map();
  for (int trial = 0; trial < 2000; ++trial) {
    const detail::OfficeSlot slot{
        static_cast<detail::OfficeSlotState>(1 + trial % 3), trio.world.random(1 << 30),
        detail::ColumnPlace{7, {4096, 8192}, trio.world.random(1 << 30), trial % 2 == 0}};
    detail::Line line = encode_office_slot(map, kDomainIndex, slot);
    EXPECT_EQ(decode_office_slot(map, kDomainIndex, line).place, slot.place);
    line[trio.world.random(line.size())] ^= 1ULL << trio.world.random(64) | 1ULL << trio.world.random(64);
    const detail::OfficeSlot found = decode_office_slot(map, kDomainIndex, line);
    EXPECT_EQ(found.state, slot.state);
    EXPECT_EQ(found.free_epoch, slot.free_epoch);
    EXPECT_TRUE(!found.place || found.place == slot.place);
  }
}

}  // namespace
}  // namespace fablock::test
