// Retention's work goes on when whoever had it dies, or leaves it.
#include "dataset/held_rows.hpp"
#include "tests/dataset/ids.hpp"
#include "tests/retention/scene.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

constexpr std::string_view kSecret = "a secret";

bool has_secret(sim::World& world, std::string_view name) {
  const detail::Extent extent = find_domain(world.memory(), world.layout(), name).value().extent;
  std::vector<std::byte> contents(extent.size);
  world.memory().load(extent.address, contents);
  return as_text(contents).find(kSecret) != std::string::npos;
}

TEST(RetentionsLeftovers, DeadStewardLeavesDroppedRows) {
  StewardScene scene;
  const detail::DomainEntry entry = scene.column("events");
  const Column column = scene.owner.column("events");
  column.keep({.bytes = kPage}).value();
  PlainSender& sender = scene.add_sender();
  TestSteward& steward = scene.start_steward();
  scene.verdict_of(sender.send(entry, {std::string(kSecret)}));
  steward.process.before_write(entry.extent.address, [&] { scene.crash(steward); });
  sender.send(entry, {pattern(kPage)});
  ASSERT_TRUE(scene.world.run_until([&] { return !steward.process.alive(); }));
  ASSERT_EQ(rows_unlocked(column), Texts{pattern(kPage)});
  ASSERT_TRUE(has_secret(scene.world, "events"));
  scene.world.run_for(2s);
  EXPECT_FALSE(has_secret(scene.world, "events"));
}

// `trial(scene, heir, kill_the_dropper)` runs for each step of a drop of a few rows, and of many. The dataset
// is still empty, and `kill_the_dropper()` fills it first.
void at_every_step_of_a_drop(const auto& trial) {
  for (const int rows : {2, 30}) {
    SCOPED_TRACE(detail::text(rows, " rows"));
    at_every_step([&](std::uint64_t step) {
      Scene scene(step, slow_table());
      Peer &victim = scene.join(), &heir = scene.join();
      const Dataset dataset =
          Dataset::open(victim.table, "events", {{"text", "string"}}, kMinDatasetBytes).value();
      bool struck = false;
      trial(scene, heir, [&] {
        for (int row = 0; row < rows; ++row) dataset.append({kSecret}).value();
        struck = scene.crash(victim, step, sim::Fate::any, [&] { std::ignore = dataset.drop_before(rows); });
      });
      return struck;
    });
  }
}

TEST(RetentionsLeftovers, ADatasetsDropThatIsKilledAtAnyStepIsErased) {
  at_every_step_of_a_drop([](Scene& scene, Peer& heir, const auto& kill_the_dropper) {
    kill_the_dropper();
    scene.world.run_for(3s);
    const bool dropped = Dataset::find(heir.table, "events")->bounds()->first != 0;
    EXPECT_NE(has_secret(scene.world, "events"), dropped);
  });
}

TEST(RetentionsLeftovers, CleanMarkHidesDeadDroppersRows) {
  at_every_step_of_a_drop([](Scene& scene, Peer& heir, const auto& kill_the_dropper) {
    const Dataset theirs = Dataset::find(heir.table, "events").value();
    kill_the_dropper();
    Guard guard = theirs.domain().lock().value();
    guard.mark_clean();
    guard.unlock().value();
    scene.world.run_for(3s);
    EXPECT_NE(has_secret(scene.world, "events"), theirs.bounds()->first != 0);
  });
}

TEST(RetentionsLeftovers, TheTimekeeperMakesTheDropOfAWriterThatDiedAfterItsCommit) {
  Scene scene(1, slow_table());
  Peer &keeper = scene.join(), &victim = scene.join();
  const Dataset dataset = Dataset::open(keeper.table, "events", {{"text", "string"}}, 4 << 20).value();
  dataset.keep({.bytes = 64 << 10}).value();
  const std::string large(600 << 10, 'x');
  dataset.append({large}).value();
  const detail::Address policy = lines_of(scene.world, "events").policy();
  const Dataset mine = Dataset::find(victim.table, "events").value();
  scene.world.on_mark([&](sim::Process& process, std::string_view branch, std::uint64_t) {
    if (branch == "dataset.bulk") process.before_read(policy, [&] { process.kill(); });
  });
  const auto appending = victim.process.async([&] { std::ignore = mine.append({large}); });
  ASSERT_TRUE(scene.world.run_until([&] { return !victim.process.alive(); }));
  scene.world.run_for(3s);
  EXPECT_EQ(dataset.bounds()->first, 1U);
  EXPECT_EQ(dataset.bounds()->end, 2U);
}

TEST(RetentionsLeftovers, TimedOutBatchKeepsDatasetsLock) {
  sim::World world({.servers = sim::ServerOptions{}});
  world.format({.peers = 4, .domains = 4, .size = 32 << 20, .dead_after = 60s});
  sim::Process& writer = world.start_process();
  const Dataset mine = samples(writer.open().value(), kMinDatasetBytes);
  const Dataset theirs = samples(world.start_process().open().value(), 0);
  mine.keep({.bytes = kMinDatasetBytes / 2}).value();
  world.on_mark([&](sim::Process&, std::string_view branch, std::uint64_t index) {
    if (branch != "dataset.bulk") return;
    writer.before_write(world.layout().domain(index).record(),
                        [&] { world.servers().server(0).pause_for(10s); });
  });
  ASSERT_EQ(append_samples(mine, 0, 50, 1s).outcome, Outcome::unknown);
  world.run_for(10s);
  EXPECT_TRUE(append_samples(theirs, 50, 1, 5s));
}

TEST(RetentionsLeftovers, HeldSnapshotsEndStopsEventLoopAtASilentServer) {
  sim::World world({.servers = sim::ServerOptions{}});
  world.format({.peers = 4, .domains = 4, .size = 32 << 20, .dead_after = 60s});
  sim::Process& reader = world.start_process();
  const Dataset mine = samples(world.start_process().open().value(), kMinDatasetBytes);
  const Dataset theirs = samples(reader.open().value(), 0);
  append_samples(mine, 0, 1).value();
  const detail::ForAnEventLoop for_a_loop(reader.platform());
  const Snapshot held = theirs.snapshot({.hold = 1h}).value();
  world.servers().server(0).pause_for(3s);
  const detail::Time began = world.now();
  held.release();
  EXPECT_LT(world.now() - began, 15ms);
  world.run_for(6s);
  EXPECT_TRUE(mine.drop_before(1));
}

TEST(RetentionsLeftovers, ClosedTableStopsRetentionForAll) {
  Scene scene(1, slow_table());
  std::optional<Table> table = scene.world.start_process().open().value();
  Column(table->domain("events", kPage).value()).keep({.age = 1s}).value();
  Guard guard = table->domain("leader", kPage)->lock().value();
  scene.world.run_for(1s);
  const Column column = scene.join().column("events");
  scene.world.run_for(1s);
  table.reset();
  column.append(bytes("row")).value();
  scene.world.run_for(3s);
  EXPECT_EQ(bytes_in(column), 0U);
  EXPECT_TRUE(guard.check());
}

TEST(RetentionsLeftovers, LateReleaseEndsAnothersHold) {
  Scene scene(1, slow_table());
  Peer &first = scene.join(), &second = scene.join();
  const Snapshot earlier = samples(first.table, kMinDatasetBytes).snapshot({.hold = 1h}).value();
  bool stalled = false;
  first.process.before_write(lines_of(scene.world, "events").holds().begin, [&] {
    stalled = true;
    first.process.sleep_for(300ms);
  });
  auto releasing = first.process.async([&] { earlier.release(); });
  ASSERT_TRUE(scene.world.run_until([&] { return stalled; }));
  second.table.remove("events").value();
  const Dataset remade = samples(second.table, kMinDatasetBytes);
  append_singly(remade, 0, 3);
  const Snapshot held = remade.snapshot({.hold = 1h}).value();
  releasing.get();
  EXPECT_TRUE(remade.drop_before(held.range().end).is(Errc::busy));
}

}  // namespace
}  // namespace fablock::test
