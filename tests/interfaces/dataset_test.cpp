#include "fablock/dataset.h"

#include <gmock/gmock.h>

#include "c_calls.hpp"

namespace fablock::test {
namespace {

using testing::HasSubstr;

class CDataset : public RegionTest {
 protected:
  void SetUp() override {
    ASSERT_OK(fablock_open(region().c_str(), nullptr, &table));
    ASSERT_OK(fablock_dataset_open(table, "orders", fields.data(), fields.size(), 1 << 20, kLong, &orders));
    ASSERT_OK(fablock_dataset_append_row(orders, row.data(), row.size(), kLong, &receipt));
  }
  void TearDown() override {
    fablock_close(table);
    fablock_dataset_close(orders);
    fablock_dataset_close(other);
  }

  std::array<fablock_field, 2> fields{{{"count", "int32", true}, {"item", "string", false}}};
  std::array<fablock_value, 2> row{{{FABLOCK_INT, {.integer = 3}}, {FABLOCK_TEXT, {.bytes = {"pens", 4}}}}};
  fablock_table* table = nullptr;
  fablock_dataset* orders = nullptr;
  fablock_dataset* other = nullptr;
  fablock_receipt receipt{};
  fablock_row_range range{};
  ArrowArrayStream stream{};
  ArrowSchema schema{};
  ArrowArray batch{};
};
FABLOCK_ON_EVERY_REGION(CDataset);

TEST_P(CDataset, RowsComeBackAsTheChosenArrowColumns) {
  row = {{{FABLOCK_UINT, {.unsigned_integer = 5}}, {}}};
  ASSERT_OK(fablock_dataset_submit_row(orders, row.data(), row.size(), kLong, nullptr, 0, nullptr));
  ASSERT_OK(fablock_dataset_reader_open(region().c_str(), "orders", nullptr, &other));
  ASSERT_OK(fablock_dataset_wait(other, 1, kLong, &range));
  const std::array<const char*, 3> columns{"item", "count", nullptr};
  const std::uint64_t from = 1;
  const fablock_selection selection{columns.data(), &from, nullptr};
  ASSERT_OK(fablock_dataset_snapshot(other, &selection, kLong, &stream, &range));
  EXPECT_EQ(range.end, 2U);
  ASSERT_OK(stream.get_next(&stream, &batch));
  stream.release(&stream);
  EXPECT_EQ(batch.length, 1);
  EXPECT_EQ(batch.children[0]->null_count, 1);
  ArrowArray moved = std::exchange(*batch.children[1], {});
  batch.release(&batch);
  EXPECT_EQ(static_cast<const std::int32_t*>(moved.buffers[1])[moved.offset], 5);
  moved.release(&moved);
  EXPECT_EQ(fablock_dataset_drop_before(other, 1, kLong), EINVAL);
}

TEST_P(CDataset, BatchesAndStreamsAreAppendedAndSubmitted) {
  ASSERT_OK(fablock_dataset_schema(orders, &schema));
  ASSERT_OK(fablock_dataset_open_arrow(table, "copy", &schema, 1 << 20, kLong, &other));
  for (int way = 0; way < 3; ++way) {
    ASSERT_OK(fablock_dataset_snapshot(orders, nullptr, kLong, &stream, nullptr));
    ASSERT_OK(way == 0   ? fablock_dataset_append_stream(other, &stream, kLong, &receipt)
              : way == 1 ? fablock_dataset_submit_stream(other, &stream, kLong, nullptr, 0, nullptr)
                         : stream.get_next(&stream, &batch));
    stream.release(&stream);
  }
  ASSERT_OK(fablock_dataset_submit_batch(other, &schema, &batch, kLong, nullptr, 0, nullptr));
  ASSERT_OK(fablock_dataset_append_batch(other, &schema, &batch, kLong, &receipt));
  batch.release(&batch);
  schema.release(&schema);
  ASSERT_OK(fablock_dataset_drop_before(other, 1, kLong));
  ASSERT_OK(fablock_dataset_bounds(other, kLong, &range));
  EXPECT_EQ(std::pair(range.first, range.end), std::pair(1UL, 4UL));
}

TEST_P(CDataset, OneThatIsTiedToAGuardStopsWithIt) {
  fablock_domain* leader = nullptr;
  fablock_guard* guard = nullptr;
  ASSERT_OK(fablock_domain_open(table, "leader", 0, kLong, &leader));
  ASSERT_OK(fablock_timedlock(leader, kLong, &guard));
  fablock_domain_close(leader);
  ASSERT_OK(fablock_dataset_under(orders, guard, &other));
  EXPECT_EQ(fablock_dataset_append_row(other, row.data(), row.size(), kLong, &receipt), 0);
  ASSERT_OK(fablock_unlock(&guard));
  EXPECT_EQ(fablock_dataset_drop_before(other, 1, kLong), EPERM);
}

TEST_P(CDataset, MistakesAreNamed) {
  fields[1].type = "binary";
  EXPECT_EQ(fablock_dataset_open(table, "orders", fields.data(), fields.size(), 0, kLong, &other), EINVAL);
  EXPECT_THAT(fablock_error_message(), HasSubstr("'item'"));
  EXPECT_EQ(fablock_dataset_find(table, "none", kLong, &other), ENOENT);
  row[0] = {FABLOCK_FLOAT, {.real = 0.5}};
  EXPECT_EQ(fablock_dataset_append_row(orders, row.data(), row.size(), kLong, &receipt), EINVAL);
  EXPECT_THAT(fablock_error_message(), HasSubstr("'count'"));
  EXPECT_EQ(fablock_dataset_append_batch(orders, &schema, &batch, kLong, &receipt), EINVAL);
  EXPECT_EQ(fablock_dataset_wait(orders, 1, 0, nullptr), ETIMEDOUT);
  ASSERT_OK(fablock_dataset_drop_before(orders, 1, kLong));
  const std::uint64_t from = 0;
  const fablock_selection dropped{nullptr, &from, nullptr};
  EXPECT_EQ(fablock_dataset_snapshot(orders, &dropped, kLong, &stream, nullptr), ESTALE);
}

}  // namespace
}  // namespace fablock::test
