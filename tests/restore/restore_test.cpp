#include <deque>
#include <random>

#include "tests/restore/rig.hpp"
#include "tests/support/margin.hpp"

namespace fablock::test {
namespace {

using detail::text;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

void append_each(const Column& column, const Texts& rows) {
  for (const std::string& row : rows) column.append(bytes(row)).value();
}

TEST(Restoring, OneBackupTwiceRepeatsNoEpochOrPosition) {
  Rig rig;
  Receipt last = rig.column("x").append(bytes("kept"));
  const Rig::Copy backup = rig.copy_stripe();
  for (int round = 0; round < 3; ++round) {
    rig.put_back(backup);
    EXPECT_THAT(rig.restore().losses, IsEmpty());
    const Receipt next = rig.column("x").append(bytes("new"));
    EXPECT_GT(next.epoch, last.epoch + kBeyondTheClock);
    EXPECT_GT(next.position, last.position);
    EXPECT_THAT(rig.rows("x"), ElementsAre("kept", "new"));
    last = next;
  }
}

TEST(FormattingAgain, RepeatsNoEpochOrPositionAndAsksIfItCannotReadThem) {
  const Rig rig;
  const Receipt old = rig.column("x").append(bytes("old"));
  FormatOptions options = Rig::shape();
  options.overwrite = true;
  Table::format(rig.path(), options).value();
  const Receipt next = rig.column("x").append(bytes("new"));
  EXPECT_GT(next.epoch, old.epoch);
  EXPECT_GT(next.position, old.position);

  rig.flip(detail::Layout::header(), 200);
  EXPECT_THAT(Table::format(rig.path(), options).error().what(), HasSubstr("--above"));
  options.epochs_above = next.epoch;
  Table::format(rig.path(), options).value();
  EXPECT_GT(rig.column("x").append(bytes("newer")).epoch, next.epoch);
}

TEST(Restoring, IsRefusedEarlyIfItWouldLeaveItsNoteBehind) {
  Rig rig;
  rig.notes.works = false;
  for (const auto above : {std::optional<std::uint64_t>(), std::optional(std::uint64_t{1} << 45)}) {
    const auto refusal = detail::attempt([&] {
      require_restorable(detail::system_platform(), *detail::open_pool(rig.path(), {}), rig.notes, {above});
    });
    EXPECT_THAT(refusal.error().what(), HasSubstr("cannot write the note"));
  }
  EXPECT_EQ(rig.column("x").append(bytes("row")).epoch, 1);
}

TEST(Restoring, WorksAThousandTimes) {
  Rig rig;
  rig.column("x").append(bytes("first")).value();
  for (int round = 0; round < 1000; ++round) rig.restore();
  rig.column("x").append(bytes("second")).value();
  EXPECT_THAT(rig.rows("x"), ElementsAre("first", "second"));
}

TEST(Restoring, RefusesEveryLostPositionAndKeepsTheOthers) {
  for (const Texts& kept : {Texts{}, Texts{"kept", "kept too"}}) {
    Rig rig;
    append_each(rig.column("x"), kept);
    const Position end = rig.column("x").bounds()->tail;
    const Rig::Copy backup = rig.copy_stripe();
    append_each(rig.column("x"), {"lost", "lost", "lost"});
    rig.put_back(backup);
    rig.restore();
    const Column column = rig.column("x");
    const Texts fresh(5, "new");
    append_each(column, fresh);
    EXPECT_EQ(texts_of(column, {.from = end}), fresh);
    for (Position lost = end + 1; lost < end + 200; ++lost) {
      EXPECT_TRUE(column.read({.from = lost}).is(Errc::truncated)) << lost;
      Guard guard = column.domain().lock().value();
      std::ignore = truncate(guard, lost);
    }
    EXPECT_EQ(texts_of(column).size(), kept.size() + fresh.size());
  }
}

// Appends, truncations, growths and restores in any order, against a plain queue.
TEST(Restoring, LeavesAColumnAllItsRoomAndRows) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Rig rig;
    std::mt19937_64 random(seed);
    std::deque<std::pair<Position, std::string>> expected;
    std::uint64_t used = 0;
    std::optional<Column> column;
    for (int round = 0; round < 300; ++round) {
      if (random() % 12 == 0) column.reset(), rig.restore();
      if (!column) column = rig.column("x", 8 * detail::kLineBytes);
      Guard guard = column->domain().lock().value();
      if (seed % 2 == 1 && round % 60 == 59)
        guard.grow(column->domain().size() + 3 * detail::kLineBytes).value();
      if (random() % 4 == 0 && !expected.empty()) {
        for (auto count = 1 + random() % expected.size(); count-- > 0; expected.pop_front())
          used -= Column::footprint(expected.front().second.size());
        (expected.empty() ? truncate(guard) : truncate(guard, expected.front().first)).value();
      } else {
        const std::string row = text(round, std::string(random() % 3 * 64, '.'));
        const Receipt receipt = append(guard, bytes(row));
        ASSERT_EQ(bool(receipt), used + Column::footprint(row.size()) <= column->domain().size());
        if (receipt) expected.emplace_back(receipt.position, row), used += Column::footprint(row.size());
      }
      Texts rows;
      std::string joined;
      for (const auto& row : expected) rows.push_back(row.second), joined += row.second;
      ASSERT_EQ(texts_of(*column), rows);
      ASSERT_EQ(column->bounds()->head, expected.empty() ? column->bounds()->tail : expected.front().first);
      std::string last(1 << 15, '\0');
      last.resize(read_last(guard, std::as_writable_bytes(std::span(last))).value());
      ASSERT_EQ(last, joined);
    }
    column.reset();
    EXPECT_THAT(rig.faults(), IsEmpty());
  }
}

TEST(Restoring, TakesARowThatOneColumnLostOutOfTheOthersAndSavesIt) {
  Rig rig(Rig::shape(4));
  const Texts all{"a", "b", "c", "d"};
  const auto append_to_all = [&](const std::string& row) {
    const Table table = rig.open();
    std::vector<Column> columns;
    for (const std::string& name : all) columns.emplace_back(table.domain(name, Rig::kPage).value());
    return append_all(columns, bytes(row)).token;
  };
  const Token whole = append_to_all("whole");
  const Rig::Copy backup = rig.copy_stripe(rig.layout.stripe_of(rig.entry("b").index));
  const Token split = append_to_all("split");
  rig.column("c").append(bytes("alone")).value();
  rig.put_back(backup);

  const detail::Restored restored = rig.restore();
  for (const char* name : {"a", "c", "d"}) EXPECT_TRUE(names(restored, name));
  EXPECT_THAT(rig.saved, ElementsAre("split", "split", "split"));
  EXPECT_THAT(rig.restore().losses, IsEmpty());
  append_to_all("later");
  for (const char* name : {"a", "b", "d"}) EXPECT_THAT(rig.rows(name), ElementsAre("whole", "later"));
  EXPECT_THAT(rig.rows("c"), ElementsAre("whole", "alone", "later"));
  EXPECT_THAT(rig.faults(), IsEmpty());
  const Table table = rig.open();
  EXPECT_EQ(settle(table, whole).value(), Outcome::committed);
  EXPECT_EQ(settle(table, split).value(), Outcome::not_committed);
  Guard guard = table.find("a")->lock().value();
  std::string last(7, '\0');
  read_last(guard, std::as_writable_bytes(std::span(last))).value();
  EXPECT_EQ(last, "lelater");
}

TEST(Restoring, KeepsARowWhosePartnerWasDeletedOrTruncated) {
  Rig rig;
  {
    const Table table = rig.open();
    const std::array columns{Column(*table.domain("a")), Column(*table.domain("b")),
                             Column(*table.domain("c"))};
    append_all(columns, bytes("row")).value();
    table.remove("b").value();
    truncate_all(std::span(columns).last(1)).value();
    table.domain("in-its-place").value();
    append_all(std::array{columns[0], columns[2]}, bytes("next")).value();
    table.remove("c").value();
  }
  EXPECT_THAT(rig.restore().losses, IsEmpty());
  EXPECT_THAT(rig.rows("a"), ElementsAre("row", "next"));
}

TEST(Restoring, SavesAndNamesRowsThatAnOlderRecordDoesNotCover) {
  Rig rig;
  rig.column("x").append(bytes("kept")).value();
  const Rig::Copy record = rig.copy(rig.layout.domain(rig.entry("x").index).record(), detail::kLineBytes);
  append_each(rig.column("x"), {"one", "two"});
  rig.put_back(record);
  EXPECT_TRUE(names(rig.restore(), "x"));
  EXPECT_THAT(rig.saved, ElementsAre("one", "two"));
  EXPECT_THAT(rig.rows("x"), ElementsAre("kept"));
}

TEST(Restoring, ThatStopsHalfWayLeavesTheRegionRefusedUntilItIsRunAgain) {
  Rig rig;
  rig.column("x").append(bytes("kept")).value();
  {
    Guard guard = rig.column("x").domain().lock().value();
    EXPECT_FALSE(Draft(guard, bytes("drafted")).error());
  }
  const auto refuse = [](std::span<const detail::TakenRow>) {
    detail::fail(Errc::no_space, "the disk is full");
  };
  const auto rewrite = [&](detail::Pool& pool) {
    restore_table(detail::system_platform(), pool, rig.notes, {.save = refuse});
  };
  EXPECT_TRUE(detail::attempt([&] { detail::restore_file(rig.path(), {}, rewrite); }).is(Errc::no_space));
  EXPECT_THAT(Table::open(rig.path()).error().what(), HasSubstr("half restored"));
  rig.restore();
  EXPECT_THAT(rig.saved, ElementsAre("drafted"));
  EXPECT_THAT(texts_of(rig.column("x")), ElementsAre("kept"));
}

TEST(Restoring, KeepsTheNewerOfTwoDomainsThatPagesOfDifferentAgesGiveOneName) {
  Rig rig;
  rig.column("x").append(bytes("old")).value();
  rig.column("filler");
  const Rig::Copy entry = rig.copy(rig.layout.entry(rig.entry("x").index), 3 * detail::kLineBytes);
  rig.open().remove_all(Texts{"x", "filler"}).value();
  rig.column("x").append(bytes("new")).value();
  rig.put_back(entry);
  EXPECT_TRUE(names(rig.restore(), "x"));
  EXPECT_THAT(rig.rows("x"), ElementsAre("new"));
  EXPECT_THAT(rig.faults(), IsEmpty());
}

TEST(DamagedRow, NamesWhereTheRestGoOnAndCanBeSkipped) {
  for (const unsigned bit : {3, 200}) {
    Rig rig;
    append_each(rig.column("x"), {"first", std::string(300, 'x'), "third"});
    rig.flip(rig.entry("x").extent.address + detail::kLineBytes, bit);
    const auto read = [&](const Range& range) { return ColumnReader::open(rig.path(), "x")->read(range); };
    EXPECT_THAT(read({.from = 1}).error().what(), HasSubstr("go on at position 7"));
    EXPECT_THAT(read({.from = 1, .skip_damage = true})->skipped, ElementsAre(Bounds{1, 7}));
    EXPECT_TRUE(names(rig.restore(), "x"));
    rig.column("x").append(bytes("fourth")).value();
    EXPECT_THAT(texts_of(ColumnReader::open(rig.path(), "x").value(), {.skip_damage = true}),
                ElementsAre("first", "third", "fourth"));
  }
}

}  // namespace
}  // namespace fablock::test
