// A peer that is cut off from one stripe, while its beats go on, in the simulator.
#include <poll.h>

#include "table/guard_call.hpp"
#include "tests/leader/two_stripes.hpp"

namespace fablock::test {
namespace {

using detail::Duration;

class LostStripe : public TwoStripes {
 protected:
  static constexpr Duration kLease = 20s;

  void cut_off_for(Duration length) {
    world.servers().wires().cut(process.number(), server(1).machine(), length);
  }
  void expect_a_creation_to_wait_without_the_catalogue() {
    table.domain("healthy", kPage).value();
    server(1).pause_for(10s);
    auto creating = process.async([&] { return bool(table.domain("new", kPage)); });
    world.run_for(100ms);
    EXPECT_TRUE(rival.remove("healthy", 1s));
    EXPECT_TRUE(creating.get(15s));
  }
  void expect_a_cut_off_waiter_to_lose_its_place() {
    Guard held = rival_locks(far).value();
    const auto waiting = process.async([&] { return far.lock(100s); });
    world.run_for(100ms);
    cut_off_for(100s);
    held.unlock().value();
    world.run_for(kLease);
    EXPECT_TRUE(rival_locks(far));
  }
  static bool warned(Guard& guard) {
    pollfd loss{guard.loss_descriptor().value(), POLLIN, 0};
    return poll(&loss, 1, 0) == 1;
  }
};

TEST_F(LostStripe, LossNoticeMissesStripe) {
  Guard leading = far.lock().value();
  ASSERT_FALSE(warned(leading));
  cut_off_for(100s);
  world.run_for(kLease - 100ms);
  EXPECT_FALSE(warned(leading));
  EXPECT_TRUE(world.run_until([&] { return warned(leading); }, 1s));
  EXPECT_TRUE(keeps_its_life());
  const Result<Guard> next = rival_locks(far);
  EXPECT_TRUE(next && next->dirty());
}

TEST_F(LostStripe, CostsAWaiterItsPlace) { expect_a_cut_off_waiter_to_lose_its_place(); }

TEST_F(LostStripe, CostsNothingIfThePeerHasNothingThere) {
  far.lock()->unlock().value();
  Guard leading = near.lock().value();
  ASSERT_FALSE(warned(leading));
  cut_off_for(100s);
  world.run_for(2 * kLease);
  EXPECT_FALSE(warned(leading));
  EXPECT_TRUE(keeps_its_life());
}

TEST_F(LostStripe, OneTryOnLostStripeCostsOtherLocks) {
  far.lock()->unlock().value();
  const Guard leading = near.lock().value();
  cut_off_for(100s);
  ASSERT_FALSE(far.lock(200ms));
  world.run_for(2 * kLease);
  EXPECT_TRUE(keeps_its_life());
}

TEST_F(LostStripe, CutOffWaiterKeepsGrant) {
  const Guard leading = near.lock().value();
  expect_a_cut_off_waiter_to_lose_its_place();
}

TEST_F(LostStripe, CostsAWaiterNoOtherLockWhileItIsInNobodysWay) {
  const Guard leading = near.lock().value();
  const Guard held = rival_locks(far).value();
  const auto waiting = process.async([&] { return far.lock(100s); });
  world.run_for(100ms);
  cut_off_for(100s);
  world.run_for(kLease);
  EXPECT_TRUE(rival.find("far")->lock(kLease).is(Errc::timeout));
  EXPECT_TRUE(keeps_its_life());
}

// To the peer this looks just like a try that never arrived.
TEST_F(LostStripe, AClaimWhoseAnswerIsLostKeepsNoDomain) {
  far.lock()->unlock().value();
  const Guard leading = near.lock().value();
  world.servers().wires().cut(server(1).machine(), process.number(), 100s);
  ASSERT_FALSE(far.lock(200ms));
  cut_off_for(100s);
  ASSERT_FALSE(rival_locks(far));
  EXPECT_TRUE(rival.find("far")->lock(kLease));
}

TEST_F(LostStripe, CutOffUnlockKeepsDomain) {
  const Guard leading = near.lock().value();
  Guard held = far.lock().value();
  cut_off_for(100s);
  ASSERT_TRUE(held.unlock().is(Errc::unavailable));
  world.run_for(kLease + 2s);
  EXPECT_TRUE(rival.find("far")->try_lock());
}

TEST_F(LostStripe, CutOffCallKeepsHealthyLock) {
  cut_off_for(100s);
  const auto stuck = process.async([&] { return lock_all(std::array{near, farther}); });
  world.run_for(kLease + 3s);
  EXPECT_TRUE(rival.find("near")->try_lock());
}

TEST_F(LostStripe, ACallTakesNoLockWhileItKnowsThatItCannotHaveTheRest) {
  server(1).pause_for(10s);
  world.run_for(2s);
  auto waiting = process.async([&] { return lock_all(std::array{near, farther}).value().size(); });
  world.run_for(1s);
  EXPECT_TRUE(rival.find("near")->try_lock());
  EXPECT_EQ(waiting.get(10s), 2);
}

TEST_F(LostStripe, RevokedLockAllOutwaitsCut) {
  table.domain("healthy", kPage).value();
  cut_off_for(100s);
  world.run_for(2s);
  auto locking = process.async([&] { return lock_all(std::array{near, farther}).is(Errc::revoked); });
  auto creating = process.async([&] { return table.domain("new", kPage).is(Errc::revoked); });
  world.run_for(1s);
  world.revoke(identity.seat, identity.life);
  EXPECT_TRUE(locking.get(5s));
  EXPECT_TRUE(creating.get(5s));
}

TEST_F(LostStripe, ACreationWaitsForItsStripeWithoutTheCatalogue) {
  expect_a_creation_to_wait_without_the_catalogue();
}

TEST_F(LostStripe, ACreationWaitsForAnEmptyStripeWithoutTheCatalogue) {
  for (const char* name : {"far", "farther"}) table.remove(name).value();
  expect_a_creation_to_wait_without_the_catalogue();
}

TEST_F(LostStripe, CostsNoLockIfEverybodyHasLostIt) {
  Guard leading = far.lock().value();
  ASSERT_FALSE(warned(leading));
  for (const bool paused : {true, false}) {
    paused ? server(1).pause_for(kLease + 5s) : server(1).cut_off_for(kLease + 5s);
    world.run_for(kLease + 4s);
    EXPECT_TRUE(warned(leading));
    world.run_for(10s);
    EXPECT_FALSE(warned(leading));
    EXPECT_TRUE(leading.check());
  }
}

// A `fablock run` freezes its command by that time.
TEST_F(LostStripe, LostStripeOverlapsRunCommand) {
  Guard leading = far.lock().value();
  const detail::Member& member = *detail::Access::holding(leading)->tenure().member;
  cut_off_for(100s);
  ASSERT_TRUE(world.run_until([&] { return !keeps_its_life(); }, 2 * kLease));
  EXPECT_LT(member.unaccused_until(), world.now());
}

// The beat that names the stripe stands still while that comes back.
TEST_F(LostStripe, StaggeredRestartRevokesHolders) {
  Guard leading = far.lock().value();
  server(1).kill();
  world.run_for(kLease + 1s);
  server(0).kill();
  world.run_for(1s);
  server(1).start();
  world.run_for(kLease + 3s);
  server(0).start();
  world.run_for(5s);
  EXPECT_TRUE(keeps_its_life());
}

TEST_F(LostStripe, ShortPauseAfterOutageRevokesHolder) {
  Guard leading = far.lock().value();
  server(1).pause_for(kLease + 5s);
  world.run_for(kLease + 4s);
  process.pause_for(kLease / 2);
  world.run_for(kLease);
  EXPECT_TRUE(keeps_its_life());
}

auto fill_every_seat(sim::World& world, std::uint32_t seats) {
  world.format({.peers = seats, .domains = 8, .size = 16 << 20, .dead_after = 2s, .stripes = 2});
  std::map<detail::Seat, std::pair<sim::Process*, Table>> peers;
  while (peers.size() < seats) {
    sim::Process& process = world.start_process();
    const Table table = process.open().value();
    peers.emplace(table.identity().seat, std::pair(&process, table));
  }
  return peers;
}

// Every peer but the rival has lost the stripe, and the holder sits furthest from it.
TEST(LostStripes, CutOffNeighboursKeepLock) {
  constexpr std::uint32_t kPeers = 8;
  sim::World world({.servers = {{}}});
  const auto peers = fill_every_seat(world, kPeers);
  const Guard leading = peers.at(kPeers - 1).second.domain("far", kPage)->lock().value();
  for (detail::Seat seat = 1; seat < kPeers; ++seat)
    world.servers().wires().cut(peers.at(seat).first->number(), world.servers().server(1).machine(), 100s);
  EXPECT_TRUE(peers.at(0).second.find("far")->lock(10s));
  EXPECT_EQ(world.revoked_through(1), 0);
}

// The waiter sits too far from it to be one of its watchers.
TEST(LostStripes, AWaiterWatchesWhoeverIsInItsWay) {
  constexpr std::uint32_t kPeers = 8;
  sim::World world({.servers = {{}}});
  const auto peers = fill_every_seat(world, kPeers);
  const auto& [process, table] = peers.at(kPeers / 2);
  Guard held = peers.at(0).second.domain("far", kPage)->lock().value();
  const Guard leading = table.domain("near", kPage)->lock().value();
  const auto waiting = process->async([far = table.find("far").value()] { return far.lock(100s); });
  world.run_for(100ms);
  world.servers().wires().cut(process->number(), world.servers().server(1).machine(), 100s);
  held.unlock().value();
  EXPECT_TRUE(peers.at(0).second.find("far")->lock(10s));
}

TEST(LostStripes, WaiterCutFromTwoStripesKeepsGrant) {
  for (const std::size_t granted : {0, 1}) {
    sim::World world({.servers = {{}}});
    world.format({.peers = 4, .domains = 8, .size = 16 << 20, .dead_after = 2s, .stripes = 3});
    const std::vector<std::string> names{"one", "two", "near"};
    const std::vector<Domain> theirs = world.start_process().open()->domains(names, kPage).value();
    sim::Process& process = world.start_process();
    const std::vector<Domain> mine = process.open()->domains(names).value();
    std::vector<Guard> held = lock_all(std::span(theirs).first(2)).value();
    const Guard leading = mine[2].lock().value();
    const auto first = process.async([&] { return mine[0].lock(100s); });
    const auto second = process.async([&] { return mine[1].lock(100s); });
    world.run_for(100ms);
    for (const std::uint32_t stripe : {1, 2})
      world.servers().wires().cut(process.number(), world.servers().server(stripe).machine(), 100s);
    held[granted].unlock().value();
    EXPECT_TRUE(theirs[granted].lock(30s));
  }
}

TEST_F(TwoStripes, HandOverNeedsStripeZero) {
  const Domain rivals = rival.find("far").value();
  rivals.lock()->unlock().value();
  Guard held = far.lock().value();
  server(0).pause_for(10s);
  auto waiting = process.async([&] { return rivals.lock(2s); });
  world.run_for(500ms);
  const detail::Time began = world.now();
  EXPECT_TRUE(held.unlock());
  EXPECT_TRUE(waiting.get(5s));
  EXPECT_LT(world.now() - began, 500ms);
}

}  // namespace
}  // namespace fablock::test
