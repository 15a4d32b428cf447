// What a restore makes of damaged lines, and of pages and stripes of different ages.
#include <sys/stat.h>

#include <random>
#include <set>

#include "table/assemble.hpp"
#include "tests/restore/rig.hpp"
#include "tests/restore/watched_pool.hpp"

namespace fablock::test {
namespace {

using detail::kLineBytes;
using detail::text;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

Texts numbered(int first, int end) {
  Texts rows;
  for (int number = first; number < end; ++number) rows.push_back(text("row ", number));
  return rows;
}

void fill(const Rig& rig, const std::string& name, const Texts& rows, std::uint64_t size = Rig::kPage) {
  const Column column = rig.column(name, size);
  for (const std::string& row : rows) column.append(bytes(row)).value();
}

void drop(const Rig& rig, const std::string& name, std::size_t rows) {
  Guard guard = rig.column(name).domain().lock().value();
  const Rows all = read_rows(guard).value();
  truncate(guard, rows < all.rows.size() ? all.rows[rows].position : all.next).value();
}

void write(const Rig& rig, const std::string& name, std::string_view word) {
  rig.open().domain(name, Rig::kPage)->lock()->write(0, bytes(word)).value();
}

std::string read(const Rig& rig, const std::string& name) {
  std::string word(4, '?');
  rig.open().find(name)->lock()->read(0, std::as_writable_bytes(std::span(word))).value();
  return word;
}

detail::DomainLines lines_of(const Rig& rig, const std::string& name) {
  return rig.layout.domain(rig.entry(name).index);
}

// The first domain and every other one go to stripe 1.
struct TwoStripes : Rig {
  TwoStripes() : Rig(shape(2)) {
    write(*this, "ledger", "mine");
    open().domains(Texts{"second", "events"}, kPage).value();
  }
};

TEST(Salvage, RestoreErasesRowsBehindLostPage) {
  Rig rig;
  fill(rig, "x", numbered(0, 10), 4 * Rig::kPage);
  const Rig::Copy record = rig.copy(lines_of(rig, "x").record(), kLineBytes);
  const Rig::Copy page = rig.copy(rig.entry("x").extent.address, Rig::kPage);
  fill(rig, "x", numbered(10, 200));
  for (const Rig::Copy& old : {record, page}) rig.put_back(old);
  EXPECT_TRUE(names(rig.restore(), "x"));
  EXPECT_EQ(rig.rows("x"), numbered(0, 10));
  EXPECT_EQ(rig.saved, numbered(64, 200));
}

TEST(Salvage, SavesRowsThatAreManyLapsNewerThanTheirRecord) {
  Rig rig;
  fill(rig, "x", numbered(0, 40));
  const Rig::Copy table = rig.copy(0, rig.layout.table_bytes());
  for (int lap = 0; lap < 10; ++lap) drop(rig, "x", 64), fill(rig, "x", numbered(100, 160));
  rig.put_back(table);
  EXPECT_TRUE(names(rig.restore(), "x"));
  EXPECT_THAT(rig.saved, UnorderedElementsAreArray(numbered(100, 160)));
  EXPECT_THAT(texts_of(rig.column("x"), {.skip_damage = true}), IsEmpty());
}

TEST(Salvage, SecondRestoreErasesSoundStripe) {
  TwoStripes rig;
  const Rig::Copy catalogue = rig.copy_stripe(0);
  rig.restore();
  fill(rig, "events", numbered(0, 5));
  rig.put_back(catalogue);
  EXPECT_THAT(rig.restore().losses, IsEmpty());
  EXPECT_EQ(read(rig, "ledger"), "mine");
  EXPECT_EQ(rig.rows("events"), numbered(0, 5));
}

TEST(Salvage, RestoreIgnoresBetterDisksRows) {
  Rig rig(Rig::shape(2));
  const Rig::Copy stand_in = rig.copy_stripe(1);
  fill(rig, "events", numbered(0, 5));
  const Rig::Copy better = rig.copy_stripe(1);
  rig.put_back(stand_in);
  EXPECT_TRUE(names(rig.restore(), "events"));
  rig.put_back(better);
  EXPECT_THAT(rig.restore().losses, IsEmpty());
  EXPECT_EQ(rig.rows("events"), numbered(0, 5));
}

TEST(Salvage, RestoreMisplacesGrownDomain) {
  TwoStripes rig;
  const Rig::Copy catalogue = rig.copy_stripe(0);
  rig.open().find("ledger")->grow(2 * Rig::kPage).value();
  for (const char* name : {"fourth", "fifth"}) write(rig, name, "else");
  rig.put_back(catalogue);
  const detail::Restored restored = rig.restore();
  EXPECT_EQ(read(rig, "ledger"), "mine");
  EXPECT_EQ(rig.entry("ledger").extent.size, 2 * Rig::kPage);
  EXPECT_TRUE(names(restored, ""));
  EXPECT_EQ(read(rig, "recovered-5-1"), "else");
  EXPECT_THAT(rig.faults(), IsEmpty());
}

TEST(Salvage, RestoreBlanksGrownDomain) {
  for (const bool whole_stripe : {true, false}) {
    TwoStripes rig;
    fill(rig, "events", numbered(0, 5));
    rig.open().domains(Texts{"fourth", "fifth"}, Rig::kPage).value();
    const Rig::Copy old = rig.copy(rig.layout.stripe_bytes(),
                                   whole_stripe ? rig.layout.stripe_bytes() : rig.layout.table_bytes());
    for (const char* name : {"ledger", "events"}) rig.open().find(name)->grow(3 * Rig::kPage).value();
    rig.put_back(old);
    EXPECT_TRUE(names(rig.restore(), "ledger"));
    EXPECT_EQ(read(rig, "ledger"), "mine");
    EXPECT_EQ(rig.rows("events"), numbered(0, 5));
    EXPECT_THAT(rig.faults(), IsEmpty());
  }
}

// The whole stripe goes back, or only its table, to before one domain grew into the space that another left.
TEST(Salvage, RestoreEvictsGrownDomain) {
  for (const bool whole_stripe : {true, false}) {
    for (const bool leaver_is_plain : {true, false}) {
      for (const bool newcomer_is_plain : {true, false}) {
        SCOPED_TRACE(text(whole_stripe, leaver_is_plain, newcomer_is_plain));
        Rig rig(Rig::shape(2));
        rig.open().domain("leaver", 4 * Rig::kPage).value();
        rig.open().domains(Texts{"b", "c", "d", "newcomer", "f", "g"}, Rig::kPage).value();
        const auto put = [&](const char* name, bool plain, const char* word) {
          plain ? write(rig, name, word) : fill(rig, name, {word});
        };
        const auto get = [&](const char* name, bool plain) {
          return plain ? Texts{read(rig, name)} : rig.rows(name);
        };
        put("leaver", leaver_is_plain, "mine");
        if (!newcomer_is_plain) fill(rig, "newcomer", {"gone"}), drop(rig, "newcomer", 1);
        const detail::Address left = rig.entry("leaver").extent.address;
        const Rig::Copy old = rig.copy(rig.layout.stripe_bytes(),
                                       whole_stripe ? rig.layout.stripe_bytes() : rig.layout.table_bytes());
        rig.open().find("leaver")->grow(5 * Rig::kPage).value();
        rig.open().find("newcomer")->grow(2 * Rig::kPage).value();
        ASSERT_EQ(rig.entry("newcomer").extent.address, left);
        put("newcomer", newcomer_is_plain, "late");
        rig.put_back(old);
        EXPECT_TRUE(names(rig.restore(), "leaver"));
        EXPECT_THAT(get("leaver", leaver_is_plain), ElementsAre("mine"));
        EXPECT_NE(get("newcomer", newcomer_is_plain), Texts{"mine"});
        EXPECT_THAT(rig.faults(), IsEmpty());
      }
    }
  }
}

TEST(Salvage, GrowthInPlaceEvictsNeighbour) {
  Rig rig(Rig::shape(2));
  rig.open().domains(Texts{"events", "b", "ledger", "d", "e"}, Rig::kPage).value();
  write(rig, "ledger", "mine");
  fill(rig, "events", {"row"});
  const detail::Address before = rig.entry("events").extent.address;
  const Rig::Copy old = rig.copy_stripe(1);
  for (const char* name : {"ledger", "events"}) rig.open().find(name)->grow(2 * Rig::kPage).value();
  ASSERT_EQ(rig.entry("events").extent.address, before);
  rig.put_back(old);
  rig.restore();
  EXPECT_EQ(read(rig, "ledger"), "mine");
  EXPECT_THAT(rig.rows("events"), ElementsAre("row"));
}

// One new domain takes the deleted one's index, and another its space.
TEST(Salvage, RestoredEmptyDomainShowsDeletedBytes) {
  Rig rig(Rig::shape(2));
  rig.open().domains(Texts{"payroll", "b", "c"}, Rig::kPage).value();
  write(rig, "payroll", "paid");
  const detail::Address space = rig.entry("payroll").extent.address;
  const Rig::Copy old = rig.copy_stripe(1);
  rig.open().remove("payroll").value();
  rig.open().domains(Texts{"large", "larger"}, 2 * Rig::kPage).value();
  rig.open().domains(Texts{"x", "y"}, Rig::kPage).value();
  const std::string heir = rig.entry("x").extent.address == space ? "x" : "y";
  ASSERT_EQ(rig.entry(heir).extent.address, space);
  rig.put_back(old);
  EXPECT_TRUE(names(rig.restore(), heir));
  EXPECT_EQ(read(rig, heir), std::string(4, '\0'));
}

// Its count of unwritten bytes reads as that of a column that format 1 made, and that has grown by a page.
struct GrownColumnOfFormat1 : Rig {
  GrownColumnOfFormat1() {
    fill(*this, "x", numbered(0, 3), 2 * kPage);
    const detail::Address address = delivery_line(layout, entry("x").index);
    detail::Line line;
    std::ranges::copy(copy(address, kLineBytes).second, std::as_writable_bytes(std::span(line)).begin());
    put_blank_start(layout, entry("x"), kPage, line);
    const Bytes stored = std::as_bytes(std::span(line));
    put_back({address, {stored.begin(), stored.end()}});
  }
};

TEST(Salvage, RestoreTurnsGrownColumnPlain) {
  GrownColumnOfFormat1 rig;
  drop(rig, "x", 3);
  for (int restores = 0; restores < 2; ++restores) EXPECT_THAT(rig.restore().losses, IsEmpty());
  fill(rig, "x", {"later"});
  EXPECT_THAT(rig.rows("x"), ElementsAre("later"));
}

TEST(Salvage, RestoreDropsGrownColumnsRows) {
  GrownColumnOfFormat1 rig;
  rig.flip(rig.entry("x").extent.address, 24);
  EXPECT_TRUE(names(rig.restore(), "x"));
  EXPECT_EQ(texts_of(ColumnReader::open(rig.path(), "x").value(), {.skip_damage = true}), numbered(1, 3));
}

TEST(Salvage, KeepsTheRowsOfAGrownColumnOfFormat1WhoseRecordOrOriginIsLost) {
  for (const bool record : {true, false}) {
    GrownColumnOfFormat1 rig;
    rig.zero(record ? lines_of(rig, "x").record() : state_line(rig.layout, rig.entry("x").index));
    rig.restore();
    EXPECT_EQ(rig.rows("x"), numbered(0, 3));
  }
}

TEST(Salvage, RestoreLosesRowsAcrossGap) {
  for (const std::string_view part : {"head", "origin", "record", "lines"}) {
    SCOPED_TRACE(part);
    Rig rig;
    fill(rig, "x", numbered(0, 30));
    if (part == "origin") drop(rig, "x", 30);
    rig.restore();
    fill(rig, "x", numbered(30, 40));
    drop(rig, "x", 5);
    const Texts rows = rig.rows("x");
    const detail::DomainLines lines = lines_of(rig, "x");
    if (part == "origin") rig.flip(state_line(rig.layout, rig.entry("x").index), 3 * 64 + 3);
    if (part == "head" || part == "lines") rig.zero(lines.column(0));
    if (part == "record" || part == "lines") rig.zero(lines.record());
    if (part == "lines") rig.zero(lines.column(1));
    rig.restore();
    EXPECT_EQ(rig.rows("x"), rows);
  }
}

TEST(Salvage, RestoreMendsHeadWrongly) {
  // The check's bits differ from region to region.
  for (int region = 0; region < 8; ++region) {
    Rig rig;
    fill(rig, "x", numbered(0, 250), 4 * Rig::kPage);
    drop(rig, "x", 37);
    const Rig::Copy sound = rig.copy_stripe();
    for (unsigned bit = 0; bit < 63; ++bit) {
      rig.put_back(sound);
      for (const unsigned flipped : {bit, bit + 1}) rig.flip(lines_of(rig, "x").column(0), flipped);
      rig.restore();
      ASSERT_EQ(rig.rows("x"), numbered(37, 250)) << bit;
    }
  }
}

TEST(Salvage, RestoreDropsDomainForItsName) {
  Rig rig;
  fill(rig, "events", numbered(0, 50));
  const detail::Address name = name_line(rig.layout, rig.entry("events").index);
  for (const unsigned bit : {6 * 64 + 1, 6 * 64 + 10}) rig.flip(name, bit);
  EXPECT_THAT(rig.restore().losses, IsEmpty());
  EXPECT_EQ(rig.rows("events"), numbered(0, 50));
  for (const unsigned bit : {1, 10}) rig.flip(name, bit);
  EXPECT_TRUE(names(rig.restore(), ""));
  EXPECT_EQ(rig.rows("recovered-1-1"), numbered(0, 50));
}

TEST(Salvage, KeepsEveryDomainWhenThePageOfEntriesIsLost) {
  Rig rig;
  fill(rig, "gone", {"row"});
  rig.open().remove("gone").value();
  fill(rig, "events", numbered(0, 50));
  write(rig, "ledger", "mine");
  rig.put_back({rig.layout.entry(1), std::vector<std::byte>(rig.layout.entry(3) - rig.layout.entry(1))});
  rig.restore();
  EXPECT_EQ(rig.rows("recovered-1-2"), numbered(0, 50));
  EXPECT_EQ(read(rig, "recovered-2-1"), "mine");
  EXPECT_THAT(rig.faults(), IsEmpty());
}

TEST(Salvage, EmptyColumnCursorRefusedAfterRestore) {
  Rig rig;
  fill(rig, "yesterday", {"done with"});
  rig.open().remove("yesterday").value();
  const Position cursor = rig.column("today").read()->next;
  rig.column("undecided");
  const Rig::Copy backup = rig.copy_stripe();
  const Receipt lost = rig.column("today").append(bytes("lost"));
  rig.put_back(backup);
  for (int restores = 0; restores < 2; ++restores) rig.restore();
  EXPECT_GT(rig.column("today").append(bytes("3 pens")).position, lost.position);
  EXPECT_THAT(texts_of(rig.column("today"), {.from = cursor}), ElementsAre("3 pens"));
  EXPECT_EQ(settle(rig.open(), lost.token).value(), Outcome::not_committed);
  write(rig, "undecided", "mine");
  EXPECT_EQ(read(rig, "undecided"), "mine");
}

// The region at one moment, and the rows that it has confirmed.
struct Age {
  std::vector<std::byte> bytes;
  std::map<std::string, Texts> rows;
  std::optional<detail::AddressRange> synced;  // If the moment is that of a sync, within a step.
};

// Appends, truncates and grows columns, and keeps the region as it is after each step and at each sync.
struct History {
  History(Rig& rig, std::mt19937& random, bool restored, bool dense) {
    for (const char* name : {"column0", "column1", "column3"}) {
      if (dense) rig.make_dense(name);
    }
    fill(rig, "column0", {"early"});
    for (const char* name : {"column1", "column2", "column3"}) rig.column(name);
    if (restored) rig.restore();
    std::map<std::string, Texts> rows;
    const auto keep = [&](std::optional<detail::AddressRange> synced) {
      ages.push_back({rig.copy_stripe().second, rows, synced});
    };
    keep({});
    const auto file = detail::open_pool(rig.path(), {});
    const auto pool = std::make_shared<WatchedPool>(*file, keep);
    const Table table = open_table(detail::system_platform(), pool, detail::default_protocol(), {});
    for (int step = 0; step < 25; ++step) {
      const std::string name = text("column", random() % 4);
      Guard guard = table.domain(name, Rig::kPage)->lock().value();
      if (const auto choice = random() % 8; choice == 0) {
        guard.grow(table.find(name)->size() + Rig::kPage).value();
      } else if (choice == 1) {
        truncate(guard).value();
        rows[name].clear();
      } else {
        for (int count = 0; count < 30; ++count) {
          const std::string row = text('<', random(), ' ', count, '>');
          if (append(guard, bytes(row))) rows[name].push_back(row);
        }
      }
      keep({});
    }
  }

  std::vector<Age> ages;
};

// A short frame's header may lie on the page before its contents, and that page may be of another age. A
// frame of one line never does.
bool has_intact_frame(std::string_view stored, const std::string& row) {
  for (std::size_t at = stored.find(row); at != std::string_view::npos; at = stored.find(row, at + 1)) {
    if (at % Rig::kPage >= detail::kShortHeaderBytes) return true;
  }
  return false;
}

// Leaves the last of those ages with pages of the others, none older than its last sync, and restores that.
void expect_every_intact_row(Rig& rig, std::span<const Age> ages, std::mt19937& random) {
  Rig::Copy left{0, ages.back().bytes};
  for (std::uint64_t page = 0; page < left.second.size(); page += Rig::kPage) {
    std::size_t oldest = 0;
    for (std::size_t age = 0; age + 1 < ages.size(); ++age) {
      const auto& synced = ages[age].synced;
      if (synced && synced->begin <= page && page < synced->end) oldest = age;
    }
    if (random() % 3 == 0)
      std::copy_n(&ages[oldest + random() % (ages.size() - oldest)].bytes[page], Rig::kPage,
                  &left.second[page]);
  }
  rig.put_back(left);
  rig.saved.clear();
  rig.restore();

  const std::string_view stored(reinterpret_cast<const char*>(left.second.data()), left.second.size());
  std::set<std::string> found(rig.saved.begin(), rig.saved.end());
  for (const std::vector<DomainInfo> domains = rig.open().list().value();
       const DomainInfo& domain : domains) {
    for (const std::string& row : texts_of(rig.column(domain.name), {.skip_damage = true})) found.insert(row);
  }
  for (const auto& [name, rows] : ages.back().rows) {
    EXPECT_TRUE(rig.open().find(name)) << name;
    for (const std::string& row : rows)
      EXPECT_TRUE(found.contains(row) || !has_intact_frame(stored, row)) << row << " of " << name;
  }
}

#ifdef FABLOCK_SANITIZED
constexpr unsigned kTrials = 20;
#else
constexpr unsigned kTrials = 120;
#endif

// The power fails just before each sync has done anything, and at the end.
void lose_power_at_every_sync(bool dense) {
  for (unsigned seed = 0; seed < kTrials / 4 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Rig rig;
    const std::vector<Age> ages = History(rig, random, seed % 2 == 0, dense).ages;
    for (auto last = ages.begin() + 1; last != ages.end(); ++last) {
      if (last->synced || last + 1 == ages.end())
        expect_every_intact_row(rig, {ages.begin(), last + 1}, random);
    }
  }
}

TEST(Salvage, KeepsOrSavesEveryIntactRowWhicheverPagesAPowerLossLeaves) {
  lose_power_at_every_sync(/*dense=*/false);
}

TEST(DenseSalvage, KeepsOrSavesEveryIntactRowWhicheverPagesAPowerLossLeaves) {
  lose_power_at_every_sync(/*dense=*/true);
}

// As under a server with --memory. A grown column's rows may then lie where no line that is left points.
void lose_power_with_no_sync(bool dense) {
  for (unsigned seed = 0; seed < kTrials && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Rig rig;
    History history(rig, random, seed % 2 == 0, dense);
    std::erase_if(history.ages, [](const Age& age) { return age.synced.has_value(); });
    expect_every_intact_row(rig, history.ages, random);
  }
}

TEST(Salvage, KeepsOrSavesEveryIntactRowThoughNothingIsSynced) { lose_power_with_no_sync(/*dense=*/false); }

TEST(DenseSalvage, KeepsOrSavesEveryIntactRowThoughNothingIsSynced) {
  lose_power_with_no_sync(/*dense=*/true);
}

TEST(Salvage, RestoreMissesRowsOfLostGrowth) {
  for (const bool restored_before : {false, true}) {
    Rig rig;
    fill(rig, "x", numbered(0, 3));
    if (restored_before) rig.restore();
    fill(rig, "x", numbered(3, 5));
    rig.column("in-the-way");
    const Rig::Copy table = rig.copy(0, rig.layout.table_bytes());
    rig.open().find("x")->grow(2 * Rig::kPage).value();
    fill(rig, "x", numbered(5, 8));
    rig.put_back(table);
    EXPECT_TRUE(names(rig.restore(), "x"));
    EXPECT_EQ(rig.saved, numbered(0, 8));
  }
}

TEST(Salvage, RestoreMissesRowsOfUnseenGrowth) {
  Rig rig;
  fill(rig, "x", numbered(0, 5));
  rig.column("in-the-way");
  const detail::Address end = rig.entry("in-the-way").extent.address;
  Rig::Copy on_disk = rig.copy(0, end);
  {
    const auto file = detail::open_pool(rig.path(), {});
    const auto pool = std::make_shared<WatchedPool>(*file, [&](detail::AddressRange range) {
      if (range.begin < end)
        std::ranges::copy(rig.copy(range.begin, range.end - range.begin).second,
                          &on_disk.second[range.begin]);
    });
    const Table table = open_table(detail::system_platform(), pool, detail::default_protocol(), {});
    table.find("x")->grow(2 * Rig::kPage).value();
  }
  fill(rig, "x", numbered(5, 8));
  rig.put_back(on_disk);
  rig.restore();
  EXPECT_EQ(rig.rows("x"), numbered(0, 5));
  EXPECT_EQ(rig.saved, numbered(5, 8));
}

// As under a server with --memory. With its old extent still whole, nothing shows that the column has lost
// anything.
TEST(Salvage, RestoreMissesRowsOfUnsyncedGrowth) {
  Rig rig;
  fill(rig, "x", numbered(0, 5));
  rig.column("in-the-way");
  const Rig::Copy before = rig.copy(0, rig.entry("in-the-way").extent.address);
  rig.open().find("x")->grow(2 * Rig::kPage).value();
  fill(rig, "x", numbered(5, 8));
  rig.put_back(before);
  rig.restore();
  EXPECT_EQ(rig.rows("x"), numbered(0, 5));
  EXPECT_EQ(rig.saved, numbered(5, 8));
}

std::uint64_t stored_bytes(const Rig& rig) {
  struct stat file {};
  stat(rig.path().c_str(), &file);
  return file.st_blocks * 512;
}

struct Sparse : Rig {
  Sparse()
      : Rig({.peers = 2, .domains = 7, .size = 1 << 27, .dead_after = 10min, .profile = Profile::free}) {}
};

TEST(Holes, RestoreFillsTheDisk) {
  Sparse rig;
  fill(rig, "x", {"a row"}, 8 << 20);
  const std::uint64_t before = stored_bytes(rig);
  rig.restore();
  EXPECT_LT(stored_bytes(rig), before + (1 << 20));
}

TEST(Holes, ReadsAfterRestoreFillTmpfs) {
  Sparse rig;
  fill(rig, "x", {"a row"}, 32 << 20);
  rig.restore();
  const std::uint64_t before = stored_bytes(rig);
  EXPECT_THAT(rig.rows("x"), ElementsAre("a row"));
  EXPECT_LT(stored_bytes(rig), before + (1 << 20));
}

}  // namespace
}  // namespace fablock::test
