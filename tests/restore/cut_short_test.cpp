// Restores that are cut short in the simulator, by a kill or a power loss, and run again. Each must end as an
// unbroken one does, having saved the same rows and named the same losses.
#include <random>

#include "catalogue/column_lines.hpp"
#include "catalogue/lines.hpp"
#include "fablock/raw.hpp"
#include "membership/join.hpp"
#include "restore/restore.hpp"
#include "tests/column/scene.hpp"
#include "tests/dataset/ids.hpp"
#include "tests/restore/watched_pool.hpp"

namespace fablock::test {
namespace {

using detail::Address;
using detail::kLineBytes;
using detail::text;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;
using Image = std::vector<std::byte>;

constexpr FormatOptions kShape{.peers = 3, .domains = 10, .size = 1 << 19, .dead_after = 10s, .stripes = 2};
constexpr std::uint64_t kDatasetBytes = 16 << 10;

// What lies outside the region, and so outlasts a restore.
struct Outside final : detail::RestoreNotes {
  detail::Recalled recall(std::uint64_t) override { return {floors, true}; }
  void keep(std::uint64_t, const detail::Floors& kept) override { floors = kept; }

  detail::Floors floors;
  std::set<std::string> saved, losses;
};

class Site : public Scene {
 public:
  Site() : Scene(1, kShape) {}

  Image copy(Address from = 0, std::uint64_t size = kShape.size) {
    Image image(size);
    world.memory().load(from, image);
    return image;
  }
  void put_back(const Image& image, Address from = 0, std::uint64_t size = kShape.size) {
    world.memory().store(from, std::span(image).subspan(from, size));
  }
  void put_back_stripe(const Image& image, std::uint32_t stripe) {
    put_back(image, stripe * world.layout().stripe_bytes(), world.layout().stripe_bytes());
  }
  void flip(Address line, std::initializer_list<unsigned> bits) {
    Image bytes = copy(line, kLineBytes);
    for (const unsigned bit : bits) bytes[bit / 8] ^= std::byte{1} << bit % 8;
    world.memory().store(line, bytes);
  }
  void zero(Address line) { world.memory().store(line, Image(kLineBytes)); }
  detail::DomainLines lines(std::string_view name) { return world.layout().domain(entry(name).index); }

  // Its death comes just before it writes that line.
  void crash_at(Peer& peer, Address line, const std::function<void()>& body) {
    peer.process.before_write(line, [&] { peer.process.kill(sim::Fate::lost); });
    const auto task = peer.process.async(body);
    world.run_until([&] { return task.done(); });
    ASSERT_FALSE(peer.process.alive());
  }

  void end_every_life() {
    for (std::uint32_t number = 0; number < processes_; ++number) world.process(number).kill();
    for (detail::Seat seat = 0; seat < kShape.peers; ++seat)
      world.revoke(seat, detail::next_life(world.revoked_through(seat)).value());
    world.run_for(1ms);
  }
  Peer& join() { return ++processes_, Scene::join(); }

  // `before_write` may kill the process. False if it did.
  bool restore(
      const std::function<void(sim::Process&, Address)>& before_write = {},
      const std::function<void()>& synced = [] {}) {
    sim::Process& process = world.start_process(100 + processes_++);
    if (before_write) {
      world.on_step([&process, before_write](sim::Process& stepping, const sim::Step& step) {
        if (&stepping == &process && step.kind == sim::Step::write) before_write(process, step.address);
      });
    }
    const auto save = [&](std::span<const detail::TakenRow> rows) {
      process.stop_if_dead();
      for (const detail::TakenRow& row : rows)
        outside.saved.insert(row.domain + ": " + as_text(row.contents));
    };
    const auto note = [&](std::uint64_t, std::span<const detail::Loss> losses) {
      process.stop_if_dead();
      for (const detail::Loss& loss : losses)
        outside.losses.insert(without_numbers(loss.domain + ": " + loss.what));
    };
    auto task = process.async([&] {
      const std::shared_ptr<detail::Pool> pool = process.pool();
      WatchedPool watched(*pool, [&](detail::AddressRange) { synced(); });
      restore_table(process.platform(), watched, outside, {.save = save, .note = note});
    });
    world.run_until([&] { return task.done(); });
    if (process.alive()) task.get();
    return process.alive();
  }

  // All that a peer can learn of the domains and of the tokens.
  Texts contents() {
    Texts found = faults();
    const Table table = join().table;
    const auto settle_all = [&] {
      for (const Token& token : tokens) {
        const Result<Outcome> outcome = settle(table, token);
        found.push_back(!outcome                         ? "unsettled"
                        : *outcome == Outcome::committed ? "committed"
                                                         : "not committed");
      }
    };
    settle_all();
    for (const detail::DomainEntry& entry : list_domains(world.memory(), world.layout()))
      found.push_back(text(entry.name, " of ", entry.extent.size, ":", use(table, entry)));
    settle_all();
    return found;
  }

  Outside outside;
  std::vector<Token> tokens;

 private:
  // A second run's gap is further on.
  static std::string without_numbers(std::string loss) {
    std::erase_if(loss, [](char letter) { return std::isdigit(letter) != 0; });
    return loss;
  }

  std::string use(const Table& table, const detail::DomainEntry& entry) const {
    std::string found;
    if (entry.dataset) {
      const Dataset dataset = samples(table, 0, entry.name);
      for (const auto& [row, id] : sim::read_samples(dataset.snapshot().value()).value())
        found += text(' ', id, row == RowNumber(id) ? "" : "*");
      // Each look-up follows the blocks' links.
      for (RowNumber row = 0; row < 400; row += 25)
        EXPECT_FALSE(dataset.snapshot({.from = row}).is(Errc::corrupt));
      return found;
    }
    Guard guard = table.find(entry.name)->lock().value();
    EXPECT_TRUE(guard.dirty());
    EXPECT_GT(guard.epoch(), outside.floors.epoch);
    if (const Receipt added = append(guard, bytes("new"))) {
      EXPECT_GE(added.position, outside.floors.position);
      const auto read = [&](const Range& range) { return read_rows(guard, range); };
      for (const std::string& row : read_to_the_end(read, {.skip_damage = true})) found += ' ' + row;
      truncate(guard).value();
      return found;
    }
    found.resize(8);
    guard.read(0, std::as_writable_bytes(std::span(found))).value();
    return " bytes " + found.substr(0, found.find('\0'));
  }

  std::uint32_t processes_ = 0;
};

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
    Story{"DamagedDataset", damaged_dataset, {" 29 130 ", " 219 220 222*"}},
    Story{"FullDataset", full_dataset, {" 0 1 2 ", "* "}}};

class CutShort : public testing::TestWithParam<Story> {
 protected:
  struct State {
    Image image;
    Outside outside;
  };

  void SetUp() override {
    Site site;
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
    Site site;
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
    Site site;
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
    Site site;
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
      Site site;
      load(site, left);
      expect_same_end(site);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Restore, CutShort, testing::ValuesIn(kStories), testing::PrintToStringParamName());

}  // namespace
}  // namespace fablock::test
