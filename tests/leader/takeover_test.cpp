// No change of a deposed leader lands once the next one has the lock, whichever way it goes.
#include <gtest/gtest-spi.h>

#include "submit/submitter.hpp"
#include "table/guards_change.hpp"
#include "tests/leader/two_stripes.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using Write = std::function<Receipt(const Column&, const Column&)>;

std::array<Write, 4> every_way() {
  return {[](const Column& one, const Column&) { return one.append(bytes("old")); },
          [](const Column& one, const Column&) { return one.submit(bytes("old"))->wait().value(); },
          [](const Column& one, const Column& two) {
            return append_all(std::array{one, two}, bytes("old"));
          },
          [](const Column& one, const Column& two) {
            return submit_all(std::array{one, two}, std::array{bytes("old"), bytes("old")})->wait().value();
          }};
}

TEST(Takeovers, SecondTablesRowLandsAfterTakeover) {
  for (const Write& write : every_way()) {
    at_every_step([&](std::uint64_t step) {
      Scene scene(1, {.peers = 4, .domains = 8, .size = 8 << 20, .dead_after = 10s});
      Peer &ann = scene.join(), &bob = scene.join();
      const Peer second{ann.process, ann.process.open().value()};
      const Identity first_life = ann.table.identity(), second_life = second.table.identity();
      const Column plans = second.column("plans"), notes = second.column("notes");
      const Guard leading = ann.table.domain("leader", kPage)->lock().value();
      bool in_time = true;
      ann.process.at_step(step, [&] {
        if (in_time) ann.process.pause();
      });
      auto old = ann.process.async([&] { return write(plans, notes); });
      EXPECT_TRUE(scene.world.run_until([&] { return old.done() || ann.process.paused(); }));
      in_time = !old.done();
      scene.world.revoke(first_life.seat, first_life.life);
      const Guard next = bob.table.find("leader")->lock().value();
      const Texts first_read = rows_unlocked(bob.column("plans"));
      ann.process.resume();
      EXPECT_NE(old.get().outcome, first_read.empty() ? Outcome::committed : Outcome::not_committed);
      EXPECT_EQ(rows_locked(bob.column("plans")), first_read);
      EXPECT_TRUE(notes.independent().append(bytes("unrelated")));
      EXPECT_EQ(second.table.identity().life, second_life.life);
      return in_time;
    });
  }
}

// An open bug: the column is locked in the guard's life, so only that life's lease frees it.
TEST(Takeovers, PausedWriterKeepsColumnForLeadersLease) {
  Scene scene;
  Peer &ann = scene.join(), &bob = scene.join();
  const Column mine = ann.column("plans"), theirs = bob.column("plans");
  const Guard leading = ann.process.open({.lease = 30s})->domain("leader", kPage)->lock().value();
  ann.process.before_write(scene.entry("plans").extent.address, [&] { ann.process.pause(); });
  auto appended = ann.process.async([&] { return mine.append(bytes(pattern(kPage - 64))); });
  ASSERT_TRUE(scene.world.run_until([&] { return ann.process.paused(); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(theirs.append(bytes("row"), 2s).is(Errc::timeout)), "theirs");
  ann.process.resume();
  EXPECT_TRUE(appended.get());
}

// The guard is on stripe 0, and the columns on stripe 1.
class FailedUnlock : public TwoStripes {
 protected:
  // The next leader reads as soon as it has the lock.
  void expect_nothing_to_land_late(const std::function<Receipt()>& lead) {
    const Column theirs(rival.find("far").value());
    const Domain office = rival.find("near").value();
    auto first_read = world.start_process().async([&] {
      const Guard next = office.lock().value();
      const auto index = detail::Access::open(far)->entry().index;
      return tail_of(detail::read_record(world.memory(), world.layout(), index).cargo);
    });
    const Receipt receipt = lead();
    const Position seen = first_read.get(30s);
    EXPECT_EQ(theirs.bounds()->tail, seen);
    EXPECT_EQ(rows_locked(theirs).back() == "old", bool(receipt));
  }

  void unlock_beside_a_guards_row(const Domain& column) {
    Guard guard = near.lock().value();
    Guard held = column.lock().value();
    append(held, bytes("work")).value();
    expect_nothing_to_land_late([&] {
      server(1).pause_for(5s);
      auto row = process.async([&] { return append(held, bytes("old")); });
      world.run_for(50ms);
      EXPECT_TRUE(guard.unlock().is(Errc::unavailable));
      Receipt receipt = row.get(30s);
      std::ignore = held.unlock();
      return receipt;
    });
  }

  const Column plans{far};
};

TEST_F(FailedUnlock, RowOutlivesFailedUnlock) {
  detail::Submitter::of(detail::Access::peer(table)).offices.use_for_every_row();
  Guard guard = near.lock().value();
  while (append_counts(table).offered == 0) plans.submit(bytes("work"))->wait()->value();
  expect_nothing_to_land_late([&] {
    server(0).pause_for(3s);
    server(1).pause_for(5s);
    const Submission row = plans.submit(bytes("old")).value();
    world.run_for(50ms);
    EXPECT_TRUE(guard.unlock().is(Errc::unavailable));
    return row.wait().value();
  });
}

TEST_F(FailedUnlock, GuardsRowOutlivesFailedUnlock) { unlock_beside_a_guards_row(far); }

TEST_F(FailedUnlock, SecondTablesGuardRowOutlivesUnlock) {
  unlock_beside_a_guards_row(process.open()->find("far").value());
}

TEST_F(FailedUnlock, RemovalOutlivesFailedUnlock) {
  Guard guard = near.lock().value();
  bool is_on_its_way = false;
  process.before_write(world.layout().domain(detail::kCatalogueIndex).record(), [&] {
    server(1).pause_for(1s);
    is_on_its_way = true;
  });
  auto removed = process.async([&] { return table.remove("far"); });
  ASSERT_TRUE(world.run_until([&] { return is_on_its_way; }));
  const auto began = world.now();
  guard.unlock().value();
  EXPECT_GT(world.now() - began, 900ms);
  EXPECT_TRUE(rival.find("far").is(Errc::not_found));
  EXPECT_TRUE(removed.get());
}

TEST_F(FailedUnlock, UnlockWaitsForSecondTablesFinishedCalls) {
  Guard guard = near.lock().value();
  const Table second = process.open().value();
  Guard own = second.domain("own", kPage)->lock().value();
  truncate_all(std::array{Column(second.find("far").value())}).value();
  own.unlock().value();
  server(1).pause_for(10s);
  EXPECT_TRUE(guard.unlock());
}

TEST_F(FailedUnlock, StopCancelsHoldersLastWrite) {
  Guard writing = near.lock().value(), other = far.lock().value();
  server(1).pause_for(200ms);
  auto unlocked = process.async([&] { return other.unlock(); });
  world.run_for(10ms);
  std::stop_source stop;
  stop.request_stop();
  const StopScope scope(stop.get_token());
  EXPECT_TRUE(writing.write(0, bytes("last")));
  EXPECT_FALSE(writing.dirty());
  EXPECT_TRUE(unlocked.get());
}

// The change stands still until the unlock has returned, as under a signal's handler that joins a worker.
TEST_F(FailedUnlock, HandlersUnlockWaitsForOwnChange) {
  Guard guard = near.lock().value(), held = far.lock().value();
  Guard third = table.domain("third", kPage)->lock().value();
  detail::GuardsChange change = detail::GuardsChange::of(held).value();
  auto unlocked = process.async([&] { return guard.unlock(); });
  world.run_for(1ms);
  EXPECT_TRUE(third.write(0, bytes("beside")));
  EXPECT_TRUE(unlocked.get(10s));
  EXPECT_TRUE(rival.find("near")->try_lock().is(Errc::busy));
  change.end();
  EXPECT_FALSE(rival_locks(near)->dirty());
}

// An open bug: nothing tells that the two guards are unrelated.
TEST_F(FailedUnlock, GuardsAppendSpreadsOutageToHealthyStripe) {
  Guard guard = near.lock().value(), held = far.lock().value();
  append(held, bytes("work")).value();
  server(1).pause_for(8s);
  auto row = process.async([&] { return append(held, bytes("row")); });
  world.run_for(50ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(guard.unlock().is(Errc::unavailable)), "unlock");
  std::ignore = row.get(30s);
}

TEST_F(FailedUnlock, UnlockForgetsAppendThatTimesOutMeanwhile) {
  Guard guard = near.lock().value();
  plans.append(bytes(std::string(48, 'w'))).value();  // Its frame fills the first line.
  expect_nothing_to_land_late([&] {
    bool is_on_its_way = false;
    process.before_write(detail::Access::open(far)->entry().extent.address + 64, [&] {
      server(1).pause_for(8s);
      is_on_its_way = true;
    });
    auto row = process.async([&] { return plans.append(bytes("old"), 3s); });
    EXPECT_TRUE(world.run_until([&] { return is_on_its_way; }));
    world.run_for(50ms);
    EXPECT_TRUE(guard.unlock().is(Errc::unavailable));
    const Receipt receipt = row.get(30s);
    EXPECT_EQ(receipt.outcome, Outcome::unknown);
    return Receipt{.outcome = settle(table, receipt.token).value()};
  });
}

TEST_F(FailedUnlock, StopGivesTimeoutBesideAnUnlock) {
  const Column notes(near);
  Guard guard = far.lock().value();
  server(1).pause_for(3s);
  auto unlocked = process.async([&] { return guard.unlock(); });
  world.run_for(100ms);
  std::stop_source stop;
  auto row = process.async([&] {
    const StopScope scope(stop.get_token());
    return append_all(std::array{notes}, bytes("row"), 30s);
  });
  world.run_for(300ms);
  stop.request_stop();
  EXPECT_TRUE(row.get().is(Errc::cancelled));
  EXPECT_TRUE(unlocked.get().is(Errc::unavailable));
}

// Each unlock waits for the other thread's change.
TEST_F(FailedUnlock, TwoThreadsThatCommitAndUnlockBothEnd) {
  const auto work = [&](const Domain& domain) {
    return process.async([&] {
      for (int turn = 0; turn < 50; ++turn) {
        Guard guard = domain.lock().value();
        Draft(guard, bytes("row")).commit_and_unlock().value();
      }
    });
  };
  auto one = work(near), other = work(far);
  one.get(30s);
  other.get(30s);
  EXPECT_EQ(rows_locked(plans).size(), 50U);
}

TEST_F(FailedUnlock, UnlockKeepsLockBesideSilentStripe) {
  detail::Submitter::of(detail::Access::peer(table)).offices.use_for_every_row();
  const Domain part = table.domain("part", kPage).value();
  const Guard leading = near.lock().value();
  while (append_counts(table).offered == 0) plans.submit(bytes("work"))->wait()->value();
  server(1).pause_for(5s);
  const Submission row = plans.submit(bytes("older")).value();
  world.run_for(50ms);
  EXPECT_TRUE(part.lock()->unlock());
  EXPECT_FALSE(row.done());
  EXPECT_TRUE(row.wait().value());
}

// Here the guard is on stripe 1, since a visit needs stripe 0.
TEST_F(FailedUnlock, NoQueuedRowSetsOutMeanwhile) {
  const Column notes(near);
  notes.append(bytes("work")).value();
  Guard blocker = rival_locks(near).value();
  Guard guard = far.lock().value();
  const Submission row = notes.submit(bytes("old")).value();
  world.run_for(100ms);
  server(1).pause_for(3s);
  auto unlocked = process.async([&] { return guard.unlock(); });
  world.run_for(100ms);
  blocker.unlock().value();
  EXPECT_TRUE(unlocked.get().is(Errc::unavailable));
  EXPECT_TRUE(row.wait()->is(Errc::revoked));
  EXPECT_THAT(rows_unlocked(notes), ElementsAre("work"));
}

TEST_F(TwoStripes, WriteHangsBesideSecondGuard) {
  Guard guard = near.lock().value();
  const Guard other = process.open()->find("far")->lock().value();
  server(0).pause_for(15s);
  const auto began = world.now();
  EXPECT_TRUE(guard.write(0, bytes("state")).is(Errc::unavailable));
  EXPECT_LT(world.now() - began, 3s);
}

// A thread that runs `first`, and then the steps that the test gives it.
class Helper {
 public:
  explicit Helper(
      Peer& peer, const std::function<void()>& first = [] {})
      : peer_(peer), column_(peer.column("plans")), task_(peer.process.async([this, first] {
          for (first(); !ending_; peer_.process.sleep_for(1ms)) {
            if (step_) receipt_ = std::exchange(step_, nullptr)(column_);
          }
        })) {
    peer.process.sleep_for(5ms);
  }
  ~Helper() {
    ending_ = true;
    peer_.process.sleep_for(5ms);
  }

  Receipt run(std::function<Receipt(const Column&)> step) {
    step_ = std::move(step);
    while (!receipt_) peer_.process.sleep_for(1ms);
    return *std::exchange(receipt_, std::nullopt);
  }
  Receipt append() {
    return run([](const Column& column) { return column.append(bytes("row")); });
  }

 private:
  Peer& peer_;
  const Column column_;
  bool ending_ = false;
  std::function<Receipt(const Column&)> step_;
  std::optional<Receipt> receipt_;
  sim::Task<void> task_;
};

class Strays : public testing::Test {
 protected:
  Guard lock(std::string_view name) { return ann.table.domain(name, kPage)->lock().value(); }
  void lose(Guard guard) {
    scene.revoke(ann);
    EXPECT_TRUE(guard.unlock().is(Errc::revoked));
    scene.world.run_for(100ms);
  }

  Scene scene;
  Peer& ann = scene.join();
};

TEST_F(Strays, ThreadAppendsAfterItsLeaderIsDeposed) {
  Helper idle(ann);
  Guard leading = lock("leader");
  Helper started(ann);
  EXPECT_TRUE(started.append());
  lose(std::move(leading));
  for (Helper* stray : {&idle, &started}) {
    EXPECT_THAT(stray->append().error.value().what(), HasSubstr("'leader'"));
    EXPECT_TRUE(stray->run([](const Column& plans) { return *plans.submit(bytes("row"))->wait(); })
                    .is(Errc::revoked));
    EXPECT_TRUE(stray
                    ->run([](const Column& plans) {
                      Guard own = plans.domain().lock().value();
                      return append(own, bytes("row"));
                    })
                    .is(Errc::revoked));
    EXPECT_TRUE(stray->run([](const Column& plans) { return plans.independent().append(bytes("row")); }));
  }
}

TEST_F(Strays, ThreadsWithWorkOfTheirOwnAndLaterOnesGoOn) {
  Helper writer(ann, [&] { ann.column("plans").append(bytes("row")).value(); });
  Guard leading = lock("leader");
  Helper locker(ann, [&] { lock("other"); });
  lose(std::move(leading));
  Helper later(ann);
  for (Helper* free : {&writer, &locker, &later}) EXPECT_TRUE(free->append());
  EXPECT_TRUE(ann.column("plans").append(bytes("the loser's own")));
}

TEST_F(Strays, CallbacksDropFreesLeadersOwnThread) {
  Guard leading;
  Helper leader(ann, [&] { leading = lock("leader"); });
  lose(std::move(leading));
  for (int again = 0; again < 3; ++again) EXPECT_TRUE(leader.append().is(Errc::revoked));
  EXPECT_TRUE(leader.run([](const Column& plans) { return plans.independent().append(bytes("deposed")); }));
  EXPECT_TRUE(leader.run([&](const Column& plans) { return lock("next"), plans.append(bytes("new")); }));
}

// A leader's thread, whose guard a watcher of its loss has unlocked.
class WatchedLeader : public Strays {
 protected:
  WatchedLeader() {
    leading.loss_descriptor().value();
    scene.revoke(ann);
  }
  void drop() {
    EXPECT_TRUE(leading.unlock().is(Errc::revoked));
    scene.world.run_for(100ms);
  }
  Receipt append_under(std::string_view name) {
    return leader.run([&](const Column& plans) {
      const Result<Guard> guard = ann.table.domain(name, kPage)->lock();
      return guard ? plans.append(bytes("row")) : Receipt{.error = guard.error()};
    });
  }

  Guard leading;
  Helper helper{ann};
  Helper leader{ann, [&] { leading = lock("leader"); }};
};

TEST_F(WatchedLeader, CallbacksDropLetsLeaderLockUntold) {
  drop();
  EXPECT_TRUE(append_under("ledger").is(Errc::revoked));
  EXPECT_TRUE(helper.append().is(Errc::revoked));
  EXPECT_TRUE(append_under("ledger"));
}

TEST_F(WatchedLeader, RowThatNobodyWaitsForTellsItNothing) {
  drop();
  EXPECT_TRUE(leader.run([](const Column& plans) {
    return Receipt{.outcome = plans.submit(bytes("row")) ? Outcome::committed : Outcome::not_committed};
  }));
  EXPECT_TRUE(append_under("ledger").is(Errc::revoked));
}

TEST_F(WatchedLeader, WinsItsDomainAgainAtOnce) {
  drop();
  EXPECT_TRUE(append_under("leader"));
  EXPECT_TRUE(append_under("next"));
}

TEST_F(WatchedLeader, GoesOnAfterARefusedChange) {
  drop();
  EXPECT_TRUE(leader.append().is(Errc::revoked));
  EXPECT_TRUE(append_under("next"));
}

TEST_F(WatchedLeader, GoesOnAfterARefusedSubmission) {
  drop();
  EXPECT_TRUE(
      leader.run([](const Column& plans) { return *plans.submit(bytes("row"))->wait(); }).is(Errc::revoked));
  EXPECT_TRUE(append_under("next"));
}

TEST_F(WatchedLeader, GoesOnAfterAFailedFlush) {
  drop();
  const auto submit_and_flush = [&](const Column& plans) {
    plans.submit(bytes("row")).value();
    return Receipt{.error = flush(ann.table).error()};
  };
  EXPECT_TRUE(leader.run(submit_and_flush).is(Errc::revoked));
  EXPECT_TRUE(append_under("next"));
}

TEST_F(WatchedLeader, GoesOnAfterItsOwnUnlock) {
  drop();
  EXPECT_TRUE(leader.run([&](const Column&) { return Receipt{.error = leading.unlock().error()}; })
                  .is(Errc::not_held));
  EXPECT_TRUE(append_under("next"));
}

TEST_F(WatchedLeader, GoesOnIfItHeardFirst) {
  EXPECT_TRUE(
      leader.run([&](const Column&) { return Receipt{.error = leading.check().error()}; }).is(Errc::revoked));
  drop();
  EXPECT_TRUE(append_under("next"));
}

TEST_F(Strays, EndedWorkersLossRefusesThreadsForGood) {
  Helper pool(ann);
  ann.process.async([&] { lose(lock("first")); }).get();
  EXPECT_FALSE(pool.append());
  ann.process.async([&] { lock("second"); }).get();
  EXPECT_TRUE(pool.append());
}

TEST_F(Strays, ClosedTableFreesLeadersThread) {
  sim::Process& process = scene.world.start_process();
  Guard leading = process.open()->domain("leader", kPage)->lock().value();
  auto step = process.async([&] {
    process.sleep_for(3s);
    return Column(process.open()->domain("plans", kPage).value()).append(bytes("old"));
  });
  process.revoke();
  scene.world.run_for(100ms);
  EXPECT_FALSE(leading.unlock());  // Its table closes with it.
  EXPECT_TRUE(step.get().is(Errc::revoked));
}

TEST_F(Strays, AreFreedWhenTheLoserGoesOnOrItsDomainIsWonAgain) {
  Helper helper(ann);
  lose(lock("leader"));
  ann.process.async([&] { lock("other"); }).get();
  EXPECT_FALSE(helper.append());
  lock("next");
  EXPECT_TRUE(helper.append());

  Helper second(ann);
  lose(lock("leader"));
  ann.process.async([&] { lock("leader"); }).get();
  EXPECT_TRUE(second.append());
}

}  // namespace
}  // namespace fablock::test
