// Datasets that are taken back to a backup, or damaged, and then restored.
#include "column/annex.hpp"
#include "tests/dataset/widening.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kSize = 16 << 10;

Dataset events(const Rig& rig) { return samples(rig.open(), kSize); }

// Each append's ids. Some are dropped, some packed, and the last are loose.
std::vector<Ids> furnish(const Dataset& dataset, sim::SampleId next = 0) {
  std::vector<Ids> appends;
  for (const sim::SampleId count : {100, 1, 1, 150, 1, 70, 1, 2, 1}) {
    append_samples(dataset, next, count).value();
    appends.push_back(ids_from(next, next + count));
    next += count;
  }
  return appends;
}

// True if the ids are some of the appends, each whole, in order.
bool is_made_of(const Ids& ids, const std::vector<Ids>& appends) {
  auto rest = ids.begin();
  for (const Ids& append : appends) {
    if (ids.end() - rest >= std::ssize(append) && std::equal(append.begin(), append.end(), rest))
      rest += std::ssize(append);
  }
  return rest == ids.end();
}

void expect_usable(const Rig& rig, const Ids& ids) {
  EXPECT_THAT(rig.faults(), IsEmpty());
  const Dataset dataset = events(rig);
  const RowNumber end = rig.next_row_number(std::string(dataset.domain().name()));
  const RowNumber cursor = dataset.bounds()->end;
  append_singly(dataset, 5000, 5020);
  EXPECT_EQ(ids_in(dataset), ids + ids_from(5000, 5020));
  EXPECT_EQ(ids_in(dataset, {.from = cursor}), ids_from(5000, 5020));
  dataset.drop_before(end + 1).value();
  EXPECT_EQ(ids_in(dataset), ids_from(5001, 5020));
}

TEST(DatasetRestore, RowsKeepTheirNumbersAndNoLostRowsNumberIsUsedAgain) {
  Rig rig;
  furnish(events(rig));
  const Rig::Copy backup = rig.copy_stripe();
  append_singly(events(rig), 327, 330);
  for (int restores = 0; restores < 2; ++restores) {
    if (restores == 0) rig.put_back(backup);
    EXPECT_THAT(rig.restore().losses, IsEmpty());
    if (restores == 1) events(rig).domain().grow(2 * kSize).value();
    const Dataset dataset = events(rig);
    const sim::SampleId first = 1000 + 100 * restores;
    const RowNumber end = dataset.bounds()->end;
    for (const sim::SampleId last : {first + 1, first + 30}) {
      append_singly(dataset, last == first + 1 ? first : first + 1, last);
      const Ids later = restores == 0 ? ids_from(1000, last) : ids_from(1000, 1030) + ids_from(first, last);
      EXPECT_EQ(ids_in(dataset, {.from = 320}), ids_from(320, 327) + later);
      EXPECT_EQ(ids_in(dataset, {.from = 327}), later);
      EXPECT_EQ(ids_in(dataset, {.from = end}), ids_from(first, last));
      EXPECT_THAT(refusal(dataset.snapshot({.from = 329}), Errc::truncated), HasSubstr("lost in a restore"));
    }
  }
  events(rig).domain().grow(5 * kSize).value();
  expect_usable(rig, ids_from(0, 327) + ids_from(1000, 1030) + ids_from(1100, 1130));
}

class WidenedRestore : public testing::Test {
 protected:
  WidenedRestore() {
    const Dataset dataset = Widening::open(rig.open());
    for (int row = 0; row < 200; ++row) {
      if (row % 70 == 50) model.widen(dataset);
      model.append(dataset, model.width());
    }
  }

  detail::Extent list_of_columns() const {
    return detail::annex_of({*detail::open_pool(rig.path(), {})->observe(), rig.layout, rig.entry("events")})
        .added_columns;
  }
  Widening::RowTexts read() const { return Widening::read(Widening::open(rig.open()).snapshot().value()); }

  Rig rig;
  Widening model;
};

TEST_F(WidenedRestore, DamageToTheHeadsOrToOneCopyOfTheColumnsLosesNothing) {
  const detail::DomainEntry entry = rig.entry("events");
  const detail::Extent list = list_of_columns();
  const Rig::Copy backup = rig.copy_stripe();
  for (const detail::Address line :
       {entry.extent.address + entry.ring_bytes(), list.address, list.address + list.size / 2}) {
    for (unsigned word = 0; word < std::tuple_size_v<detail::Line>; ++word) {
      SCOPED_TRACE(detail::text("line ", line, ", word ", word));
      rig.put_back(backup);
      for (const unsigned bit : {9, 40}) rig.flip(line, 64 * word + bit);
      rig.restore();
      EXPECT_THAT(rig.faults(), IsEmpty());
      ASSERT_EQ(read(), model.rows());
    }
  }
}

TEST_F(WidenedRestore, DamageToBothCopiesIsNamedAndCostsOnlyTheLaterColumns) {
  const detail::Extent list = list_of_columns();
  Widening::open(rig.open()).add_column("last", "int8").value();
  for (const detail::Address copy : {list.address, list.address + list.size / 2})
    rig.flip(copy + detail::kLineBytes, 9);
  EXPECT_TRUE(DatasetReader::open(rig.path(), "events").is(Errc::corrupt));
  EXPECT_TRUE(names(rig.restore(), "events"));
  EXPECT_THAT(rig.faults(), IsEmpty());
  EXPECT_EQ(read(), model.rows());
}

TEST(DatasetRestore, DamageToAnyLineIsNamedOrHarmlessAndCostsOnlyWholeAppends) {
  Rig rig;
  std::vector<Ids> appends = furnish(events(rig));
  const Ids all = ids_in(events(rig));
  const detail::Extent extent = rig.entry("events").extent;
  const Rig::Copy backup = rig.copy_stripe();
  // One word of each line in use, and every word of the heads and of the domain's lines in the table.
  std::vector<std::pair<detail::Address, unsigned>> words;
  for (std::uint64_t line = 0; line < kSize / 2 / detail::kLineBytes; ++line)
    words.emplace_back(extent.address + line * detail::kLineBytes, line % 3);
  const detail::DomainLines lines = rig.layout.domain(rig.entry("events").index);
  for (const detail::Address line : {extent.address + rig.entry("events").ring_bytes(), lines.record(),
                                     lines.column(0), lines.column(1)}) {
    for (unsigned word = 0; word < std::tuple_size_v<detail::Line>; ++word) words.emplace_back(line, word);
  }
  std::size_t harmful = 0;
  for (const auto& [line, word] : words) {
    if (HasFailure()) break;
    SCOPED_TRACE(detail::text("line ", line, ", word ", word));
    rig.put_back(backup);
    for (const unsigned bit : {9, 20}) rig.flip(line, 64 * word + bit);
    const auto read =
        detail::attempt([&] { return ids_in(DatasetReader::open(rig.path(), "events").value()); });
    EXPECT_TRUE(read.is(Errc::corrupt) ? !rig.faults().empty() : *read == all);
    if (rig.faults().empty()) continue;
    ++harmful;
    const bool named = names(rig.restore(), "events");
    const Ids left = ids_in(events(rig));
    EXPECT_TRUE(is_made_of(left, appends));
    EXPECT_GE(left.size() + 150, all.size());
    EXPECT_TRUE(named || left == all);
    expect_usable(rig, left);
  }
  EXPECT_GT(harmful, 80U);
}

TEST(DatasetRestore, RestoreDropsFullDatasetsRows) {
  // Each line of the log in turn, so also its manifest.
  Rig rig;
  sim::SampleId count = 0;
  for (const Dataset dataset = events(rig); append_samples(dataset, count, 1);) ++count;
  const detail::DomainEntry entry = rig.entry("events");
  const Rig::Copy full = rig.copy_stripe();
  int damaging = 0;
  for (std::uint64_t line = 0; line < entry.ring_bytes() && !HasFailure(); line += detail::kLineBytes) {
    SCOPED_TRACE(line);
    rig.put_back(full);
    rig.flip(entry.extent.address + line, 200);
    if (rig.faults().empty()) continue;
    ++damaging;
    EXPECT_TRUE(names(rig.restore(), "events"));
    EXPECT_THAT(rig.faults(), IsEmpty());
    const Dataset dataset = events(rig);
    EXPECT_GE(std::ssize(ids_in(dataset)), count - 1);
    for (const auto& [row, id] : sim::read_samples(dataset.snapshot().value()).value())
      EXPECT_TRUE(row == RowNumber(id) || row > 1U << 30);
    dataset.drop_before(count / 2).value();
    append_singly(dataset, 5000, 5020);
    EXPECT_GE(std::ssize(ids_in(dataset)), count - count / 2 - 1 + 20);
  }
  EXPECT_GT(damaging, 10);
}

TEST(DatasetRestore, SavesBlocksThatAnOlderRecordDoesNotCover) {
  Rig rig;
  append_samples(events(rig), 0, 100).value();
  const Rig::Copy table = rig.copy(0, rig.layout.table_bytes());
  append_samples(events(rig), 100, 50).value();
  rig.put_back(table);
  EXPECT_TRUE(names(rig.restore(), "events"));
  EXPECT_EQ(ids_in(events(rig)), ids_from(0, 100));
  const sim::SampleId last = 149;
  EXPECT_THAT(rig.saved, Contains(HasSubstr(std::string(reinterpret_cast<const char*>(&last), 8))));
}

TEST(DatasetRestore, RestoreCallsKeptRowsLost) {
  Rig rig;
  append_samples(events(rig), 0, 100).value();
  append_singly(events(rig), 100, 103);
  const Rig::Copy table = rig.copy(0, rig.layout.table_bytes());
  append_samples(events(rig), 103, 50).value();  // It packs the three loose rows first.
  rig.put_back(table);
  EXPECT_THAT(rig.restore().losses, Contains(Field(&detail::Loss::what, HasSubstr("took out 50 rows"))));
  EXPECT_EQ(ids_in(events(rig)), ids_from(0, 103));
}

TEST(DatasetRestore, PagesOfDifferentAgesLeaveOnlyWholeAppendsUnderTheirOwnNumbersOrNewOnes) {
  Rig rig;
  std::vector<Ids> appends = furnish(events(rig));
  const Rig::Copy older = rig.copy_stripe();
  events(rig).drop_before(102).value();
  std::ranges::copy(furnish(events(rig), 327), std::back_inserter(appends));
  const Rig::Copy newer = rig.copy_stripe();
  const detail::Extent extent = rig.entry("events").extent;
  const auto age = [&](detail::Address from, std::uint64_t size) {
    rig.put_back({from, {older.second.begin() + from, older.second.begin() + from + size}});
  };
  // The table, the log, and then the rest in three pieces.
  const std::array<std::uint64_t, 5> starts{0, 1 << 10, 4 << 10, 8 << 10, kSize};
  for (unsigned old = 0; old < 1U << starts.size() && !HasFailure(); ++old) {
    SCOPED_TRACE(old);
    rig.put_back(newer);
    if (old % 2 != 0) age(0, extent.address);
    for (std::size_t piece = 1; piece < starts.size(); ++piece) {
      if ((old >> piece) % 2 != 0) age(extent.address + starts[piece - 1], starts[piece] - starts[piece - 1]);
    }
    rig.restore();
    const Dataset dataset = events(rig);
    for (const auto& [row, id] : sim::read_samples(dataset.snapshot().value()).value())
      EXPECT_TRUE(row == RowNumber(id) || row > 1U << 30);
    EXPECT_TRUE(is_made_of(ids_in(dataset), appends));
    expect_usable(rig, ids_in(dataset));
  }
}

}  // namespace
}  // namespace fablock::test
