// What saves round trips, and repairs, over a network.
#include "fablock/column.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

constexpr Duration kRoundTrip = 100us;

class ShortcutOverANetwork : public testing::Test, public Trio {
 protected:
  ShortcutOverANetwork() : Trio({.world = served(kRoundTrip)}) {}

  std::vector<Guard> lock_three() const {
    std::vector<Domain> domains{ann.domain};
    for (const char* name : {"second", "third"}) domains.push_back(ann.table.domain(name).value());
    return lock_all(domains).value();
  }
  std::int64_t round_trips(const Action& body) {
    const detail::Time start = world.now();
    body();
    return (world.now() - start) / kRoundTrip;
  }
};

TEST_F(ShortcutOverANetwork, AnIdleDomainTakesOneRoundTripInAndOneOut) {
  for (const Peer* peer : peers) {
    Guard guard;
    EXPECT_EQ(round_trips([&] { guard = peer->lock(); }), 1);
    EXPECT_EQ(round_trips([&] { guard.unlock().value(); }), 1);
  }
}

TEST_F(ShortcutOverANetwork, APromptHeirHandsOnInOneRoundTrip) {
  Guard held = ann.lock();
  append(held, {}).value();  // So that the record shows the waiters an owner.
  auto heir = bob.process.async([&] {
    Guard guard = bob.lock();
    return round_trips([&] { guard.unlock().value(); });
  });
  const Asking next = queue(eve);
  world.run_for(5 * kRoundTrip);
  held.unlock().value();
  EXPECT_EQ(heir.get(), 1);
  EXPECT_TRUE(granted_to(eve));
}

TEST_F(ShortcutOverANetwork, ALateReleaseHearsARingThatCameAfterItsDash) {
  Guard held = ann.lock();
  const Asking waiting = queue(bob);
  held.unlock().value();
  EXPECT_TRUE(granted_to(bob));
}

TEST_F(ShortcutOverANetwork, ACallerThatWasTurnedAwayDashesOnlyOnceTheDoorIsOpen) {
  Guard held = ann.lock();
  EXPECT_THAT(bob.domain.try_lock(), FailsWith(Errc::busy));
  const Meter meter(*this, bob);
  EXPECT_THAT(bob.domain.lock(60 * kRoundTrip), FailsWith(Errc::timeout));
  EXPECT_EQ(meter.writes(lines().door()), 0);
  held.unlock().value();
  EXPECT_EQ(round_trips([&] { held = bob.lock(); }), 2);
}

TEST_F(ShortcutOverANetwork, ARowForSeveralColumnsWaitsOnlyForItsDecider) {
  std::vector<Guard> guards = lock_three();
  Draft draft(guards, Bytes{});
  EXPECT_EQ(round_trips([&] { draft.commit().value(); }), 2);
}

TEST_F(ShortcutOverANetwork, ARowForSeveralColumnsHearsTheirBellsAsItUnlocks) {
  std::vector<Guard> guards = lock_three();
  const Asking waiting = queue(bob);
  Draft(guards, Bytes{}).commit_and_unlock().value();
  EXPECT_TRUE(granted_to(bob));
}

TEST_F(ShortcutOverANetwork, AJoinerDoesNotDashAtAShutDoorThatItsHostRemembersOpen) {
  join(0).lock();
  const Guard held = ann.lock();
  const Peer& joiner = join(0);
  const Meter meter(*this, joiner);
  EXPECT_THAT(joiner.domain.try_lock(), FailsWith(Errc::busy));
  EXPECT_EQ(meter.writes(lines().door()), 0);
}

TEST(ShortcutOnANetworksPaths, ACallerThatFindsAQueueDoesNotDashAgain) {
  Trio trio({.world = kSteadyNetwork});
  trio.eve.lock();
  const Guard held = trio.ann.lock();
  const Asking waiting = trio.queue(trio.bob);
  const Meter meter(trio, trio.eve);
  const Asking behind = trio.queue(trio.eve);
  EXPECT_EQ(meter.writes(trio.lines().door()), 1);
}

TEST(ShortcutOnANetworksPaths, TheFirstLookAfterTheDoorHasOpenedShowsIt) {
  Trio trio({.world = kSteadyNetwork});
  Guard held = trio.ann.lock();
  const Peer& joiner = trio.join();  // It has found the door shut, so it looks before it dashes.
  held.unlock().value();
  EXPECT_TRUE(joiner.lock().held());
  EXPECT_EQ(trio.marks("lock.announced"), 0U);
}

TEST(ShortcutOnANetworksPaths, AWaiterFindsADasherThatNoHintShowsThoughItsCacheKnowsAnOlderSlot) {
  Trio trio({.world = kSteadyNetwork});
  trio.spoil(trio.lines().door());
  trio.ann.lock();  // By a repair, which reads every slot.
  const Guard held = trio.bob.lock();
  trio.spoil(trio.lines().claim());
  trio.spoil(trio.lines().door());
  EXPECT_THAT(trio.ann.domain.lock(1ms), FailsWith(Errc::timeout));
  EXPECT_EQ(trio.repairs(), 1U);
}

TEST(ShortcutOnANetworksPaths, AWaiterIsNotPutOffByABystandersDamagedSlot) {
  Trio trio({.world = kSteadyNetwork});
  const Guard held = trio.eve.lock();
  detail::write_line(trio.world.memory(), trio.slot(trio.ann), {1, 2, 3});
  EXPECT_THAT(trio.bob.domain.lock(1ms), FailsWith(Errc::timeout));
}

TEST(ShortcutOnANetworksPaths, ADasherEntersWithoutARepairOnceTheFavouriteHasBackedOut) {
  Trio trio;
  trio.bob.process.state_latency(kSteadyNetwork.stated_latency);
  trio.make_favourite(trio.eve);
  trio.eve.process.before_read(trio.lines().claim(), [&] { trio.eve.process.pause(); });
  const Asking brief = trio.eve.ask(0us);
  trio.await([&] { return trio.eve.process.paused(); });
  Asking challenge = trio.queue(trio.bob);
  trio.eve.process.resume();
  EXPECT_TRUE(challenge.get());
  EXPECT_EQ(trio.marks("repair.no_holder"), 0U);
}

}  // namespace
}  // namespace fablock::test
