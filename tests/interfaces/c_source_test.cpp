#include <gmock/gmock.h>

#include "fablock/fablock.hpp"
#include "fablock/source.h"
#include "tests/interfaces/region_test.hpp"

namespace fablock::test {
namespace {

constexpr std::int64_t kPatience = 60'000'000'000;

class CSource : public testing::Test {
 protected:
  void SetUp() override {
    const std::string path = folder.file("region");
    Table::format(path, {.peers = 2, .domains = 4, .size = 16 << 20, .dead_after = std::chrono::minutes(10)})
        .value();
    ASSERT_EQ(fablock_open(path.c_str(), nullptr, &table), 0);
    ASSERT_EQ(fablock_domain_open(table, "rows", 0, kPatience, &domain), 0);
    ASSERT_EQ(fablock_column_open(domain, 0, &column), 0);
  }
  void TearDown() override {
    fablock_column_close(column);
    fablock_domain_close(domain);
    fablock_close(table);
  }

  const TemporaryFolder folder;
  fablock_table* table = nullptr;
  fablock_domain* domain = nullptr;
  fablock_column* column = nullptr;
};

TEST_F(CSource, CommitsOffsetsWithRowsOfEveryKind) {
  fablock_dataset* dataset = nullptr;
  const fablock_field field{"n", "int64", false};
  ASSERT_EQ(fablock_dataset_open(table, "events", &field, 1, 0, kPatience, &dataset), 0);

  fablock_source *earlier = nullptr, *rows = nullptr, *typed = nullptr;
  fablock_receipt receipt;
  const fablock_bytes row{"row", 3};
  ASSERT_EQ(fablock_column_source(column, "a", kPatience, &earlier), 0);
  ASSERT_EQ(fablock_column_source(column, "a", kPatience, &rows), 0);
  EXPECT_EQ(fablock_source_append(earlier, "row", 3, 1, kPatience, &receipt), EPIPE);
  EXPECT_EQ(fablock_source_submit(rows, "row", 3, 1, kPatience, nullptr, 0, nullptr), 0);
  EXPECT_EQ(fablock_source_submit_many(rows, &row, 1, 2, kPatience, nullptr, 0, nullptr), 0);
  EXPECT_EQ(fablock_source_append(rows, "row", 3, 3, kPatience, &receipt), 0);
  std::uint64_t offset = 0;
  EXPECT_EQ(fablock_source_offset(rows, &offset), 0);
  EXPECT_EQ(offset, 3U);

  const fablock_value value{FABLOCK_INT, {.integer = 7}};
  ASSERT_EQ(fablock_dataset_source(dataset, "b", kPatience, &typed), 0);
  EXPECT_EQ(fablock_source_append_row(rows, &value, 1, 4, kPatience, &receipt), EINVAL);
  EXPECT_EQ(fablock_source_submit_row(typed, &value, 1, 1, kPatience, nullptr, 0, nullptr), 0);
  EXPECT_EQ(fablock_source_append_row(typed, &value, 1, 2, kPatience, &receipt), 0);
  std::array<ArrowArrayStream, 3> streams;
  for (ArrowArrayStream& stream : streams)
    ASSERT_EQ(fablock_dataset_snapshot(dataset, nullptr, kPatience, &stream, nullptr), 0);
  ArrowSchema schema;
  ArrowArray batch;
  ASSERT_EQ(fablock_dataset_schema(dataset, &schema), 0);
  ASSERT_EQ(streams[2].get_next(&streams[2], &batch), 0);
  EXPECT_EQ(fablock_source_submit_batch(typed, &schema, &batch, 3, kPatience, nullptr, 0, nullptr), 0);
  EXPECT_EQ(fablock_source_append_batch(typed, &schema, &batch, 4, kPatience, &receipt), 0);
  EXPECT_EQ(fablock_source_submit_stream(typed, streams.data(), 5, kPatience, nullptr, 0, nullptr), 0);
  EXPECT_EQ(fablock_source_append_stream(typed, &streams[1], 6, kPatience, &receipt), 0);
  fablock_row_range range;
  EXPECT_EQ(fablock_dataset_bounds(dataset, kPatience, &range), 0);
  EXPECT_EQ(range.end, 10U);
  batch.release(&batch);
  schema.release(&schema);
  for (ArrowArrayStream& stream : streams) stream.release(&stream);

  fablock_sources* list = nullptr;
  ASSERT_EQ(fablock_dataset_sources(dataset, kPatience, &list), 0);
  ASSERT_EQ(list->count, 1U);
  EXPECT_STREQ(list->sources->name, "b");
  EXPECT_EQ(list->sources->offset, 6U);
  fablock_sources_free(list);
  EXPECT_EQ(fablock_dataset_remove_source(dataset, "a", kPatience), ENOENT);
  EXPECT_EQ(fablock_column_remove_source(column, "a", kPatience), 0);
  ASSERT_EQ(fablock_column_sources(column, kPatience, &list), 0);
  EXPECT_EQ(list->count, 0U);
  fablock_sources_free(list);
  for (fablock_source* source : {earlier, rows, typed}) fablock_source_close(source);
  fablock_dataset_close(dataset);
}

TEST_F(CSource, CSourceSkipsRefusedRow) {
  fablock_source* source = nullptr;
  fablock_receipt receipt;
  const std::vector<std::function<int()>> bad_calls{
      [&] { return fablock_source_append(source, nullptr, 3, 1, kPatience, &receipt); },
      [&] { return fablock_source_append(source, "row", 3, 1, kPatience, nullptr); },
      [&] { return fablock_source_submit(source, nullptr, 3, 1, kPatience, nullptr, 0, nullptr); },
      [&] { return fablock_source_submit_many(source, nullptr, 1, 1, kPatience, nullptr, 0, nullptr); },
      [&] { return fablock_source_append_stream(source, nullptr, 1, kPatience, &receipt); }};
  for (const std::function<int()>& bad_call : bad_calls) {
    ASSERT_EQ(fablock_column_source(column, "a", kPatience, &source), 0);
    EXPECT_EQ(bad_call(), EINVAL);
    EXPECT_EQ(fablock_source_append(source, "row", 3, 2, kPatience, &receipt), EPIPE);
    fablock_source_close(source);
  }
}

}  // namespace
}  // namespace fablock::test
