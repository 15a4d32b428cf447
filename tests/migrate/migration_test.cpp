// Regions that versions 1 to 5 wrote, copied into the simulator. tests/cli/regions/make says what is in
// them.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <fstream>

#include "catalogue/catalogue.hpp"
#include "catalogue/deeds.hpp"
#include "catalogue/lines.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/redo_space.hpp"
#include "column/scan.hpp"
#include "fablock/column.hpp"
#include "fabric/access.hpp"
#include "fabric/locate.hpp"
#include "lock/office/journal.hpp"
#include "lock/office/term_lines.hpp"
#include "lock/protocol.hpp"
#include "membership/check.hpp"
#include "membership/join.hpp"
#include "membership/seats.hpp"
#include "migrate/preview.hpp"
#include "migrate/steps.hpp"
#include "offer/life_table.hpp"
#include "offer/ruling.hpp"
#include "region/header.hpp"
#include "restore/rehearsal.hpp"
#include "server/server.hpp"
#include "sim/world.hpp"
#include "tests/submit/old_mailboxes.hpp"
#include "tests/support/every_step.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using namespace std::chrono_literals;
using namespace detail;
using testing::HasSubstr;

#ifdef FABLOCK_SANITIZED
constexpr std::uint64_t kStride = 37;
#else
constexpr std::uint64_t kStride = 1;
#endif

struct Image {
  explicit Image(const std::string& name) : Image(open_pool(text(OLD_REGIONS, '/', name, "/region"), {})) {}
  explicit Image(std::shared_ptr<Pool> opened)
      : pool(std::move(opened)),
        format(read_header(*pool->observe(), pool->spec()).format),
        layout(read_header(*pool->observe(), pool->spec()).layout),
        bytes(pool->spec().size()),
        revocations(layout.seats()) {
    pool->observe()->load(0, bytes);
    pool->read_revocations(0, revocations);
  }

  std::shared_ptr<Pool> pool;
  Format format;
  Layout layout;
  std::vector<std::byte> bytes;
  std::vector<Revocation> revocations;
};

class OldWorld : public sim::World {
 public:
  OldWorld(const Image& image, std::uint64_t seed)
      : World({.seed = seed, .hazard_one_in = 4}), old(image.layout) {
    const Geometry& geometry = old.geometry();
    format({.peers = geometry.seats,
            .domains = geometry.domains,
            .size = geometry.size,
            .stripes = geometry.stripes});
    const auto copy = [&](Address address, std::uint64_t size) {
      memory().store(address, std::span(image.bytes).subspan(address, size));
    };
    for (std::uint32_t stripe = 0; stripe < geometry.stripes; ++stripe) {
      copy(stripe * old.stripe_bytes(), old.table_bytes());
      const Extent data = old.data(stripe);
      for (Address page = data.address; page < data.address + data.size; page += Layout::kPageBytes) {
        const auto bytes = std::span(image.bytes).subspan(page, sizeof(std::uint64_t));
        if (std::ranges::count(bytes, std::byte{0}) != std::ssize(bytes)) copy(page, Layout::kPageBytes);
      }
    }
    for (Seat seat = 0; seat < geometry.seats; ++seat) revoke(seat, image.revocations[seat].life);
    run_for(1ms);
  }
  ~OldWorld() { shut_down(); }

  Format stored_format() { return read_header(memory(), onlooker.pool()->spec()).format; }

  void expect_whole(const Table& table) {
    const std::array<std::tuple<std::string, std::vector<std::string>, bool>, 3> domains{
        {{"clean", {"first\n", "second\n"}, false},
         {"dirty", {"kept\n"}, true},
         {"owned", {"before\n"}, true}}};
    for (const auto& [name, expected, dirty] : domains) {
      Guard guard = table.find(name)->lock(1s).value();
      EXPECT_EQ(guard.dirty(), dirty) << name;
      EXPECT_GT(guard.epoch(), expected.size()) << name;
      guard.unlock().value();
      const Rows found = Column(table.find(name).value()).read().value();
      std::vector<std::string> rows;
      for (const Row& row : found.rows)
        rows.emplace_back(reinterpret_cast<const char*>(&found.bytes[row.offset]), row.size);
      EXPECT_EQ(rows, expected);
    }
    EXPECT_TRUE(table.find("deleted").is(Errc::not_found));
    EXPECT_TRUE(table.domain("new", Layout::kPageBytes));
    EXPECT_THAT(check_seats(memory(), *onlooker.pool(), old), testing::IsEmpty());
    EXPECT_THAT(check_catalogue(memory(), old), testing::IsEmpty());
    expect_new_offices();
  }

  void expect_new_offices() {
    for (std::uint32_t stripe = 0; stripe < old.geometry().stripes; ++stripe) {
      const OfficeSpace space = read_office_space(memory(), old, stripe);
      EXPECT_TRUE(space || old.stripe_bytes() < 1 << 20);
      for (const OfficeMap& map : offices_in(old, space, {})) {
        EXPECT_FALSE(load_term(memory(), map).open);
        EXPECT_EQ(load_term(memory(), map).number, 0U);  // No repair has found a slot that was not clear.
        for (Seat seat = 0; seat <= old.seats(); ++seat) EXPECT_EQ(load_flag(memory(), map, seat), 0U);
      }
    }
  }

  // An old peer in a free seat. It has read the header, and writes as its version did.
  std::function<Result<>()> attach_old_peer(sim::Process& process, Seat seat) {
    const Life life = revoked_through(seat) + 1;
    const std::shared_ptr<Pool> pool = process.pool();
    const std::shared_ptr<Fabric> fabric = pool->attach(seat, life);
    const bool first = stored_format() == Format::version_1;
    return [this, pool, fabric, seat, life, first, count = 0U]() mutable {
      return attempt([&] {
        first ? post_word(*fabric, Layout::seat(seat).door(), life) : post_door(*fabric, old, seat, life);
        fabric->fence();
        write_occupant(*fabric, old, seat, {.life = life, .process = {.number = 77}, .host = "elder"});
        first ? post_word(*fabric, Layout::seat(seat).beat(), std::uint64_t{life} << 32 | ++count)
              : post_beat(*fabric, old, seat, {life, ++count});
        fabric->complete();
      });
    };
  }

  Seat free_seat() {
    const auto free = [&](Seat seat) {
      return read_word(memory(), Layout::seat(seat).door()) <= revoked_through(seat);
    };
    return *std::ranges::find_if(seats_, free);
  }

  const Layout old;
  sim::Process& onlooker = start_process();

 private:
  const std::vector<Seat> seats_ = every_seat(old);
};

class Migration : public testing::TestWithParam<std::string> {
 protected:
  // Runs `fault` before each step of the first joiner's migration, which then meets a second joiner.
  void at_every_step_of_the_first(const std::function<void(OldWorld&, sim::Process&)>& fault) {
    at_every_step([&](std::uint64_t step) {
      OldWorld world(image, 1);
      sim::Process& first = world.start_process();
      bool struck = false;
      const auto strike = [&] {
        struck = world.stored_format() != Format::current;
        if (struck) fault(world, first);
      };
      first.at_step(step * kStride, strike, "task");
      auto joining = first.async([&] { return first.open(); });
      world.run_until([&] { return struck || joining.done(); });
      if (!struck) return false;

      const Table second = world.start_process().open().value();
      Guard held = second.domain("held", Layout::kPageBytes)->lock().value();
      first.resume();
      if (first.alive()) {
        EXPECT_TRUE(joining.get().value().find("held")->try_lock().is(Errc::busy));
      }
      EXPECT_TRUE(held.unlock());
      world.expect_whole(second);
      return true;
    });
  }

  const Image image{GetParam()};
};

TEST_P(Migration, SurvivesAKillAtAnyStep) {
  std::size_t trial = 0;
  at_every_step_of_the_first(
      [&](OldWorld&, sim::Process& first) { first.kill(kFates.at(++trial % kFates.size())); });
}

TEST_P(Migration, SurvivesTheLossOfItsHostsPowerAtAnyStep) {
  at_every_step_of_the_first([](OldWorld& world, sim::Process& first) { world.kill_host(first.host()); });
}

TEST_P(Migration, IsUnharmedByAMigratorThatStalledAtAnyStep) {
  at_every_step_of_the_first([](OldWorld&, sim::Process& first) { first.pause(); });
}

// An operator has revoked the old holder, and no joiner has counted that yet.
std::uint32_t revocations_after_a_migration(bool killed) {
  OldWorld world(Image("v3"), 1);
  const auto door = [&](Seat seat) { return read_doors(world.memory(), world.old, std::array{seat}).at(0); };
  Seat seat = 0;
  while (door(seat).life.value() <= world.revoked_through(seat)) ++seat;
  const Life life = door(seat).life.value();
  world.onlooker.pool()->revoke(seat, {life, seat, Cause::by_operator});
  world.run_for(1ms);
  if (killed) {
    sim::Process& first = world.start_process();
    first.before_write(Layout::seat(seat).door(), [&] { first.kill(); });
    const auto joining = first.async([&] { return first.open(); });
    EXPECT_TRUE(world.run_until([&] { return !first.alive(); }));
    EXPECT_NE(first.identity().seat, seat) << "it was killed as it joined";
  }
  const Table table = world.start_process().open().value();
  static_assert(kCountedCauses.back() == Cause::by_operator);
  return door(seat).revocations.back().count;
}

TEST(KilledMigrator, LosesUncountedRevocations) {
  ASSERT_EQ(revocations_after_a_migration(/*killed=*/false), 1U);
  EXPECT_EQ(revocations_after_a_migration(/*killed=*/true), 1U);
}

enum class KilledAt : std::uint8_t { no_time, its_door, the_header };

// An operator has revoked a life in every seat from `first_seat` on, and no joiner has counted those.
std::uint32_t revocations_of_all_seats(Seat first_seat, KilledAt moment, std::uint64_t seed = 1) {
  OldWorld world(Image("v3"), seed);
  for (Seat seat = 0; seat < world.old.seats(); ++seat) {
    const Cause cause = seat < first_seat ? Cause::left : Cause::by_operator;
    world.onlooker.pool()->revoke(seat, {next_life(world.revoked_through(seat)).value(), kNoSeat, cause});
  }
  world.run_for(1ms);
  if (moment != KilledAt::no_time) {
    sim::Process& first = world.start_process();
    if (moment == KilledAt::the_header) first.before_write(0, [&] { first.kill(); });
    for (Seat seat = 0; moment == KilledAt::its_door && seat < world.old.seats(); ++seat)
      first.before_write(Layout::seat(seat).door(), [&] { first.kill(); });
    const auto joining = first.async([&] { return first.open(); });
    EXPECT_TRUE(world.run_until([&] { return !first.alive(); }));
  }
  const Table table = world.start_process().open().value();
  std::uint32_t sum = 0;
  for (const Door& door : read_doors(world.memory(), world.old, every_seat(world.old)))
    sum += door.revocations.back().count;
  return sum;
}

TEST(KilledMigrator, KilledUpgradeLosesOwnSeatsCount) {
  const std::uint32_t all = revocations_of_all_seats(0, KilledAt::no_time);
  ASSERT_GT(all, 1U);
  EXPECT_EQ(revocations_of_all_seats(0, KilledAt::the_header), all);
  for (std::uint64_t seed = 1; seed <= 4; ++seed)
    EXPECT_EQ(revocations_of_all_seats(1, KilledAt::its_door, seed), all - 1);
}

// A known issue.
TEST(KilledMigrator, LosesACountAsItJoinsIfEverySeatHasOne) {
  const std::uint32_t all = revocations_of_all_seats(0, KilledAt::no_time);
  const std::uint32_t kept = revocations_of_all_seats(0, KilledAt::its_door);
  ASSERT_THAT(kept, testing::AnyOf(all - 1, all));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kept, all), "kept");
}

TEST_P(Migration, ShowsOlderProgramsNoHeaderThatTheyWouldOpen) {
  OldWorld world(image, 1);
  std::vector<Format> formats{image.format};
  world.on_landing([&](const sim::Landing&) {
    if (world.stored_format() != formats.back()) formats.push_back(world.stored_format());
  });
  world.start_process().open().value();
  using enum Format;
  const std::array<std::vector<Format>, 5> expected{
      {{version_1, leaving_1, leaving_2, leaving_3, leaving_4, leaving_5, current},
       {version_2, leaving_2, leaving_3, leaving_4, leaving_5, current},
       {version_3, leaving_3, leaving_4, leaving_5, current},
       {version_4, leaving_4, leaving_5, current},
       {version_5, leaving_5, current}}};
  EXPECT_EQ(formats, expected.at(version_of(image.format) - 1));
}

TEST(ChainedMigration, GoesOnWhereTheMigratorOfAnEarlierReleaseStopped) {
  const std::array<std::pair<std::string, std::uint64_t>, 10> version_words{{{"v1", 0xe3d5205a'00000002},
                                                                             {"v1", 0x037e5fd1'00000003},
                                                                             {"v2", 0xe3d5205a'00000003},
                                                                             {"v1", 0x037e5fd1'00000004},
                                                                             {"v2", 0xe3d5205a'00000004},
                                                                             {"v3", 0x077bb141'00000004},
                                                                             {"v1", 0x037e5fd1'00000005},
                                                                             {"v2", 0xe3d5205a'00000005},
                                                                             {"v3", 0x077bb141'00000005},
                                                                             {"v4", 0x366076fc'00000005}}};
  for (const auto& [name, word] : version_words) {
    const Image image(name);
    OldWorld world(image, 1);
    Line header = read_line(world.memory(), Layout::header());
    header[1] = word;
    write_line(world.memory(), Layout::header(), header);
    world.expect_whole(world.start_process().open().value());
  }
}

TEST_P(Migration, LetsInEveryJoinerThatRacesForIt) {
  for (std::uint64_t seed = 1; seed <= 100; seed += kStride) {
    SCOPED_TRACE(text("seed ", seed));
    OldWorld world(image, seed);
    std::vector<sim::Task<Result<Table>>> joining;
    for (int joiner = 0; joiner < 3; ++joiner) {
      sim::Process& process = world.start_process();
      joining.push_back(process.async([&process] { return process.open(); }));
      world.run_for(Duration(world.random(std::uint64_t{1} << seed % 27)));
    }
    std::vector<Table> tables;
    tables.reserve(joining.size());
    for (auto& task : joining) tables.push_back(task.get().value());
    world.expect_whole(tables.back());
  }
}

TEST_P(Migration, IsRefusedByNameWhileAnOldPeerIsAlive) {
  OldWorld world(image, 1);
  sim::Process& elder = world.start_process();
  elder.spawn("old", [&, beat = world.attach_old_peer(elder, world.free_seat())] {
    while (beat()) elder.sleep_for(3ms);
  });
  world.run_for(1ms);
  sim::Process& joiner = world.start_process();
  const Result<Table> refused = joiner.open();
  ASSERT_TRUE(refused.is(Errc::bad_region));
  EXPECT_THAT(refused.error().what(), HasSubstr("process 77 on host elder"));
  const auto pool = joiner.pool();
  EXPECT_THAT(attempt([&] { observe_as_current(joiner.platform(), *pool); }).error().what(),
              HasSubstr("elder"));
  EXPECT_EQ(world.stored_format(), image.format);

  elder.kill();
  world.expect_whole(joiner.open().value());
}

TEST_P(Migration, FencesAnOldJoinerThatHadOnlyReadTheHeader) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {  // It decides whether they want the same seat.
    OldWorld world(image, seed);
    const auto beat = world.attach_old_peer(world.start_process(), world.free_seat());
    const Table table = world.start_process().open().value();
    EXPECT_TRUE(beat().is(Errc::revoked));
    world.expect_whole(table);
  }
}

TEST_P(Migration, IsNotBegunByALookWhichLastsThroughIt) {
  OldWorld world(image, 1);
  int landings = 0;
  world.on_landing([&](const sim::Landing&) { ++landings; });
  const auto pool = world.onlooker.pool();
  const auto looking = observe_as_current(world.onlooker.platform(), *pool);
  const Layout layout = read_layout(*looking, pool->spec());
  EXPECT_TRUE(find_domain(*looking, layout, "clean"));
  EXPECT_THAT(check_catalogue(*looking, layout), testing::IsEmpty());
  EXPECT_EQ(landings, 0);

  world.start_process().open()->domain("later", Layout::kPageBytes).value();
  EXPECT_TRUE(find_domain(*looking, layout, "later"));
}

TEST_P(Migration, GivesEachDomainTheCopyOfItsExtent) {
  OldWorld world(image, 1);
  world.start_process().open().value();
  for (const DomainEntry& entry : list_domains(world.memory(), world.old)) {
    const Line line = read_line(world.memory(), delivery_line(world.old, entry.index));
    EXPECT_EQ(decode_extent_copy(world.old, entry.index, entry.generation, line).value().extent,
              entry.extent);
  }
}

// Seat 1 has offered to seat 2 on memory, and has closed that mailbox. Seat 3's verdict there has been wiped.
TEST(FromVersion3, AClosedMailboxCountsAsUsedAndAWipedVerdictStaysBlank) {
  sim::World world;
  world.format({.peers = 4, .domains = 8, .size = 8 << 20});
  Fabric& memory = world.memory();
  const MailboxMap map(world.layout(), offer_space(memory, world.layout(), 0), {});
  for (const Address table : {map.openings(1), map.farewells(2)}) test::write_life_table(memory, map, table);
  const Address anchor = map.anchor(map.farewells(2));
  write_line(memory, anchor, {map.encode_life(anchor, 0), map.encode_life(map.verdicts(2), 0)});
  const auto [intent, seal] = no_verdict();
  const Line slots{intent, seal, intent, seal, intent, seal, 0, 0};
  write_line(memory, map.verdicts(2), slots);

  for (int run = 0; run < 2; ++run) {
    run_steps(memory, world.layout(), leaving(3), Space::arranged, [](Format) {});
    EXPECT_THAT(read_ever_set(memory, map, map.openings(1)).value(),
                testing::ElementsAre(false, false, true, false));
    EXPECT_EQ(read_line(memory, map.verdicts(2)), slots);
    EXPECT_EQ(read_word(memory, map.of_other_back_end().verdicts(2)), intent);
    EXPECT_TRUE(load_ruling(memory, map, 2));
  }
}

TEST_P(Migration, LeavesEachLaterStripeADeed) {
  OldWorld world(image, 1);
  world.start_process().open().value();
  // Another machine's file has stripe 0 as an earlier table left it.
  Geometry earlier = world.old.geometry();
  ++earlier.table_id;
  write_header(world.memory(), earlier);
  write_root(world.memory(), Layout(earlier), {});
  const bool striped = earlier.stripes > 1;
  EXPECT_EQ(later_table(world.memory(), world.onlooker.pool()->spec()),
            striped ? std::optional(world.old.geometry()) : std::nullopt);
}

TEST_P(Migration, DirectMigratorKilledWithinLease) {
  OldWorld world(image, 1);
  sim::Process& first = world.start_process();
  auto joining = first.async([&] { return first.open({.lease = 10s}); });
  first.before_write(Layout::header(), [&] { first.pause_for(500ms); });
  ASSERT_TRUE(world.run_until([&] { return first.paused(); }));
  const Identity migrator = first.identity();
  sim::Process& second = world.start_process();
  auto waiting = second.async([&] { return second.open({.lease = 10s}); });
  world.run_for(490ms);
  EXPECT_LT(world.revoked_through(migrator.seat), migrator.life);
  EXPECT_TRUE(joining.get());
  world.expect_whole(waiting.get().value());
}

class FromVersion1 : public testing::Test {
 protected:
  DomainEntry entry(std::string_view name) {
    const auto pool = world.onlooker.pool();
    return find_domain(*observe_as_current(world.onlooker.platform(), *pool), world.old, name).value();
  }
  // As its truncations did, which erased nothing.
  void drop_first_row(const DomainEntry& column) {
    write_word(world.memory(), head_line(world.old, column.index), 1);
  }

  const Image image{"v1"};
  OldWorld world{image, 1};
};

TEST_F(FromVersion1, UpgradeLosesTokens) {
  const DomainEntry owned = entry("owned");
  drop_first_row(owned);
  const Table table = world.start_process().open().value();
  const Epoch epoch = read_header(Ring{world.memory(), world.old, owned}, 0).value().epoch;
  const Token old{world.old.salt(), owned.index, owned.generation, epoch, 0};
  for (int asked = 0; asked < 2; ++asked) EXPECT_EQ(settle(table, old).value(), Outcome::committed);
  for (const char* name : {"clean", "owned"}) {
    const Column column(table.find(name).value());
    const Token first = column.append(std::as_bytes(std::span("row"))).token;
    truncate_all({&column, 1}).value();
    EXPECT_EQ(settle(table, first).value(), Outcome::committed);
  }
  EXPECT_EQ(read_line(world.memory(), owned.extent.address), Line{});
}

TEST_F(FromVersion1, NeverConfirmsTheAppendOfAHolderThatDiedBeforeTheUpgrade) {
  const DomainEntry owned = entry("owned");
  const Record record = read_record(world.memory(), world.old, owned.index);
  const Token unfinished{world.old.salt(), owned.index, owned.generation, record.holder_epoch(),
                         tail_of(record.cargo)};
  const Table table = world.start_process().open().value();
  const Column column(table.find("owned").value());
  column.append(std::as_bytes(std::span("row"))).value();
  truncate_all({&column, 1}).value();
  const Result<Outcome> outcome = settle(table, unfinished);
  EXPECT_TRUE(outcome.is(Errc::truncated) || *outcome == Outcome::not_committed);
}

TEST_F(FromVersion1, MigratedColumnCannotGrow) {
  const Table table = world.start_process().open().value();
  EXPECT_TRUE(has_reserved_space(world.memory(), world.old));
  const Extent last = entry("owned").extent;
  table.find("owned")->grow(last.size + Layout::kPageBytes).value();
  EXPECT_EQ(entry("owned").extent.address, last.address);
}

TEST_F(FromVersion1, ReaderMissesPausedOldPeer) {
  const DomainEntry clean = entry("clean");
  const auto pool = world.onlooker.pool();
  const auto looking = observe_as_current(world.onlooker.platform(), *pool);
  const auto read = [&] { return attempt([&] { return read_unlocked({*looking, world.old, clean}, {}); }); };
  EXPECT_EQ(read()->rows.size(), 2U);
  drop_first_row(clean);
  EXPECT_TRUE(read().is(Errc::bad_region));
}

// saved/make-dead-steward says what it has.
class DeadStewardOfVersion5 : public testing::Test {
 protected:
  DeadStewardOfVersion5() {
    const auto office = std::span(image.bytes).subspan(map.space().start, map.head(0) - map.space().start);
    world.memory().store(map.space().start, office);
    const TermLine term = load_term(world.memory(), map);
    EXPECT_TRUE(term.open);
    world.revoke(term.holder.seat, term.holder.life);
  }

  // As if the steward had died as soon as its last journal was whole.
  void undo_what_follows_the_journal() {
    Fabric& memory = world.memory();
    const PassJournal journal =
        PassJournal::decode(map, std::span(image.bytes).subspan(map.journal())).value();
    ASSERT_FALSE(journal.tails.empty());
    for (const RecordUpdate& update : journal.tails) {
      Cell cell(world.old.domain(update.index).record(), map.salt());
      auto record = unpack<Record>(cell.read(memory));
      ASSERT_EQ(record.cargo.value--, update.tail);
      cell.post(memory, pack(record));
    }
    for (const auto& [sender, seal] : journal.seals)
      post_line(memory, map.seal(sender, seal.parcel.number), {});
    std::array<std::byte, SenderCursor::kBytes> cursor{};
    const auto& [sender, first] = journal.seals.at(0);
    store_cursor(map, sender, {first.parcel.life, first.parcel.number}, cursor);
    memory.store(map.cursor(sender), cursor);
    memory.complete();
  }

  // Once the rows are dropped, only their verdicts can settle the tokens.
  void expect_each_row_once_and_its_token_committed() {
    const Table table = world.start_process().open().value();
    std::ifstream tokens(saved / "tokens");
    int count = 0;
    for (std::string name, token; tokens >> name >> token; ++count) {
      const Column column(table.find(name).value());
      column.append(std::as_bytes(std::span("new"))).value();
      const Rows rows = column.read().value();
      const auto is_last = [](const Row& row) { return row.size == std::string_view("last").size(); };
      EXPECT_EQ(std::count_if(rows.rows.begin(), rows.rows.end() - 1, is_last), 1) << name;
      truncate_all({&column, 1}).value();
      EXPECT_EQ(settle(table, Token::parse(token).value()).value(), Outcome::committed) << name;
    }
    EXPECT_EQ(count, 2);
  }

  const std::filesystem::path saved = text(OLD_REGIONS, "/v5-dead-steward");
  const Image image = read_through_a_server();
  OldWorld world{image, 1};
  const OfficeMap map{world.old, read_office_space(world.memory(), world.old, 0), {}};

 private:
  Image read_through_a_server() const {
    const TemporaryFolder folder;
    setenv("XDG_STATE_HOME", folder.file("state").c_str(), 1);  // Clients remember earlier copies' ports.
    std::filesystem::copy_file(saved / "region", folder.file("region"));
    const word::LocalServers servers({.region = folder.file("region"), .memory = true, .moved = true});
    Image read(open_pool(servers.url(), {}));
    read.pool.reset();
    unsetenv("XDG_STATE_HOME");
    return read;
  }
};

TEST_F(DeadStewardOfVersion5, HasLeftVerdictsThatStillSettleItsTokens) {
  expect_each_row_once_and_its_token_committed();
}

TEST_F(DeadStewardOfVersion5, HasItsLastPassFinishedFromItsJournal) {
  undo_what_follows_the_journal();
  expect_each_row_once_and_its_token_committed();
}

struct NoNotes final : RestoreNotes {
  Recalled recall(std::uint64_t) override { return {.complete = true}; }
  void keep(std::uint64_t, const Floors&) override {}
};

TEST_P(Migration, RefusedRestoreClosesOlderRegion) {
  struct LostNotes final : RestoreNotes {
    Recalled recall(std::uint64_t) override { return {}; }
    void keep(std::uint64_t, const Floors&) override {}
  } notes;
  OldWorld world(image, 1);
  sim::Process& elder = world.start_process();
  elder.spawn("old", [&, beat = world.attach_old_peer(elder, world.free_seat())] {
    while (beat()) elder.sleep_for(3ms);
  });
  world.run_for(1ms);
  sim::Process& restorer = world.start_process();
  const auto pool = restorer.pool();
  EXPECT_THAT(attempt([&] { require_restorable(restorer.platform(), *pool, notes, {}); }).error().what(),
              HasSubstr("--above"));
  elder.kill();
}

TEST_F(FromVersion1, UpgradeHidesFlippedBit) {
  // The bit that says that the domain exists, and the lowest of its generation. A file's unused pages are
  // holes. The simulator has garbage there, which is the one loss that a restore may name.
  for (const auto& [bit, holes] : {std::pair{0, true}, {22, true}, {0, false}, {22, false}}) {
    for (const char* name : {"clean", "dirty", "owned"}) {
      SCOPED_TRACE(text(name, ", bit ", bit, ", holes ", holes));
      const Address state = state_line(world.old, entry(name).index);
      OldWorld damaged(image, 1);
      const Extent data = damaged.old.data(0);
      if (holes)
        damaged.memory().store(data.address, std::span(image.bytes).subspan(data.address, data.size));
      write_word(damaged.memory(), state, read_word(damaged.memory(), state) ^ std::uint64_t{1} << bit);
      const auto pool = damaged.onlooker.pool();
      EXPECT_THAT(check_catalogue(*observe_as_current(damaged.onlooker.platform(), *pool), damaged.old),
                  testing::Contains(HasSubstr("state of catalogue entry")));
      for (Seat seat = 0; seat < damaged.old.seats(); ++seat)
        damaged.revoke(seat, next_life(damaged.revoked_through(seat)).value());
      damaged.run_for(1ms);
      NoNotes notes;
      const std::vector<Loss> losses = restore_table(damaged.onlooker.platform(), *pool, notes, {}).losses;
      EXPECT_LE(losses.size(), holes ? 0 : 1);
      EXPECT_THAT(losses,
                  testing::Each(testing::Field(&Loss::what, HasSubstr("that no domain accounts for"))));
      const Table table = damaged.start_process().open().value();
      EXPECT_FALSE(Column(table.find(name).value()).read()->rows.empty());
    }
  }
}

class LostFirstStripe : public testing::Test {
 protected:
  std::vector<std::size_t> open_and_count_rows_of_later_stripes() {
    const Table table = world.start_process().open().value();
    std::vector<std::size_t> counts;
    for (const DomainEntry& entry : list_domains(world.memory(), world.old)) {
      if (world.old.stripe_of(entry.index) == 0) continue;
      const Result<Rows> read = Column(table.find(entry.name).value()).read();
      counts.push_back(read ? read->rows.size() : 0);
    }
    return counts;
  }

  // Another machine's file has stripe 0 as version 1 made it, with no domain.
  void replace() {
    for (Seat seat = 0; seat < world.old.seats(); ++seat)
      world.revoke(seat, next_life(world.revoked_through(seat)).value());
    world.run_for(1ms);
    world.memory().store(0, std::vector<std::byte>(world.old.table_bytes()));
    world.memory().store(0, std::span(image.bytes).first(world.old.bucket(0)));
    default_protocol().post_new_domain(world.memory(), world.old, kCatalogueIndex, {});
  }

  Restored replace_and_restore() {
    replace();
    NoNotes notes;
    return restore_table(world.onlooker.platform(), *world.onlooker.pool(), notes, {});
  }

  const Image image{"v1-striped-roomy"};
  OldWorld world{image, 1};
};

TEST_F(LostFirstStripe, RestoreMigratesAgainOverSoundStripe) {
  const std::vector<std::size_t> before = open_and_count_rows_of_later_stripes();
  ASSERT_THAT(before, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Gt(0))));
  const Extent redo = redo_area(world.memory(), world.old, 1);
  write_word(world.memory(), redo.address, 7);  // For a transaction that was cut short.
  replace_and_restore();
  EXPECT_EQ(redo_area(world.memory(), world.old, 1), redo);
  EXPECT_EQ(read_word(world.memory(), redo.address), 7U);
  EXPECT_EQ(open_and_count_rows_of_later_stripes(), before);
}

TEST_F(LostFirstStripe, IsNamedIfTheOthersWereNeverMigrated) {
  EXPECT_THAT(replace_and_restore().losses,
              testing::Contains(testing::Field(&Loss::what, HasSubstr("stripe 1 has domains"))));
}

TEST_F(LostFirstStripe, ForeseesTheLossAndChangesNothingIfTheOthersWereNeverMigrated) {
  replace();
  const auto contents = [&] {
    std::vector<std::byte> all(world.old.geometry().stripes * world.old.stripe_bytes());
    world.memory().load(0, all);
    return all;
  };
  const std::vector<std::byte> before = contents();
  NoNotes notes;
  EXPECT_THAT(rehearse_restore(world.onlooker.platform(), *world.onlooker.pool(), notes, {}).losses,
              testing::Contains(testing::Field(&Loss::what, HasSubstr("that no domain accounts for"))));
  EXPECT_TRUE(contents() == before);
}

INSTANTIATE_TEST_SUITE_P(, Migration,
                         testing::Values("v1", "v1-striped", "v2", "v2-striped", "v3", "v3-striped", "v4",
                                         "v4-striped", "v5", "v5-striped"));

}  // namespace
}  // namespace fablock::test
