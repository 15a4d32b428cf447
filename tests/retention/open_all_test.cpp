// Columns that get their limits as they are created.
#include "tests/retention/scene.hpp"

namespace fablock::test {
namespace {

const Texts kNames{"a", "b", "c"};
constexpr Retention kLimit{.bytes = 1024};

TEST(OpenAll, NewAndOldColumnsAllGetTheLimits) {
  Scene scene(1, slow_table());
  const Peer& ann = scene.join();
  ann.column("a").append(bytes(numbered(0))).value();
  ann.column("b").keep({.bytes = 2048}).value();
  const std::vector<Column> columns = Column::open_all(ann.table, kNames, kPage, kLimit).value();
  EXPECT_EQ(numbers_in(columns[0]).second, 1U);
  append_numbered(columns[0], 1, 200);
  for (const char* name : {"b", "c"}) append_numbered(scene.join().column(name), 0, 200);
  for (const Column& column : columns) {
    EXPECT_EQ(column.retention().value(), kLimit);
    EXPECT_EQ(numbers_in(column).second, 200U);
    EXPECT_LE(bytes_in(column), 1024U + 192);
  }
  EXPECT_THAT(scene.faults(), testing::IsEmpty());
}

TEST(OpenAll, ColumnsThatHaveTheLimitsAreNotLocked) {
  Scene scene(1, slow_table());
  const Guard held =
      Column::open_all(scene.join().table, kNames, kPage, kLimit)->front().domain().lock().value();
  EXPECT_TRUE(Column::open_all(scene.join().table, kNames, kPage, kLimit, 100ms));
}

TEST(OpenAll, ABadLimitCreatesNothing) {
  Scene scene(1, slow_table());
  const Table& table = scene.join().table;
  EXPECT_TRUE(Column::open_all(table, kNames, kPage, {.bytes = 0}).is(Errc::invalid_argument));
  EXPECT_THAT(table.list().value(), testing::IsEmpty());
}

TEST(OpenAll, RowsExpireAtAnIndexThatTheTimekeeperHasSearchedAlready) {
  Scene scene(1, {.peers = 3, .domains = 4, .size = 1 << 20, .dead_after = 20ms});
  const Peer& ann = scene.join();
  ann.column("gone");
  ann.column("old").keep({.age = 1h}).value();
  ann.table.remove("gone").value();
  scene.world.run_for(1s);
  const Column column = Column::open_all(ann.table, Texts{"new"}, kPage, {.age = 1ms}).value().front();
  ASSERT_EQ(scene.entry("new").index, 1U);
  append_numbered(column, 0, 1);
  EXPECT_TRUE(scene.world.run_until([&] { return bytes_in(column) == 0; }, 2s));
}

// The timekeeper is at work already, and so finds the new column only by its new index.
TEST(OpenAll, RowsExpireWhereverTheCreatorDies) {
  at_every_step([](std::uint64_t step) {
    Scene scene(step, {.peers = 3, .domains = 4, .size = 1 << 20, .dead_after = 20ms});
    const Peer& keeper = scene.join();
    keeper.column("old").keep({.age = 1h}).value();
    scene.world.run_for(10ms);
    Peer& creator = scene.join();
    const bool crashed = scene.crash(creator, 3 * step, sim::Fate::landed, [&] {
      std::ignore = Column::open_all(creator.table, Texts{"new"}, kPage, {.age = 1ms});
    });
    if (const Result<Domain> made = keeper.table.find("new")) {
      const Column column(*made);
      EXPECT_EQ(column.retention()->age, 1ms);
      append_numbered(column, 0, 1);
      EXPECT_TRUE(scene.world.run_until([&] { return bytes_in(column) == 0; }, 2s));
    }
    return crashed;
  });
}

TEST(OpenAll, ACreationThatWasCutShortLeavesNoLimitsToTheNextColumn) {
  at_every_crash(kFates.size(), [](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& creator = scene.join();
    const bool crashed = scene.crash(creator, step, fate, [&] {
      std::ignore = Column::open_all(creator.table, Texts{"a"}, kPage, kLimit);
    });
    const Peer& next = scene.join();
    if (const Result<Domain> made = next.table.find("a")) {
      EXPECT_EQ(Column(*made).retention().value(), kLimit);
    } else {
      next.column("b");
      EXPECT_FALSE(detail::uses_annex({scene.world.memory(), scene.world.layout(), scene.entry("b")}));
    }
    return crashed;
  });
}

TEST(OpenAll, ThousandsShareTheirRoundTrips) {
  constexpr auto kRoundTrip = 10ms;
  sim::World world({.servers = {{.round_trip = kRoundTrip}}});
  world.format({.peers = 4, .domains = 2048, .size = 1 << 28, .dead_after = 10s, .stripes = 4});
  Texts names(2048);
  for (std::size_t i = 0; i < names.size(); ++i) names[i] = std::to_string(i);
  const Table table = world.start_process().open().value();
  const auto start = world.now();
  const std::vector<Column> columns = Column::open_all(table, names, kPage, kLimit).value();
  EXPECT_LE((world.now() - start) / kRoundTrip, 48);
  for (const std::size_t number : {0, 1, 2046, 2047}) EXPECT_EQ(columns[number].retention().value(), kLimit);
}

}  // namespace
}  // namespace fablock::test
