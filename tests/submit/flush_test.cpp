// Who hears of a row that was not committed.
#include "submit/flush.hpp"

#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

using testing::HasSubstr;

class Flushes : public testing::Test {
 protected:
  Flushes() { column.append(bytes(half)).value(); }

  Result<> flush_in_a_new_thread() {
    return ann.process.async([&] { return flush(ann.table); }).get();
  }

  Scene scene{1, table_of_four()};
  Peer& ann = scene.join();
  Peer& bob = scene.join();
  Column column = ann.column("x");
  const std::string half = pattern(kPage / 2);  // A second does not fit.
};

TEST_F(Flushes, FlushConfirmsLostRows) {
  Guard blocker = bob.column("x").domain().lock().value();
  std::vector<sim::Task<Result<>>> threads;
  threads.reserve(4);
  while (threads.size() < 4) {
    threads.push_back(ann.process.async([&] {
      column.submit(bytes(half)).value();
      return flush(ann.table);
    }));
  }
  scene.world.run_for(1ms);
  blocker.unlock().value();
  for (auto& thread : threads) EXPECT_TRUE(thread.get().is(Errc::column_full));
}

TEST_F(Flushes, OtherThreadsFlushHidesLostRow) {
  EXPECT_TRUE(column.submit(bytes(half))->wait()->is(Errc::column_full));
  EXPECT_TRUE(flush_in_a_new_thread().is(Errc::column_full));
  EXPECT_TRUE(flush(ann.table).is(Errc::column_full));
  EXPECT_TRUE(flush(ann.table));
}

TEST_F(Flushes, PoolThreadsFlushConfirmsLostRow) {
  ann.process.async([&] { return column.submit(bytes(half)); }).get().value();
  for (int job = 0; job < 3; ++job) EXPECT_TRUE(flush(ann.table).is(Errc::column_full));
  forget_losses(ann.table).value();
  EXPECT_TRUE(flush(ann.table));
}

TEST_F(Flushes, ForgettingLeavesAnUnreportedLossToItsSender) {
  column.submit(bytes(half)).value();
  detail::wait_for_submissions(ann.table, 1s).value();
  forget_losses(ann.table).value();
  EXPECT_TRUE(flush(ann.table).is(Errc::column_full));
  EXPECT_TRUE(flush(ann.table));
}

// A pool's thread hears of the loss in one job, and flushes for the row's sender in the next.
TEST_F(Flushes, AMarkFindsALossThatItsThreadHasHeardOf) {
  const FlushMark before(ann.table);
  EXPECT_TRUE(flush(ann.table, before));
  column.submit(bytes(half)).value();
  EXPECT_TRUE(flush(ann.table).is(Errc::column_full));
  EXPECT_TRUE(flush(ann.table));
  EXPECT_TRUE(flush(ann.table, before).is(Errc::column_full));
  EXPECT_TRUE(flush(ann.table, before).is(Errc::column_full));
  EXPECT_TRUE(flush(bob.table, before).is(Errc::invalid_argument));
}

TEST_F(Flushes, ACloseCountsTheLossesThatNobodyHasHeardOf) {
  const auto said_at_close = [&](const std::function<void(const Table&, const Column&)>& use) {
    testing::internal::CaptureStderr();
    {
      const Table table = ann.process.open().value();
      use(table, Column(table.find("x").value()));
    }
    return testing::internal::GetCapturedStderr();
  };
  EXPECT_THAT(said_at_close([&](const Table& table, const Column& full) {
                full.submit(bytes(half)).value();  // It is refused before its call returns.
                const Submission kept = full.submit(bytes(half)).value();
                const Receipts never_taken(table);
                full.submit(bytes(half), {.receipts = &never_taken}).value();
                EXPECT_FALSE(full.submit(bytes(half))->wait().value());
              }),
              HasSubstr("3 submissions were not known to be committed"));
  EXPECT_EQ(said_at_close([&](const Table& table, const Column& full) {
              const Submission flushed = full.submit(bytes(half)).value();
              EXPECT_FALSE(flush(table));
              EXPECT_FALSE(flushed.wait().value());
              EXPECT_FALSE(full.submit(bytes(half))->wait().value());
            }),
            "");
}

TEST_F(Flushes, AMarkHidesNoEarlierLoss) {
  EXPECT_TRUE(column.submit(bytes(half))->wait()->is(Errc::column_full));
  const FlushMark after(ann.table);
  column.submit(bytes("fits")).value();
  EXPECT_TRUE(flush(ann.table, after));
  EXPECT_TRUE(flush_in_a_new_thread().is(Errc::column_full));
}

TEST_F(Flushes, ANewThreadIsSparedWhatHasBeenReported) {
  column.submit(bytes(half)).value();
  EXPECT_TRUE(flush(ann.table).is(Errc::column_full));
  EXPECT_TRUE(flush_in_a_new_thread());
}

TEST_F(Flushes, EveryNewThreadHearsOfALossUntilItsSenderHas) {
  column.submit(bytes(half)).value();
  EXPECT_TRUE(flush_in_a_new_thread().is(Errc::column_full));
  const Result<> second = flush_in_a_new_thread();
  ASSERT_TRUE(second.is(Errc::column_full));
  EXPECT_THAT(second.error().what(), HasSubstr("another flush has said so"));
  EXPECT_TRUE(flush(ann.table).is(Errc::column_full));
  EXPECT_TRUE(flush_in_a_new_thread());
}

TEST_F(Flushes, AReceiptThatIsReadAnswersForItsOwnRowAlone) {
  const Submission first = column.submit(bytes(half)).value();
  const Submission second = column.submit(bytes(half)).value();
  EXPECT_FALSE(flush_in_a_new_thread());
  for (int twice = 0; twice < 2; ++twice) EXPECT_FALSE(first.wait().value());
  EXPECT_FALSE(flush_in_a_new_thread());
  EXPECT_FALSE(second.wait().value());
  EXPECT_TRUE(flush_in_a_new_thread());
}

TEST_F(Flushes, EachThreadIsToldItsOwnFirstErrorAndCount) {
  const Column gone = ann.column("gone");
  bob.table.remove("gone").value();
  EXPECT_FALSE(column.submit(bytes(half))->wait().value());
  auto later = ann.process.async([&] {
    std::ignore = flush(ann.table);
    gone.submit(bytes("row")).value();
    return flush(ann.table);
  });
  EXPECT_TRUE(later.get().is(Errc::deleted));
  const Result<> flushed = flush(ann.table);
  ASSERT_TRUE(flushed.is(Errc::column_full));
  EXPECT_THAT(flushed.error().what(), HasSubstr("2 submissions were"));
}

TEST_F(Flushes, AWaitWhoseResultIsDroppedUsesUpNoLoss) {
  column.submit(bytes(half)).value();
  EXPECT_TRUE(detail::wait_for_submissions(ann.table, 1s));
  EXPECT_TRUE(flush(ann.table).is(Errc::column_full));
}

TEST_F(Flushes, TheLastOneReportsWhatNeitherItsCallerNorTheSenderHasHeard) {
  const auto send_in_a_new_thread = [&] {
    ann.process.async([&] { return column.submit(bytes(half)); }).get().value();
  };
  send_in_a_new_thread();
  EXPECT_FALSE(flush(ann.table));
  EXPECT_TRUE(detail::flush_to_close(ann.table));
  send_in_a_new_thread();
  EXPECT_FALSE(flush_in_a_new_thread());
  EXPECT_TRUE(detail::flush_to_close(ann.table).is(Errc::column_full));
  EXPECT_TRUE(detail::flush_to_close(ann.table));
  column.submit(bytes(half)).value();
  EXPECT_TRUE(detail::flush_to_close(ann.table).is(Errc::column_full));
}

TEST_F(Flushes, ThoseThatCloseShareOneDeadlineUntilTheNextSubmission) {
  const Guard blocker = bob.column("x").domain().lock().value();
  const auto time_to_give_up = [&] {
    const auto began = scene.world.now();
    auto closing = ann.process.async([&] { return detail::flush_to_close(ann.table); });
    EXPECT_TRUE(scene.world.run_until([&] { return closing.done(); }, 2 * kCloseTimeout));
    EXPECT_TRUE(closing.get().is(Errc::timeout));
    return scene.world.now() - began;
  };
  column.submit(bytes("a")).value();
  EXPECT_GE(time_to_give_up(), kCloseTimeout);
  EXPECT_LT(time_to_give_up(), 1ms);
  column.submit(bytes("b")).value();
  EXPECT_GE(time_to_give_up(), kCloseTimeout);
}

}  // namespace
}  // namespace fablock::test
