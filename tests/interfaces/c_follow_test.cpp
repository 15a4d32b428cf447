#include <gmock/gmock.h>
#include <poll.h>

#include "fablock/fablock.hpp"
#include "fablock/follow.h"
#include "tests/interfaces/region_test.hpp"

namespace fablock::test {
namespace {

TEST(CFollower, GivesRowsBatchesAndErrors) {
  constexpr std::int64_t kPatience = 60'000'000'000;
  const TemporaryFolder folder;
  const std::string path = folder.file("region");
  Table::format(path, {.peers = 2, .domains = 4, .size = 16 << 20, .dead_after = std::chrono::minutes(10)})
      .value();
  const Table table = Table::open(path).value();
  Column(table.domain("rows").value()).append(std::as_bytes(std::span("row"))).value();
  Dataset::open(table, "events", {{"n", "int64"}})->append({std::int64_t{7}}).value();

  const fablock_cursor rows{"rows", 0}, events{"events", 0};
  fablock_follower* follower = nullptr;
  fablock_updates* list = nullptr;
  ASSERT_EQ(fablock_follow_region(path.c_str(), nullptr, &rows, 1, kPatience, &follower), 0);
  ASSERT_EQ(fablock_follower_read(follower, kPatience, &list), 0);
  ASSERT_EQ(list->count, 1U);
  EXPECT_STREQ(list->updates->cursor.name, "rows");
  EXPECT_STREQ(static_cast<const char*>(list->updates->rows->rows->data), "row");
  fablock_updates_free(list);

  pollfd ready{.fd = -1, .events = POLLIN, .revents = 0};
  ASSERT_EQ(fablock_follower_descriptor(follower, &ready.fd), 0);
  ASSERT_EQ(fablock_follower_add(follower, &events, 1, kPatience), 0);
  ASSERT_EQ(poll(&ready, 1, -1), 1);
  ASSERT_EQ(fablock_follower_read(follower, 0, &list), 0);
  ASSERT_EQ(list->count, 1U);
  ArrowArray batch{};
  ASSERT_EQ(list->updates->batches->get_next(list->updates->batches, &batch), 0);
  EXPECT_EQ(batch.length, 1);
  batch.release(&batch);
  fablock_updates_free(list);

  EXPECT_EQ(fablock_follower_remove(follower, "events"), 0);
  table.remove("rows").value();
  ASSERT_EQ(fablock_follower_read(follower, kPatience, &list), 0);
  ASSERT_EQ(list->count, 1U);
  EXPECT_NE(list->updates->error, 0);
  EXPECT_THAT(list->updates->message, testing::HasSubstr("deleted"));
  fablock_updates_free(list);
  fablock_follower_close(follower);
}

TEST(CConsumer, CommitsResumesAndIsShutOut) {
  constexpr std::int64_t kPatience = 60'000'000'000;
  const TemporaryFolder folder;
  const std::string path = folder.file("region");
  Table::format(path, {.peers = 2, .domains = 8, .size = 1 << 24, .dead_after = std::chrono::minutes(10)})
      .value();
  fablock_table* table = nullptr;
  ASSERT_EQ(fablock_open(path.c_str(), nullptr, &table), 0);
  const Column column(Table::open(path)->domain("rows").value());
  column.append(std::as_bytes(std::span("row"))).value();

  const char* const name = "rows";
  fablock_consumer *first = nullptr, *second = nullptr;
  fablock_updates* list = nullptr;
  ASSERT_EQ(fablock_consumer_open(table, "it", &name, 1, kPatience, &first), 0);
  pollfd ready{.fd = -1, .events = POLLIN, .revents = 0};
  ASSERT_EQ(fablock_consumer_descriptor(first, &ready.fd), 0);
  ASSERT_EQ(poll(&ready, 1, -1), 1);
  ASSERT_EQ(fablock_consumer_read(first, 0, &list), 0);
  EXPECT_STREQ(static_cast<const char*>(list->updates->rows->rows->data), "row");
  fablock_updates_free(list);
  ASSERT_EQ(fablock_consumer_commit(first, kPatience), 0);

  ASSERT_EQ(fablock_consumer_open(table, "it", &name, 1, kPatience, &second), 0);
  std::uint64_t next = 0;
  ASSERT_EQ(fablock_consumer_committed(second, &next, 1), 0);
  EXPECT_EQ(next, column.bounds()->tail);
  EXPECT_EQ(fablock_consumer_committed(second, &next, 2), EINVAL);
  const fablock_cursor start{name, 0};
  EXPECT_NE(fablock_consumer_commit_cursors(first, &start, 1, kPatience), 0);
  EXPECT_THAT(fablock_error_message(), testing::HasSubstr("opened again"));
  ASSERT_EQ(fablock_consumer_seek(second, &start, 1, kPatience), 0);
  ASSERT_EQ(fablock_consumer_read(second, kPatience, &list), 0);
  EXPECT_EQ(list->count, 1U);
  fablock_updates_free(list);
  fablock_consumer_close(first);
  fablock_consumer_close(second);
  fablock_close(table);
}

}  // namespace
}  // namespace fablock::test
