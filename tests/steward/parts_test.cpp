// A steward commits a row for several of its columns to all of them or to none, and takes no lock for it.
#include <gtest/gtest-spi.h>

#include "fablock/submit.hpp"
#include "tests/steward/eager_sender.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

using detail::DomainEntry;

std::vector<TestRun*> send_parts(PlainSender& sender, const std::vector<DomainEntry>& columns) {
  std::vector<TestRun*> parts;
  for (const DomainEntry& column : columns) {
    TestRun& part = sender.send(column, {"part"});
    part.header.is_part = true;
    part.header.fresh = parts.empty();
    parts.push_back(&part);
  }
  return parts;
}

// It resumes a paused steward. False if that decides everything before the step.
bool crash_at_step(StewardScene& scene, TestSteward& steward, std::uint64_t step, sim::Fate fate) {
  const auto is_over = std::make_shared<bool>(false);
  const auto crash = [&scene, &steward, fate, is_over] {
    if (!std::exchange(*is_over, true)) scene.crash(steward, fate);
  };
  steward.process.at_step(step, crash, "task");
  steward.process.resume();
  EXPECT_TRUE(scene.world.run_until([&] { return *is_over || scene.all_decided(); }));
  const bool struck = std::exchange(*is_over, true);
  scene.world.run_for(1ms);
  return struck;
}

class PartsAtACrash : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, PartsAtACrash, testing::Range<std::uint64_t>(0, kSanitized ? 1 : 4));

// Ann's plain rows come just ahead of the parts, and would share their pass.
TEST_P(PartsAtACrash, ShowInAllColumnsOrInNoneBeforeAndAfterTheRedo) {
  at_every_step([](std::uint64_t step) {
    StewardScene scene({.seed = GetParam(), .hazard_one_in = 2}, StewardScene::small_table());
    const std::vector columns{scene.column("x", kPage), scene.column("y", kPage), scene.column("z", kPage)};
    PlainSender& ann = scene.add_sender();
    PlainSender& bob = scene.add_sender();
    TestSteward& steward = scene.start_steward();
    for (const DomainEntry& column : columns) scene.verdict_of(ann.send(column, {"warm"}));
    steward.process.pause();
    for (const DomainEntry& column : columns) ann.send(column, {"plain"});
    send_parts(bob, columns);
    scene.world.run_for(2ms);
    const bool struck = crash_at_step(scene, steward, step, static_cast<sim::Fate>(GetParam()));

    const auto parts_in = [&](const char* name) { return std::ranges::count(scene.rows(name), "part"); };
    const auto seen = parts_in("x");
    EXPECT_EQ(parts_in("y"), seen);
    EXPECT_EQ(parts_in("z"), seen);
    scene.add_steward();
    scene.expect_all_committed();
    return struck;
  });
}

// A reader could not find such a part before its column's record has it.
TEST(PartsBehindAPlainRow, WaitForAnotherPass) {
  StewardScene scene;
  const std::vector columns{scene.column("x"), scene.column("y")};
  PlainSender& ann = scene.add_sender();
  scene.start_steward();
  for (const DomainEntry& column : columns) scene.verdict_of(ann.send(column, {"warm"}));
  ann.send(columns.back(), {"plain"});
  const std::vector<TestRun*> parts = send_parts(ann, columns);
  scene.expect_all_committed();
  for (const TestRun* part : parts) EXPECT_EQ(part->verdicts.front().kind, RunVerdict::send_again);
}

// This is a known issue. It fails once the promise is kept, and if the row is halved without the damage.
TEST(PartsAtADeath, DamagedJournalHalvesRowForSeveralColumns) {
  const auto count_halved_rows = [](bool damages_journal) {
    int halved = 0;
    at_every_step([&](std::uint64_t step) {
      StewardScene scene({.hazard_one_in = 2}, StewardScene::small_table());
      const std::vector columns{scene.column("x", kPage), scene.column("y", kPage)};
      PlainSender& ann = scene.add_sender();
      TestSteward& steward = scene.start_steward();
      for (const DomainEntry& column : columns) scene.verdict_of(ann.send(column, {"warm"}));
      steward.process.pause();
      send_parts(ann, columns);
      scene.world.run_for(2ms);
      const bool struck = crash_at_step(scene, steward, step, sim::Fate::lost);
      if (damages_journal) scene.overwrite(scene.map.journal(), 8);
      scene.add_steward();
      EXPECT_TRUE(scene.decide_all());
      halved += scene.rows("x") != scene.rows("y") ? 1 : 0;
      return struck;
    });
    return halved;
  };
  EXPECT_EQ(count_halved_rows(/*damages_journal=*/false), 0);
  const int halved = count_halved_rows(/*damages_journal=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(halved, 0), "halved");
}

// The writer is cut off from the other column's server at each step in turn, and dies a little later.
TEST(PartsOnTwoStripes, StayInBothColumnsOrInNeitherIfTheWriterIsCutOffFromOne) {
  for (const std::uint32_t stripe : {0, 1}) {
    at_every_step([&](std::uint64_t step) {
      FormatOptions table = StewardScene::small_table();
      table.stripes = 2;
      StewardScene scene({.servers = {{.memory = true}}}, table);
      sim::Servers& servers = scene.world.servers();
      sim::Process& process = scene.world.start_process();
      const Peer writer{process, process.open().value()};
      const std::vector columns{writer.column("x", kPage), writer.column("y", kPage)};
      bool struck = false, done = false;
      const auto cut = [&] {
        if ((struck = !done)) servers.wires().cut(process.number(), servers.server(stripe).machine(), 1h);
      };
      process.at_step(step, cut, "task");
      const auto writing = process.async([&] {
        std::ignore = append_all(columns, std::vector(2, bytes("joint")));
        done = true;
      });
      scene.world.run_for(20ms);
      const Identity life = writer.table.identity();
      process.kill();
      scene.world.revoke(life.seat, life.life);
      EXPECT_EQ(scene.rows("x"), scene.rows("y"));
      return struck;
    });
  }
}

TEST(UnsoundParts, AreSentToTheLock) {
  StewardScene scene;
  const DomainEntry x = scene.column("x"), y = scene.column("y");
  PlainSender& ann = scene.add_sender();
  scene.start_steward();
  const auto expect_refused = [&](const std::vector<TestRun*>& parts) {
    for (const TestRun* part : parts) EXPECT_EQ(scene.verdict_of(*part).kind, RunVerdict::take_lock);
  };
  expect_refused(send_parts(ann, {x}));
  expect_refused(send_parts(ann, {x, x}));
  const std::vector<TestRun*> uneven = send_parts(ann, {x, y});
  uneven.back()->rows.emplace_back("one too many");
  expect_refused(uneven);
  EXPECT_EQ(scene.rows("x"), Texts{});
  EXPECT_EQ(scene.rows("y"), Texts{});
}

class JointRowAtASteward : public testing::Test {
 protected:
  JointRowAtASteward() {
    for (const char* name : {"x", "y", "z"}) scene.column(name, 4 * kPage);
    scene.start_steward();
    for (const char* name : {"x", "y", "z"}) columns.push_back(sender.column(name));
    for (const Column& column : columns) column.submit(bytes("first"))->wait()->value();
    world.on_mark([this](sim::Process&, std::string_view branch, std::uint64_t) {
      if (branch == "office.asked") ++requests;
    });
  }

  Submission submit(const std::string& row) {
    return submit_all(columns, std::vector(columns.size(), bytes(row))).value();
  }
  void expect_in_each(const Texts& rows) {
    for (const char* name : {"x", "y", "z"}) EXPECT_EQ(scene.rows(name), rows) << name;
  }

  int requests = 0;
  StewardScene scene{StewardScene::through_mirrors()};
  sim::World& world = scene.world;
  Peer sender = join_as_sender(world.start_process());
  std::vector<Column> columns;
};

TEST_F(JointRowAtASteward, TakesNoLockAndKeepsItsPlaceAmongTheSendersRows) {
  Texts rows{"first"};
  std::vector<Submission> joint;
  for (int round = 0; round < 3; ++round) {
    for (int row = 0; row < 5; ++row) joint.push_back(submit(rows.emplace_back(detail::text(round, row))));
    for (const Column& column : columns) column.submit(bytes("plain")).value();
    rows.emplace_back("plain");
  }
  flush(sender.table).value();
  EXPECT_EQ(requests, 0);
  expect_in_each(rows);
  for (std::size_t i = 0; i < joint.size(); ++i) {
    const Receipt receipt = joint[i].wait().value();
    EXPECT_EQ(as_text(columns[0].read({.from = receipt.position}).value()[0]), detail::text(i / 5, i % 5));
    EXPECT_EQ(settle(scene.owner.table, receipt.token).value(), Outcome::committed);
  }
}

TEST_F(JointRowAtASteward, GoesToNoColumnIfOneIsFullOrDeleted) {
  columns[2].submit(bytes(pattern(3 * kPage)))->wait()->value();
  EXPECT_TRUE(submit(pattern(2 * kPage)).wait()->is(Errc::column_full));
  for (const Column& column : columns) column.submit(bytes("second"))->wait()->value();
  scene.remove("z");
  EXPECT_TRUE(submit("row").wait()->is(Errc::deleted));
  for (const char* name : {"x", "y"}) EXPECT_EQ(scene.rows(name), (Texts{"first", "second"}));
}

TEST_F(JointRowAtASteward, WaitsOutABriefHoldWithNoLockOfItsOwn) {
  Guard guard = scene.owner.column("y").domain().lock().value();
  requests = 0;
  const Submission joint = submit("joint");
  world.run_for(50ms);
  expect_in_each({"first"});
  guard.unlock().value();
  EXPECT_TRUE(joint.wait().value());
  EXPECT_EQ(requests, 0);
  expect_in_each({"first", "joint"});
}

TEST_F(JointRowAtASteward, KeepsTheColumnsWithinTheirLimits) {
  for (const Column& column : columns) column.keep({.bytes = 2 * kPage}).value();
  for (const Column& column : columns) column.submit(bytes("second"))->wait()->value();
  requests = 0;
  for (int row = 0; row < 300; ++row) {
    submit(pattern(40, row));
    if (row % 7 == 0) flush(sender.table).value();
  }
  flush(sender.table).value();
  EXPECT_EQ(requests, 0);
  for (const char* name : {"x", "y", "z"}) {
    const Texts rows = scene.rows(name);
    ASSERT_GT(rows.size(), 50U);
    EXPECT_LT(rows.size(), 2 * kPage / 64);
    for (std::size_t i = 0; i < rows.size(); ++i) ASSERT_EQ(rows[i], pattern(40, 300 - rows.size() + i));
  }
}

TEST_F(JointRowAtASteward, LandsOnceThroughEachFault) {
  Texts rows{"first"};
  const std::vector<std::function<void()>> faults{
      [&] { scene.crash(scene.stewards.back()), scene.add_steward(); },
      [&] { world.revoke(sender.table.identity().seat, sender.table.identity().life); },
      [&] {
        for (std::uint32_t mirror = 0; mirror < 3; ++mirror) world.servers().server(0, mirror).cut_power();
        world.servers().start_all();
      }};
  for (const auto& fault : faults) {
    for (detail::Duration delay{}; delay < 1500us; delay += 300us) {
      for (const Column& column : columns) column.submit(bytes("plain"))->wait()->value();
      rows.emplace_back("plain");
      const Submission joint = submit(rows.emplace_back(detail::text(rows.size())));
      world.run_for(delay);
      fault();
      EXPECT_TRUE(joint.wait().value());
    }
  }
  expect_in_each(rows);
}

TEST_F(JointRowAtASteward, EndsWithATokenThatSettlesIfItsTableClosesFirst) {
  const Submission joint = [&] {
    const Peer leaver = join_as_sender(world.start_process());
    const std::vector own{leaver.column("x"), leaver.column("y"), leaver.column("z")};
    for (const Column& column : own) column.submit(bytes("second"))->wait()->value();
    Submission sent = submit_all(own, std::vector(own.size(), bytes("joint"))).value();
    world.servers().wires().cut(sim::kAnyMachine, leaver.process.number(), 60s);
    return sent;
  }();
  const Receipt receipt = joint.wait().value();
  ASSERT_EQ(receipt.outcome, Outcome::unknown);
  const bool landed = settle(scene.owner.table, receipt.token).value() == Outcome::committed;
  expect_in_each(landed ? Texts{"first", "second", "joint"} : Texts{"first", "second"});
}

}  // namespace
}  // namespace fablock::test
