#include "fablock/retention.h"
#include "tests/interfaces/region_test.hpp"

namespace fablock::test {
namespace {

constexpr std::int64_t kMinute = 60'000'000'000;

class CRetention : public testing::Test {
 protected:
  CRetention() { EXPECT_EQ(fablock_open(file.path().c_str(), nullptr, &table), 0); }
  void TearDown() override { fablock_close(table); }

  TemporaryRegion file;
  fablock_table* table = nullptr;
  const fablock_retention wanted{.bytes = 64, .age = 60 * kMinute};
  fablock_retention found{};
  fablock_receipt receipt{};
  std::uint64_t place = 7;
};

TEST_F(CRetention, LimitsAColumn) {
  fablock_domain* domain = nullptr;
  fablock_column* column = nullptr;
  fablock_reader* reader = nullptr;
  ASSERT_EQ(fablock_domain_open(table, "rows", 4096, kMinute, &domain), 0);
  ASSERT_EQ(fablock_column_open(domain, FABLOCK_KEEP_DIRTY, &column), 0);
  ASSERT_EQ(fablock_reader_open(file.path().c_str(), "rows", nullptr, &reader), 0);
  EXPECT_EQ(fablock_column_position_at(column, 0, kMinute, &place), EINVAL);
  EXPECT_EQ(fablock_column_keep(column, &wanted, kMinute), 0);
  for (int row = 0; row < 3; ++row) EXPECT_EQ(fablock_append(column, "row", 3, kMinute, &receipt), 0);
  EXPECT_EQ(fablock_reader_position_at(reader, 0, &place), 0);
  EXPECT_EQ(place, receipt.position);
  EXPECT_EQ(fablock_column_keep(column, nullptr, kMinute), 0);
  found = wanted;
  EXPECT_EQ(fablock_column_retention(column, kMinute, &found), 0);
  EXPECT_TRUE(found.bytes == 0 && found.age == 0);
  fablock_reader_close(reader);
  fablock_column_close(column);
  fablock_domain_close(domain);
}

TEST_F(CRetention, HoldsADatasetsRowsUntilTheStreamIsReleased) {
  const fablock_field field{"n", "int64", false};
  const fablock_value value{FABLOCK_INT, {.integer = 7}};
  fablock_dataset* dataset = nullptr;
  ASSERT_EQ(fablock_dataset_open(table, "events", &field, 1, 0, kMinute, &dataset), 0);
  EXPECT_EQ(fablock_dataset_keep(dataset, &wanted, kMinute), 0);
  EXPECT_EQ(fablock_dataset_retention(dataset, kMinute, &found), 0);
  EXPECT_TRUE(found.bytes == wanted.bytes && found.age == wanted.age);
  EXPECT_EQ(fablock_dataset_append_row(dataset, &value, 1, kMinute, &receipt), 0);
  EXPECT_EQ(fablock_dataset_row_at(dataset, INT64_MAX, kMinute, &place), 0);
  EXPECT_EQ(place, 1U);
  ArrowArrayStream batches;
  ASSERT_EQ(fablock_dataset_held_snapshot(dataset, nullptr, 60 * kMinute, kMinute, &batches, nullptr), 0);
  EXPECT_EQ(fablock_dataset_drop_before(dataset, 1, kMinute), EBUSY);
  batches.release(&batches);
  EXPECT_TRUE(eventually([&] { return fablock_dataset_drop_before(dataset, 1, kMinute) == 0; }));
  fablock_dataset_close(dataset);
}

}  // namespace
}  // namespace fablock::test
