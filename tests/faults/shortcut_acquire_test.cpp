// What a caller does to spare itself and others accesses, collisions and repairs.
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

constexpr std::array kProfiles{Profile::serial, Profile::overlapped};

TEST(ShortcutIn, ANewDomainIsTakenInSixAccessesAndLeftInTwo) {
  for (const Profile profile : kProfiles) {
    Trio trio({.profile = profile, .world = kSteady});
    for (const Peer* peer : trio.peers) {
      trio.world.run_for(10ms);
      Guard guard;
      EXPECT_EQ(trio.accesses([&] { guard = peer->lock(); }), 6U);
      EXPECT_EQ(trio.accesses([&] { guard.unlock().value(); }), 2U);
    }
  }
}

// Its own history says that the domain is quiet, as it would just after the domain has become popular.
TEST(ShortcutIn, APeerThatLeftTheCursorMovingLooksBeforeItClaims) {
  Trio trio({.profile = Profile::overlapped, .world = kSteady});
  trio.world.run_for(100ms);
  const Guard held = trio.hand_to(trio.eve, trio.ann);
  ASSERT_NE(trio.record().cursor, 0U) << kSceneNotSet;
  const Meter meter(trio, trio.ann);
  EXPECT_FALSE(trio.ann.domain.try_lock());
  EXPECT_EQ(meter.writes(trio.lines().claim()), 0);
}

TEST(ShortcutIn, ATryOnAGrantedDomainWritesNothing) {
  Trio trio;
  const Guard held = trio.hand_to(trio.bob, trio.ann);
  const Meter meter(trio, trio.eve);
  EXPECT_THAT(trio.eve.domain.try_lock(), FailsWith(Errc::busy));
  EXPECT_EQ(meter.writes(trio.slot(trio.eve)), 0);
}

TEST(ShortcutIn, AClaimIsLeftAloneOnACrowdedDomain) {
  for (const Profile profile : kProfiles) {
    Trio trio({.profile = profile, .world = kSteady});
    trio.crowd();
    const Guard held = trio.ann.lock();
    const Meter meter(trio, trio.bob);
    EXPECT_THAT(trio.bob.domain.try_lock(), FailsWith(Errc::busy));
    EXPECT_EQ(meter.writes(trio.lines().claim()), 0);
  }
}

// Writes that share a fence land in any order here.
TEST(ShortcutIn, TheDoorStaysOpenToACloseSecondUntilTheFirstsSlotHasLanded) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Trio trio({.world = {.seed = seed, .hazard_one_in = 2}});
    const Meter meter(trio, trio.ann);
    std::optional<int> door_writes;
    trio.world.on_landing([&](const sim::Landing& landing) {
      if (landing.line == trio.slot(trio.ann)) door_writes = meter.writes(trio.lines().door());
    });
    const Guard held = trio.ann.lock();
    EXPECT_EQ(door_writes, 0);
  }
}

TEST(ShortcutIn, AFavouriteThatLostItsClaimDoesNotTakeItselfForAnObstacle) {
  Trio trio;
  trio.make_favourite(trio.ann);
  trio.spoil(trio.lines().claim());
  trio.ann.lock();
  EXPECT_EQ(trio.repairs(), 0U);
}

TEST(ShortcutIn, AWaiterRingsOnceAndMostlyReadsOnlyTheRecord) {
  Trio trio;
  const Guard held = trio.hand_to(trio.bob, trio.ann);
  const Meter meter(trio, trio.eve);
  EXPECT_THAT(trio.eve.domain.lock(1ms), FailsWith(Errc::timeout));
  EXPECT_EQ(meter.writes(trio.lines().bell()), 1);
  EXPECT_LT(10 * meter.reads(trio.slot(trio.bob)), meter.reads(trio.lines().record()));
  EXPECT_EQ(trio.repairs(), 0U);
}

TEST(ShortcutIn, OnlyTheLastClaimerIsQuickToAskWhoWon) {
  Trio trio;
  const Guard held = trio.ann.lock();
  const Asking waiting = trio.queue(trio.bob);
  trio.spoil(trio.lines().claim());
  const Meter meter(trio, trio.bob);
  trio.world.run_for(15us);
  EXPECT_EQ(meter.reads(trio.slot(trio.ann)), 0);
}

TEST(ShortcutIn, ADomainFreedJustBeforeTheLastLookNeedsNoRepair) {
  Trio trio;
  Guard held = trio.hand_to(trio.bob, trio.ann);
  sim::Process& process = trio.eve.process;
  process.before_read(trio.lines().record(),
                      [&] { process.before_read(trio.lines().record(), [&] { held.unlock().value(); }); });
  EXPECT_TRUE(trio.eve.domain.try_lock());
  EXPECT_EQ(trio.repairs(), 0U);
}

TEST(ShortcutIn, AGrantThatCrossesAWithdrawalIsNotLeftForTheNextCallerToRepair) {
  Trio trio;
  Guard held = trio.ann.lock();
  Asking asking = trio.queue(trio.bob, 100us);
  trio.world.run_for(50us);
  trio.bob.process.before_write(trio.slot(trio.bob), [&] { held.unlock().value(); });
  std::ignore = asking.get();
  EXPECT_FALSE(trio.record().owned);
}

TEST(ShortcutIn, ACallerThatLostItsLastTryIsInNobodysWayWhileItLooksForTheWinner) {
  Trio trio;
  Guard held = trio.hand_to(trio.bob, trio.ann);
  sim::Process& loser = trio.eve.process;
  const auto lose = [&] {
    trio.spoil(trio.lines().claim());
    loser.before_read(trio.lines().door(), [&] { held = trio.ann.domain.try_lock().value(); });
  };
  loser.before_read(trio.lines().record(), [&] {
    loser.before_read(trio.lines().record(), [&] {
      held.unlock().value();
      loser.before_write(trio.lines().door(), lose);
    });
  });
  EXPECT_THAT(trio.eve.domain.try_lock(), FailsWith(Errc::busy));
  EXPECT_TRUE(held.held());
}

}  // namespace
}  // namespace fablock::test
