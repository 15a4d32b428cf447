// Sources in a real file: their limit, backups, damage and restores.
#include <random>

#include "column/annex.hpp"
#include "column/source_table.hpp"
#include "packed/block_stamps.hpp"
#include "tests/source/in_file.hpp"

namespace fablock::test {
namespace {

using detail::kLineBytes;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kDatasetBytes = 16 << 10;

detail::Extent space_of(const Rig& rig, const std::string& name) {
  return in_file(rig, name, [](const detail::Ring& ring) { return annex_of(ring).sources; });
}

// The first line of its last block, and that of the block's stamps.
std::pair<detail::Address, detail::Address> last_block_of(const Rig& rig) {
  return in_file(rig, "events", [](const detail::Ring& log) {
    const auto stored = detail::StoredShape::read(log);
    const detail::Store store(log, *stored);
    const detail::Block block = read_block(store, read_live_log(log).manifest.links[0]);
    const auto address = [&](Position at) { return store.ranges(at, at + 1).front().begin; };
    return std::pair(address(block.position), address(end_of_chunks(store.shape, block)));
  });
}

TEST(SourceLimit, IsReachedInARegionOfTheUsualSize) {
  const Rig rig({.peers = 2, .dead_after = 10min, .profile = Profile::free});
  const Column column = rig.column("x", 1 << 20);
  for (std::size_t number = 1; number <= kMaxSources; ++number)
    column.source(std::to_string(number))->append(bytes("row"), number).value();
  EXPECT_THAT(refusal(column.source("more"), Errc::exhausted), HasSubstr("only 4096 sources"));
  column.remove_source("7").value();
  const auto seventh = [](const detail::Ring& ring) {
    return detail::SourceTable(ring, annex_of(ring).sources).read_names(6, 1);
  };
  EXPECT_EQ(in_file(rig, "x", seventh), Texts{""});
  column.source("5000")->append(bytes("row"), 5000).value();
  drop_all(column);
  const Sources all = column.sources().value();
  EXPECT_EQ(all.size(), kMaxSources);
  for (const auto& [name, offset] : all) ASSERT_EQ(name, std::to_string(offset));
}

TEST(SourceRestore, ABackupHasTheOffsetsOfItsRows) {
  Rig rig;
  const TemporaryFolder folder;
  const std::string copy = folder.file("copy");
  {
    const Column column = rig.column("x");
    const Table table = rig.open();
    const Dataset dataset = samples(table, kDatasetBytes);
    feed(*column.source("dropped"), 3);
    drop_all(column);
    feed(*column.source("kept"), 2);
    feed(*dataset.source("packed"), 50);
    table.back_up(copy).value();
    feed(*column.source("kept"), 5);
  }
  const auto restore = [&](detail::Pool& pool) {
    EXPECT_THAT(restore_table(detail::system_platform(), pool, rig.notes, {}).losses, IsEmpty());
  };
  detail::restore_file(copy, {}, restore, [](detail::Pool&) {});
  const Table table = Table::open(copy).value();
  const Column column(table.find("x").value());
  EXPECT_EQ(column.sources().value(), (Sources{{"dropped", 3}, {"kept", 2}}));
  EXPECT_EQ(samples(table, kDatasetBytes).sources().value(), (Sources{{"packed", 50}}));
  feed(*column.source("kept"), 3);
  EXPECT_EQ(texts_of(column), (Texts{"kept1", "kept2", "kept3"}));
  drop_all(column);
  EXPECT_EQ(column.sources().value(), (Sources{{"dropped", 3}, {"kept", 3}}));
}

TEST(SourceRestore, ClosesEverySourceAndTakesOffsetsBackWithLostRows) {
  Rig rig;
  feed(*rig.column("x").source("a"), 2);
  const Rig::Copy record = rig.copy(rig.layout.domain(rig.entry("x").index).record(), kLineBytes);
  feed(*rig.column("x").source("a"), 5);
  rig.put_back(record);
  EXPECT_TRUE(names(rig.restore(), "x"));
  EXPECT_EQ(in_file(rig, "x",
                    [](const detail::Ring& ring) {
                      return detail::SourceTable(ring, annex_of(ring).sources).read_opening(0);
                    }),
            0U);
  EXPECT_EQ(rig.column("x").sources().value(), (Sources{{"a", 2}}));

  rig.zero(rig.entry("x").extent.address + kLineBytes);
  EXPECT_TRUE(names(rig.restore(), "x"));
  EXPECT_EQ(rig.column("x").source("a")->offset(), 1U);
}

TEST(SourceRestore, ADatasetsOffsetsGoBackWithItsLostBlocks) {
  for (const std::size_t rows : {1, 40}) {
    Rig rig;
    const auto events = [&] { return samples(rig.open(), kDatasetBytes); };
    events().source("dropped")->append(sim::SampleRow(0).values(), 9).value();
    feed(*events().source("a"), 120, rows);
    events().drop_before(50).value();
    while (rows == 1 && in_file(rig, "events", [](const detail::Ring& ring) {
                          return read_live_log(ring);
                        }).stamps.of(1) != nullptr)
      append_samples(events(), 1000, 1).value();
    EXPECT_THAT(rig.restore().losses, IsEmpty());
    EXPECT_EQ(events().sources().value(), (Sources{{"a", 120}, {"dropped", 9}}));

    rig.zero(last_block_of(rig).first);
    EXPECT_TRUE(names(rig.restore(), "events"));
    const Dataset::Source source = events().source("a").value();
    EXPECT_LT(source.offset(), 120U);
    feed(source, 120, rows);
    Ids ids = ids_in(source.dataset());
    std::erase(ids, 1000);
    EXPECT_EQ(ids, ids_from(50, 121));
    EXPECT_EQ(events().source("dropped")->offset(), 9U);
  }
}

TEST(SourceRestore, AnyMixOfOldAndNewPagesLeavesTheOffsetsOfTheLastRows) {
  Rig rig;
  const auto feed_both = [&](std::uint64_t last) {
    feed(*rig.column("x", 4 * Rig::kPage).source("a"), last);
    feed(*samples(rig.open(), 4 * kDatasetBytes).source("a"), last);
    return rig.copy_stripe();
  };
  const Rig::Copy older = feed_both(70), newer = feed_both(250);
  std::mt19937 random(1);
  for (int trial = 0; trial < 40; ++trial) {
    SCOPED_TRACE(trial);
    Rig::Copy mixed = newer;
    for (std::size_t page = 0; page < mixed.second.size(); page += Rig::kPage) {
      if (random() % 2 == 0) std::copy_n(&older.second[page], Rig::kPage, &mixed.second[page]);
    }
    rig.put_back(mixed);
    std::ignore = rig.restore();
    const Column column = rig.column("x");
    EXPECT_EQ(detail::text("a", column.source("a")->offset()),
              texts_of(column, {.skip_damage = true}).back());
    const Dataset dataset = samples(rig.open(), 0);
    EXPECT_EQ(dataset.source("a")->offset(), std::uint64_t(ids_in(dataset).back()));
  }
}

TEST(SourceRestore, AHeadLineFromBeforeTheFirstSourceLosesNoneInSilence) {
  for (const bool annex_is_lost : {false, true}) {
    Rig rig;
    const auto events = [&] { return samples(rig.open(), kDatasetBytes); };
    events();
    const Rig::Copy head = rig.copy(head_line(rig.layout, rig.entry("events").index), kLineBytes);
    feed(*events().source("a"), 80, 40);
    rig.put_back(head);
    if (annex_is_lost) rig.zero(in_file(rig, "events", detail::annex_of).whole.address);
    EXPECT_EQ(names(rig.restore(), "events"), annex_is_lost);
    EXPECT_THAT(rig.restore().losses, IsEmpty());
    EXPECT_EQ(events().source("a")->offset(), annex_is_lost ? 0U : 80U);
  }
}

TEST(SourceRestore, AColumnWithSuchAHeadLineKeepsItsSources) {
  Rig rig;
  rig.column("x");
  const Rig::Copy head = rig.copy(head_line(rig.layout, rig.entry("x").index), kLineBytes);
  feed(*rig.column("x").source("a"), 3);
  rig.put_back(head);
  EXPECT_THAT(rig.restore().losses, IsEmpty());
  EXPECT_EQ(rig.column("x").source("a")->offset(), 3U);
}

TEST(SourceRestore, DamagedStampsOfABlockTakeNoOffsetBack) {
  Rig rig;
  feed(*samples(rig.open(), kDatasetBytes).source("a"), 80, 40);
  const Rig::Copy whole = rig.copy_stripe();
  for (unsigned bit = 0; bit < 320; bit += 23) {
    rig.put_back(whole);
    rig.flip(last_block_of(rig).second, bit);
    EXPECT_THAT(rig.restore().losses, IsEmpty());
    EXPECT_EQ(samples(rig.open(), kDatasetBytes).source("a")->offset(), 80U);
  }
}

TEST(SourceRestore, DamageToTheTableGivesNoWrongOffsetUnlessARestoreNamesIt) {
  Rig rig;
  feed(*rig.column("x").source("dropped"), 3);
  drop_all(rig.column("x"));
  feed(*rig.column("x").source("kept"), 2);
  const Sources all{{"dropped", 3}, {"kept", 2}};
  const detail::SourceMap map(space_of(rig, "x"));
  const Rig::Copy whole = rig.copy_stripe();
  std::mt19937_64 random(1);
  for (const detail::Address line :
       {map.count(), map.opening(0), map.record(0), map.record(1), map.record(2), map.name(0)}) {
    for (const int damage : {0, 1, 2}) {
      SCOPED_TRACE(detail::text("line ", (line - map.count()) / kLineBytes, ", damage ", damage));
      rig.put_back(whole);
      std::ignore = rig.restore();
      rig.put_back({map.count(), {&whole.second[map.count()], &whole.second[map.name(0)]}});
      if (damage == 0) rig.zero(line);
      for (int flips = damage == 2 ? 40 : damage; flips > 0; --flips) rig.flip(line, random() % 512);

      const Result<Sources> found = rig.column("x").sources();
      EXPECT_EQ(found.is(Errc::corrupt), !rig.faults().empty());
      EXPECT_TRUE(found.is(Errc::corrupt) || *found == all);
      const bool named = names(rig.restore(), "x");
      EXPECT_THAT(rig.faults(), IsEmpty());
      EXPECT_EQ(named, (line == map.record(0) && damage != 1) || (line == map.record(2) && !found));
      EXPECT_EQ(rig.column("x").source("dropped")->offset(), named && line == map.record(0) ? 0U : 3U);
      EXPECT_EQ(rig.column("x").source("kept")->offset(), 2U);
    }
  }
}

}  // namespace
}  // namespace fablock::test
