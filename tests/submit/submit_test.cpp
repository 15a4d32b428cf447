#include <poll.h>

#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Submits : public testing::Test {
 protected:
  Scene scene{1, table_of_four()};
  Peer& ann = scene.join();
  Peer& bob = scene.join();
  Column column = ann.column("x");
};

bool readable(int descriptor) {
  pollfd watched{descriptor, POLLIN, 0};
  return poll(&watched, 1, 0) == 1;
}

TEST_F(Submits, AnIdleColumnCostsWhatALockedAppendDoes) {
  const auto accesses_of = [&](auto&& call) {
    bob.column("x").append(bytes("between")).value();
    scene.world.run_for(1ms);
    const std::uint64_t before = scene.world.thread_accesses();
    call();
    return scene.world.thread_accesses() - before;
  };
  const auto append_locked = [&] { append_all({&column, 1}, bytes("locked")).value(); };
  const std::uint64_t first = accesses_of(append_locked), locked = accesses_of(append_locked);
  EXPECT_EQ(first, locked + 1);  // See catalogue/lost_commits.hpp.
  EXPECT_EQ(accesses_of([&] { column.append(bytes("appended")).value(); }), locked);
  EXPECT_EQ(accesses_of([&] { EXPECT_TRUE(column.submit(bytes("submitted"))->done()); }), locked);
}

TEST_F(Submits, RowsWaitForAHolderInOrderAndLandWithNoFurtherCall) {
  Guard blocker = bob.column("x").domain().lock().value();
  const Submission first = column.submit(bytes("a")).value();
  const std::array several{bytes("b"), bytes(""), bytes("c")};
  const Submission second = column.submit(several).value();
  EXPECT_TRUE(first.wait(1ms).is(Errc::timeout));
  EXPECT_TRUE(flush(ann.table, 1ms).is(Errc::timeout));
  blocker.unlock().value();
  scene.world.run_for(10ms);
  EXPECT_THAT(rows_unlocked(bob.column("x")), ElementsAre("a", "b", "", "c"));
  EXPECT_EQ(second.wait()->position, 1U);
  EXPECT_EQ(settle(bob.table, second.wait()->token).value(), Outcome::committed);
  EXPECT_EQ(append_counts(ann.table).rows, 4U);
  EXPECT_EQ(append_counts(ann.table).grants, 1U);
}

TEST_F(Submits, AStalledColumnDelaysNoOther) {
  const Guard blocker = bob.column("x").domain().lock().value();
  const Submission stalled = column.submit(bytes("a")).value();
  scene.world.run_for(100ms);
  EXPECT_TRUE(ann.column("y").submit(bytes("b"))->wait(1ms).value());
  EXPECT_FALSE(stalled.done());
}

TEST_F(Submits, AnAppendKeepsItsPlaceBehindEarlierSubmits) {
  const Column wide = ann.column("wide", 1 << 20);
  const std::string large = pattern(200'000);
  Guard blocker = bob.column("wide").domain().lock().value();
  wide.submit(bytes("a")).value();
  auto appended = ann.process.async([&] { return wide.append(bytes(large)); });
  scene.world.run_for(100us);
  wide.submit(bytes("c")).value();
  blocker.unlock().value();
  EXPECT_TRUE(appended.get());
  flush(ann.table).value();
  EXPECT_THAT(rows_unlocked(wide), ElementsAre("a", large, "c"));
}

TEST_F(Submits, RowsThatDoNotFitAreRefusedTogetherAndAFlushSaysSoOnce) {
  const std::string half = pattern(kPage / 2 - 32);
  const std::array too_many{bytes(half), bytes(half)};
  column.append(bytes("first")).value();
  EXPECT_TRUE(column.submit(too_many)->wait()->is(Errc::column_full));
  column.submit(bytes("fits")).value();
  const Result<> flushed = flush(ann.table);
  ASSERT_TRUE(flushed.is(Errc::column_full));
  EXPECT_THAT(flushed.error().what(), HasSubstr("1 submission was not"));
  EXPECT_TRUE(flush(ann.table));
  EXPECT_THAT(rows_unlocked(column), ElementsAre("first", "fits"));
}

TEST_F(Submits, AFullQueuePushesBackOnItsOwnColumnOnly) {
  const Column wide = ann.column("wide", 5 << 20);
  Guard blocker = bob.column("wide").domain().lock().value();
  const std::string row = pattern(kMaxQueuedBytesPerColumn / 4);
  for (int i = 0; i < 3; ++i) wide.submit(bytes(row), {.room = 0s}).value();
  const Result<Submission> refused = wide.submit(bytes(row), {.room = 1ms});
  ASSERT_TRUE(refused.is(Errc::timeout));
  EXPECT_THAT(refused.error().what(), HasSubstr("'wide' is full"));
  EXPECT_TRUE(column.submit(bytes("other"), {.room = 0s}));

  auto waiting = ann.process.async([&] { return wide.submit(bytes(row)); });
  scene.world.run_for(1ms);
  EXPECT_FALSE(waiting.done());
  blocker.unlock().value();
  EXPECT_TRUE(waiting.get()->wait().value());
  EXPECT_EQ(rows_unlocked(wide).size(), 4U);
}

TEST_F(Submits, ReceiptsComeWithTheirTagsAndMakeTheDescriptorReadable) {
  const Receipts receipts(ann.table);
  const int descriptor = receipts.descriptor().value();
  Guard blocker = bob.column("x").domain().lock().value();
  column.submit(bytes("a"), {.receipts = &receipts, .tag = 7}).value();
  column.submit(bytes("b"), {.receipts = &receipts, .tag = 8}).value();
  std::vector<TaggedReceipt> taken;
  EXPECT_EQ(receipts.take(taken, 1ms).value(), 0U);
  EXPECT_FALSE(readable(descriptor));
  blocker.unlock().value();
  scene.world.run_for(10ms);
  EXPECT_TRUE(readable(descriptor));
  ASSERT_EQ(receipts.take(taken).value(), 2U);
  EXPECT_FALSE(readable(descriptor));
  EXPECT_EQ(taken[1].tag, 8U);
  EXPECT_EQ(as_text(column.read({.from = taken[1].receipt.position}).value()[0]), "b");
  EXPECT_TRUE(bob.column("x").submit(bytes("c"), {.receipts = &receipts}).is(Errc::invalid_argument));
}

TEST_F(Submits, ARowForSeveralColumnsKeepsItsPlaceInEach) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  const std::vector<Column> reversed = ann.columns({"y", "x"});
  Guard blocker = bob.column("x").domain().lock().value();
  const std::array rows{bytes("1"), bytes("2")};
  both[0].submit(bytes("before")).value();
  const Submission joint = submit_all(both, rows).value();
  submit_all(reversed, rows).value();
  both[1].submit(bytes("after")).value();
  scene.world.run_for(1ms);
  EXPECT_THAT(rows_unlocked(both[1]), IsEmpty());
  blocker.unlock().value();
  flush(ann.table).value();
  EXPECT_THAT(rows_unlocked(both[0]), ElementsAre("before", "1", "2"));
  EXPECT_THAT(rows_unlocked(both[1]), ElementsAre("2", "1", "after"));
  EXPECT_EQ(joint.wait()->position, 1U);
}

TEST_F(Submits, BadArgumentsAreRefusedAndQueueNothing) {
  const std::array rows{bytes("1"), bytes("2")};
  EXPECT_TRUE(column.submit(std::span<const Bytes>()).is(Errc::invalid_argument));
  EXPECT_TRUE(submit_all({}, {}).is(Errc::invalid_argument));
  EXPECT_TRUE(submit_all(ann.columns({"x", "x"}), rows).is(Errc::invalid_argument));
  EXPECT_TRUE(submit_all(ann.columns({"x"}), rows).is(Errc::invalid_argument));
  EXPECT_TRUE(submit_all(std::array{column, bob.column("y")}, rows).is(Errc::invalid_argument));
  EXPECT_TRUE(flush(ann.table));
  EXPECT_THAT(rows_unlocked(column), IsEmpty());
}

TEST_F(Submits, RowsForADeletedColumnSaySo) {
  bob.table.remove("x").value();
  const Column successor = ann.column("x");
  EXPECT_TRUE(column.submit(bytes("old"))->wait()->is(Errc::deleted));
  EXPECT_TRUE(successor.submit(bytes("new"))->wait().value());
  EXPECT_THAT(rows_unlocked(successor), ElementsAre("new"));
}

TEST_F(Submits, ARowFromAThreadWithAGuardNeverLandsInALaterLife) {
  Guard blocker = bob.column("x").domain().lock().value();
  const Submission free = column.submit(bytes("free")).value();
  Guard leadership = ann.table.domain("leader")->lock().value();
  const Submission tied = column.submit(bytes("tied")).value();
  scene.revoke(ann);
  blocker.unlock().value();
  EXPECT_TRUE(tied.wait()->is(Errc::revoked));
  EXPECT_TRUE(free.wait().value());
  EXPECT_THAT(rows_unlocked(bob.column("x")), ElementsAre("free"));
}

TEST_F(Submits, ClosingATableWaitsForItsRows) {
  sim::Process& process = scene.world.start_process();
  Guard blocker = column.domain().lock().value();
  auto program =
      process.async([&] { Column(process.open()->domain("x").value()).submit(bytes("last")).value(); });
  scene.world.run_for(100ms);
  EXPECT_FALSE(program.done());
  blocker.unlock().value();
  program.get();
  EXPECT_THAT(rows_unlocked(column), ElementsAre("last"));
}

TEST_F(Submits, ATableThatCannotFlushClosesAndSaysWhatWasNotCommitted) {
  sim::Process& process = scene.world.start_process();
  Guard blocker = column.domain().lock().value();
  testing::internal::CaptureStderr();
  auto program = process.async([&] {
    const Column mine(process.open()->domain("x").value());
    mine.submit(bytes("unwatched")).value();
    return mine.submit(bytes("watched")).value();
  });
  ASSERT_TRUE(scene.world.run_until([&] { return program.done(); }, 2 * kCloseTimeout));
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr("2 submissions were not"))
      << "no receipt has been read";
  const Receipt receipt = program.get().wait().value();
  EXPECT_TRUE(receipt.is(Errc::timeout));
  EXPECT_EQ(receipt.outcome, Outcome::not_committed);
  blocker.unlock().value();
  EXPECT_FALSE(column.domain().lock()->dirty());
  EXPECT_THAT(rows_unlocked(column), IsEmpty());
}

}  // namespace
}  // namespace fablock::test
