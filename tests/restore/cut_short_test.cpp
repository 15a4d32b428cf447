// Restores that are cut short in the simulator, by a kill or a power loss, and run again. Each must end as an
// unbroken one does, having saved the same rows and named the same losses.
#include <gtest/gtest-spi.h>

#include <random>

#include "capacity/copy_ahead.hpp"
#include "tests/restore/site.hpp"

namespace fablock::test {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsSupersetOf;

constexpr std::uint64_t kDatasetBytes = 16 << 10;
constexpr FormatOptions kShapeWithAnnexes{
    .peers = kShape.peers, .domains = 2, .size = 1 << 20, .dead_after = 10s};

void write_both(const Table& table, std::string_view word) {
  std::vector<Guard> guards = lock_all(table.domains(Texts{"one", "two"}, kPage).value()).value();
  std::ignore = Transaction().write(guards[0], 0, bytes(word)).write(guards[1], 0, bytes(word)).commit();
}

void append_each(const Column& column, const Texts& rows) {
  for (const std::string& row : rows) column.append(bytes(row)).value();
}

// What a restore starts from, and some of what it must come to.
struct Story {
  std::string name;
  std::function<void(Site&)> tell;
  Texts contents;
  Texts saved{};
  FormatOptions shape = kShape;

  friend std::ostream& operator<<(std::ostream& out, const Story& story) { return out << story.name; }
};

void crashed_writers(Site& site) {
  Peer& ann = site.join();
  const std::vector<Column> pair = ann.columns({"a", "b"});
  append_all(pair, bytes("first")).value();
  write_both(ann.table, "old");
  {
    Guard guard = ann.column("drafted").domain().lock().value();
    ASSERT_FALSE(Draft(guard, bytes("abandoned")).error());
  }
  std::vector<Guard> guards = lock_all(std::array{pair[0].domain(), pair[1].domain()}).value();
  Draft draft(guards, bytes("promised"));
  site.crash_at(ann, site.lines("b").record(), [&] { std::ignore = draft.commit(); });
  Peer& bob = site.join();
  site.crash_at(bob, site.entry("one").extent.address, [&] { write_both(bob.table, "new"); });
}

void older_stripe(Site& site) {
  const Peer& ann = site.join();
  const std::vector<Column> columns = ann.columns({"a", "b", "c", "d"});  // On stripes 1, 0, 1 and 0.
  ann.table.domain("ledger", kPage)->lock()->write(0, bytes("mine")).value();
  site.tokens.push_back(append_all(columns, bytes("whole")).token);
  ann.columns({"x", "y"});  // So that the ledger must move.
  const Image backup = site.copy();
  site.tokens.push_back(append_all(columns, bytes(pattern(40))).token);
  site.tokens.push_back(columns[0].append(bytes("lost")).token);
  site.tokens.push_back(columns[1].append(bytes("alone")).token);
  ann.table.find("ledger")->grow(4 * kPage).value();
  columns[0].domain().grow(2 * kPage).value();
  for (const Column& column : ann.columns({"e", "f"})) column.append(bytes("late")).value();
  site.end_every_life();
  site.put_back_stripe(backup, 1);
}

void older_catalogue(Site& site) {
  const Peer& ann = site.join();
  ann.table.domain("ledger", kPage)->lock()->write(0, bytes("mine")).value();
  const std::vector<Column> columns = ann.columns({"filler", "a"});
  const Image backup = site.copy();
  site.end_every_life();
  site.restore();
  const Peer& bob = site.join();
  append_each(bob.column("a"), {"one", "two"});
  bob.table.find("ledger")->grow(4 * kPage).value();
  for (const Column& column : bob.columns({"b", "c"})) column.append(bytes("late")).value();
  site.end_every_life();
  site.put_back_stripe(backup, 0);
}

void damaged_lines(Site& site) {
  const Texts names{"flipped", "record", "head", "both", "origin", "name", "state", "old"};
  for (const Column& column : site.join().columns(names)) append_each(column, {"dropped", "early"});
  site.end_every_life();
  site.restore();
  const std::vector<Column> columns = site.join().columns(names);
  const Image earlier = site.copy();
  for (const Column& column : columns) {
    append_each(column, {"late"});
    Guard guard = column.domain().lock().value();
    truncate(guard, 1).value();
  }
  site.end_every_life();
  const detail::Layout& layout = site.world.layout();
  site.flip(site.lines("flipped").record(), {2});
  site.flip(site.lines("record").record(), {2, 9, 258, 265});
  site.zero(site.lines("head").column(0));
  for (const Address line : {site.lines("both").record(), site.lines("both").column(0)}) site.zero(line);
  site.put_back(earlier, site.lines("old").record(), kLineBytes);
  const std::array entries{site.entry("origin"), site.entry("name"), site.entry("state")};
  site.flip(state_line(layout, entries[0].index), {3 * 64 + 3, 3 * 64 + 4});
  site.flip(name_line(layout, entries[1].index), {1, 10});
  site.zero(state_line(layout, entries[2].index));
}

// The last line of the extent that holds those bytes.
Address line_with(Site& site, sim::SampleId id) {
  const detail::Extent extent = site.entry("events").extent;
  const Image image = site.copy(extent.address, extent.size);
  const std::size_t found = as_text(image).rfind(as_text(std::as_bytes(std::span(&id, 1))));
  return extent.address + found / kLineBytes * kLineBytes;
}

void damaged_dataset(Site& site) {
  const Dataset dataset = samples(site.join().table, kDatasetBytes);
  sim::SampleId next = 0;
  for (const sim::SampleId count : {30, 100, 30, 30, 30, 1, 1, 1})
    append_samples(dataset, std::exchange(next, next + count), count).value();
  site.end_every_life();
  for (const sim::SampleId id : {101, 221}) site.flip(line_with(site, id), {200, 500});
}

void full_dataset(Site& site) {
  const Dataset dataset = samples(site.join().table, kDatasetBytes);
  sim::SampleId next = 0;
  for (const sim::SampleId count : {50, 1}) {
    while (append_samples(dataset, next, count)) next += count;
  }
  site.end_every_life();
  site.flip(line_with(site, next - 3), {200, 500});
}

// One source loses its last batch, and the other all that it has sent since a drop.
void lost_batches(Site& site) {
  const Dataset dataset = samples(site.join().table, kDatasetBytes);
  feed(*dataset.source("b"), 30, 30);
  dataset.drop_before(30).value();
  feed(*dataset.source("a"), 90, 30);
  feed(*dataset.source("b"), 130, 100);
  for (sim::SampleId id = 1000; id < 1020; ++id) append_samples(dataset, id, 1).value();
  site.end_every_life();
  for (int source = 0; source < 2; ++source) site.zero(line_with(site, 77));
}

void lost_records(Site& site) {
  Peer& ann = site.join();
  write_both(ann.table, "old");
  site.crash_at(ann, site.entry("two").extent.address, [&] { write_both(ann.table, "new"); });
  site.end_every_life();
  for (const char* name : {"one", "two"}) site.zero(site.lines(name).record());
}

// Shows killed-restore-shows-deleted-bytes. "large" takes the deleted domain's index, and "y" its page.
void deleted_bytes(Site& site) {
  const Table table = site.join().table;
  table.domains(Texts{"payroll", "b", "c"}, kPage)->front().lock()->write(0, bytes("paid")).value();
  const Address page = site.entry("payroll").extent.address;
  const Image backup = site.copy();
  table.remove("payroll").value();
  for (const char* name : {"large", "larger"}) table.domain(name, 2 * kPage).value();
  for (const char* name : {"x", "y"}) table.domain(name, kPage).value();
  ASSERT_EQ(site.entry("y").extent.address, page);
  site.end_every_life();
  site.put_back_stripe(backup, 1);
}

// Shows restore-erases-synced-rows-of-dataset. The table has reached the disk, and the extent has not.
void lost_packing(Site& site) {
  const Dataset::Source source = samples(site.join().table, kDatasetBytes).source("a").value();
  feed(source, 5);
  const Image synced = site.copy();
  feed(source, 60);
  site.end_every_life();
  const detail::Extent extent = site.entry("events").extent;
  site.put_back(synced, extent.address, extent.size);
}

// Shows second-restore-names-growths-copy-as-loss. The peer dies with its copy made, or before it erases the
// extent that it has left.
template <bool kHasMoved>
void killed_growth(Site& site) {
  site.restore();  // A new simulated region has garbage in its free pages, which counts as a loss.
  Peer& ann = site.join();
  const Column events = ann.column("events");
  append_each(events, Texts(40, "dropped"));
  truncate_all(events);
  append_each(events, Texts(40, "row"));  // They wrap, and so must move.
  if (!kHasMoved) ann.process.at_mark("catalogue.grows", [&] { ann.process.kill(sim::Fate::lost); });
  site.crash_at(ann, site.entry("events").extent.address,
                [&] { std::ignore = events.domain().grow(2 * kPage); });
}

const std::array kStories{
    Story{"CrashedWriters",
          crashed_writers,
          {"a of 4096: first promised new", "b of 4096: first promised new", "one of 4096: bytes new",
           "two of 4096: bytes new", "drafted of 4096: new"},
          {"drafted: abandoned"}},
    Story{"OlderStripe",
          older_stripe,
          {"a of 4096: whole new", "b of 4096: whole alone new", "d of 4096: whole new",
           "ledger of 4096: bytes mine"},
          {"b: " + pattern(40), "d: " + pattern(40)}},
    Story{"OlderCatalogue",
          older_catalogue,
          {"a of 4096: one two new", "ledger of 16384: bytes mine", "recovered-5-1 of 4096: late new"}},
    Story{
        "DamagedLines",
        damaged_lines,
        {"flipped of 4096: early late new", "record of 4096: early late new", "head of 4096: early late new",
         "both of 4096: early late new", "origin of 4096: early late new", "state of 4096: early late new",
         "recovered-6-1 of 4096: early late new", "old of 4096: early new"},
        {"old: late"}},
    Story{"LostRecords", lost_records, {"one of 4096: bytes new", "two of 4096: bytes new"}},
    Story{"LostBatches", lost_batches, {"(a at 60) (b at 30)"}, {}, kShapeWithAnnexes},
    Story{"DeletedBytes", deleted_bytes, {"y of 4096: new"}},
    Story{"LostPacking", lost_packing, {": 1* 2* 3* 4* 5* (a at 5)"}, {}, kShapeWithAnnexes},
    Story{"GrowthKilledInItsCopy", killed_growth<false>, {"events of 4096: row row"}, {}, kShapeWithAnnexes},
    Story{
        "GrowthKilledInItsErasure", killed_growth<true>, {"events of 8192: row row"}, {}, kShapeWithAnnexes},
    Story{"DamagedDataset", damaged_dataset, {" 29 130 ", " 219 220 222*"}},
    Story{"FullDataset", full_dataset, {" 0 1 2 ", "* "}}};

class CutShort : public testing::TestWithParam<Story> {
 protected:
  struct State {
    Image image;
    Outside outside;
  };

  void SetUp() override {
    Site site(GetParam().shape);
    GetParam().tell(site);
    site.end_every_life();
    site.outside.saved.clear();
    site.outside.losses.clear();
    start = {site.copy(), site.outside};
    tokens = site.tokens;
    site.restore();
    whole = site.outside;
    contents = site.contents();
    for (const std::string& part : GetParam().contents) ASSERT_THAT(contents, Contains(HasSubstr(part)));
    ASSERT_THAT(whole.saved, IsSupersetOf(GetParam().saved));
  }

  void load(Site& site, const State& state) const {
    site.put_back(state.image);
    site.outside = state.outside;
    site.tokens = tokens;
    site.end_every_life();
  }

  void expect_same_end(Site& site) const {
    site.end_every_life();
    site.restore();
    EXPECT_EQ(site.contents(), contents);
    EXPECT_THAT(site.outside.saved, IsSupersetOf(whole.saved));
    EXPECT_THAT(site.outside.losses, IsSupersetOf(whole.losses));
    EXPECT_EQ(site.outside.losses.empty(), whole.losses.empty());  // Or it would ask to accept them.
  }

  State start;
  std::vector<Token> tokens;
  Outside whole;
  Texts contents;
};

// Shows killed-restore-loses-rows, killed-restore-drops-promised-row and killed-restore-settles-lost-row.
TEST_P(CutShort, KilledRestoreLosesNothingInsideAnyWrite) {
  std::vector<std::pair<Image, Address>> writes;
  std::vector<std::size_t> telling;
  {
    // Zeros over zeros tell nothing, and are most of the writes.
    Site site(GetParam().shape);
    load(site, start);
    site.restore(
        [&](sim::Process&, Address line) { writes.emplace_back(site.copy(line, kLineBytes), line); });
    std::size_t wiped = 0;
    for (std::size_t i = 0; i < writes.size(); ++i) {
      const bool wipes = site.copy(writes[i].second, kLineBytes) == Image(kLineBytes);
      if (!wipes || wiped++ % 16 == 0) telling.push_back(i);
    }
  }
  EXPECT_GT(telling.size(), 50U);
  for (std::size_t trial = 0; trial < 3 * telling.size() && !HasFailure(); trial += kSanitized ? 11 : 1) {
    SCOPED_TRACE(text("write ", telling[trial / 3], " of line ", writes[telling[trial / 3]].second));
    Site site(GetParam().shape);
    load(site, start);
    std::size_t count = 0;
    EXPECT_FALSE(site.restore([&](sim::Process& process, Address) {
      if (count++ != telling[trial / 3]) return;
      for (std::size_t draw = 0; draw < trial; ++draw) site.world.random(2);  // For another tear.
      process.kill(sim::Fate::torn);
    }));
    expect_same_end(site);
  }
}

// Shows power-loss-in-restore-erases-bytes and power-loss-in-restore-commits-draft. It is harder than a disk:
// each line, and not only each page, is left as it was at some moment since the last sync.
TEST_P(CutShort, PowerLossInRestoreLosesNothingWhicheverLinesLand) {
  struct Stretch {
    State first;
    std::map<Address, std::vector<Image>> versions{};
  };
  std::vector<Stretch> stretches{{start}};
  {
    Site site(GetParam().shape);
    load(site, start);
    Image seen = start.image;
    const auto look_at = [&](Address line) {
      const Image now = site.copy(line, kLineBytes);
      if (std::ranges::equal(now, std::span(seen).subspan(line, kLineBytes))) return;
      std::ranges::copy(now, &seen[line]);
      stretches.back().versions[line].push_back(now);
      // Anything that the restore has put outside by now may have been needed.
      if (stretches.back().versions.size() == 1) stretches.back().first.outside = site.outside;
    };
    const auto synced = [&] {
      for (Address line = 0; line < seen.size(); line += kLineBytes) look_at(line);
      stretches.push_back({{seen, site.outside}});
    };
    site.restore([&](sim::Process&, Address line) { look_at(line); }, synced);
  }
  std::erase_if(stretches, [](const Stretch& stretch) { return stretch.versions.empty(); });
  EXPECT_GE(stretches.size(), 4U);
  std::mt19937 random(1);
  for (const Stretch& stretch : stretches) {
    for (unsigned trial = 0; trial < (kSanitized ? 6 : 150) && !HasFailure(); ++trial) {
      SCOPED_TRACE(text("after sync ", &stretch - stretches.data(), ", trial ", trial));
      State left = stretch.first;
      for (const auto& [line, versions] : stretch.versions) {
        if (random() % 6 <= trial % 5)
          std::ranges::copy(versions[random() % versions.size()], &left.image[line]);
      }
      Site site(GetParam().shape);
      load(site, left);
      expect_same_end(site);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Restore, CutShort, testing::ValuesIn(kStories), testing::PrintToStringParamName());

TEST(KilledGrowth, ARestoreErasesWhatWasCopiedAheadAndNamesNoLoss) {
  at_every_step([](std::uint64_t step) {
    Site site(kShapeWithAnnexes);
    site.restore();
    Peer& ann = site.join();
    const Column events = ann.column("events");
    append_each(events, Texts(40, "dropped"));
    truncate_all(events);
    append_each(events, Texts(39, "row"));
    append_each(events, Texts{"the last of them"});
    const bool struck = site.crash(ann, 5 * step, sim::Fate::landed, [&] {
      std::ignore = detail::grow_copying_ahead(events.domain(), 2 * kPage, Deadline::never(), 64);
    });
    site.end_every_life();
    site.outside.losses.clear();
    site.restore();
    EXPECT_THAT(site.outside.losses, testing::IsEmpty());
    EXPECT_THAT(site.faults(), testing::IsEmpty());
    EXPECT_EQ(rows_unlocked(site.join().column("events")).size(), 40U);
    const std::string image = as_text(site.copy());
    EXPECT_EQ(image.find("the last of them"), image.rfind("the last of them"));
    return struck;
  });
}

// A known issue. The kill comes when the entry no longer tells of the copy, which is about to be erased.
TEST(KilledGrowth, SecondRestoreNamesGrowthsCopyBesideARealLoss) {
  const auto losses = [](bool interrupted) {
    Site site(kShapeWithAnnexes);
    killed_growth<true>(site);
    site.end_every_life();
    site.outside.losses.clear();
    const detail::Extent extent = site.entry("events").extent;
    const std::size_t row = as_text(site.copy(extent.address, extent.size)).find("row");
    site.zero(extent.address + row / kLineBytes * kLineBytes);
    const auto kill_at_the_copy = [&](sim::Process& process, Address line) {
      const bool is_outside = line < extent.address || line >= extent.address + extent.size;
      if (is_outside && as_text(site.copy(line, kLineBytes)).find("row") != std::string::npos)
        process.kill(sim::Fate::lost);
    };
    if (interrupted) {
      EXPECT_FALSE(site.restore(kill_at_the_copy));
      site.end_every_life();
    }
    site.restore();
    return site.outside.losses;
  };
  const std::set<std::string> real = losses(false), listed = losses(true);
  EXPECT_FALSE(real.empty());
  EXPECT_THAT(listed, IsSupersetOf(real));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(listed, real), "no domain");
}

}  // namespace
}  // namespace fablock::test
