#include <gmock/gmock.h>
#include <poll.h>
#include <sys/wait.h>

#include <array>
#include <thread>

#include "c_calls.hpp"
#include "fablock/fablock.h"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::int64_t kShort = FABLOCK_SECOND / 200;

std::vector<std::string> take_texts(fablock_rows* rows) {
  std::vector<std::string> texts;
  for (const fablock_row& row : std::span(rows->rows, rows->count)) {
    texts.emplace_back(static_cast<const char*>(row.data), row.size);
  }
  fablock_rows_free(rows);
  return texts;
}

// One peer, with two domains that are columns too.
class CTest : public RegionTest {
 protected:
  void SetUp() override {
    ASSERT_OK(fablock_open(region().c_str(), nullptr, &table));
    ASSERT_OK(fablock_domain_open(table, "a", 4096, kLong, &a));
    ASSERT_OK(fablock_domain_open(table, "b", 4096, kLong, &b));
    ASSERT_OK(fablock_column_open(a, FABLOCK_KEEP_DIRTY, &column_a));
    ASSERT_OK(fablock_column_open(b, FABLOCK_MARK_CLEAN, &column_b));
  }

  void TearDown() override {
    fablock_close(table);  // Handles may be closed in any order.
    fablock_domain_close(a);
    fablock_domain_close(b);
    fablock_column_close(column_a);
    fablock_column_close(column_b);
    fablock_reader_close(reader);
    fablock_unlock(&guard);
  }

  void make_dirty(std::string_view name) { open().domain(name)->lock()->mark_dirty(); }

  std::vector<std::string> texts(const fablock_column* column) {
    EXPECT_EQ(fablock_column_read(column, FABLOCK_HEAD, SIZE_MAX, kLong, &rows), 0);
    return take_texts(rows);
  }

  fablock_table* table = nullptr;
  fablock_domain* a = nullptr;
  fablock_domain* b = nullptr;
  fablock_column* column_a = nullptr;
  fablock_column* column_b = nullptr;
  fablock_guard* guard = nullptr;
  fablock_reader* reader = nullptr;
  fablock_rows* rows = nullptr;
  fablock_receipt receipt{};
};

TEST_P(CTest, ListsGrowsAndBacksUp) {
  ASSERT_OK(fablock_domain_grow(a, 8192, kLong));
  ASSERT_OK(fablock_lock(b, &guard));
  ASSERT_OK(fablock_grow(guard, 5000, kLong));
  ASSERT_OK(fablock_unlock(&guard));
  std::string listed;
  const auto note = [](void* text, const char* name, std::uint64_t size) {
    return *static_cast<std::string*>(text) += name + std::to_string(size), true;
  };
  ASSERT_OK(fablock_domain_list(table, kLong, note, &listed));
  EXPECT_EQ(listed, "a8192b5000");
  const TemporaryFolder folder;
  ASSERT_OK(fablock_back_up(table, folder.file("backup").c_str(), kLong));
  EXPECT_EQ(fablock_back_up(table, folder.file("backup").c_str(), kLong), EEXIST);
}

TEST_P(CTest, TheNextOwnerHasAHigherEpochAndSeesTheWrites) {
  ASSERT_OK(fablock_lock(a, &guard));
  const std::uint64_t epoch = fablock_epoch(guard);
  ASSERT_OK(fablock_write(guard, 10, "hello", 6));
  ASSERT_OK(fablock_unlock(&guard));

  std::array<char, 6> text{};
  // A try gives up on a server that is late. SteadyPeers tests it through servers.
  ASSERT_OK(GetParam() == "tcp" ? fablock_timedlock(a, kLong, &guard) : fablock_trylock(a, &guard));
  ASSERT_OK(fablock_read(guard, 10, text.data(), text.size()));
  EXPECT_STREQ(text.data(), "hello");
  EXPECT_GT(fablock_epoch(guard), epoch);
  EXPECT_EQ(fablock_write(guard, fablock_domain_size(a), "x", 1), ERANGE);
}

TEST_P(CTest, ASharedGuardOnlyReadsBesideOtherReaders) {
  const Domain other = open().domain("a").value();
  {
    Guard writer = other.lock().value();
    writer.write(0, std::as_bytes(std::span("hi"))).value();
    writer.mark_dirty();
    EXPECT_EQ(fablock_trylock_shared(a, &guard), EBUSY);
    EXPECT_EQ(fablock_timedlock_shared(a, kShort, &guard), ETIMEDOUT);
  }
  const Guard reader = other.lock_shared().value();
  ASSERT_EQ(fablock_lock_shared(a, &guard), EOWNERDEAD);
  EXPECT_TRUE(fablock_shared(guard));
  std::array<char, 3> text{};
  ASSERT_OK(fablock_read(guard, 0, text.data(), text.size()));
  EXPECT_STREQ(text.data(), "hi");
  EXPECT_EQ(fablock_write(guard, 0, "x", 1), EINVAL);
  EXPECT_EQ(fablock_consistent(guard), EINVAL);
  fablock_guard* upgraded = nullptr;
  EXPECT_EQ(fablock_lock(a, &upgraded), EINVAL);
  ASSERT_OK(fablock_unlock(&guard));
}

TEST_P(CTest, AHeldDomainIsBusyOrTimesOut) {
  const Guard held = open().domain("a")->lock().value();
  EXPECT_EQ(fablock_trylock(a, &guard), EBUSY);
  EXPECT_EQ(fablock_timedlock(a, kShort, &guard), ETIMEDOUT);
  EXPECT_EQ(fablock_timedlock(a, -1, &guard), ETIMEDOUT);
  EXPECT_EQ(guard, nullptr);
}

TEST_P(CTest, EveryOwnerAfterADeadOneIsToldUntilOneSaysConsistent) {
  const Table victim = open();
  const Guard lost = victim.domain("a")->lock().value();
  revoke(victim.identity());
  EXPECT_EQ(fablock_timedlock(a, kLong, &guard), EOWNERDEAD);
  ASSERT_OK(fablock_unlock(&guard));
  EXPECT_EQ(fablock_lock(a, &guard), EOWNERDEAD);
  ASSERT_OK(fablock_consistent(guard));
  ASSERT_OK(fablock_unlock(&guard));
  EXPECT_EQ(fablock_lock(a, &guard), 0);
  ASSERT_OK(fablock_inconsistent(guard));
  ASSERT_OK(fablock_unlock(&guard));
  EXPECT_EQ(fablock_lock(a, &guard), EOWNERDEAD);
}

TEST_P(CTest, ARevokedPeerIsToldAndCarriesOnAsANewLife) {
  Identity identity;
  ASSERT_OK(fablock_identity(table, &identity.seat, &identity.life));
  ASSERT_OK(fablock_lock(a, &guard));
  revoke(identity);
  EXPECT_EQ(fablock_write(guard, 0, "late", 4), FABLOCK_EREVOKED);
  EXPECT_EQ(fablock_check(guard), FABLOCK_EREVOKED);
  EXPECT_EQ(fablock_unlock(&guard), FABLOCK_EREVOKED);
  EXPECT_EQ(fablock_timedlock(a, kLong, &guard), EOWNERDEAD);
}

TEST_P(CTest, AnUnlockedGuardIsRefused) {
  ASSERT_OK(fablock_lock(a, &guard));
  ASSERT_OK(fablock_unlock(&guard));
  EXPECT_EQ(fablock_unlock(&guard), EPERM);
  EXPECT_EQ(fablock_consistent(guard), EPERM);
  EXPECT_EQ(fablock_write(guard, 0, "x", 1), EPERM);
  EXPECT_EQ(fablock_guard_append(guard, "x", 1, &receipt), EPERM);
}

TEST_P(CTest, SeveralLocksComeAllOrNoneAndSayWhichIsDirty) {
  const std::array domains{b, a};
  std::array<fablock_guard*, 2> guards{};
  Guard held = open().domain("b")->lock().value();
  EXPECT_EQ(fablock_lock_all(domains.data(), 2, kShort, guards.data()), ETIMEDOUT);
  EXPECT_THAT(guards, ElementsAre(nullptr, nullptr));
  held.mark_dirty();
  held.unlock().value();

  ASSERT_EQ(fablock_lock_all(domains.data(), 2, kLong, guards.data()), EOWNERDEAD);
  EXPECT_TRUE(fablock_dirty(guards[0]));
  EXPECT_FALSE(fablock_dirty(guards[1]));
  for (fablock_guard*& each : guards) ASSERT_OK(fablock_unlock(&each));
}

TEST_P(CTest, ARemovedDomainRefusesItsHandles) {
  fablock_domain* found = nullptr;
  ASSERT_OK(fablock_domain_remove(table, "a", kLong));
  EXPECT_EQ(fablock_lock(a, &guard), EIDRM);
  EXPECT_EQ(fablock_domain_find(table, "a", kLong, &found), ENOENT);
  ASSERT_OK(fablock_domain_find(table, "b", kLong, &found));
  fablock_domain_close(found);
}

TEST_P(CTest, RowsAreReadBackWithOrWithoutTheLockOrASeat) {
  ASSERT_OK(fablock_append(column_a, "one", 3, kLong, &receipt));
  ASSERT_OK(fablock_lock(a, &guard));
  ASSERT_OK(fablock_guard_append(guard, "two", 3, &receipt));
  EXPECT_EQ(receipt.epoch, fablock_epoch(guard));
  EXPECT_THAT(texts(column_a), ElementsAre("one", "two"));
  ASSERT_OK(fablock_guard_rows(guard, receipt.position, SIZE_MAX, &rows));
  EXPECT_THAT(take_texts(rows), ElementsAre("two"));

  ASSERT_OK(fablock_reader_open(region().c_str(), "a", nullptr, &reader));
  ASSERT_OK(fablock_reader_read(reader, FABLOCK_HEAD, 1, &rows));
  EXPECT_EQ(rows->next, receipt.position);
  EXPECT_THAT(take_texts(rows), ElementsAre("one"));
}

TEST_P(CTest, AFullColumnRefusesRowsUntilItIsTruncated) {
  const std::string row(fablock_domain_size(a) / 2, 'x');
  ASSERT_OK(fablock_append(column_a, row.data(), row.size(), kLong, &receipt));
  EXPECT_EQ(fablock_append(column_a, row.data(), row.size(), kLong, &receipt), EFBIG);
  ASSERT_OK(fablock_lock(a, &guard));
  ASSERT_OK(fablock_guard_truncate(guard, FABLOCK_TAIL));
  ASSERT_OK(fablock_unlock(&guard));

  std::uint64_t head = 0;
  std::uint64_t tail = 1;
  ASSERT_OK(fablock_column_bounds(column_a, kLong, &head, &tail));
  EXPECT_EQ(head, tail);
  EXPECT_EQ(fablock_column_read(column_a, 0, SIZE_MAX, kLong, &rows), ESTALE);
  ASSERT_OK(fablock_append(column_a, row.data(), row.size(), kLong, &receipt));
}

TEST_P(CTest, AnAppendToSeveralDirtyColumnsSucceedsSaysSoAndCanBeSettled) {
  make_dirty("a");
  make_dirty("b");
  const std::array columns{column_a, column_b};
  const std::array<fablock_bytes, 2> row{{{"left", 4}, {"right", 5}}};
  ASSERT_OK(fablock_append_all(columns.data(), row.data(), 2, kLong, &receipt));
  EXPECT_TRUE(receipt.dirty);
  EXPECT_THAT(texts(column_a), ElementsAre("left"));
  EXPECT_THAT(texts(column_b), ElementsAre("right"));
  EXPECT_TRUE(open().domain("a")->lock()->dirty());
  EXPECT_FALSE(open().domain("b")->lock()->dirty());

  bool committed = false;
  ASSERT_OK(fablock_settle(table, &receipt.token, kLong, &committed));
  EXPECT_TRUE(committed);
}

TEST_P(CTest, AnAppendThatARevocationCutsShortIsInProgressUntilItIsSettled) {
  std::jthread revoker([&](const std::stop_token& stop) {
    for (Identity identity; !stop.stop_requested();
         std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
      fablock_identity(table, &identity.seat, &identity.life);
      revoke(identity);
    }
  });
  int error = 0;
  std::string row;
  for (int number = 0; error != EINPROGRESS; ++number) {
    if (error == EFBIG && fablock_lock(a, &guard) != FABLOCK_EREVOKED) {
      fablock_guard_truncate(guard, FABLOCK_TAIL);
      fablock_unlock(&guard);
    }
    row = std::to_string(number);
    error = fablock_append(column_a, row.data(), row.size(), kLong, &receipt);
    ASSERT_THAT(error, testing::AnyOf(0, EFBIG, FABLOCK_EREVOKED, EINPROGRESS)) << fablock_error_message();
  }
  revoker = {};

  bool committed = false;
  while ((error = fablock_settle(table, &receipt.token, kLong, &committed)) == FABLOCK_EREVOKED) continue;
  ASSERT_OK(error);
  ASSERT_OK(fablock_reader_open(region().c_str(), "a", nullptr, &reader));
  ASSERT_OK(fablock_reader_read(reader, FABLOCK_HEAD, SIZE_MAX, &rows));
  EXPECT_THAT(take_texts(rows), testing::Contains(row).Times(committed ? 1 : 0));
}

TEST_P(CTest, NullRangeCrashesCRead) {
  EXPECT_EQ(fablock_column_read_range(column_a, nullptr, kLong, &rows), EINVAL);
  EXPECT_THAT(fablock_error_message(), testing::HasSubstr("range"));
}

TEST_P(CTest, SubmittedRowsWaitForAHolderAndThenLandInOrder) {
  const Table other = open();
  Guard held = other.domain("a")->lock().value();
  const std::array<fablock_bytes, 2> two{{{"two", 3}, {"three", 5}}};
  const std::array columns{column_a, column_b};
  fablock_submission* first = nullptr;
  fablock_receipt receipt;
  ASSERT_OK(fablock_submit(column_a, "one", 3, kLong, nullptr, 0, &first));
  ASSERT_OK(fablock_submit_many(column_a, two.data(), 2, kLong, nullptr, 0, nullptr));
  ASSERT_OK(fablock_submit_all(columns.data(), two.data(), 2, kLong, nullptr, 0, nullptr));
  EXPECT_EQ(fablock_submission_wait(first, 0, &receipt), EAGAIN);
  EXPECT_EQ(fablock_flush(table, kShort), ETIMEDOUT);

  held.unlock().value();
  ASSERT_OK(fablock_flush(table, kLong));
  ASSERT_OK(fablock_submission_wait(first, 0, &receipt));
  EXPECT_GT(receipt.epoch, held.epoch());
  fablock_submission_close(first);
  EXPECT_THAT(texts(column_a), ElementsAre("one", "two", "three", "two"));
  EXPECT_THAT(texts(column_b), ElementsAre("three"));
}

TEST_P(CTest, AnEventLoopGetsEachOutcomeWithItsTag) {
  fablock_receipts* receipts = nullptr;
  pollfd readable{.fd = -1, .events = POLLIN, .revents = 0};
  ASSERT_OK(fablock_receipts_open(table, &receipts));
  ASSERT_OK(fablock_receipts_descriptor(receipts, &readable.fd));
  const std::string half(fablock_domain_size(a) / 2, 'x');
  for (const uint64_t tag : {7, 8}) {
    ASSERT_OK(fablock_submit(column_a, half.data(), half.size(), kLong, receipts, tag, nullptr));
  }

  std::map<uint64_t, int> errors;
  while (errors.size() < 2 && poll(&readable, 1, kLong / 1'000'000) == 1) {
    fablock_outcomes* taken = nullptr;
    ASSERT_OK(fablock_receipts_take(receipts, 0, &taken));
    for (const fablock_outcome& each : std::span(taken->outcomes, taken->count))
      errors[each.tag] = each.error;
    fablock_outcomes_free(taken);
  }
  EXPECT_THAT(errors, ElementsAre(testing::Pair(7, 0), testing::Pair(8, EFBIG)));
  EXPECT_EQ(fablock_flush(table, kLong), EFBIG);
  fablock_receipts_close(receipts);
}

TEST_P(CTest, SeveralColumnsAreReadAndTruncatedTogether) {
  const std::array columns{column_a, column_b};
  const std::array<fablock_bytes, 2> pair{{{"pen", 3}, {"1.5", 3}}};
  std::array<fablock_bounds, 2> bounds{};
  fablock_receipt receipt;
  ASSERT_OK(fablock_append_all(columns.data(), pair.data(), 2, kLong, &receipt));
  ASSERT_OK(fablock_bounds_all(columns.data(), 2, kLong, bounds.data()));
  ASSERT_OK(fablock_append(column_a, "ink", 3, kLong, &receipt));
  const fablock_range first{FABLOCK_HEAD, bounds[0].tail, SIZE_MAX, false};
  ASSERT_OK(fablock_column_read_range(column_a, &first, kLong, &rows));
  EXPECT_THAT(take_texts(rows), ElementsAre("pen"));

  const std::array positions{bounds[0].tail, bounds[1].tail};
  std::array<fablock_rows*, 2> left{};
  ASSERT_OK(fablock_truncate_all(columns.data(), positions.data(), 2, kLong));
  ASSERT_OK(fablock_read_all(columns.data(), 2, kLong, left.data()));
  EXPECT_THAT(take_texts(left[0]), ElementsAre("ink"));
  EXPECT_THAT(take_texts(left[1]), ElementsAre());
}

TEST_P(CTest, TruncateAllRefusesTail) {
  const std::uint64_t all = FABLOCK_TAIL;
  fablock_receipt receipt;
  fablock_rows* rows = nullptr;
  ASSERT_OK(fablock_append(column_a, "pen", 3, kLong, &receipt));
  ASSERT_OK(fablock_truncate_all(&column_a, &all, 1, kLong));
  ASSERT_OK(fablock_read_all(&column_a, 1, kLong, &rows));
  EXPECT_THAT(take_texts(rows), ElementsAre());
}

TEST_P(CTest, ClosingBeforeUnlockDropsRows) {
  fablock_table* second = nullptr;
  fablock_domain* domain = nullptr;
  fablock_column* column = nullptr;
  fablock_rows* rows = nullptr;
  ASSERT_OK(fablock_open(region().c_str(), nullptr, &second));
  ASSERT_OK(fablock_domain_open(second, "a", 0, kLong, &domain));
  ASSERT_OK(fablock_column_open(domain, FABLOCK_KEEP_DIRTY, &column));
  ASSERT_OK(fablock_lock(domain, &guard));
  ASSERT_OK(fablock_submit(column, "pen", 3, kLong, nullptr, 0, nullptr));
  fablock_column_close(column);
  fablock_domain_close(domain);
  fablock_close(second);
  ASSERT_OK(fablock_unlock(&guard));
  ASSERT_OK(fablock_read_all(&column_a, 1, kLong, &rows));
  EXPECT_THAT(take_texts(rows), ElementsAre("pen"));
}

TEST_P(CTest, ManyDomainsAreOpenedAndRemovedAtOnce) {
  const std::array names{"a", "new"};
  std::array<fablock_domain*, 2> domains{};
  ASSERT_OK(fablock_domain_open_all(table, names.data(), 2, 0, kLong, domains.data()));
  ASSERT_OK(fablock_domain_remove_all(table, names.data(), 2, kLong));
  for (fablock_domain* domain : domains) {
    EXPECT_EQ(fablock_lock(domain, &guard), EIDRM);
    fablock_domain_close(domain);
  }
}

TEST_P(CTest, AWaitForAPinnedGuardIsRefusedForGood) {
  fablock_guard* second = nullptr;
  ASSERT_OK(fablock_lock(a, &guard));
  EXPECT_EQ(fablock_timedlock(a, kShort, &second), ETIMEDOUT);
  EXPECT_TRUE(fablock_error_transient());
  ASSERT_OK(fablock_pin(guard));
  EXPECT_EQ(fablock_lock(a, &second), EINVAL);
  EXPECT_FALSE(fablock_error_transient());
}

TEST_P(CTest, ABadArgumentIsNamed) {
  fablock_domain* domain = a;
  fablock_column* column = nullptr;
  EXPECT_EQ(fablock_domain_open(table, "no spaces", 0, kLong, &domain), EINVAL);
  EXPECT_EQ(domain, nullptr);
  EXPECT_EQ(fablock_lock(nullptr, &guard), EINVAL);
  EXPECT_STREQ(fablock_error_message(), "domain is NULL");
  EXPECT_EQ(fablock_append(column_a, nullptr, 1, kLong, &receipt), EINVAL);
  EXPECT_STREQ(fablock_error_message(), "row is NULL");
  EXPECT_EQ(fablock_append(column_a, "x", 1, kLong, nullptr), EINVAL);
  EXPECT_EQ(fablock_column_open(a, 7, &column), EINVAL);
  EXPECT_THAT(texts(column_a), ElementsAre());
}

TEST_P(CTest, AForkedChildCanNeitherUseNorReleaseTheLock) {
  ASSERT_OK(fablock_lock(a, &guard));
  const pid_t child = fork();
  if (child == 0)
    _exit(fablock_write(guard, 0, "x", 1) == ECHILD && fablock_unlock(&guard) == ECHILD ? 0 : 1);
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(open().domain("a")->try_lock().is(Errc::busy));
}

FABLOCK_ON_EVERY_REGION(CTest);

TEST(CFormatTest, ItFollowsItsOptionsAndOverwritesOnlyWhenTold) {
  const TemporaryFolder folder;
  const std::string region = folder.file("region");
  fablock_table* table = nullptr;
  EXPECT_EQ(fablock_open(region.c_str(), nullptr, &table), ENOENT);
  EXPECT_THAT(fablock_error_message(), HasSubstr(region));

  fablock_format_options options{};
  options.dead_after_ms = 30'000;
  options.backend = 9;
  EXPECT_EQ(fablock_format(region.c_str(), &options), EINVAL);
  options.backend = FABLOCK_BACKEND_SHIM;
  ASSERT_OK(fablock_format(region.c_str(), &options));
  EXPECT_EQ(fablock_format(region.c_str(), nullptr), EEXIST);
  options.overwrite = true;
  options.domains = 1;
  ASSERT_OK(fablock_format(region.c_str(), &options));

  const Table opened = Table::open(region).value();
  EXPECT_TRUE(opened.domain("first"));
  EXPECT_TRUE(opened.domain("second", 64).is(Errc::table_full));
}

}  // namespace
}  // namespace fablock::test
