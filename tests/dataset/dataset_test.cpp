// Datasets with no faults, on a mapped region and through a word server.
#include <random>
#include <thread>

#include "fablock/fablock.hpp"
#include "tests/dataset/ids.hpp"
#include "tests/interfaces/region_test.hpp"

namespace fablock::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class Datasets : public RegionTest {
 protected:
  const Table table = open();
};
FABLOCK_ON_EVERY_REGION(Datasets);

TEST_P(Datasets, AnyMixOfRowsAndBatchesReadsBackInAnyRangeThroughManyLaps) {
  const Dataset dataset = samples(table, 128 << 10);
  std::mt19937 random(1);
  RowRange kept;
  for (int round = 0; round < 400; ++round) {
    const std::size_t count = std::array{1, 1, 1, 0, 9, 70, 700, 2100}[random() % 8];
    const Receipt receipt = random() % 2 == 0 ? append_samples(dataset, kept.end, count)
                                              : submit_samples(dataset, kept.end, count)->wait().value();
    if (receipt.is(Errc::column_full)) {
      dataset.drop_before(kept.first += random() % (kept.end - kept.first + 1)).value();
      continue;
    }
    receipt.value();
    kept.end += count;
    ASSERT_EQ(dataset.bounds().value(), kept);
    const RowNumber from = kept.end - random() % (kept.end - kept.first + 1) / (random() % 2 == 0 ? 1 : 100);
    const RowNumber to = from + random() % 3000;
    ASSERT_EQ(ids_in(dataset, {.from = from, .to = to}), ids_from(from, std::min(to, kept.end)));
  }
  EXPECT_GT(kept.first, 50'000U);
  EXPECT_EQ(ids_in(DatasetReader::open(region(), "events").value()), ids_from(kept.first, kept.end));
}

TEST_P(Datasets, ARowIsFoundAmongMoreThanAThousandBlocks) {
  const Dataset dataset = Dataset::open(table, "flags", {{"flag", "bool"}}, 1 << 20).value();
  constexpr RowNumber kRows = 4096;
  const Dataset source = samples(table, 1 << 20);
  append_samples(source, 0, kRows).value();
  const Snapshot flags = source.snapshot({.columns = {{"flag"}}}).value();
  for (RowNumber block = 0; block < 1100; ++block) {
    ArrowArrayStream stream{};
    flags.export_to(stream);
    dataset.submit(stream).value();
    stream.release(&stream);
  }
  flush(table).value();
  for (const RowNumber dropped : {0, 33}) {
    dataset.drop_before(dropped * kRows).value();
    for (const RowNumber block : {0, 1, 31, 32, 33, 34, 64, 1023, 1024, 1025, 1056, 1099}) {
      for (const RowNumber count : {RowNumber{2}, 70 * kRows, 2000 * kRows}) {
        RowNumber next = std::max(block, dropped) * kRows + 3;
        const RowNumber end = std::min(next + count, 1100 * kRows);
        for (Scan scan = dataset.snapshot({.from = next, .to = next + count})->scan();
             const auto batch = scan.next().value();) {
          ASSERT_EQ(batch->first(), next);
          ASSERT_EQ(std::get<bool>(batch->value(0, 0)), next % kRows % 3 == 0);
          next += batch->size();
        }
        EXPECT_EQ(next, end);
      }
    }
  }
}

// With a thousand times as many bytes, one block's sizes would not fit in their 32 bits.
TEST_P(Datasets, NullRowsOverflowBlock) {
  constexpr std::size_t kWidth = 256 << 10;
  constexpr std::int64_t kRows = 40;
  const Schema schema{{"n", "int64"}, {"image", "fixed_size_binary[" + std::to_string(kWidth) + "]"}};
  const Dataset dataset = Dataset::open(table, "scans", schema, 12 << 20).value();
  const auto expect_small_batches = [&](std::int64_t next) {
    for (Scan scan = dataset.snapshot()->scan(); const auto batch = scan.next().value();) {
      EXPECT_LE(batch->size() * kWidth, 2U << 20);
      for (std::size_t row = 0; row < batch->size(); ++row) {
        EXPECT_EQ(std::get<std::int64_t>(batch->value(0, row)), next++);
        EXPECT_TRUE(std::holds_alternative<std::monostate>(batch->value(1, row)));
      }
    }
    EXPECT_EQ(next, kRows);
  };
  for (std::int64_t n = 0; n < kRows; ++n) dataset.append({n, {}}).value();
  expect_small_batches(0);
  dataset.drop_before(1).value();  // Which packs the rest.
  expect_small_batches(1);
}

TEST_P(Datasets, RowsAppendedSinglyTakeAtMostAQuarterMoreThanInArrow) {
  constexpr std::uint64_t kSize = 256 << 10;
  const Dataset dataset = Dataset::open(table, "numbers", {{"n", "int64"}}, kSize).value();
  for (std::int64_t n = 0; n < std::int64_t{kSize / 8}; ++n) dataset.submit({n}).value();
  EXPECT_THAT(refusal(flush(table), Errc::column_full), HasSubstr("the dataset 'numbers' is full"));
  const RowNumber end = dataset.bounds()->end;
  EXPECT_GE(end * 8 * 5 / 4, kSize);
  dataset.drop_before(end / 2).value();
  EXPECT_TRUE(dataset.append({1}));
}

TEST_P(Datasets, ABatchThatDoesNotFitLeavesNothingAndHoldsUpNoLaterRow) {
  const Dataset dataset = samples(table, 64 << 10);
  append_singly(dataset, 0, 3);
  for (const std::size_t count : {4100, 100'000})
    EXPECT_TRUE(append_samples(dataset, 3, count).is(Errc::invalid_argument));
  append_samples(dataset, 3, 600).value();
  EXPECT_EQ(ids_in(dataset), ids_from(0, 603));

  sim::SampleId end = 603;
  Receipt receipt;
  while ((receipt = append_samples(dataset, end, 600))) end += 600;
  EXPECT_TRUE(receipt.is(Errc::column_full));
  append_singly(dataset, end, end + 1);
  EXPECT_EQ(ids_in(dataset), ids_from(0, end + 1));
}

TEST_P(Datasets, OneThatIsFullGrowsUnderOtherPeersHandlesAndSnapshots) {
  const Dataset dataset = samples(table, (32 << 10) - 64);
  const DatasetReader reader = DatasetReader::open(region(), "events").value();
  append_samples(dataset, 0, 1500).value();
  dataset.drop_before(1400).value();
  sim::SampleId end = 1500;
  for (const std::uint64_t size : {32 << 10, 70 << 10}) {
    while (append_samples(dataset, end, 1)) ++end;
    const Snapshot snapshot = reader.snapshot().value();
    open().find("events")->grow(size).value();
    EXPECT_EQ(ids_in(snapshot), ids_from(1400, end));
    append_singly(dataset, end, end + 3);
    EXPECT_EQ(ids_in(dataset), ids_from(1400, end += 3));
  }
}

TEST_P(Datasets, ARowLargerThanTheLogKeepsItsPlace) {
  const Dataset dataset = Dataset::open(table, "pages", {{"text", "string"}}, 1 << 20).value();
  const std::string large(200'000, 'x');
  dataset.submit({"first"}).value();
  dataset.submit({large}).value();
  dataset.append({large}).value();
  dataset.append({"last"}).value();
  std::vector<std::string> texts;
  for (Scan scan = dataset.snapshot()->scan(); const auto batch = scan.next().value();) {
    for (std::size_t row = 0; row < batch->size(); ++row) texts.push_back(batch->text(0, row));
  }
  EXPECT_THAT(texts, testing::ElementsAre("first", large, large, "last"));
}

TEST_P(Datasets, ASnapshotKeepsItsRowsOrSaysThatTheyWereDropped) {
  const Dataset dataset = samples(table, 1 << 20);
  append_samples(dataset, 0, 5000).value();
  append_singly(dataset, 5000, 5005);
  const Snapshot snapshot = dataset.snapshot().value();
  append_samples(dataset, 5005, 5000).value();
  EXPECT_EQ(ids_in(snapshot), ids_from(0, 5005));
  EXPECT_EQ(ids_in(dataset, {.from = snapshot.range().end}), ids_from(5005, 10005));
  dataset.drop_before(5500).value();
  EXPECT_TRUE(sim::read_samples(snapshot).is(Errc::truncated));
  EXPECT_THAT(refusal(dataset.snapshot({.from = 5499}), Errc::truncated), HasSubstr("now start at 5500"));
  EXPECT_TRUE(dataset.snapshot({.from = 10006}).is(Errc::out_of_range));
  EXPECT_TRUE(dataset.drop_before(10006).is(Errc::out_of_range));
  dataset.drop_before(10).value();
  EXPECT_EQ(ids_in(dataset), ids_from(5500, 10005));
}

TEST_P(Datasets, ASnapshotTakesNoLockAndHasTheChosenColumnsInOrder) {
  const Dataset dataset = samples(table, 1 << 20);
  append_samples(dataset, 0, 6000).value();
  append_singly(dataset, 6000, 6001);
  const Guard held = open().find("events")->lock().value();
  const Snapshot snapshot = dataset.snapshot({.columns = {{"flag", "id"}}, .from = 5999}).value();
  EXPECT_EQ(snapshot.schema(), (Schema{{"flag", "bool"}, {"id", "int64", false}}));
  Scan scan = snapshot.scan();
  for (const std::string expected : {"false5999", "true6000"}) {
    const Batch batch = scan.next()->value();
    EXPECT_EQ(batch.text(0, 0) + batch.text(1, 0), expected);
    EXPECT_THROW(batch.value(2, 0), Error);
  }
  EXPECT_FALSE(scan.next()->has_value());
  EXPECT_THAT(refusal(dataset.snapshot({.columns = {{"nope"}}})), HasSubstr("'nope'"));
}

TEST_P(Datasets, AWaitEndsWithTheNextRowOrAtItsDeadline) {
  const Dataset dataset = samples(table, 1 << 20);
  EXPECT_TRUE(dataset.wait(0, 1ms).is(Errc::timeout));
  const std::jthread writer([&] { append_singly(Dataset::find(open(), "events").value(), 0, 1); });
  EXPECT_EQ(dataset.wait(0, kPatience).value(), (RowRange{0, 1}));
  table.remove("events").value();
  EXPECT_TRUE(dataset.wait(1, kPatience).is(Errc::deleted));
}

TEST_P(Datasets, AReaderGoesOnThroughItsPeersRevocation) {
  const Dataset dataset = samples(table, 1 << 20);
  append_samples(dataset, 0, 6000).value();
  const Snapshot snapshot = dataset.snapshot().value();
  revoke(table.identity());
  EXPECT_EQ(ids_in(snapshot), ids_from(0, 6000));
}

TEST_P(Datasets, AReaderWhosePeerWillNotRejoinIsToldOfItsRevocation) {
  const Table once = Table::open(region(), {.rejoin = false}).value();
  const Dataset dataset = samples(once, 1 << 20);
  revoke(once.identity());
  EXPECT_TRUE(dataset.snapshot().is(Errc::revoked));
}

TEST_P(Datasets, AStopEndsAWait) {
  const Dataset dataset = samples(table, 1 << 20);
  const std::stop_source stop;
  const std::jthread stopper([&] { stop.request_stop(); });
  const StopScope scope(stop.get_token());
  EXPECT_TRUE(dataset.wait(0).is(Errc::cancelled));
}

TEST_P(Datasets, ASchemaThatDiffersIsRefusedByItsColumn) {
  samples(table, 1 << 20);
  const auto opening = [&](const Schema& schema) { return refusal(Dataset::open(table, "events", schema)); };
  const Schema stored = sim::sample_schema();
  EXPECT_EQ(Dataset::find(table, "events")->schema(), stored);
  EXPECT_THAT(opening({stored[0], {"name", "binary"}, stored[2]}),
              HasSubstr("'name' of the dataset 'events' is string, not binary"));
  EXPECT_THAT(opening({{"id", "int64"}, stored[1], stored[2]}), HasSubstr("is int64 not null, not int64"));
  EXPECT_THAT(opening({stored[0], stored[1]}), HasSubstr("'flag'"));
  EXPECT_THAT(opening({stored[0], stored[1], stored[2], {"more", "int8"}}), HasSubstr("'more'"));
  EXPECT_THAT(opening({stored[0], stored[2], stored[1]}), HasSubstr("'flag' is number 3"));
  EXPECT_THAT(opening({stored[0], stored[0]}), HasSubstr("two columns are named 'id'"));
  EXPECT_THAT(opening({{"tags", "list<int8>"}}), HasSubstr("'tags' has the type list<int8>"));
  EXPECT_THAT(opening({}), HasSubstr("1 to 1024 columns"));
  EXPECT_THAT(refusal(Dataset::open(table, "tiny", stored, 100)), HasSubstr("at least 8192 bytes"));
  EXPECT_TRUE(Dataset::find(table, "tiny").is(Errc::not_found));
}

TEST_P(Datasets, DatasetsAndColumnsRefuseEachOthersCalls) {
  const Dataset dataset = samples(table, 1 << 20);
  append_singly(dataset, 0, 2);
  const Column column(dataset.domain());
  const std::array<std::byte, 4> bytes{};
  EXPECT_THAT(refusal(column.append(bytes)), HasSubstr("is a dataset"));
  refusal(column.submit(bytes));
  refusal(column.read());
  refusal(truncate_all({&column, 1}));
  refusal(ColumnReader::open(region(), "events"));
  Guard guard = column.domain().lock().value();
  refusal(append(guard, bytes));
  refusal(truncate(guard));
  refusal(guard.write(0, bytes));
  refusal(Transaction().append(guard, bytes).commit());
  refusal(Transaction().truncate(guard, 2).commit());
  EXPECT_EQ(ids_in(dataset), ids_from(0, 2));
  table.domain("plain", 1 << 20).value();
  EXPECT_THAT(refusal(Dataset::open(table, "plain", sim::sample_schema())), HasSubstr("not a dataset"));
}

TEST_P(Datasets, PeersThatShareOneKeepTheirOwnOrderUnderADropperAndAReader) {
  constexpr sim::SampleId kEach = 6000;
  const Dataset dataset = samples(table, 1 << 20);
  std::vector<std::jthread> writers;
  for (const sim::SampleId first : {0 * kEach, kEach, 2 * kEach}) {
    writers.emplace_back([this, first] {
      const Table own = open();
      const Dataset mine = Dataset::find(own, "events").value();
      for (sim::SampleId done = 0, count = 0; done < kEach; done += count)
        submit_samples(mine, first + done, count = done == 100 ? 4096 : done == 5000 ? 600 : 1).value();
      flush(own).value();
    });
  }
  std::array next{0 * kEach, kEach, 2 * kEach};
  for (RowNumber from = 0; from < 3 * kEach;) {
    dataset.wait(from, kPatience).value();
    const Snapshot snapshot = dataset.snapshot({.from = from}).value();
    for (const sim::SampleId id : ids_in(snapshot)) ASSERT_EQ(id, next.at(id / kEach)++);
    from = snapshot.range().end;
    dataset.drop_before(from / 2).value();
  }
}

}  // namespace
}  // namespace fablock::test
