// After a restore a source has the offset of its last row that is left, or else of its last dropped row.
#include <random>

#include "column/annex.hpp"
#include "packed/block_stamps.hpp"
#include "tests/source/in_file.hpp"

namespace fablock::test {
namespace {

using detail::Address;
using detail::kLineBytes;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kDatasetBytes = 64 << 10;
constexpr std::size_t kBatch = 80;  // So many rows go straight into one block.

struct SourceLoss : testing::Test, Rig {
  Dataset events() const { return samples(open(), kDatasetBytes); }
  detail::Annex annex(const std::string& name) const { return in_file(*this, name, detail::annex_of); }
  Copy copy_annex(const std::string& name) const {
    return copy(annex(name).whole.address, annex(name).whole.size);
  }
  void wipe_annex(const std::string& name) const {
    put_back({annex(name).whole.address, std::vector<std::byte>(annex(name).whole.size)});
  }

  // The first line of each block.
  std::vector<Address> blocks() const {
    return in_file(*this, "events", [](const detail::Ring& log) {
      const auto stored = detail::StoredShape::read(log);
      const detail::Store store(log, *stored);
      std::vector<Address> found;
      const Position tail = read_live_log(log).manifest.tail;
      for (Position at = store.read_heads().first_block; at < tail; at = read_block(store, at).end())
        found.push_back(store.ranges(at, at + 1).front().begin);
      return found;
    });
  }

  // As after a loss of power, before which only that annex was written back.
  void go_back_but_for_annex(const Copy& stripe, const std::string& name) const {
    const Copy newer = copy_annex(name);
    put_back(stripe);
    put_back(newer);
  }

  static void send_nothing(const Dataset::Source& source, std::uint64_t offset) {
    const sim::SampleBatch nothing(0, 0);
    source.append(nothing.schema, nothing.array, offset).value();
  }
  void pack_empty_batches() const {
    const Dataset::Source idle = events().source("idle").value();
    for (int batch = 0; batch < 100; ++batch) send_nothing(idle, idle.offset() + 1);
  }
};

TEST_F(SourceLoss, RestoreKeepsOffsetOfLostBatch) {
  feed(*events().source("a"), 2 * kBatch, kBatch);
  feed(*events().source("b"), kBatch, kBatch);
  ASSERT_EQ(blocks().size(), 3U);
  zero(blocks()[1]);
  EXPECT_TRUE(names(restore(), "events"));
  EXPECT_THAT(restore().losses, IsEmpty());
  EXPECT_EQ(events().sources().value(), (Sources{{"a", kBatch}, {"b", kBatch}}));
}

TEST_F(SourceLoss, APackingDoesNotVouchForTheBatchBeforeIt) {
  feed(*events().source("a"), 2 * kBatch, kBatch);
  feed(*events().source("b"), 150);
  zero(blocks().at(1));
  EXPECT_TRUE(says(restore(), "the source 'a' goes back from offset 160 to 80"));
  EXPECT_EQ(events().sources().value(), (Sources{{"a", kBatch}, {"b", 150}}));
}

TEST_F(SourceLoss, RowsOnEachSideOfAGapKeepTheirOwnStamps) {
  feed(*events().source("a"), 10);
  std::ignore = restore();
  feed(*events().source("a"), 20);
  append_samples(events(), 1000, kBatch).value();
  pack_empty_batches();  // Or the log would still have the rows.
  ASSERT_EQ(blocks().size(), 3U);
  zero(blocks()[1]);
  std::ignore = restore();
  EXPECT_EQ(events().source("a")->offset(), 10U);
}

TEST_F(SourceLoss, RestoreLeavesOffsetPastLostRows) {
  const Copy empty = copy_stripe();
  // Rows are dropped from the log, from packed blocks and from large batches.
  for (const auto& [last, rows] :
       {std::pair<std::uint64_t, std::size_t>{5, 1}, {kBatch, 1}, {3 * kBatch, kBatch}}) {
    SCOPED_TRACE(last);
    put_back(empty);
    std::ignore = restore();
    feed(*events().source("a"), last, rows);
    events().drop_before(events().bounds()->end).value();
    const Copy dropped = copy_stripe();
    feed(*events().source("a"), last + 2 * kBatch, rows);
    pack_empty_batches();
    go_back_but_for_annex(dropped, "events");
    EXPECT_TRUE(says(restore(), "the source 'a' goes back"));
    EXPECT_THAT(restore().losses, IsEmpty());
    EXPECT_EQ(events().source("a")->offset(), last);
  }
}

TEST_F(SourceLoss, AColumnGoesBackToItsLastDroppedRow) {
  feed(*column("x").source("a"), 6);
  std::ignore = restore();  // It puts the last offset in the record.
  const Position fifth = entry("x").origin + 4;
  truncate_all(std::array{column("x")}, {&fifth, 1}).value();
  for (const std::uint64_t row : {4, 5}) zero(entry("x").extent.address + row * kLineBytes);
  EXPECT_TRUE(says(restore(), "the source 'a' goes back from offset 6 to 4"));
  EXPECT_EQ(column("x").source("a")->offset(), 4U);
}

TEST_F(SourceLoss, RestoreOfSoundBackupRewindsOffset) {
  feed(*events().source("a"), kBatch, kBatch);
  send_nothing(*events().source("a"), 700);
  pack_empty_batches();
  EXPECT_THAT(restore().losses, IsEmpty());
  EXPECT_EQ(events().source("a")->offset(), 700U);

  events().drop_before(events().bounds()->end).value();
  feed(*events().source("b"), kBatch, kBatch);
  send_nothing(*events().source("a"), 800);
  pack_empty_batches();
  EXPECT_THAT(restore().losses, IsEmpty());
  EXPECT_EQ(events().source("a")->offset(), 800U);
}

// Three sources send batches of all sizes, whole blocks are dropped, and any one block is lost.
TEST_F(SourceLoss, AnyLostBlockLeavesEachSourceAtItsLastRow) {
  constexpr std::uint64_t kApart = 1'000'000;
  const Copy empty = copy_stripe();
  std::mt19937 random(1);
  for (int trial = 0; trial < 12; ++trial) {
    put_back(empty);
    std::ignore = restore();
    std::array<std::uint64_t, 3> dropped{};
    const auto note_rows = [&](std::array<std::uint64_t, 3>& last) {
      for (const sim::SampleId id : ids_in(events())) last.at(id / kApart) = id % kApart;
    };
    for (int round = 0; round < 3; ++round) {
      SCOPED_TRACE(detail::text("trial ", trial, ", round ", round));
      for (int step = 0; step < 12; ++step) {
        const std::uint64_t number = random() % 3, rows = std::array{1, 7, 20, 60}.at(random() % 4);
        const Dataset::Source source = events().source(std::to_string(number)).value();
        const sim::SampleBatch batch(number * kApart + source.offset() + 1, rows);
        source.append(batch.schema, batch.array, source.offset() + rows).value();
        if (random() % 10 != 0) continue;
        note_rows(dropped);
        source.dataset().drop_before(source.dataset().bounds()->end).value();
      }
      if (const std::vector<Address> all = blocks(); !all.empty()) {
        const Address block = all[random() % all.size()];
        zero(block + random() % 3 * kLineBytes);
      }
      std::ignore = restore();
      std::array expected = dropped;
      note_rows(expected);
      for (const auto& [name, offset] : events().sources().value())
        ASSERT_EQ(offset, expected.at(std::stoi(name))) << name;
    }
  }
}

TEST_F(SourceLoss, RestoreDoublesRowsOfTornSubmission) {
  const std::array rows{bytes("one"), bytes("two"), bytes("three")};
  const auto send = [&] { return column("x").source("a")->submit(rows, 2)->wait().value(); };
  feed(*column("x").source("a"), 1);
  const Token token = send().token;
  feed(*column("x").source("b"), 1);
  zero(entry("x").extent.address + 3 * kLineBytes);
  EXPECT_TRUE(says(restore(), "took out 2 rows"));
  EXPECT_EQ(saved, (Texts{"one", "two"}));
  EXPECT_EQ(settle(open(), token).value(), Outcome::not_committed);
  EXPECT_EQ(column("x").sources().value(), (Sources{{"a", 1}, {"b", 1}}));
  send().value();
  EXPECT_FALSE(says(restore(), "took out"));
  EXPECT_EQ(texts_of(column("x"), {.skip_damage = true}), (Texts{"a1", "b1", "one", "two", "three"}));
}

TEST_F(SourceLoss, RestoreDropsRowsForAnnexLabel) {
  feed(*events().source("a"), kBatch, kBatch);
  events().add_column("country", "string").value();
  feed(*Dataset::find(open(), "events")->source("a"), 2 * kBatch, kBatch);
  zero(annex("events").whole.address);
  EXPECT_THAT(faults(), testing::Contains(HasSubstr("the annex of 'events'")));
  EXPECT_THAT(restore().losses, IsEmpty());
  EXPECT_THAT(faults(), IsEmpty());
  EXPECT_EQ(Dataset::find(open(), "events")->bounds()->end, 2 * kBatch);
  EXPECT_EQ(Dataset::find(open(), "events")->source("a")->offset(), 2 * kBatch);
}

TEST_F(SourceLoss, RestoreLosesSourcesWithStatus0) {
  feed(*column("x").source("a"), 3);
  drop_all(column("x"));
  wipe_annex("x");
  EXPECT_TRUE(says(restore(), "sources and limits"));
  EXPECT_THAT(faults(), IsEmpty());
  EXPECT_THAT(restore().losses, IsEmpty());
}

TEST_F(SourceLoss, CheckPassesWipedSources) {
  feed(*column("x").source("a"), 3);
  wipe_annex("x");
  EXPECT_THAT(faults(), testing::Contains(HasSubstr("the annex of 'x'")));
  EXPECT_TRUE(column("x").sources().is(Errc::corrupt));
  EXPECT_TRUE(column("x").retention().is(Errc::corrupt));
  column("x").keep({}).value();
  EXPECT_TRUE(column("x").source("a").is(Errc::corrupt));
}

TEST_F(SourceLoss, ASourcePastTheWipedStartOfItsTableIsKept) {
  for (const char* name : {"a", "b"}) feed(*column("x").source(name), 3);
  drop_all(column("x"));
  const Address end = detail::SourceMap(annex("x").sources).record(1);
  for (Address line = annex("x").whole.address; line < end; line += kLineBytes) zero(line);
  EXPECT_TRUE(says(restore(), "it has lost a source"));
  EXPECT_EQ(column("x").sources().value(), (Sources{{"b", 3}}));
}

TEST_F(SourceLoss, ZeroedLimitsGoUnnoticed) {
  column("x").keep({.bytes = 1024}).value();
  zero(annex("x").retention.address);
  EXPECT_TRUE(column("x").retention().is(Errc::corrupt));
  EXPECT_THAT(faults(), testing::Contains(HasSubstr("call keep() again")));
  EXPECT_TRUE(says(restore(), "its limits were damaged"));
  EXPECT_THAT(faults(), IsEmpty());
}

TEST_F(SourceLoss, ANewColumnDoesNotInheritTheSourcesOfALostOne) {
  const Copy empty = copy_stripe();
  feed(*column("lost").source("a"), 3);
  drop_all(column("lost"));
  go_back_but_for_annex(empty, "lost");
  std::ignore = restore();
  column("x").append(bytes("row")).value();
  EXPECT_THAT(restore().losses, IsEmpty());
  EXPECT_THAT(column("x").sources().value(), IsEmpty());
}

TEST_F(SourceLoss, AFullTableOfLongNamesKeepsEveryDroppedOffset) {
  Sources all;
  for (char letter = '!';; ++letter) {
    const std::string name(kMaxSourceNameBytes, letter);
    const Result<Column::Source> source = column("x", 8 * kPage).source(name);
    if (source.is(Errc::exhausted)) break;
    source->append(bytes("row"), letter).value();
    all.push_back({name, std::uint64_t(letter)});
  }
  drop_all(column("x"));
  EXPECT_EQ(column("x").sources().value(), all);
  const detail::DroppedOffsets dropped = in_file(*this, "x", [](const detail::Ring& ring) {
    const detail::SourceTable table(ring, annex_of(ring).sources);
    return table.read_dropped(table.read_records());
  });
  ASSERT_EQ(dropped.size(), all.size());
  for (std::size_t slot = 0; slot < all.size(); ++slot) EXPECT_EQ(dropped[slot], all[slot].offset);
}

}  // namespace
}  // namespace fablock::test
