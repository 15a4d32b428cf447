// Whoever changes a column's sources, or drops their rows, is killed at every step.
#include "column/annex.hpp"
#include "column/source_table.hpp"
#include "fablock/raw.hpp"
#include "tests/column/scene.hpp"
#include "tests/source/feeding.hpp"

namespace fablock::test {
namespace {

using testing::AnyOf;

// Each fate once, since these operations have many steps.
template <class Trial>
void at_each_step(Trial&& trial, std::size_t seeds = kFates.size()) {
  for (std::size_t seed = kSanitized ? seeds - 1 : 0; seed < seeds; ++seed) {
    at_every_step([&](std::uint64_t step) {
      Scene scene(seed, {.peers = 3, .domains = 4, .size = 1 << 20});
      return trial(scene, step, kFates.at(seed % kFates.size()));
    });
  }
}

// It overwrites whatever has been dropped.
void fill(const Column& column) {
  while (column.append(bytes("filler"))) continue;
}

TEST(SourceCrash, ACreationIsWholeOrAbsent) {
  at_each_step([](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const Column column = scene.join().column("x"), own = victim.column("x");
    const bool struck = scene.crash(victim, step, fate, [&] {
      for (const char* name : {"a", "b"}) std::ignore = own.source(name);
    });
    EXPECT_THAT(column.sources().value(), AnyOf(Sources{}, Sources{{"a"}}, Sources{{"a"}, {"b"}}));
    for (const char* name : {"c", "b", "a"}) feed(*column.source(name), *name - 'a' + 1);
    EXPECT_EQ(column.sources().value(), (Sources{{"a", 1}, {"b", 2}, {"c", 3}}));
    return struck;
  });
}

TEST(SourceCrash, ARemovedSourceIsClosed) {
  at_each_step([](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const Column column = scene.join().column("x"), own = victim.column("x");
    const Column::Source source = column.source("a").value();
    feed(source, 2);
    const bool struck = scene.crash(victim, step, fate, [&] { std::ignore = own.remove_source("a"); });
    const bool open = bool(source.append(bytes("a3"), 3));
    const Sources found = column.sources().value();
    EXPECT_TRUE(found == (Sources{{"a", open ? 3U : 2U}}) || (found.empty() && !open));
    return struck;
  });
}

void expect_offsets_to_outlast(const std::function<void(std::span<const Column>)>& drop) {
  at_each_step([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const std::vector<Column> columns = scene.join().columns({"x", "y"}), own = victim.columns({"x", "y"});
    for (const Column& column : columns) feed(*column.source("a"), 2);
    const bool struck = scene.crash(victim, step, fate, [&] { drop(own); });
    for (const Column& column : columns) EXPECT_EQ(column.sources().value(), (Sources{{"a", 2}}));
    for (const Column& column : columns) {
      fill(column);
      EXPECT_EQ(column.source("a")->offset(), 2U);
    }
    return struck;
  });
}

TEST(SourceCrash, OffsetsOutlastATruncation) {
  expect_offsets_to_outlast([](auto columns) { std::ignore = fablock::truncate_all(columns.first(1)); });
}

TEST(SourceCrash, OffsetsOutlastATruncationOfSeveralColumns) {
  expect_offsets_to_outlast([](auto columns) { std::ignore = fablock::truncate_all(columns); });
}

TEST(SourceCrash, OffsetsOutlastATransaction) {
  expect_offsets_to_outlast([](std::span<const Column> columns) {
    const Position tail = columns[0].bounds()->tail;
    Result<std::vector<Guard>> guards = lock_all(std::array{columns[0].domain(), columns[1].domain()});
    if (guards)
      std::ignore = Transaction().truncate(guards->at(0), tail).append(guards->at(1), bytes("row")).commit();
  });
}

TEST(SourceCrash, AWriteOfARecordSparesItsOnlySoundCopy) {
  for (const std::size_t torn_word : {0, 4}) {
    at_each_step(
        [&](Scene& scene, std::uint64_t step, sim::Fate) {
          Peer& victim = scene.join();
          const Column column = scene.join().column("x");
          feed(*column.source("a"), 2);
          detail::Fabric& memory = scene.world.memory();
          const detail::Address record =
              detail::SourceMap(detail::annex_of({memory, scene.world.layout(), scene.entry("x")}).sources)
                  .record(0);
          detail::Line line = read_line(memory, record);
          ++line[torn_word];
          write_line(memory, record, line);
          Guard guard = victim.column("x").domain().lock().value();
          const bool struck =
              scene.crash(victim, step, sim::Fate::torn, [&] { std::ignore = truncate(guard); });
          EXPECT_EQ(column.sources().value(), (Sources{{"a", 2}}));
          return struck;
        },
        /*seeds=*/12);
  }
}

TEST(SourceRace, AnOpeningThatATruncationOvertakesFindsTheOffset) {
  at_each_step([](Scene& scene, std::uint64_t step, sim::Fate) {
    Peer& opener = scene.join();
    const Column column = scene.join().column("x"), own = opener.column("x");
    feed(*column.source("a"), 2);
    opener.process.at_step(
        step, [&] { opener.process.pause(); }, "task");
    auto opened = opener.process.async([&] { return own.source("a"); });
    EXPECT_TRUE(scene.world.run_until([&] { return opened.done() || opener.process.paused(); }));
    const bool struck = !opened.done();
    std::ignore = fablock::truncate_all({&column, 1}, {}, 1ms);
    opener.process.resume();
    EXPECT_EQ(opened.get()->offset(), 2U);
    return struck;
  });
}

}  // namespace
}  // namespace fablock::test
