#include <set>

#include "column/owner.hpp"
#include "tests/column/scene.hpp"
#include "tests/support/locale.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Columns : public testing::Test {
 protected:
  Scene scene;
  Peer& ann = scene.join();
  Peer& bob = scene.join();
  Peer& cat = scene.join();
  Column column = ann.column("x");
};

TEST_F(Columns, RowsOfEverySizeComeBackIntactAcrossTheEndOfTheRing) {
  const Column reader = cat.column("x");
  for (std::size_t size = 0; size <= kPage - 32; size += size < 700 ? 1 : 29) {
    const std::string row = pattern(size, size);
    column.append(bytes(row)).value();
    ASSERT_THAT(rows_unlocked(reader), ElementsAre(row));
    truncate_all(bob.column("x"));
  }
}

TEST_F(Columns, AFullColumnRefusesTheRowUntilItIsTruncated) {
  const std::string row = pattern(64);
  const std::size_t room = kPage / Column::footprint(row.size());
  std::vector<Position> positions;
  for (std::size_t i = 0; i < room; ++i) positions.push_back(column.append(bytes(row)).position);
  const Receipt refused = column.append(bytes(""));
  EXPECT_EQ(refused.outcome, Outcome::not_committed);
  EXPECT_TRUE(refused.is(Errc::column_full));
  EXPECT_EQ(rows_unlocked(column), Texts(room, row));
  {
    Guard guard = bob.column("x").domain().lock().value();
    EXPECT_FALSE(guard.dirty());
    EXPECT_TRUE(truncate(guard, positions[1] + 1).is(Errc::invalid_argument));
    EXPECT_TRUE(truncate(guard, 1000).is(Errc::out_of_range));
    truncate(guard, positions[1]).value();
    truncate(guard, positions[0]).value();
  }
  EXPECT_TRUE(column.append(bytes(row)));
  EXPECT_TRUE(column.append(bytes(row)).is(Errc::column_full));
  EXPECT_TRUE(column.read({.from = positions[0]}).is(Errc::truncated));
  EXPECT_EQ(column.bounds()->head, positions[1]);
}

TEST_F(Columns, ADomainSmallerThanALineHoldsNoRow) {
  const Column tiny = ann.column("tiny", 10);
  EXPECT_TRUE(tiny.append(bytes("")).is(Errc::invalid_argument));
  EXPECT_THAT(rows_unlocked(tiny), IsEmpty());
}

TEST_F(Columns, AReadStopsAtItsLimitButAlwaysGivesOneRow) {
  const Texts rows{pattern(1000), "b", "c", "d"};
  for (const std::string& row : rows) column.append(bytes(row)).value();
  const Rows first = column.read({.max_bytes = 0}).value();
  EXPECT_EQ(first.rows.size(), 1U);
  EXPECT_EQ(as_text(column.read({.from = first.next, .max_bytes = 128})->bytes), "bc");
  EXPECT_TRUE(column.read({.from = 1000}).is(Errc::out_of_range));
  EXPECT_TRUE(column.read({.from = 1}).is(Errc::invalid_argument));
}

TEST_F(Columns, TheLastBytesSpanRowsOfAnySize) {
  column.append(bytes(pattern(3000))).value();
  truncate_all(column);
  std::string all;
  for (const std::size_t size : {700, 0, 1, 32, 33, 0, 200, 8, 8, 0}) {
    const std::string row = pattern(size, all.size());
    column.append(bytes(row)).value();
    all += row;
  }
  Guard guard = cat.column("x").domain().lock().value();
  for (std::size_t size = 0; size < all.size() + 10; ++size) {
    std::vector<std::byte> last(size);
    last.resize(read_last(guard, last).value());
    ASSERT_EQ(as_text(last), all.substr(all.size() - std::min(size, all.size())));
  }
}

TEST_F(Columns, ADraftIsInvisibleUntilItsCommitAndAbandonedWithout) {
  const Column reader = bob.column("x");
  Guard guard = column.domain().lock().value();
  Draft dropped(guard, bytes("dropped"));
  Draft kept(guard, bytes("kept"));
  EXPECT_THAT(rows_unlocked(reader), IsEmpty());
  EXPECT_TRUE(dropped.commit().is(Errc::invalid_argument));
  EXPECT_TRUE(kept.commit());
  EXPECT_TRUE(kept.commit());
  EXPECT_THAT(rows_unlocked(reader), ElementsAre("kept"));
  Draft late(guard, bytes("late"));
  guard.unlock().value();
  EXPECT_TRUE(late.commit().is(Errc::not_held));
  guard = column.domain().lock().value();
  EXPECT_TRUE(Draft(guard, bytes("last")).commit_and_unlock());
  EXPECT_FALSE(guard.held());
  EXPECT_THAT(rows_locked(reader), ElementsAre("kept", "last"));
}

TEST_F(Columns, AnAppendTouchesOnlyItsOwnLinesAndReadsNothing) {
  Guard guard = column.domain().lock().value();
  const detail::Address start = scene.entry("x").extent.address;
  const auto written = std::make_shared<std::set<detail::Address>>();
  const auto read = std::make_shared<std::vector<detail::Address>>();
  scene.world.on_step([written, read, start](sim::Process&, const sim::Step& step) {
    if (step.address < start) return;
    if (step.kind == sim::Step::read) return read->push_back(step.address - start);
    written->insert(step.address - start);
  });
  // Only a life's first draft reads the line at the tail. See catalogue/lost_commits.hpp.
  const Draft abandoned(guard, bytes(pattern(64)));
  EXPECT_THAT(std::exchange(*read, {}), ElementsAre(0));
  const std::uint64_t before = scene.world.thread_accesses();
  Draft draft(guard, bytes(pattern(64)));
  EXPECT_EQ(scene.world.thread_accesses() - before, 2U);
  EXPECT_TRUE(draft.commit_and_unlock());
  EXPECT_THAT(*written, ElementsAre(0, 64));
  EXPECT_TRUE(read->empty());
}

TEST_F(Columns, AnAppendReportsADirtyNoticeAndClearsItOnlyIfAsked) {
  column.domain().lock()->mark_dirty();
  EXPECT_TRUE(column.append(bytes("a")).dirty);
  EXPECT_TRUE(append_all({&column, 1}, bytes("b")).dirty);
  EXPECT_TRUE(Column(column.domain(), OnDirty::mark_clean).append(bytes("c")).dirty);
  EXPECT_FALSE(column.append(bytes("d")).dirty);
  EXPECT_THAT(rows_unlocked(column), ElementsAre("a", "b", "c", "d"));
}

TEST_F(Columns, ARowForSeveralColumnsIsRefusedWholeIfOneIsFull) {
  const std::vector<Column> columns = ann.columns({"x", "y", "z"});
  columns[1].append(bytes(pattern(kPage - 32))).value();
  EXPECT_TRUE(append_all(columns, bytes("row")).is(Errc::column_full));
  truncate_all(columns[1]);
  const std::array rows{bytes("1"), bytes("2"), bytes("3")};
  EXPECT_TRUE(append_all(columns, std::span(rows).first(2)).is(Errc::invalid_argument));
  EXPECT_TRUE(append_all({}, bytes("row")).is(Errc::invalid_argument));
  EXPECT_TRUE(append_all(ann.columns({"x", "x"}), bytes("row")).is(Errc::invalid_argument));
  EXPECT_TRUE(append_all(columns, rows));
  for (std::size_t i = 0; i < rows.size(); ++i)
    EXPECT_THAT(rows_locked(columns[i]), ElementsAre(as_text(rows[i])));
}

TEST_F(Columns, ADamagedRowIsNamedAfterTheRowsBeforeIt) {
  column.append(bytes("good")).value();
  const Position bad = column.append(bytes(pattern(200))).position;
  detail::write_word(scene.world.memory(), scene.entry("x").extent.address + (bad + 1) * detail::kLineBytes,
                     7);
  EXPECT_EQ(as_text(column.read()->bytes), "good");
  const Result<Rows> rest = column.read({.from = bad});
  ASSERT_TRUE(rest.is(Errc::corrupt));
  EXPECT_THAT(rest.error().what(), HasSubstr("position 1 of the column 'x'"));
  truncate_all(column);
  column.append(bytes("cured")).value();
  EXPECT_THAT(rows_unlocked(column), ElementsAre("cured"));
}

TEST_F(Columns, TheLastPositionIsUsedAndThenAppendsAreRefused) {
  const detail::DomainEntry entry = scene.entry("x");
  Guard guard = column.domain().lock().value();
  detail::Access::release(guard, {detail::kMaxPosition - 1, entry.stamp()}).value();
  truncate_all(column);
  EXPECT_TRUE(column.append(bytes("last")));
  EXPECT_TRUE(column.append(bytes("more")).is(Errc::exhausted));
  EXPECT_THAT(rows_unlocked(column), ElementsAre("last"));
}

TEST_F(Columns, WaitingThreadsShareOneGrantAndEachKeepsItsOwnDeadlineAndError) {
  Guard blocker = bob.column("x").domain().lock().value();
  const Texts rows{"gives up", "a", "b", "gives up", pattern(kPage - 32), "c"};
  std::vector<sim::Task<Receipt>> tasks;
  for (const std::string& row : rows) {
    tasks.push_back(
        ann.process.async([&] { return column.append(bytes(row), row == "gives up" ? 1ms : 1s); }));
    scene.world.run_for(10us);
  }
  scene.world.run_for(2ms);
  blocker.unlock().value();
  std::vector<Receipt> receipts;
  receipts.reserve(tasks.size());
  for (auto& task : tasks) receipts.push_back(task.get());
  EXPECT_TRUE(receipts[0].is(Errc::timeout) && receipts[3].is(Errc::timeout));
  EXPECT_TRUE(receipts[4].is(Errc::column_full));
  for (const int i : {1, 2, 5}) {
    EXPECT_EQ(receipts[i].epoch, receipts[1].epoch);
    EXPECT_EQ(as_text(column.read({.from = receipts[i].position}).value()[0]), rows[i]);
  }
  EXPECT_THAT(rows_unlocked(column), ElementsAre("a", "b", "c"));
}

TEST(Tokens, ATokenSurvivesPrintingAndOtherTextIsRefused) {
  const Token token{~std::uint64_t{0}, 2, 3, 0xabc, 0};
  EXPECT_EQ(Token::parse(token.to_string()).value(), token);
  for (const char* text :
       {"", "1-2-3-4", "1-2-3-4-5-6", "1-2-3-4-x", "1-2-3-4--5", "10000000000000000-2-3-4-5"}) {
    EXPECT_TRUE(Token::parse(text).is(Errc::invalid_argument)) << text;
  }
}

TEST(Tokens, ATokenIsTheSameInEveryLocale) {
  const GroupedDigits locale;
  EXPECT_EQ((Token{0x12345678, 2, 3, 0xabcd, 0}.to_string()), "12345678-2-3-abcd-0");
}

TEST_F(Columns, ATokenFromAnotherTableIsRefused) {
  Token token = column.append(bytes("row")).token;
  EXPECT_EQ(settle(bob.table, token).value(), Outcome::committed);
  ++token.table;
  EXPECT_TRUE(settle(bob.table, token).is(Errc::invalid_argument));
}

}  // namespace
}  // namespace fablock::test
