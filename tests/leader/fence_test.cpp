// The process is the owner: whose changes a guard fences, in the simulator.
#include <set>

#include "fablock/dataset.hpp"
#include "fablock/raw.hpp"
#include "sim/net/servers.hpp"
#include "table/open_domain.hpp"
#include "tests/submit/table_of_four.hpp"
#include "tests/support/every_step.hpp"

namespace fablock::test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class Fences : public testing::Test {
 protected:
  static Guard lead(const Table& table, std::string_view name = "leader") {
    for (;;) {
      const Result<Domain> office = table.domain(name, kPage);
      if (Result<Guard> guard = office ? office->lock() : office.error(); !guard.is(Errc::revoked))
        return *std::move(guard);
    }
  }

  void revoke(const Table& table) {
    const Identity life = table.identity();
    scene.world.revoke(life.seat, life.life);
    while (scene.world.revoked_through(life.seat) < life.life) scene.world.run_for(10us);
  }

  // Returns once the peer has a new life, and another thread has been told.
  void depose() {
    revoke(ann.table);
    scene.world.run_for(100ms);
    elsewhere([&] { return lead(ann.table, "plans").unlock(); }).value();
  }

  template <class Body>
  std::invoke_result_t<Body> elsewhere(Body&& body) {
    return ann.process.async(body).get();
  }

  // Every way to change a column gives the same answer.
  static bool is_fenced(const Column& column, const Column& other) {
    const std::array both{column, other};
    const std::array rows{bytes("row"), bytes("row")};
    const std::array receipts{column.submit(rows[0])->wait().value(), column.append(rows[0]),
                              submit_all(both, rows)->wait().value(), append_all(both, rows)};
    const Result<> truncated = truncate_all(both);
    for (const Receipt& receipt : receipts) {
      EXPECT_EQ(bool(receipt), bool(truncated));
      if (!receipt) expect_refusal(receipt.error.value());
    }
    if (!truncated) expect_refusal(truncated.error());
    return !truncated;
  }
  bool is_fenced() { return is_fenced(plans, notes); }
  bool is_fenced(const Table& table) {
    return is_fenced(Column(table.find("plans").value()), Column(table.find("notes").value()));
  }

  static void expect_refusal(const Error& error) {
    EXPECT_EQ(error.code(), Errc::revoked);
    EXPECT_FALSE(error.transient());
    EXPECT_THAT(error.what(), AllOf(HasSubstr("'leader'"), HasSubstr("independent")));
  }

  Scene scene{1, {.peers = 6, .domains = 12, .size = 32 << 20, .dead_after = 20ms}};
  Peer& ann = scene.join();
  Peer& bob = scene.join();
  const Column plans = ann.column("plans"), notes = ann.column("notes");
};

TEST_F(Fences, ADeadGuardFencesEveryThreadUntilItIsDropped) {
  Guard leading = elsewhere([&] { return lead(ann.table); });
  EXPECT_FALSE(is_fenced());
  depose();
  EXPECT_TRUE(is_fenced());
  EXPECT_TRUE(elsewhere([&] { return is_fenced(); }));
  EXPECT_FALSE(is_fenced(bob.table)) << "another process";
  leading = {};
  EXPECT_FALSE(is_fenced());
}

TEST_F(Fences, AGuardFencesWhoeverMovesItAndWhenever) {
  std::vector<Guard> shared;
  shared.push_back(lead(ann.table));
  elsewhere([&] { return shared.reserve(2 * shared.capacity()), true; });
  depose();
  EXPECT_TRUE(is_fenced());
  Guard moved = elsewhere([&] { return std::move(shared.front()); });
  shared.clear();
  EXPECT_TRUE(is_fenced());
  moved = {};
  EXPECT_FALSE(is_fenced());
}

TEST_F(Fences, ANewerGuardDoesNotVouchForADeadOne) {
  const Guard leading = lead(ann.table);
  depose();
  const Guard newer = lead(ann.table, "other");
  EXPECT_TRUE(is_fenced());
  EXPECT_TRUE(plans.under(newer).append(bytes("tied"))) << "it answers to that guard alone";
  EXPECT_THAT(plans.under(leading).append(bytes("tied")).error->what(), HasSubstr("'leader'"));
}

TEST_F(Fences, NothingChangesThroughANewGuard) {
  const Domain state = ann.table.domain("state", kPage).value();
  const Guard leading = lead(ann.table);
  depose();
  bob.column("plans").append(bytes("new leader")).value();
  EXPECT_TRUE(plans.domain().lock().is(Errc::revoked)) << "its locker is told too";
  Guard column = plans.domain().lock().value();
  Guard plain = state.lock().value();
  expect_refusal(truncate(column).error());
  expect_refusal(append(column, bytes("old leader")).error.value());
  expect_refusal(Transaction().append(column, bytes("old leader")).commit().error.value());
  expect_refusal(Transaction().truncate(column, bounds(column)->tail).commit().error.value());
  expect_refusal(Transaction().write(plain, 0, bytes("old leader")).commit().error.value());
  expect_refusal(plain.write(0, bytes("old leader")).error());
  expect_refusal(plain.grow(2 * kPage).error());
  expect_refusal(notes.domain().grow(2 * kPage).error());
  expect_refusal(ann.table.remove("notes").error());
  EXPECT_TRUE(plain.dirty() && column.dirty()) << "a refusal may have cut their work in half";
  std::array<std::byte, 10> found{};
  plain.read(0, found).value();
  EXPECT_THAT(found, testing::Each(std::byte{}));
  EXPECT_EQ(state.size(), kPage);
  EXPECT_TRUE(Transaction().under(column).write(plain, 0, bytes("tied")).commit());
  EXPECT_TRUE(column.unlock()) << "the present life is sound";
  EXPECT_EQ(read_all(std::array{plans, notes})->front().rows.size(), 1) << "reads go on";
  EXPECT_THAT(rows_locked(bob.column("plans")), ElementsAre("new leader"));
}

TEST_F(Fences, ADeadGuardsOwnChangeBlamesNoLiveGuard) {
  Guard leading = lead(ann.table);
  depose();
  EXPECT_TRUE(plans.domain().lock().is(Errc::revoked));
  const Guard live = plans.domain().lock().value();
  const Result<> refused = leading.write(0, bytes("old leader"));
  ASSERT_TRUE(refused.is(Errc::revoked));
  EXPECT_THAT(refused.error().what(), testing::Not(HasSubstr("'plans'")));
}

TEST_F(Fences, IndependentWorkGoesOn) {
  const Dataset events = Dataset::open(ann.table, "events", {{"id", "int64"}}).value();
  const Guard leading = lead(ann.table);
  depose();
  EXPECT_FALSE(is_fenced(plans.independent(), notes.independent()));
  expect_refusal(append_all(std::array{plans.independent(), notes}, bytes("row")).error.value());
  EXPECT_TRUE(plans.independent().under(leading).append(bytes("row")).is(Errc::revoked));
  EXPECT_TRUE(plans.under(leading).independent().append(bytes("row")).is(Errc::revoked));
  expect_refusal(events.append({std::int64_t{1}}).error.value());
  expect_refusal(events.drop_before(0).error());
  EXPECT_TRUE(events.independent().append({std::int64_t{1}}));
  EXPECT_TRUE(events.independent().drop_before(1));
}

TEST_F(Fences, ADeadGuardFencesEveryTableButAnIndependentOne) {
  const Table second = ann.process.open().value();
  const Table free = ann.process.open({.independent = true}).value();
  const Identity before = second.identity();
  Guard leading = lead(ann.table);
  EXPECT_FALSE(is_fenced(second));
  revoke(ann.table);
  EXPECT_TRUE(is_fenced(second));
  Guard column = second.find("plans")->lock().value();
  expect_refusal(append(column, bytes("row")).error.value());
  EXPECT_TRUE(column.unlock());
  EXPECT_FALSE(is_fenced(free));
  leading = {};
  EXPECT_FALSE(is_fenced(second));
  EXPECT_EQ(second.identity().life, before.life) << "a refusal is no news of its own life";

  leading = lead(free);
  revoke(free);
  lead(free, "other");  // Which waits for its next life.
  EXPECT_TRUE(is_fenced(free)) << "its own guards still fence it";
  EXPECT_TRUE(is_fenced(second));
}

TEST_F(Fences, AQueuedRowIsFreedOnceTheGuardsOfItsCallAreUnlocked) {
  const Table second = ann.process.open().value();
  const Column through_second(second.find("plans").value());
  const auto submit_both = [&](std::string_view row) {
    return std::array{plans.submit(bytes(row)).value(), through_second.submit(bytes(row)).value()};
  };
  Guard blocker = bob.column("plans").domain().lock().value();
  const auto before = submit_both("before");
  Guard brief = lead(ann.table, "brief");
  const auto freed = submit_both("freed");
  Guard leading = lead(ann.table);
  const auto lost = submit_both("lost");
  brief.unlock().value();
  revoke(ann.table);
  EXPECT_TRUE(leading.unlock().is(Errc::revoked));
  const auto after = submit_both("after");
  blocker.unlock().value();
  for (const Submission& row : lost) expect_refusal(row.wait()->error.value());
  for (const auto& rows : {before, freed, after}) {
    for (const Submission& row : rows) EXPECT_TRUE(row.wait().value());
  }
  EXPECT_EQ(rows_locked(bob.column("plans")).size(), 6);
}

TEST_F(Fences, TheLibrarysOwnLocksBindNothing) {
  Guard blocker = bob.column("notes").domain().lock().value();
  const Column log = ann.column("log");
  Guard also = bob.column("log").domain().lock().value();
  auto waiting = ann.process.async([&] { return append_all(std::array{plans, notes}, bytes("row")); });
  scene.world.run_for(1ms);
  const Submission row = log.submit(bytes("row")).value();
  revoke(ann.table);
  EXPECT_TRUE(waiting.get().is(Errc::revoked));
  also.unlock().value();
  EXPECT_TRUE(row.wait().value());
}

// The leader's first table is revoked just before each step of a row through its second, and a successor
// appends as soon as it can. Only a look under the column's lock keeps the old row from coming second.
TEST(SecondTable, NoRowLandsBehindTheSuccessors) {
  using Write = std::function<void(const Column&, const Column&)>;
  const std::array<Write, 5> ways{
      [](const Column& plans, const Column&) { std::ignore = plans.append(bytes("old")); },
      [](const Column& plans, const Column&) { std::ignore = plans.submit(bytes("old"))->wait(); },
      [](const Column& plans, const Column& notes) {
        std::ignore = append_all(std::array{plans, notes}, bytes("old"));
      },
      [](const Column& plans, const Column& notes) {
        std::ignore = submit_all(std::array{plans, notes}, std::array{bytes("old"), bytes("old")})->wait();
      },
      [](const Column& plans, const Column&) {
        Guard guard = plans.domain().lock().value();
        std::ignore = append(guard, bytes("old"));
      }};
  for (const Write& write : ways) {
    std::set<Texts> outcomes;
    bool in_time = true;
    for (std::uint64_t step = 0; in_time; ++step) {
      Scene scene(1, {.peers = 4, .domains = 8, .size = 8 << 20, .dead_after = 10s});
      Peer &ann = scene.join(), &bob = scene.join();
      const Table second = ann.process.open().value();
      const Column plans(second.domain("plans", kPage).value()), notes(second.domain("notes", kPage).value());
      const Column theirs = bob.column("plans");
      const Guard leading = ann.table.domain("leader", kPage)->lock().value();
      const Identity life = ann.table.identity();
      ann.process.at_step(step, [&] {
        if (in_time) ann.process.pause();
      });
      auto old = ann.process.async([&] { write(plans, notes); });
      ASSERT_TRUE(scene.world.run_until([&] { return old.done() || ann.process.paused(); }));
      in_time = !old.done();
      scene.world.revoke(life.seat, life.life);
      auto successor = bob.process.async([&] {
        const Guard next = bob.table.find("leader")->lock().value();
        theirs.append(bytes("new")).value();
      });
      scene.world.run_for(20ms);
      ann.process.resume();
      old.get();
      successor.get();
      outcomes.insert(rows_unlocked(theirs));
    }
    EXPECT_THAT(outcomes, ElementsAre(Texts{"new"}, Texts{"old", "new"}));
  }
}

TEST(SecondTable, IsNotRefusedForAGuardThatWasUnlockedBeforeItsTableClosed) {
  at_every_step([](std::uint64_t step) {
    sim::World world({.servers = {{}}});  // Only there is asking the other table a step.
    world.format({.peers = 4, .domains = 8, .size = 4 << 20, .dead_after = 60s});
    sim::Process& process = world.start_process();
    const Column plans(process.open()->domain("plans", kPage).value());
    Guard leading = process.open()->domain("leader", kPage)->lock().value();
    bool delayed = false;
    const auto delay = [&] {
      delayed = true;
      process.sleep_for(50ms);
    };
    process.at_step(step, delay, "task");
    auto appended = process.async([&] { return plans.append(bytes("row")); });
    EXPECT_TRUE(world.run_until([&] { return delayed || appended.done(); }));
    leading.unlock().value();
    leading = {};  // Its table closes with it.
    const Receipt receipt = appended.get();
    EXPECT_TRUE(receipt) << receipt.error->what();
    return delayed;
  });
}

TEST(SecondTable, WaitsForASilentServerIfItHasNoDeadline) {
  at_every_step([](std::uint64_t step) {
    sim::World world({.servers = {{}}});
    world.format({.peers = 4, .domains = 8, .size = 4 << 20, .dead_after = 60s});
    sim::Process& process = world.start_process();
    const Column plans(process.open()->domain("plans", kPage).value());
    const Guard leading = process.open()->domain("leader", kPage)->lock().value();
    bool paused = false;
    const auto pause = [&] {
      paused = true;
      world.servers().server(0).pause_for(7s);
    };
    process.at_step(step, pause, "task");
    const Receipt receipt = process.async([&] { return plans.append(bytes("row")); }).get();
    EXPECT_TRUE(receipt) << receipt.error->what();
    return paused;
  });
}

TEST(SecondTable, AsksTheFirstThroughAServer) {
  sim::World world({.servers = {{}}});
  world.format({.peers = 4, .domains = 8, .size = 4 << 20, .dead_after = 60s, .stripes = 2});
  sim::Process& process = world.start_process();
  const Table first = process.open().value(), second = process.open().value();
  const Column plans(second.domain("plans", kPage).value());
  const Guard leading = first.domain("leader", kPage)->lock().value();
  EXPECT_TRUE(plans.append(bytes("in time")));
  const Identity life = first.identity();
  world.revoke(life.seat, life.life);
  while (world.revoked_through(life.seat) < life.life) world.run_for(100us);
  EXPECT_TRUE(plans.append(bytes("late")).is(Errc::revoked));
  EXPECT_TRUE(plans.submit(bytes("late"))->wait()->is(Errc::revoked));
  EXPECT_THAT(rows_locked(plans), ElementsAre("in time"));
}

TEST_F(Fences, AnEarlyReturnLeavesAGuardDirtyIfItAskedForThat) {
  const Domain account = ann.table.domain("account", kPage).value();
  const auto transfer = [&](bool finishes) -> Result<> {
    Guard guard = account.lock().value();
    guard.mark_clean();
    guard.dirty_unless_unlocked();
    Guard moved = std::move(guard);
    if (!finishes) return Error(Errc::busy, "halfway");
    return moved.unlock();
  };
  EXPECT_FALSE(transfer(false));
  EXPECT_TRUE(account.lock()->dirty());
  EXPECT_TRUE(transfer(true));
  EXPECT_FALSE(account.lock()->dirty());
}

}  // namespace
}  // namespace fablock::test
