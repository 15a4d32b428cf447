// Columns that are added to a dataset which has rows, and writers that do not know of them.
#include <random>

#include "packed/upkeep.hpp"
#include "tests/column/scene.hpp"
#include "tests/dataset/widening.hpp"

namespace fablock::test {
namespace {

const FormatOptions kRegion{.peers = 4, .domains = 4, .size = 16 << 20};

TEST(AddedColumns, WritersOfEveryAgeKeepTheirValuesWhoeverPacks) {
  for (std::uint64_t seed = 0; seed < (kSanitized ? 1 : 6); ++seed) {
    Scene scene(seed, kRegion);
    std::vector<Dataset> handles;
    while (handles.size() < 3) handles.push_back(Widening::open(scene.join().table));
    Widening model;
    std::mt19937_64 chance(seed);
    for (int step = 1; step <= 300; ++step) {
      if (step % 50 == 0 && model.can_widen()) model.widen(handles[chance() % 2]);
      // The last never reads, and never hears of a column.
      const std::size_t writer = chance() % handles.size();
      model.append(handles[writer], writer == 2 ? 1 : 1 + chance() % model.width(), chance() % 20 == 0);
      if (step == 170) handles[0].domain().grow(2 * Widening::kSize).value();
    }
    EXPECT_EQ(handles[2].schema().size(), 1);
    for (const Dataset& handle : handles) EXPECT_EQ(Widening::read(handle.snapshot().value()), model.rows());
    const detail::DomainEntry entry = scene.entry("events");
    EXPECT_EQ(detail::verify_dataset({scene.world.memory(), scene.world.layout(), entry}).rows, 300);
  }
}

TEST(AddedColumns, TupleGoesToAnothersAddedColumn) {
  Scene scene(1, kRegion);
  Widening::open(scene.join().table).add_column("country", "string").value();
  const Dataset dataset = Widening::open(scene.join().table);
  dataset.add_column("email", "string").value();
  dataset.append({1, "mine"}).value();
  dataset.append({2, "NZ", "both"}).value();
  EXPECT_EQ(Widening::read(dataset.snapshot().value()),
            (Widening::RowTexts{{"1", "", "mine"}, {"2", "NZ", "both"}}));
}

TEST(AddedColumns, AnEarlierSnapshotKeepsItsColumns) {
  Scene scene(1, kRegion);
  const Dataset dataset = Widening::open(scene.join().table);
  Widening model;
  for (int row = 0; row < 100; ++row) model.append(dataset, 1);
  const Snapshot earlier = dataset.snapshot().value();
  const auto rows = model.rows();
  model.widen(dataset);
  for (int row = 0; row < 100; ++row) model.append(dataset, 2);
  EXPECT_EQ(Widening::read(earlier), rows);
}

TEST(AddedColumns, BlocksWithShorterDirectoriesAreStillRead) {
  Scene scene(1, kRegion);
  const Dataset dataset = Widening::open(scene.join().table);
  Widening model;
  for (int column = 0; column < 12; ++column) {
    for (int row = 0; row < 60; ++row) model.append(dataset, 1);
    dataset.add_column(std::to_string(column), "int8").value();
    ASSERT_EQ(Widening::read(dataset.snapshot({.columns = Texts{"id"}}).value()), model.rows());
  }
}

TEST(AddedColumns, OneWhoseAdderIsKilledAtAnyStepIsWholeOrAbsent) {
  for (const sim::Fate fate : std::span(kFates).first(kSanitized ? 1 : kFates.size())) {
    at_every_step([&](std::uint64_t step) {
      Scene scene(step, {.peers = 4, .domains = 4, .size = 1 << 20});
      Peer& victim = scene.join();
      const Dataset next = Widening::open(scene.join().table), dataset = Widening::open(victim.table);
      Widening model;
      model.widen(next);
      model.append(next, 2);
      bool acknowledged = false;
      const bool struck = scene.crash(victim, step, fate, [&] {
        acknowledged = dataset.add_column("flag", "bool") && victim.process.alive();
      });
      EXPECT_GE(next.snapshot()->schema().size(), acknowledged ? 3 : 2);
      model.widen(next);
      model.append(next, 3);
      EXPECT_EQ(Widening::read(next.snapshot().value()), model.rows());
      return struck;
    });
  }
}

TEST(AddedColumns, ARefusalNamesItsCauseAndChangesNothing) {
  Scene scene(1, kRegion);
  const Table table = scene.join().table;
  const Dataset dataset = Widening::open(table);
  dataset.add_column("word", "string").value();
  EXPECT_THAT(refusal(dataset.add_column("word", "int8")), testing::HasSubstr("is string, not int8"));
  EXPECT_THAT(refusal(dataset.add_column("id", "int64")), testing::HasSubstr("is int64 not null"));
  EXPECT_THAT(refusal(dataset.add_column("odd", "list")), testing::HasSubstr("the type list"));
  EXPECT_THAT(refusal(dataset.append({1, "a", 2})), testing::HasSubstr("3 values for 2 columns"));
  EXPECT_THAT(refusal(Dataset::open(table, "events", {{"id", "int64", false}, {"other", "string"}})),
              testing::HasSubstr("no column named 'other'"));
  Result<> added;
  while (added)
    added = dataset.add_column(std::string(200, 'x') + std::to_string(dataset.schema().size()), "int8");
  EXPECT_THAT(refusal(added, Errc::pool_full), testing::HasSubstr("bytes for the names and types"));
  EXPECT_EQ(Dataset::find(table, "events")->schema(), dataset.schema());
}

}  // namespace
}  // namespace fablock::test
