// Chains of chances too long for the searches to come upon.
#include <gtest/gtest.h>

#include "fablock/column.hpp"
#include "sim/check/checker.hpp"

namespace fablock::sim {
namespace {

using namespace std::chrono_literals;

TEST(LongChain, AGrantToASweptWaiterIsReclaimedThoughItsGiverLeavesAtOnce) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    World world({.seed = seed});
    Checker checker(world, {.peers = 3, .domains = 1, .dead_after = 1s});
    Process& giver = world.start_process();
    Process& waiter = world.start_process(0);
    const Table survivor = world.start_process(0).open().value();
    const Domain wanted = waiter.open()->domain("x").value();
    std::optional<Guard> guard = giver.open()->domain("x")->lock().value();
    auto waiting = waiter.async([&] { return wanted.lock(); });
    world.run_for(1ms + Duration(world.random(3'000'000)));

    giver.before_write(world.layout().domain(1).record(), [&] {
      waiter.kill();
      giver.pause_for(500us);  // The waiter's neighbour revokes and sweeps before the giver's next beat.
    });
    guard.reset();

    checker.disturbed_until(world.now());
    checker.await_reclaim();
    ASSERT_EQ(checker.report(), "");
  }
}

// The cursor's round must start with the neighbour, and the seed decides who sits where.
void grant_on_an_unflushed_request(std::uint64_t seed, int& scenes) {
  World world({.seed = seed, .hazard_one_in = 0});
  Checker checker(world, {.peers = 3, .domains = 1});
  Process& giver = world.start_process(0);
  Guard held = giver.open()->domain("x")->lock().value();
  Process& neighbour = world.start_process(0);
  Process& repairer = world.start_process(1);
  const Domain wanted = neighbour.open()->domain("x").value();
  const Domain remote = repairer.open()->domain("x").value();
  if (neighbour.identity().seat > repairer.identity().seat) return;
  ++scenes;
  const detail::DomainLines lines = world.layout().domain(1);
  const Address slot = lines.slot(neighbour.identity().seat);
  ASSERT_TRUE(remote.lock(20us).is(Errc::timeout));  // It leaves the bell rung.

  std::optional<Task<Result<Guard>>> waiting;
  giver.before_read(slot, [&] {
    neighbour.before_write(slot, [&] {
      neighbour.at_step(
          0, [&] { neighbour.pause(); }, "task");
    });
    waiting.emplace(neighbour.async([&] { return wanted.lock(); }));
    world.run_for(20us);
  });
  held.unlock().value();
  ASSERT_TRUE(neighbour.paused()) << "the scene was not set";
  repairer.before_write(lines.record(), [&] {
    neighbour.resume();
    world.run_for(20us);
  });

  EXPECT_TRUE(remote.try_lock().is(Errc::busy));
  EXPECT_EQ(checker.report(), "");
}

TEST(LongChain, AGrantOnANeighboursUnflushedRequestIsNotRepairedAway) {
  int scenes = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) grant_on_an_unflushed_request(seed, scenes);
  EXPECT_GT(scenes, 0);
}

TEST(LongChain, ALifeRevokedInsideAReadDoesNotTakeItsSuccessorsGrant) {
  World world({.hazard_one_in = 0});
  Checker checker(world, {.peers = 2, .domains = 1});
  Guard held = world.start_process().open()->domain("x")->lock().value();
  Process& old = world.start_process();
  const Domain stale = old.open()->domain("x").value();
  old.before_read(world.layout().domain(1).record(), [&] { old.pause(); });
  auto asked = old.async([&] { return stale.lock(); });
  world.run_for(100ms);

  // The successor's first request has the number that the old life never got to write.
  Process& successor = world.start_process();
  const Domain wanted = successor.open()->domain("x").value();
  auto granted = successor.async([&] { return wanted.lock(); });
  world.run_for(1ms);
  held.unlock().value();
  const Guard guard = granted.get().value();
  old.resume();

  EXPECT_TRUE(asked.get().is(Errc::revoked));
  EXPECT_EQ(checker.report(), "");
}

TEST(LongChain, ManyShortTearsInOneLongHoldAreNotDamage) {
  World world({.hazard_one_in = 1});
  Checker checker(world, {.peers = 2, .domains = 1});
  Process& holder = world.start_process();
  Process& waiter = world.start_process();
  const Domain wanted = waiter.open()->domain("x").value();
  Guard guard = holder.open()->domain("x")->lock().value();
  auto waiting = waiter.async([&] { return wanted.lock(); });

  const Address record = world.layout().domain(1).record();
  world.on_step([&](Process& process, const Step& step) {
    if (&process == &holder && step.kind == Step::words && step.address == record) process.pause_for(3ms);
  });
  for (int row = 0; row < 30; ++row) {
    append(guard, std::as_bytes(std::span(&row, 1))).value();
    world.run_for(60ms);
  }
  guard.unlock().value();

  EXPECT_NO_THROW(waiting.get().value());
  EXPECT_EQ(checker.report(), "");
}

}  // namespace
}  // namespace fablock::sim
