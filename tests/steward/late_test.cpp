// Bugs in which stewards make a call or a reclaim late. Those that are open are expected failures.
#include "tests/steward/eager_sender.hpp"
#include "tests/steward/standing_by.hpp"
#include "tests/support/known.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;

// The servers start no stewards, so the leader serves the office of each stripe until it dies.
Duration time_a_leaders_reclaim(bool guarded, std::uint32_t stripes, Duration round_trip,
                                const std::function<Result<Guard>(sim::World&, const Domain&)>& take_over) {
  sim::World world({.servers = {{.round_trip = round_trip}}});
  world.format({.peers = 4, .domains = 16, .size = 256 << 20, .dead_after = 5s, .stripes = stripes});
  const Peer leader = join_as_sender(world.start_process());
  const Domain leadership = world.start_process().open()->domain("leader", kPage).value();
  const Guard guard = leader.table.find("leader")->lock().value();
  for (std::uint32_t row = 0; row < 3 * stripes; ++row) {
    const Column column = leader.column(std::to_string(row % stripes));
    (guarded ? column : column.independent()).submit(bytes("row")).value();
    flush(leader.table).value();
  }
  EXPECT_GE(append_counts(leader.table).offered, 2 * stripes);
  leader.process.kill();
  leader.process.revoke();
  const Time began = world.now();
  EXPECT_TRUE(take_over(world, leadership).value().dirty());
  const Duration took = world.now() - began;
  world.shut_down();
  return took;
}

TEST(LateSteward, GuardedRowsReclaimLateOnStripes) {
  const auto wait = [](sim::World&, const Domain& leadership) { return leadership.lock(10s); };
  ASSERT_LT(time_a_leaders_reclaim(/*guarded=*/false, 8, 2ms, wait), 250ms);
  EXPECT_LT(time_a_leaders_reclaim(/*guarded=*/true, 8, 2ms, wait), 250ms);
}

// Standing in for the dead steward takes some 30 round trips, and a crowded machine makes each of them long.
TEST(LateSteward, GuardedRowsReclaimLateOverSlowRoundTrips) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  const auto wait = [](sim::World&, const Domain& leadership) { return leadership.lock(10s); };
  ASSERT_LT(time_a_leaders_reclaim(/*guarded=*/false, 8, 4ms, wait), 250ms);
  // The time varies by a third with the moment at which the leader dies.
  Duration longest{};
  for (const Duration round_trip : {4ms, 5ms, 6ms})
    longest = std::max(longest, time_a_leaders_reclaim(/*guarded=*/true, 8, round_trip, wait));
  expect_late(longest, 250ms, 840ms);
}

// In so large a region, senders bear that steward's silence for 220 ms. A repairer must not.
TEST(LateSteward, ALargeRegionsPausedStewardDelaysNoReclaim) {
  StewardScene scene({.servers = {{.round_trip = 1ms}}},
                     {.peers = 128, .domains = 4, .size = 1 << 30, .dead_after = 5s});
  sim::Process& steward = scene.world.start_process();
  steward.spawn("steward", [&] { stand_by(steward, scene.map); });
  const Domain leadership = scene.owner.table.domain("leader", kPage).value();
  const Peer leader = join_as_sender(scene.world.start_process());
  const Guard guard = leader.table.find("leader")->lock().value();
  const Column column = leader.column("x");
  for (const Time until = scene.world.now() + 500ms; scene.world.now() < until;)
    column.append(bytes("row")).value();
  ASSERT_EQ(decode_term(scene.map, read_line(scene.world.memory(), scene.map.term())).rank,
            detail::Rank::beside_leader);

  steward.pause();
  column.submit(bytes("row")).value();
  scene.world.run_for(2ms);
  leader.process.kill();
  leader.process.revoke();
  const Time began = scene.world.now();
  EXPECT_TRUE(leadership.lock(10s).value().dirty());
  EXPECT_LT(scene.world.now() - began, 200ms);
  steward.kill();
}

// So the first call has to do it all.
TEST(LateSteward, BriefCallersNeverReclaimDeadLeader) {
  const auto try_once = [](sim::World& world, const Domain& leadership) {
    world.run_for(5ms);
    return leadership.try_lock();
  };
  EXPECT_LT(time_a_leaders_reclaim(/*guarded=*/true, 1, 100us, try_once), 250ms);
}

// Each program joins, waits for less than a steward has for its farewell, and leaves.
TEST(LateSteward, BriefLocksNeverReclaimDeadLeader) {
  sim::World world({.servers = {{}}});
  world.format({.peers = 4, .domains = 16, .size = 256 << 20, .dead_after = 5s});
  const Peer leader = join_as_sender(world.start_process());
  const Guard guard = leader.table.domain("leader", kPage)->lock().value();
  while (append_counts(leader.table).offered == 0) leader.column("x").submit(bytes("row"))->wait()->value();
  leader.process.kill();
  leader.process.revoke();
  world.run_for(250ms);
  EXPECT_TRUE(world.start_process().open()->find("leader")->lock(20ms));
  world.shut_down();
}

// Programs each join, make one call and leave. Gives the number that time out before one has the lock, up
// to 4.
int programs_that_miss_a_dead_leader(Duration timeout) {
  sim::World world({.servers = {{.round_trip = 1ms}}});
  world.format({.peers = 4, .domains = 16, .size = 256 << 20, .dead_after = 5s, .stripes = 8});
  const Peer leader = join_as_sender(world.start_process());
  const Guard guard = leader.table.domain("leader", kPage)->lock().value();
  for (int row = 0; row < 24; ++row)
    leader.column(std::to_string(row % 8)).submit(bytes("row"))->wait()->value();
  leader.process.kill();
  leader.process.revoke();
  world.run_for(250ms);
  const auto lock = [&](Duration limit) { return world.start_process().open()->find("leader")->lock(limit); };
  int missed = 0;
  while (missed < 4 && lock(timeout).is(Errc::timeout)) ++missed;
  EXPECT_TRUE(lock(250ms));
  world.shut_down();
  return missed;
}

// The program's own sweeper has the domain when the call begins, and for longer than the timeout.
TEST(LateSteward, BriefLocksStillMissDeadLeader) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  ASSERT_EQ(programs_that_miss_a_dead_leader(0ms), 0);
  EXPECT_EQ(programs_that_miss_a_dead_leader(4ms), 0);
}

TEST(LateSteward, PollingStandbyDelaysReclaimBySeconds) {
  for (const Duration timeout : {0ms, 5ms, 15ms}) {
    const auto poll = [&](sim::World& world, const Domain& leadership) {
      for (;; world.run_for(10us)) {
        if (Result<Guard> guard = leadership.lock(timeout); !guard.is(Errc::timeout)) return guard;
      }
    };
    EXPECT_LT(time_a_leaders_reclaim(/*guarded=*/true, 1, 1ms, poll), 250ms);
  }
}

void expect_appends_to_keep_their_turn(const sim::WorldOptions& options, bool guarded = false, int calls = 5,
                                       bool shared = false) {
  StewardScene scene(options, {.peers = 5, .domains = 4, .size = 256 << 20, .dead_after = 5s});
  scene.column("x");
  scene.start_steward();
  const Peer sender = join_as_sender(scene.world.start_process());
  const Column column = sender.column("x");
  std::optional<Guard> own;
  if (guarded) own.emplace(sender.table.domain("own", kPage)->lock().value());
  if (shared) column.append(bytes("first")).value();
  if (shared) scene.owner.column("x").append(bytes("other's")).value();
  for (int row = 0; row < 20; ++row) column.append(bytes("row")).value();
  int grants = 0;
  std::atomic<bool> locking = true;
  std::vector<sim::Task<void>> lockers;
  while (lockers.size() < 3) {
    sim::Process& process = scene.world.start_process();
    lockers.push_back(process.async([&] {
      for (const Domain domain = process.open()->find("x").value(); locking; ++grants) {
        const Guard guard = domain.lock().value();
        process.sleep_for(2ms);
      }
    }));
  }
  scene.world.run_until([&] { return grants > 10; });
  const auto grants_during_an_append = [&] {
    const int before = grants;
    column.append(bytes("row")).value();
    return grants - before;
  };
  for (int call = 0; call < calls; ++call) EXPECT_LE(grants_during_an_append(), 6) << "call " << call;
  locking = false;
  for (sim::Task<void>& locker : lockers) locker.get();
}

TEST(LateSteward, FirstAppendAfterAStewardLosesItsTurn) {
  expect_appends_to_keep_their_turn({.servers = {{}}});
  expect_appends_to_keep_their_turn({});
}

// Nobody could commit these rows, wherever their deadlines fall among the trips to the steward.
TEST(LateSteward, AppendBehindSubmitEndsUnknown) {
  StewardScene scene({.servers = {{.round_trip = 500us}}});
  const Domain held = scene.owner.column("x").domain();
  scene.start_steward();
  for (Duration timeout = 60ms; timeout < 80ms; timeout += 1ms) {
    const Peer sender = join_as_sender(scene.world.start_process());
    const Column column = sender.column("x");
    while (append_counts(sender.table).offered == 0) {
      column.append(bytes("row")).value();
      scene.world.run_for(200ms);
    }
    Guard guard = held.lock().value();
    truncate(guard).value();
    scene.world.run_for(2100ms);  // For so long the office may send a lent column's rows to the lock.
    const Submission first = column.submit(bytes("first")).value();
    EXPECT_EQ(column.append(bytes("second"), timeout).outcome, Outcome::not_committed);
    guard.unlock().value();
    EXPECT_TRUE(first.wait().value());
  }
}

TEST(LateSteward, GuardedAppendAfterAStewardLosesItsTurn) {
  expect_appends_to_keep_their_turn({.servers = {{}}}, /*guarded=*/true);
}

TEST(LateSteward, GuardedAppendToASharedColumnLosesItsTurn) {
  expect_appends_to_keep_their_turn({.servers = {{}}}, /*guarded=*/true, /*calls=*/1, /*shared=*/true);
}

TEST(LateSteward, UnrelatedGuardKeepsRowsFromSteward) {
  constexpr int kColumns = 256;
  StewardScene scene({.servers = {{.round_trip = 10ms}}},
                     {.peers = 4, .domains = kColumns + 1, .size = 256 << 20, .dead_after = 5s});
  scene.start_steward();
  sim::Process& process = scene.world.start_process();
  const Peer sender = join_as_sender(process), second = join_as_sender(process);
  std::vector<std::string> names;
  while (names.size() < kColumns) names.push_back(std::to_string(names.size()));
  const std::vector<Domain> domains = sender.table.domains(names, kPage).value();
  const auto time_rows_under_a_guard_of = [&](const Peer& holder) {
    const Guard guard = holder.table.domain("unrelated", kPage)->lock().value();
    const Time began = scene.world.now();
    for (const Domain& domain : domains) Column(domain).submit(bytes("row")).value();
    flush(sender.table).value();
    return scene.world.now() - began;
  };
  time_rows_under_a_guard_of(sender);  // The steward has to take the columns first.
  const Duration usual = time_rows_under_a_guard_of(sender);
  ASSERT_EQ(append_counts(sender.table).offered, 2U * kColumns);
  time_rows_under_a_guard_of(second);  // That life has to declare such rows first.
  EXPECT_LT(time_rows_under_a_guard_of(second), 2 * usual);
  EXPECT_EQ(append_counts(sender.table).offered, 4U * kColumns);
}

// The steward beats and does not let go, and then the server falls silent. Each alone keeps the call within
// the 250 ms that a silent server may add to its deadline.
TEST(LateSteward, LockBehindAStewardAndASilentServerIsLateTwice) {
  StewardScene scene({.servers = {{.round_trip = 6ms}}});
  const detail::DomainEntry x = scene.column("x");
  const Domain domain = scene.owner.table.find("x").value();
  TestSteward& steward = scene.start_steward();
  scene.verdict_of(scene.add_sender().send(x, {"row"}));
  scene.world.on_mark([&](sim::Process& process, std::string_view branch, std::uint64_t) {
    if (&process == &steward.process && branch.starts_with("office."))
      process.platform().sleep_until(scene.world.now() + 10s);
  });
  const Time began = scene.world.now();
  scene.world.at(began + 190ms, [&] { scene.world.servers().server(0).pause_for(2s); });
  EXPECT_TRUE(domain.lock(1ms).is(Errc::timeout));
  expect_late(scene.world.now() - began, 270ms, 600ms);
  scene.world.shut_down();
}

Duration time_a_close_in_silence(bool used_a_steward) {
  StewardScene scene({.servers = {{}}}, {.peers = 4, .domains = 4, .size = 2 << 20, .dead_after = 20s});
  scene.column("x");
  scene.start_steward();
  std::optional<Peer> sender = join_as_sender(scene.world.start_process());
  if (used_a_steward) sender->column("x").submit(bytes("row")).value();
  flush(sender->table).value();
  EXPECT_EQ(append_counts(sender->table).offered != 0, used_a_steward);
  scene.world.servers().server(0).pause_for(15s);
  const Time began = scene.world.now();
  sender.reset();
  return scene.world.now() - began;
}

TEST(LateSteward, SendersCloseOutwaitsSilentServer) {
  ASSERT_LT(time_a_close_in_silence(/*used_a_steward=*/false), 2250ms);
  EXPECT_LT(time_a_close_in_silence(/*used_a_steward=*/true), 2250ms);
}

// It has no row left to wait for.
TEST(LateSteward, CloseOfAServingSenderOutwaitsSilentServer) {
  StewardScene scene({.servers = {{}}}, {.peers = 4, .domains = 4, .size = 2 << 20, .dead_after = 20s});
  std::optional<Peer> sender = join_as_sender(scene.world.start_process());
  while (append_counts(sender->table).served == 0) sender->column("x").submit(bytes("row"))->wait()->value();
  scene.world.servers().server(0).pause_for(15s);
  const Time began = scene.world.now();
  sender.reset();
  expect_late(scene.world.now() - began, 2250ms, 6s);
}

// The steward commits the row while its sender is paused. The sender is revoked, and then the disk fills.
bool has_its_receipt(bool disk_fills) {
  StewardScene scene({.servers = {{}}});
  scene.column("x");
  sim::Process& steward = scene.start_steward().process;
  const Peer sender = join_as_sender(scene.world.start_process());
  const Column column = sender.column("x");
  column.append(bytes("first")).value();
  steward.before_write(scene.map.journal(), [&] { sender.process.pause(); });
  auto receipt = sender.process.async([&] { return column.submit(bytes("row"))->wait(10s); });
  scene.world.run_for(100ms);
  EXPECT_TRUE(sender.process.paused());
  EXPECT_THAT(scene.rows("x"), testing::ElementsAre("first", "row"));
  sender.process.revoke();
  scene.world.run_for(1s);
  if (disk_fills) {
    scene.world.servers().server(0).disk().set_capacity(0);
    const Domain domain = scene.owner.table.find("x").value();
    for (int turn = 0; turn < 10'000 && domain.lock(1s); ++turn) continue;
  }
  sender.process.resume();
  const auto outcome = receipt.get(60s);
  EXPECT_TRUE(outcome.is(Errc::timeout) || outcome.value());
  return !outcome.is(Errc::timeout);
}

TEST(LateSteward, FullDiskWithholdsReceiptsOfCommittedRows) {
  ASSERT_TRUE(has_its_receipt(/*disk_fills=*/false));
  EXPECT_TRUE(has_its_receipt(/*disk_fills=*/true));
}

TEST(LateSteward, ZeroedFlagOfRunningPeerStopsOffice) {
  StewardScene scene({.servers = {{}}});
  scene.column("x");
  TestSteward& steward = scene.start_steward();
  const Table bystander = scene.world.start_process().open().value();
  Guard held = bystander.domain("own", kPage)->lock().value();
  const Column column = join_as_sender(scene.world.start_process()).column("x");
  column.append(bytes("first")).value();
  scene.overwrite(scene.map.flag(bystander.identity().seat), detail::kLineBytes);
  scene.crash(steward);
  EXPECT_TRUE(column.submit(bytes("second"))->wait(3s).value());
  EXPECT_THAT(scene.rows("x"), testing::ElementsAre("first", "second"));
  EXPECT_TRUE(held.unlock());
}

// The flag is a raised one, of a peer that stood in before it had heard that the office has a seat.
TEST(LateSteward, ZeroedFlagOfAStandInGivesNoSecondHolder) {
  StewardScene scene;
  const auto tenure = detail::Access::peer(scene.owner.table).tenure(detail::kNever);
  Result<> late_write;
  detail::Term::stand_in(tenure->locks.candidate(), scene.map, [&](detail::Term& term) {
    scene.overwrite(scene.map.flag(term.holder().seat), detail::kLineBytes);
    scene.start_steward();
    late_write = detail::attempt([&] { term.close(); });
  });
  EXPECT_TRUE(late_write.is(Errc::revoked));
  EXPECT_TRUE(scene.owner.column("x").append(bytes("row")));
  EXPECT_EQ(scene.owner.table.identity().life, tenure->member->life);
}

// The stand-in has a long lease, and a lock of its own that it must not lose.
TEST(LateSteward, PausedStandInStopsOtherColumnsWhereOfficesHaveNoSeats) {
  at_every_step([](std::uint64_t step) {
    FormatOptions format = StewardScene::small_table();
    format.backend = Backend::direct;
    StewardScene scene({.office_seats = false}, format);
    const Peer steward = join_as_sender(scene.world.start_process());
    for (const std::string_view name : {"x", "y"}) {
      const detail::DomainEntry column = scene.column(name);
      while (!scene.record(column).delegated()) steward.column(name).submit(bytes("row"))->wait()->value();
    }
    sim::Process& process = scene.world.start_process();
    const Table table = process.open({.lease = 30s}).value();
    Guard own = table.domain("own", kPage)->lock().value();
    const Domain x = table.find("x").value();
    steward.process.kill();
    steward.process.revoke();
    scene.world.run_for(100ms);

    bool in_time = true;
    process.at_step(step, [&] {
      if (in_time) process.pause();
    });
    auto locked = process.async([&] { return x.lock()->unlock(); });
    EXPECT_TRUE(scene.world.run_until([&] { return locked.done() || process.paused(); }));
    in_time = !locked.done();
    EXPECT_TRUE(scene.owner.table.find("y")->lock(250ms));
    process.resume();
    EXPECT_TRUE(locked.get());
    EXPECT_TRUE(own.unlock());
    return in_time;
  });
}

// Each sender submits a row every 20 ms, but for a few that append without a pause. The column is held once,
// and rows are timed seconds later.
void expect_recovery_from_one_lock(std::uint32_t appenders) {
  constexpr std::uint32_t kSenders = 80;
  StewardScene scene({.servers = {{.round_trip = 500us, .sync_time = 2ms}}},
                     {.peers = kSenders + 1, .domains = 4, .size = 1 << 30, .dead_after = 20s});
  scene.column("busy", 16 << 20);
  scene.start_steward();
  Duration longest{};
  bool sending = true;
  const auto send = [&](sim::Process& process) {
    const Column column(join_as_sender(process).table.find("busy").value());
    if (appenders != 0) {
      --appenders;
      while (sending) column.append(bytes("row")).value();
    }
    std::deque<std::pair<Time, Submission>> sent;
    while (sending) {
      while (!sent.empty() && sent.front().second.done()) sent.pop_front();
      sent.emplace_back(scene.world.now(), column.submit(bytes("row")).value());
      longest = std::max(longest, scene.world.now() - sent.front().first);
      process.sleep_for(20ms);
    }
  };
  const auto longest_wait_after = [&](Duration settling) {
    scene.world.run_for(settling);
    longest = {};
    scene.world.run_for(500ms);
    return longest;
  };
  std::vector<sim::Task<void>> senders;
  while (senders.size() < kSenders) {
    sim::Process& process = scene.world.start_process();
    senders.push_back(process.async([&] { send(process); }));
    scene.world.run_for(5ms);
  }
  EXPECT_LT(longest_wait_after(500ms), 250ms);
  Guard guard = scene.owner.table.find("busy")->lock().value();
  scene.world.run_for(1s);
  guard.unlock().value();
  EXPECT_LT(longest_wait_after(3s), 250ms);
  sending = false;
  for (sim::Task<void>& sender : senders) sender.get(60s);
}

TEST(LateSteward, OneLockLeavesColumnInAQueue) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  expect_recovery_from_one_lock(/*appenders=*/0);
  expect_recovery_from_one_lock(/*appenders=*/8);
}

// Eight peers append without a pause. The column is held once.
void expect_the_steward_to_return(bool guarded, std::size_t row_bytes, const OpenOptions& options = {}) {
  StewardScene scene({.servers = {{.round_trip = 500us, .sync_time = 2ms}}},
                     {.peers = 9, .domains = 16, .size = 1 << 30, .dead_after = 20s});
  const detail::DomainEntry busy = scene.column("busy", 256 << 20);
  scene.start_steward();
  const std::string row(row_bytes, 'r');
  bool sending = true;
  std::vector<sim::Task<void>> senders;
  while (senders.size() < 8) {
    sim::Process& process = scene.world.start_process();
    senders.push_back(process.async([&, job = std::to_string(senders.size())] {
      const Table table = join_as_sender(process, options).table;
      const Column column(table.find("busy").value());
      std::optional<Guard> guard;
      if (guarded) guard.emplace(table.domain(job, kPage)->lock().value());
      while (sending) column.append(bytes(row)).value();
    }));
    scene.world.run_for(30ms);
  }
  scene.world.run_for(200ms);
  Guard guard = scene.owner.table.find("busy")->lock().value();
  scene.world.run_for(500ms);
  guard.unlock().value();
  const Time limit = scene.world.now() + 1s;
  while (!scene.record(busy).delegated() && scene.world.now() < limit) scene.world.run_for(10ms);
  EXPECT_TRUE(scene.record(busy).delegated());
  sending = false;
  for (sim::Task<void>& sender : senders) sender.get(60s);
}

TEST(LateSteward, GuardedAppendersKeepStewardOut) { expect_the_steward_to_return(/*guarded=*/true, 3); }

TEST(LateSteward, AppendersOfLargeRowsKeepStewardOut) {
  expect_the_steward_to_return(/*guarded=*/false, 40'000);
}

TEST(LateSteward, AppendersWithLongLeasesKeepStewardOut) {
  expect_the_steward_to_return(/*guarded=*/false, 3, {.lease = 30s});
}

}  // namespace
}  // namespace fablock::test
