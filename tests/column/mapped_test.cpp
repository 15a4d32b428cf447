// Columns in a real mapping, with real threads and processes.
#include <atomic>
#include <map>

#include "tests/column/scene.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

TEST(MappedColumn, ARowOfMegabytesReachesAReaderWithNoSeat) {
  const TemporaryRegion region;
  const std::string row = pattern(5 << 20);
  EXPECT_TRUE(ColumnReader::open(region.path(), "x").is(Errc::not_found));
  const Column column(region.open().domain("x", 8 << 20).value());
  const ColumnReader reader = ColumnReader::open(region.path(), "x").value();
  for (int lap = 0; lap < 2; ++lap) {
    column.append(bytes(row)).value();
    EXPECT_TRUE(rows_unlocked(reader) == Texts{row});
    truncate_all(column);
  }
}

TEST(MappedColumn, AReaderOfAReplacedRegionIsToldSo) {
  for (const Backend backend : {Backend::shim, Backend::direct}) {
    FormatOptions options = small_table();
    options.backend = backend;
    options.overwrite = true;
    const TemporaryRegion region(options);
    Column(region.open().domain("x").value()).append(bytes("old")).value();
    const ColumnReader reader = ColumnReader::open(region.path(), "x").value();
    Table::format(region.path(), options).value();
    EXPECT_TRUE(reader.read().is(Errc::bad_region));
    EXPECT_TRUE(reader.bounds().is(Errc::bad_region));
  }
}

TEST(MappedColumn, EveryThreadsRowsAreThereOnceAndInOrder) {
  constexpr int kThreads = 12;
  constexpr int kRowsEach = 300;
  const TemporaryRegion region;
  const std::array tables{region.open(), region.open()};
  std::vector<std::thread> threads;
  threads.reserve(kThreads);
  for (int thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back([&, thread] {
      const Column column(tables[thread % 2].domain("x").value());
      for (int row = 0; row < kRowsEach; ++row)
        EXPECT_TRUE(column.append(bytes(detail::text(thread, ' ', row))));
    });
  }
  for (std::thread& thread : threads) thread.join();
  std::map<int, int> counts;
  for (const std::string& row : rows_unlocked(ColumnReader::open(region.path(), "x").value())) {
    const int thread = std::stoi(row);
    ASSERT_EQ(row, detail::text(thread, ' ', counts[thread]++));
  }
  for (int thread = 0; thread < kThreads; ++thread) EXPECT_EQ(counts[thread], kRowsEach);
}

TEST(MappedColumn, KilledWritersLeaveTheSameRowsInEveryColumn) {
  FormatOptions options = small_table();
  options.peers = 32;
  options.size = std::uint64_t{1} << 36;
  options.dead_after = 2s;
  const TemporaryRegion region(options);
  const auto open_columns = [&] {
    const Table table = region.open();
    return std::vector{Column(*table.domain("a")), Column(*table.domain("b")), Column(*table.domain("c"))};
  };
  const Shared<std::atomic<std::size_t>> acknowledged;
  constexpr std::size_t kKills = 10;
  for (std::size_t round = 0; round < kKills; ++round) {
    const std::size_t goal = *acknowledged + 20;
    const Child writer([&]() -> int {
      const std::vector<Column> columns = open_columns();
      for (int row = 0;; ++row) {
        if (append_all(columns, bytes(detail::text(round, ' ', row)))) ++*acknowledged;
      }
    });
    ASSERT_TRUE(eventually([&] { return *acknowledged >= goal; }));
  }
  const std::vector<Column> columns = open_columns();
  const Texts rows = rows_locked(columns[1]);
  EXPECT_GE(rows.size(), *acknowledged);
  for (const Column& column : columns) EXPECT_TRUE(rows_locked(column) == rows);
}

}  // namespace
}  // namespace fablock::test
