// Paths that one crash of one call does not reach keep the rules of monitor.hpp too.
#include "catalogue/deeds.hpp"
#include "catalogue/erase.hpp"
#include "catalogue/floors.hpp"
#include "column/redo.hpp"
#include "column/ring_copy.hpp"
#include "fablock/raw.hpp"
#include "table/seat_counts.hpp"
#include "tests/discipline/watched_scene.hpp"

namespace fablock::test {
namespace {

using detail::Address;
using detail::Line;

const Bytes kRow = bytes("row");

class DisciplineOfRarePaths : public testing::Test, public WatchedScene {
 protected:
  void TearDown() override { monitor.note_return(); }

  const detail::Layout& layout = world.layout();
  const Peer& peer = join_watched();
};

TEST_F(DisciplineOfRarePaths, IsKeptWhenCutsSpillOutOfTheHeadLine) {
  const Column column = peer.column("x");
  const Receipt first = column.append(kRow);
  for (int death = 0; death < 6; ++death) {
    const Peer& victim = join();
    Guard guard = victim.column("x").domain().lock().value();
    append(guard, kRow).value();
    victim.process.kill();
    column.append(kRow).value();
  }
  truncate_all(column);
  EXPECT_EQ(settle(peer.table, first.token).value(), Outcome::committed);
}

TEST_F(DisciplineOfRarePaths, IsKeptByAnErasureOfManyPieces) {
  const Column column = peer.column("x", 8 * kPage);
  column.append(bytes(pattern(4 * kPage))).value();
  truncate_all(column);
}

TEST_F(DisciplineOfRarePaths, IsKeptByAReaderOfADamagedRecord) {
  const Column column = peer.column("x");
  for (int row = 0; row < 4; ++row) column.append(kRow).value();
  const Address record = layout.domain(entry("x").index).record();
  Line line = detail::read_line(world.memory(), record);
  line[0] -= 6ULL << 56;  // A tag that no single write leaves.
  detail::write_line(world.memory(), record, line);
  EXPECT_TRUE(column.bounds().is(Errc::corrupt));
}

TEST_F(DisciplineOfRarePaths, IsKeptByAPeekBesideAWriter) {
  const Domain domain = peer.column("x").domain();
  Guard guard = join().column("x").domain().lock().value();
  guard.write(0, kRow).value();
  std::array<std::byte, 8> into;
  EXPECT_TRUE(domain.peek(std::array{Read{0, into}}, 100us).is(Errc::timeout));
}

TEST_F(DisciplineOfRarePaths, IsKeptByARowThatMeetsAFullDisk) {
  Guard guard = peer.column("x", 9 << 20).domain().lock().value();
  append(guard, kRow).value();
  peer.process.at_step(
      0, [] { detail::fail(Errc::no_space, "the disk is full"); }, "main");
  EXPECT_TRUE(append(guard, bytes(pattern(3 * kPage))).is(Errc::no_space));
  monitor.note_return();
}

// The first domain decides, and so is prepared last.
TEST_F(DisciplineOfRarePaths, IsKeptByATransactionWhoseSecondRedoMeetsAFullDisk) {
  std::vector<Guard> guards =
      lock_all(std::array{peer.column("x").domain(), peer.column("y").domain()}).value();
  world.on_step([full = entry("x").extent.address](sim::Process& /*process*/, const sim::Step& step) {
    if (step.kind == sim::Step::store && step.address == full)
      detail::fail(Errc::no_space, "the disk is full");
  });
  EXPECT_TRUE(Transaction().write(guards[0], 0, kRow).write(guards[1], 0, kRow).commit().is(Errc::no_space));
  monitor.note_return();
}

class DisciplineOfParts : public DisciplineOfRarePaths {
 protected:
  const Column column = peer.column("x");
  const detail::DomainEntry domain = entry("x");
  detail::Member& member = join_by_hand();
  const detail::Ring ring{member.fabric, layout, domain};
};

TEST_F(DisciplineOfParts, IsKeptByAReadThatACopyCannotAnswer) {
  detail::RingCopy copy(ring);
  EXPECT_TRUE(copy.ring().exists());
  EXPECT_TRUE(copy.has_read_afresh());
}

TEST_F(DisciplineOfParts, IsKeptByABackupsReadOfARedo) {
  Guard guard = column.domain().lock().value();
  Transaction().write(guard, 0, kRow).commit().value();
  EXPECT_TRUE(read_redo(ring));
}

TEST_F(DisciplineOfParts, IsKeptByAReadOfTheFloors) {
  column.append(kRow).value();
  EXPECT_EQ(read_floors(member.fabric, layout, domain.index).position, column.bounds()->tail);
}

TEST_F(DisciplineOfParts, IsKeptByTheDeedOfALaterTable) {
  detail::Geometry later = layout.geometry();
  ++later.table_id;
  post_deeds(member.fabric, detail::Layout(later), /*floor=*/1);
  member.fabric.fence();
  EXPECT_EQ(later_table(member.fabric, member.pool.spec()), later);
}

TEST_F(DisciplineOfParts, IsKeptByAnErasureThatAsksForHoles) {
  const Address start = domain.extent.address;
  detail::write_line(member.fabric, start, {1});
  detail::erase(member.pool, member.fabric, {start, start + (1 << 20)});
  member.fabric.fence();
}

TEST_F(DisciplineOfParts, IsKeptByASeatsCounts) {
  const Address place = find_seat_counts(member.fabric, layout);
  detail::SeatCounts counts{};
  counts.tally[0] = 7;
  write_seat_counts(member.fabric, layout, place, member.seat, counts);
  EXPECT_EQ(read_seat_counts(member.fabric, layout, place, std::array{member.seat})[0].tally[0], 7U);
}

}  // namespace
}  // namespace fablock::test
