// A word server that is far, slow or briefly away is not a silent one, in the simulator.
#include <poll.h>

#include "fablock/raw.hpp"
#include "fabric/access.hpp"
#include "table/open_domain.hpp"
#include "tests/leader/two_stripes.hpp"
#include "tests/raw/plain.hpp"
#include "tests/support/known.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;

TEST_F(TwoStripes, FarStripeRefusesTries) {
  for (const Duration distance : {130ms, 700ms}) {
    move_stripe_away(distance);
    const Table newcomer = world.start_process().open().value();
    const Domain domain = newcomer.find("far").value();
    for (int round = 0; round < 3; ++round) {
      world.run_for(3s);
      EXPECT_TRUE(domain.try_lock());
    }
  }
}

TEST_F(TwoStripes, ADeadHoldersDomainOnAFarStripeIsFreed) {
  move_stripe_away(700ms);
  const std::array bystanders{world.start_process().open().value(), world.start_process().open().value()};
  const Guard held = far.lock().value();
  const Domain domain = rival.find("far").value();
  process.kill();
  world.revoke(identity.seat, identity.life);
  EXPECT_TRUE(domain.lock(100s));
}

TEST_F(TwoStripes, SlowStripeKeepsTimedOutLock) {
  move_stripe_away(300ms);
  const Guard in_the_way = rival_locks(near).value();
  const auto all = lock_all(std::array{far, near}, 3s);
  ASSERT_THAT(all.error().what(), testing::HasSubstr("'near'"));
  EXPECT_TRUE(rival_locks(far));
}

TEST_F(TwoStripes, SlowStripeHangsTiedUnlock) {
  move_stripe_away(300ms);
  Guard leading = near.lock().value();
  // A call that fails after it has taken its locks leaves the unlock to ask about them.
  ASSERT_TRUE(truncate_all(std::array{Column(far).under(leading)}, std::array{Position{1} << 40})
                  .is(Errc::out_of_range));
  append_all(std::array{Column(farther).under(leading)}, bytes("tied")).value();
  auto unlock = process.async([&] { return leading.unlock(); });
  EXPECT_TRUE(rival_locks(near));
  server(1).pause_for(3s);  // An unlock that hangs then gives up.
  EXPECT_TRUE(unlock.get());
}

TEST_F(TwoStripes, UnlockAfterTiedCommitEndsLife) {
  Guard leading = near.lock().value();
  const std::array columns{Column(far).under(leading), Column(farther).under(leading)};
  append_all(columns, bytes("tied")).value();
  truncate_all(columns).value();
  server(1).pause_for(3s);
  EXPECT_TRUE(leading.unlock());
  world.run_for(4s);
  EXPECT_TRUE(keeps_its_life());
  EXPECT_FALSE(rival_locks(near)->dirty());
}

TEST_F(TwoStripes, PauseWithinLeaseCostsTheLock) {
  Guard guard = far.lock().value();
  for (Duration before{}; before < 1ms; before += 20us) {
    auto writer = process.async([&] { return guard.write_all(std::array{Write{0, bytes("cursor")}}); });
    world.run_for(before);
    process.pause_for(3s);
    ASSERT_TRUE(writer.get()) << before.count();
    world.run_for(3100ms);
  }
}

TEST_F(TwoStripes, LongWriteRevokedByShortPause) {
  move_stripe_away(30ms);
  Guard guard = far.lock().value();
  const std::vector data(96 << 20, std::byte{1});
  auto writer = process.async([&] { return guard.write(0, data); });
  world.run_for(2500ms);
  ASSERT_FALSE(writer.done());
  server(1).pause_for(1s);
  EXPECT_TRUE(writer.get(60s));
  EXPECT_TRUE(keeps_its_life());
  move_stripe_away(0ms);
  std::vector<std::byte> stored(data.size());
  guard.read(0, stored).value();
  EXPECT_TRUE(stored == data);
}

TEST_F(TwoStripes, SilentServerUnfencesDeposedHolder) {
  Guard leading = far.lock().value();
  append(leading, bytes("first")).value();
  server(1).pause_for(5s);
  ASSERT_EQ(Transaction().append(leading, bytes("in doubt")).commit().outcome, Outcome::unknown);
  ASSERT_FALSE(leading.held());
  world.run_for(5s);
  world.revoke(identity.seat, identity.life);
  world.run_for(1s);
  for (int round = 0; round < 3; ++round) EXPECT_TRUE(Column(near).append(bytes("late")).is(Errc::revoked));
  EXPECT_TRUE(leading.unlock().is(Errc::not_held));
  EXPECT_TRUE(Column(near).append(bytes("anew")));
}

TEST_F(TwoStripes, CutCommitUnfencesOtherHolders) {
  Guard leading = far.lock().value();
  append(leading, bytes("first")).value();
  server(1).pause_for(10s);
  auto helper = process.async([&] { return Transaction().append(leading, bytes("in doubt")).commit(); });
  ASSERT_EQ(helper.get(9s).outcome, Outcome::unknown);
  world.run_for(10s);
  world.revoke(identity.seat, identity.life);
  world.run_for(1s);
  ASSERT_TRUE(Column(near).append(bytes("hears of it")).is(Errc::revoked));
  EXPECT_TRUE(Column(near).append(bytes("late")).is(Errc::revoked));
  leading = {};
  EXPECT_TRUE(Column(near).append(bytes("as a follower")));
}

TEST_F(TwoStripes, LongWriteInOutageEndsLife) {
  Guard leading = near.lock().value();
  Guard guard = far.lock().value();
  const std::vector data(32 << 20, std::byte{1});
  guard.write(0, data).value();
  server(1).pause_for(15s);
  for (int round = 0; round < 3; ++round) EXPECT_TRUE(guard.write(0, data).is(Errc::unavailable));
  world.run_for(15s);
  EXPECT_TRUE(guard.dirty() && guard.check() && leading.check());
}

TEST_F(TwoStripes, AStandbyOnAnotherStripeThanTheFirstTakesOverInTime) {
  for (Duration held = 3s; held < 3100ms; held += 7ms) {
    Guard leading = rival_locks(far).value();
    auto standby = process.async([&] { return far.lock(60s) ? world.now() : Time::max(); });
    world.run_for(held);
    const Time released = world.now();
    leading.unlock().value();
    EXPECT_LT(standby.get(), released + 100ms);
  }
}

TEST_F(TwoStripes, TimedOutReadsCostTheLocks) {
  constexpr std::size_t kPiece = 64 << 10;
  Guard job = farther.lock().value();
  job.write(0, bytes("done")).value();
  server(1).pause_for(8s);
  // What peeks leave behind when they time out. The simulator's own would ask for less at once.
  detail::Fabric& fabric = detail::Access::holding(job)->fabric();
  const auto read_much = [&] {
    const detail::ScopedDeadline bounded(fabric, world.now());
    for (std::size_t piece = 0; piece < 300; ++piece)
      fabric.invalidate(world.layout().stripe_bytes() + piece * kPiece, kPiece);
    fabric.complete();
  };
  ASSERT_TRUE(detail::attempt(read_much).is(Errc::timeout));
  EXPECT_TRUE(job.write(0, bytes("more")).is(Errc::unavailable));
  world.run_for(8s);
  job.mark_clean();
  EXPECT_TRUE(job.unlock());
  EXPECT_TRUE(keeps_its_life());
  EXPECT_FALSE(rival_locks(farther)->dirty());
}

TEST_F(TwoStripes, AbandonedRevokeStrandsDomain) {
  const Guard leading = far.lock().value();
  sim::Process& revoker = world.start_process();
  const auto pool = revoker.pool();
  world.servers().wires().cut(revoker.number(), server(0).machine(), 1h);
  pool->revoke(identity.seat, {identity.life, detail::kNoSeat, detail::Cause::by_operator});
  world.run_for(10ms);
  revoker.kill();
  ASSERT_TRUE(keeps_its_life());
  EXPECT_TRUE(rival_locks(far));
}

TEST_F(TwoStripes, PeekWaitsForOtherStripe) {
  const DomainReader reader = seatless(world.start_process(), "farther");
  Guard guard = farther.lock().value();
  guard.write(0, bytes("x")).value();
  server(0).pause_for(5s);
  auto writer = process.async([&] {
    process.sleep_for(100ms);
    return guard.unlock();
  });
  const Time began = world.now();
  std::byte seen{};
  EXPECT_TRUE(reader.peek(std::array{Read{0, {&seen, 1}}}, 3s));
  EXPECT_LT(world.now() - began, 500ms);
  EXPECT_EQ(seen, std::byte{'x'});
  EXPECT_TRUE(writer.get());
}

TEST_F(TwoStripes, JoinTimesOutEarly) {
  sim::Process& joiner = world.start_process();
  joiner.at_mark("join.won_seat", [&] { server(0).pause_for(4s); });
  EXPECT_TRUE(joiner.open({.join_timeout = 30s}));
}

TEST_F(TwoStripes, AStalledDiskOrServerStillEndsAWaitAndTeachesNoPatience) {
  const auto gives_up_after = [&] {
    const Time began = world.now();
    EXPECT_TRUE(far.lock(10ms).is(Errc::timeout));
    const Duration took = world.now() - began;
    world.run_for(30s);
    EXPECT_TRUE(far.lock());
    return took;
  };
  for (int round = 0; round < 3; ++round) {
    server(1).stall_disk_for(20s);
    EXPECT_LT(gives_up_after(), 10ms + 250ms);
    server(1).pause_for(20s);
    EXPECT_LT(gives_up_after(), 250ms);
  }
}

TEST_F(TwoStripes, UnevenDiskRefusesFreeDomain) {
  for (int round = 0; round < 3; ++round) {
    EXPECT_TRUE(far.lock());
    server(1).stall_disk_for(600ms);
    EXPECT_TRUE(far.try_lock());
  }
  server(1).stall_disk_for(20s);
  const Time began = world.now();
  EXPECT_TRUE(far.try_lock().is(Errc::busy));
  EXPECT_LT(world.now() - began, 1300ms);
}

// A known issue. No one stall is long enough to end the wait.
TEST_F(TwoStripes, TwoStallsDoubleTheGrace) {
  const std::array domains{far, near, farther};
  const Guard in_the_way = rival_locks(farther).value();
  for (const Domain& domain : domains) {
    const detail::DomainIndex index = detail::Access::open(domain)->entry().index;
    process.before_write(world.layout().domain(index).claim(),
                         [this, index] { server(world.layout().stripe_of(index)).pause_for(90ms); });
  }
  const Time deadline = world.now();
  ASSERT_TRUE(lock_all(domains, deadline).is(Errc::timeout));
  expect_late(world.now() - deadline, 250ms, 350ms);
}

TEST_F(TwoStripes, LongReadIgnoresCtrlC) {
  const Column column(far);
  const std::vector row(1 << 20, std::byte{1});
  for (int count = 0; count < 16; ++count) column.append(row).value();
  move_stripe_away(50ms);
  std::stop_source stop;
  auto reader = process.async([&] {
    const StopScope scope(stop.get_token());
    return column.read({.max_bytes = 100 << 20}).is(Errc::cancelled);
  });
  world.run_for(1s);
  ASSERT_FALSE(reader.done());
  stop.request_stop();
  world.run_for(1s);
  EXPECT_TRUE(reader.done());
  EXPECT_TRUE(reader.get(60s));
  EXPECT_TRUE(column.read({.max_bytes = 100 << 20}, 100ms).is(Errc::timeout));
  world.run_for(1s);
  EXPECT_TRUE(column.read({.max_bytes = 1 << 20}, 0s));
}

TEST(SlowLink, SlowSpellDelaysLossNotice) {
  sim::World world({.servers = {{}}});
  world.format({.peers = 4, .domains = 8, .size = 16 << 20, .dead_after = 5s});
  sim::Process& process = world.start_process();
  Guard leading = process.open()->domain("leader", kPage)->lock().value();
  pollfd loss{leading.loss_descriptor().value(), POLLIN, 0};
  const auto warned = [&] { return poll(&loss, 1, 0) == 1; };
  for (Duration distance = 250ms; distance <= 2s; distance += 250ms) {
    world.servers().wires().set_distance(world.servers().server(0).machine(), distance);
    world.run_for(5s);
  }
  ASSERT_FALSE(warned());
  process.cut_off_for(60s);
  world.run_for(6s);
  EXPECT_TRUE(warned());
  world.run_for(20s);
  EXPECT_TRUE(warned());
}

// Every sync takes from half to one and a half times as long as the parameter says.
class SlowDisk : public testing::TestWithParam<std::chrono::milliseconds> {
 protected:
  SlowDisk() { world.format({.peers = 4, .domains = 8, .size = 16 << 20, .dead_after = 20s}); }

  static Result<Table> join(sim::Process& process) { return process.open({.join_timeout = 100s}); }

  sim::World world{{.servers = {{.sync_time = GetParam()}}}};
};

TEST_P(SlowDisk, SlowDiskShutsOutJoiners) { EXPECT_TRUE(join(world.start_process())); }

TEST_P(SlowDisk, SlowDiskRefusesTries) {
  const Domain domain = join(world.start_process())->domain("job", kPage).value();
  for (int round = 0; round < 10; ++round) EXPECT_TRUE(domain.try_lock());
}

TEST_P(SlowDisk, SlowDiskHidesDeadHolder) {
  sim::Process& holder = world.start_process(0);
  const Guard held = join(holder)->domain("job", kPage)->lock().value();
  const Domain domain = join(world.start_process(0))->find("job").value();
  holder.kill();
  EXPECT_TRUE(domain.lock(60s));
}

TEST_P(SlowDisk, ADeadHolderOnAnotherHostIsFreedWithinAFewLeases) {
  sim::Process& holder = world.start_process();
  const Guard held = join(holder)->domain("job", kPage)->lock().value();
  const Domain domain = join(world.start_process())->find("job").value();
  holder.kill();
  EXPECT_TRUE(domain.lock(80s));
}

INSTANTIATE_TEST_SUITE_P(, SlowDisk, testing::Values(260ms, 600ms, 2000ms));

}  // namespace
}  // namespace fablock::test
