// What a read may report: nothing stale, nothing that a crash can take back, and nothing of a later owner's.
#include "catalogue/lines.hpp"
#include "column/ring.hpp"
#include "fablock/column.hpp"
#include "lock/census.hpp"
#include "membership/seats.hpp"
#include "region/header.hpp"
#include "table/assemble.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

using detail::Fabric;
using detail::Layout;
using detail::Line;

const Bytes kRow = std::as_bytes(std::span("row"));

// Two processes of one host, which use the layers under the table directly.
class Sight : public testing::Test, public Cluster {
 protected:
  Sight() : Cluster({.world = kSteady}) {}

  // The neighbour stores the line just too late for the reader's invalidation to write it back.
  void store_during_the_next_read(Address line, const Line& words) {
    reader.before_read(line, [=, this] { neighbour->store(line, std::as_bytes(std::span(words))); });
  }
  Line in_memory(Address line) { return detail::read_line(memory, line); }

  const Layout& layout = world.layout();
  Fabric& memory = world.memory();
  const Peer& peer = join(1);
  const detail::DomainEntry entry = detail::find_domain(memory, layout, kDomainName).value();
  const Seat spare = (peer.seat() + 1) % layout.seats();
  sim::Process& reader = world.start_process(0);
  const std::unique_ptr<Fabric> fabric = reader.pool()->attach(spare, 1);
  const std::unique_ptr<Fabric> neighbour = world.start_process(0).pool()->attach(spare, 1);
};

TEST_F(Sight, OfANeighboursUnflushedDeletionMakesItOutlastTheirHost) {
  Line deleted = in_memory(state_line(layout, entry.index));
  put_state(layout, entry.index, {.generation = entry.generation}, deleted);
  store_during_the_next_read(state_line(layout, entry.index), deleted);
  ASSERT_FALSE(still_exists(*fabric, layout, entry)) << kSceneNotSet;
  EXPECT_FALSE(still_exists(memory, layout, entry));
}

TEST_F(Sight, OfANeighboursUnflushedTruncationMakesItOutlastTheirHost) {
  store_during_the_next_read(head_line(layout, entry.index), encode_head_line(layout, entry, {.head = 7}));
  ASSERT_EQ((detail::Ring{*fabric, layout, entry}.read_head()), 7U) << kSceneNotSet;
  EXPECT_EQ((detail::Ring{memory, layout, entry}.read_head()), 7U);
}

TEST_F(Sight, OfANeighboursUnflushedRecordMakesItOutlastTheirHost) {
  const Address line = layout.domain(detail::kCatalogueIndex).record();
  const Line before = in_memory(line);
  peer.table.domain("second").value();
  store_during_the_next_read(line, in_memory(line));
  detail::write_line(memory, line, before);
  ASSERT_EQ(highest_index(*fabric, layout), 2U) << kSceneNotSet;
  EXPECT_EQ(highest_index(memory, layout), 2U);
}

TEST_F(Sight, OfAnOwnedDomainsClaimShowsARepairerThatSignedSinceTheLastCensus) {
  Guard held = peer.lock();
  append(held, {}).value();
  ASSERT_TRUE(record().owned) << kSceneNotSet;
  const auto sign = [&] {
    const auto none_swept = [](detail::Seat) { return detail::Life{0}; };
    return take_census(*fabric, layout, std::array{kDomainIndex}, {}, none_swept)[0].sign;
  };
  const auto repairers = detail::Sign::repair(record().holder_epoch(), spare);
  EXPECT_NE(sign(), repairers);
  detail::write_word(memory, lines().claim(), repairers.word());
  EXPECT_EQ(sign(), repairers);
}

// The sweep of a life that has found the domain abandoned, though another peer has since been through it.
class SightOfASweep : public Sight {
 protected:
  SightOfASweep() { peer.lock(); }

  void hide_the_move_in_the_neighbours_cache() {
    store_during_the_next_read(lines().record(), in_memory(lines().record()));
    detail::write_line(memory, lines().record(), line_before);
  }

  const detail::Protocol& protocol = detail::default_protocol();
  const std::shared_ptr<detail::Pool> pool = reader.pool();
  detail::Member member{reader.platform(), *pool, layout, pool->attach(spare, 1), spare, 1};
  const std::unique_ptr<detail::DomainLock> lock =
      std::move(protocol.open(member, std::array{kDomainIndex})[0]);
  const std::array<detail::Abandoned, 1> suspects{{{lock.get(), record()}}};
  const Line line_before = in_memory(lines().record());
};

TEST_F(SightOfASweep, IsFreshEnoughToLeaveAloneARecordThatHasMoved) {
  protocol.reclaim(suspects);
  EXPECT_EQ(marks("repair.began"), 0U);
}

TEST_F(SightOfASweep, MakesAMoveThatItFindsInItsCensusOutlastTheHost) {
  hide_the_move_in_the_neighbours_cache();
  protocol.find_abandoned(member, std::array{kDomainIndex}, {}, detail::Look::quick);
  EXPECT_NE(record(), suspects[0].record);
}

TEST_F(SightOfASweep, MakesAMoveThatSparesItARepairOutlastTheHost) {
  hide_the_move_in_the_neighbours_cache();
  protocol.reclaim(suspects);
  EXPECT_NE(record(), suspects[0].record);
}

TEST_F(Sight, OfABeatIsNeverTheOneBefore) {
  for (std::uint32_t count = 1; count <= 2; ++count) {
    detail::post_beat(memory, layout, spare, {1, count});
    EXPECT_EQ(detail::read_beats(*fabric, layout, std::array{spare}).front().count, count);
  }
}

TEST_F(Sight, OfASeatsOccupantIsNeverTheOneBefore) {
  for (detail::Life life = 1; life <= 2; ++life) {
    write_occupant(memory, layout, spare, {.life = life, .host = "here"});
    EXPECT_EQ(read_occupants(*fabric, layout, std::array{spare}).front().value().life, life);
  }
}

TEST_F(Sight, OfTheRosterBellIsChangedByTheTimeThatARingReturns) {
  const Line before = in_memory(Layout::roster_bell());
  ring_roster_bell(reader.platform(), *fabric);
  EXPECT_NE(in_memory(Layout::roster_bell()), before);
}

TEST_F(Sight, OfTheHeaderIsNeverAnEarlierTables) {
  const detail::PoolSpec spec = reader.pool()->spec();
  detail::Geometry geometry = read_layout(*fabric, spec).geometry();
  ++geometry.table_id;
  write_header(memory, geometry);
  EXPECT_EQ(read_layout(*fabric, spec).geometry(), geometry);
}

TEST(SightOfATable, WhoseFormattingHasOverwrittenAnyLineIsRefused) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    sim::World world({.seed = seed, .hazard_one_in = 2});
    world.format({.peers = 2, .domains = 1});
    sim::Process& formatter = world.start_process();
    bool overwritten = false;
    world.on_landing([&](const sim::Landing& landing) { overwritten |= landing.line != Layout::header(); });
    world.on_step([&](sim::Process& /*process*/, const sim::Step& /*step*/) {
      if (overwritten) formatter.kill(Fate::lost);
    });
    std::ignore =
        detail::attempt([&] { format_table(*formatter.pool(), world.layout(), detail::default_protocol()); });
    EXPECT_THAT(world.start_process().open(), FailsWith(Errc::bad_region));
  }
}

TEST(SightOfATable, ThatHasItsHeaderIsWhole) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    sim::World world({.seed = seed, .hazard_one_in = 2});
    Address last = 0;
    world.on_landing([&](const sim::Landing& landing) { last = landing.line; });
    world.format({.peers = 2, .domains = 1});
    EXPECT_EQ(last, Layout::header());
  }
}

TEST_F(Sight, OfAColumnLacksTheRowsOnceATruncationHasReturned) {
  Guard guard = peer.lock();
  append(guard, kRow).value();
  truncate(guard).value();
  EXPECT_GT((detail::Ring{memory, layout, entry}.read_head()), 0U);
}

TEST_F(Sight, OfPlainDataStopsARowFromAnEarlierHandleOrANeighboursNewOne) {
  const Peer& early = join(2);
  const Peer& neighbours = join(3);
  peer.lock().write(0, kRow).value();
  EXPECT_TRUE(Column(early.domain).append(kRow).is(Errc::invalid_argument));
  EXPECT_TRUE(Column(join(neighbours.process.host()).domain).append(kRow).is(Errc::invalid_argument));
}

TEST_F(Sight, OfZerosBeforeAFarWriteBeginsBeforeTheyAreAllStored) {
  std::uint64_t stores = 0;
  std::optional<std::uint64_t> stores_at_first_landing;
  Guard guard = peer.lock();
  world.on_step([&](sim::Process& /*process*/, const sim::Step& step) {
    stores += step.kind == sim::Step::store && step.address >= entry.extent.address ? 1 : 0;
  });
  world.on_landing([&](const sim::Landing& landing) {
    if (landing.line >= entry.extent.address && !stores_at_first_landing) stores_at_first_landing = stores;
  });
  guard.write(64 << 10, kRow).value();
  EXPECT_EQ(stores_at_first_landing, 1U) << "unfenced flushes would pile up without bound";
  world.shut_down();
}

TEST_F(Sight, OfHolesIsNoLongerAskedForOnceTheWriterIsRevoked) {
  Guard guard = peer.lock();
  int questions = 0;
  world.on_step([&](sim::Process& /*process*/, const sim::Step& step) {
    if (step.kind != sim::Step::control || !world.scheduler().directing() || ++questions > 100) return;
    revoke(peer);
    detail::fail(Errc::unavailable, "the pool does not answer");
  });
  EXPECT_THAT(guard.write(0, kRow), FailsWith(Errc::revoked));
  EXPECT_EQ(questions, 1);
  world.shut_down();
}

TEST_F(Sight, OfADraftThatAnotherThreadCommittedIsWhole) {
  Guard guard = peer.lock();
  Draft draft(guard, kRow);
  peer.process.async([&] { draft.commit().value(); }).get();
  EXPECT_TRUE(Column(join(2).domain).read());
}

TEST_F(Sight, OfRowsIsDeniedToAnOwnerThatWasRevokedDuringTheRead) {
  Column(peer.domain).append(kRow).value();
  const Peer& owner = join(2);
  Guard guard = owner.lock();
  owner.process.before_read(entry.extent.address, [&] { revoke(owner); });
  EXPECT_THAT(read_rows(guard), FailsWith(Errc::revoked));
}

TEST_F(Sight, OfTheNextOwnersRowsIsNotTakenForABadPlaceToTruncateAt) {
  for (int row = 0; row < 2; ++row) Column(peer.domain).append(kRow).value();
  const Peer& owner = join(2);
  Guard guard = owner.lock();
  const Address second_row = entry.extent.address + detail::kLineBytes;
  owner.process.before_read(second_row, [&] {
    revoke(owner);
    detail::write_line(memory, second_row, {});
  });
  EXPECT_THAT(truncate(guard, 1), FailsWith(Errc::revoked));
}

TEST_F(Sight, OfAColumnDoesNotHideARevocationFromAPlainWrite) {
  Guard guard = peer.lock();
  append(guard, kRow).value();
  revoke(peer);
  EXPECT_THAT(guard.write(0, kRow), FailsWith(Errc::revoked));
}

TEST_F(Sight, OfTheNextOwnersRowsWherePromisesWereIsNotTakenForDamage) {
  const Peer& owner = join(2);
  std::vector<Guard> guards = lock_all(std::vector{peer.domain, peer.table.domain("other").value()}).value();
  Draft draft(guards, kRow);
  peer.process.before_write(layout.domain(2).record(), [&] { crash(peer); });
  std::ignore = draft.commit();

  Guard guard = owner.lock();
  const Address promises = entry.extent.address + detail::kLineBytes;
  owner.process.before_read(promises, [&] {
    revoke(owner);
    detail::write_line(memory, promises, {});
  });
  EXPECT_THAT(read_rows(guard), FailsWith(Errc::revoked));
}

TEST_F(Sight, OfARowIsNotSpoiltByWhatAnEarlierFailedAppendLeftInACache) {
  const std::vector<std::byte> failed(1000, std::byte{1}), kept(1000, std::byte{2});
  peer.process.before_write(entry.extent.address, [&] {
    peer.process.at_step(
        0, [] { detail::fail(Errc::pool_full, "the disk is full"); }, "main");
  });
  ASSERT_FALSE(Column(peer.domain).append(failed)) << kSceneNotSet;
  Column(join(2).domain).append(kept).value();
  EXPECT_EQ(Column(peer.domain).read()->bytes, kept);
}

TEST_F(Sight, OfTheCatalogueFindsDamageThoughItChangedSinceTheLastCheck) {
  ASSERT_THAT(check_catalogue(*fabric, layout), testing::IsEmpty());
  peer.table.domain("second").value();
  detail::write_line(memory, detail::kRootLine, {1, 2, 3});
  EXPECT_THAT(check_catalogue(*fabric, layout), testing::SizeIs(1));
}

TEST_F(Sight, OfTheCatalogueDoesNotCountIfAChangeBeganDuringIt) {
  const Address line = neighbours_line(layout, entry.index);
  detail::Root root = detail::read_root(memory, layout);
  reader.before_read(line, [&] {
    ++root.version;
    write_root(memory, layout, root);
    detail::write_line(memory, line, {1, 2, 3});  // As a line in the middle of a change may look.
  });
  EXPECT_THAT(check_catalogue(*fabric, layout), testing::IsEmpty());
}

TEST_F(Sight, OfAHoldsAgeLeavesOutTheWaitForIt) {
  const Peer& waiter = join(2);
  Guard held = peer.lock();
  Asking asking = queue(waiter);
  world.run_for(200ms);
  held.unlock().value();
  const Guard guard = asking.get().value();
  const detail::Beat beat = detail::read_beats(memory, layout, std::array{waiter.seat()}).front();
  EXPECT_LE(beat.count - load_slot(memory, layout, kDomainIndex, waiter.seat(), 0).since_beat, 1U);
}

}  // namespace
}  // namespace fablock::test
