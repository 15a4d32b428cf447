// A reader waits where a column or a dataset ended before a restore, and rows are then dropped.
#include "fablock/raw.hpp"
#include "sim/world.hpp"
#include "tests/dataset/ids.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;

enum class Way : std::uint8_t { everything, by_position, with_another, in_a_transaction };

class CaughtUpReader : public testing::TestWithParam<Way> {
 protected:
  Column column() const { return rig.column("x"); }
  Position tail() const { return column().bounds()->tail; }
  Position append(std::string_view row) const { return column().append(bytes(row)).value(), tail(); }

  void drop_before(Position position) const {
    const Table table = rig.open();
    const std::array columns{Column(table.find("x").value()), Column(table.domain("y", Rig::kPage).value())};
    columns[1].append(bytes("other")).value();
    if (GetParam() == Way::with_another)
      return truncate_all(columns, std::array{position, columns[1].bounds()->tail}).value();
    const bool all = GetParam() == Way::everything && position == columns[0].bounds()->tail;
    Guard guard = columns[0].domain().lock().value();
    if (GetParam() != Way::in_a_transaction)
      return (all ? truncate(guard) : truncate(guard, position)).value();
    Guard other = columns[1].domain().lock().value();
    Transaction().truncate(guard, position).append(other, bytes("with it")).commit().value();
  }

  // Every kind of reader must agree. A failure is one row, with its code.
  Texts read_from(Position from) const {
    const auto shown = [](const Result<Rows>& rows) {
      if (!rows) return Texts{rows.is(Errc::truncated) ? "truncated" : rows.error().what()};
      Texts texts;
      for (std::size_t i = 0; i < rows->rows.size(); ++i)
        texts.emplace_back(reinterpret_cast<const char*>((*rows)[i].data()), (*rows)[i].size());
      return texts;
    };
    const Column seated = column();
    Texts texts = shown(seated.read({.from = from}));
    EXPECT_EQ(shown(ColumnReader::open(rig.path(), "x")->read({.from = from})), texts);
    Guard guard = seated.domain().lock().value();
    EXPECT_EQ(shown(read_rows(guard, {.from = from})), texts);
    return texts;
  }

  Rig rig;
};

TEST_P(CaughtUpReader, GoesOnAfterSeveralRestoresDropsAndAGrowth) {
  const Position behind = append("one");
  std::vector<Position> cursors{append("two")};
  for (int round = 0; round < 3; ++round) {
    rig.restore();
    cursors.push_back(tail());
    drop_before(tail());
    EXPECT_EQ(column().bounds()->head, tail());
    if (round == 1) column().domain().grow(3 * Rig::kPage).value();
  }
  append("three");
  for (const Position cursor : cursors) EXPECT_THAT(read_from(cursor), ElementsAre("three"));
  EXPECT_THAT(read_from(behind), ElementsAre("truncated"));
  EXPECT_THAT(rig.faults(), testing::IsEmpty());

  drop_before(tail());
  for (const Position cursor : cursors) EXPECT_THAT(read_from(cursor), ElementsAre("truncated"));
}

TEST_P(CaughtUpReader, GoesOnIfRowsCameBeforeTheDropAndFilledTheRing) {
  append("one");
  rig.restore();
  const Position cursor = append("two");
  rig.restore();
  const Position first = tail();
  append("new");
  drop_before(first);
  while (column().append(bytes("new")).outcome == Outcome::committed) continue;
  drop_before(first);
  EXPECT_EQ(read_from(cursor), Texts(Rig::kPage / detail::kLineBytes, "new"));
}

// Its position has the place of the row that follows the dropped one.
TEST_P(CaughtUpReader, IsStillToldIfItReadARowThatWasLost) {
  const Position kept = append("kept");
  const Rig::Copy backup = rig.copy_stripe();
  const Position lost = append("lost");
  rig.put_back(backup);
  rig.restore();
  drop_before(tail());
  const Position second = append("first");
  append("second");
  EXPECT_THAT(read_from(kept), ElementsAre("first", "second"));
  EXPECT_THAT(read_from(lost), ElementsAre("truncated"));
  drop_before(second);
  for (const Position cursor : {kept, lost}) EXPECT_THAT(read_from(cursor), ElementsAre("truncated"));
}

INSTANTIATE_TEST_SUITE_P(, CaughtUpReader,
                         testing::Values(Way::everything, Way::by_position, Way::with_another,
                                         Way::in_a_transaction));

TEST(ReaderOfLostRows, IsToldWithNoSearchOfTheEmptyRing) {
  sim::World world({.seed = 1});
  world.format({.peers = 2, .domains = 4, .size = 64 << 20});
  sim::Process& writer = world.start_process();
  Column(writer.open()->domain("x", 16 << 20).value()).append(bytes("kept")).value();
  NotesInMemory notes;
  restore_table(writer.platform(), *writer.pool(), notes, {.ordered_writes = true});

  const Column column(world.start_process().open()->find("x").value());
  const Position end = column.read()->rows.at(0).position + 1;
  for (const Position lost : {end + 1, end + 200'000}) {
    const detail::Time began = world.now();
    const Result<Rows> rows = column.read({.from = lost, .max_bytes = 64});
    EXPECT_LT((world.now() - began) / 1us, 200);
    ASSERT_TRUE(rows.is(Errc::truncated));
    EXPECT_THAT(rows.error().what(), testing::EndsWith(detail::text("read again from ", end)));
  }
}

// The rows before the restore are loose, or in blocks.
class CaughtUpDatasetReader : public testing::TestWithParam<sim::SampleId> {
 protected:
  Dataset events() const { return samples(rig.open(), 64 << 10); }
  RowNumber next_number() const { return rig.next_row_number(std::string(events().domain().name())); }
  bool is_told_of_a_loss(RowNumber from) const {
    return events().snapshot({.from = from}).is(Errc::truncated);
  }

  Rig rig;
};

TEST_P(CaughtUpDatasetReader, GoesOnAndOthersAreToldOfTheirLoss) {
  for (const sim::SampleId new_rows : {0, 1, 150}) {
    SCOPED_TRACE(new_rows);
    for (int append = 0; append < 3; ++append) append_samples(events(), 0, GetParam()).value();
    const RowNumber cursor = events().bounds()->end;
    const Rig::Copy backup = rig.copy_stripe();
    append_singly(events(), 0, 1);
    rig.put_back(backup);
    rig.restore();
    const RowNumber between = next_number();
    rig.restore();
    const RowNumber first = next_number();
    EXPECT_EQ(events().bounds()->end, cursor);
    if (new_rows != 0) append_samples(events(), 1000, new_rows).value();
    events().drop_before(first).value();
    EXPECT_EQ(events().bounds()->first, new_rows != 0 ? first : cursor);
    append_samples(events(), 1000 + new_rows, 150).value();
    for (const RowNumber from : {cursor, between, first})
      EXPECT_EQ(ids_in(events(), {.from = from}), ids_from(1000, 1150 + new_rows));
    EXPECT_EQ(ids_in(events()), ids_from(1000, 1150 + new_rows));
    EXPECT_TRUE(is_told_of_a_loss(cursor - 1) && is_told_of_a_loss(cursor + 1));
    EXPECT_THAT(rig.faults(), testing::IsEmpty());
    events().drop_before(first + 1).value();
    EXPECT_TRUE(is_told_of_a_loss(cursor));
  }
}

INSTANTIATE_TEST_SUITE_P(, CaughtUpDatasetReader, testing::Values(1, 150));

}  // namespace
}  // namespace fablock::test
