// Transactions and reads with no lock, from C.
#include <gmock/gmock.h>

#include <array>

#include "c_calls.hpp"
#include "fablock/fablock.h"

namespace fablock::test {
namespace {

// "plain" has a byte at 0 that points to a word.
class CRawTest : public RegionTest {
 protected:
  void SetUp() override {
    ASSERT_OK(fablock_open(region().c_str(), nullptr, &table));
    ASSERT_OK(fablock_domain_open(table, "plain", 4096, kLong, &plain));
    ASSERT_OK(fablock_domain_open(table, "rows", 4096, kLong, &rows));
    ASSERT_OK(fablock_lock(plain, &guard));
    const std::array<fablock_write_range, 2> writes{{{0, "\x64", 1}, {100, "hello", 5}}};
    ASSERT_OK(fablock_write_all(guard, writes.data(), writes.size()));
    ASSERT_OK(fablock_unlock(&guard));
  }

  void TearDown() override {
    fablock_unlock(&guard);
    fablock_unlock(&other);
    fablock_domain_reader_close(reader);
    fablock_domain_close(plain);
    fablock_domain_close(rows);
    fablock_close(table);
  }

  static int follow(fablock_moment* moment, void* word) {
    std::uint8_t pointer = 0;
    const fablock_read_range first{0, &pointer, 1};
    if (const int error = fablock_moment_read(moment, &first, 1, nullptr)) return error;
    const fablock_read_range second{pointer, word, 5};
    return fablock_moment_read(moment, &second, 1, nullptr);
  }

  fablock_table* table = nullptr;
  fablock_domain* plain = nullptr;
  fablock_domain* rows = nullptr;
  fablock_guard* guard = nullptr;
  fablock_guard* other = nullptr;
  fablock_domain_reader* reader = nullptr;
  std::string word = "?????";
  fablock_read_range range{100, word.data(), 5};
};

TEST_P(CRawTest, PeeksWithASeatAndWithout) {
  ASSERT_OK(fablock_domain_reader_open(region().c_str(), "plain", nullptr, &reader));
  const auto take_word = [&] {
    std::string taken = word;
    std::ranges::fill(word, '?');
    return taken;
  };
  fablock_seen seen{};
  ASSERT_OK(fablock_peek(plain, &range, 1, kLong, &seen));
  EXPECT_EQ(take_word(), "hello");
  EXPECT_TRUE(seen.epoch != 0 && !seen.dirty);
  ASSERT_OK(fablock_peek_steps(plain, follow, word.data(), kLong, nullptr));
  EXPECT_EQ(take_word(), "hello");
  ASSERT_OK(fablock_domain_reader_peek(reader, &range, 1, kLong, nullptr));
  EXPECT_EQ(take_word(), "hello");
  ASSERT_OK(fablock_domain_reader_peek_steps(reader, follow, word.data(), kLong, nullptr));
  EXPECT_EQ(take_word(), "hello");
}

TEST_P(CRawTest, APeekGivesItsStepsAnswerAndRefusesBadArguments) {
  EXPECT_EQ(fablock_peek_steps(
                plain, [](fablock_moment*, void*) { return ENOKEY; }, nullptr, kLong, nullptr),
            ENOKEY);
  EXPECT_EQ(fablock_peek_steps(plain, nullptr, nullptr, kLong, nullptr), EINVAL);
  EXPECT_EQ(fablock_peek(plain, nullptr, 1, kLong, nullptr), EINVAL);
  range.offset = 4095;
  EXPECT_EQ(fablock_peek(plain, &range, 1, kLong, nullptr), ERANGE);
}

TEST_P(CRawTest, CommitsAllTheStepsOrNone) {
  ASSERT_OK(fablock_lock(plain, &guard));
  ASSERT_OK(fablock_lock(rows, &other));
  std::array<fablock_step, 3> steps{{{FABLOCK_WRITE, guard, 100, "moved", 5},
                                     {FABLOCK_APPEND, other, 0, "row", 3},
                                     {0, other, FABLOCK_TAIL, nullptr, 0}}};
  fablock_receipt receipt{};
  EXPECT_EQ(fablock_commit(steps.data(), steps.size(), &receipt), EINVAL);
  steps[2].kind = FABLOCK_TRUNCATE;
  for (int twice = 0; twice < 2; ++twice) ASSERT_OK(fablock_commit(steps.data(), steps.size(), &receipt));
  ASSERT_OK(fablock_read(guard, 100, word.data(), 5));
  EXPECT_EQ(word, "moved");
  fablock_rows* found = nullptr;
  ASSERT_OK(fablock_guard_rows(other, FABLOCK_HEAD, SIZE_MAX, &found));
  EXPECT_TRUE(found->count == 1 && found->rows[0].position == receipt.position);
  fablock_rows_free(found);
  EXPECT_GT(fablock_write_limit(plain), 0U);
}

FABLOCK_ON_EVERY_REGION(CRawTest);

}  // namespace
}  // namespace fablock::test
