// A region for servers: its quotas, its blank slots, and the seats that are opened while it runs.
#include "fablock/column.hpp"
#include "region/quotas.hpp"
#include "tests/faults/office_holder.hpp"

namespace fablock::test {
namespace {

ClusterOptions with_quotas(std::uint32_t seats, sim::WorldOptions world = served()) {
  world.for_servers = true;
  return {.seats = seats, .world = world, .stripes = 2};
}

class Resized : public Trio {
 public:
  explicit Resized(std::uint32_t seats) : Trio(with_quotas(seats)) {}

  // Ann hears nothing of it, or of the peer that it gives.
  const Peer& join_in_a_new_bank() {
    stall_heartbeat(ann);
    stall_sweeper(ann);
    bob.table.resize({.peers = kMaxPeers}).value();
    for (;;) {
      const Peer& peer = join();
      if (peer.seat() >= world.layout().first_open_seats()) return peer;
    }
  }
};

// With few seats a repairer reads them all, and with many those on its roster.
class SeatInANewBank : public testing::TestWithParam<std::uint32_t>, public Resized {
 protected:
  SeatInANewBank() : Resized(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(, SeatInANewBank, testing::Values(3, 200), testing::PrintToStringParamName());

TEST_P(SeatInANewBank, KeepsItsLockFromARepairerThatHasNotHeardOfIt) {
  const Guard held = join_in_a_new_bank().lock();
  EXPECT_THAT(ann.domain.lock(20ms), FailsWith(Errc::timeout));
  EXPECT_EQ(marks("repair.no_holder"), 0U);
}

TEST_P(SeatInANewBank, KeepsItsLockFromAnOfficeThatHasNotHeardOfIt) {
  OfficeHolder steward(ann);
  steward.open();
  const Guard held = join_in_a_new_bank().lock();
  spoil(lines().claim());
  EXPECT_FALSE(steward.take(20ms));
}

TEST_P(SeatInANewBank, KeepsItsSharedHoldFromAWriterThatHasNotHeardOfIt) {
  const Guard held = join_in_a_new_bank().domain.lock_shared().value();
  EXPECT_THAT(ann.domain.try_lock(), FailsWith(Errc::busy));
}

TEST_P(SeatInANewBank, LeavesItsDomainDirtyIfItDies) {
  const Peer& newcomer = join_in_a_new_bank();
  const Guard held = newcomer.lock();
  crash(newcomer);
  EXPECT_TRUE(eve.lock().dirty());
}

TEST(Quotas, RefuseWithTheRemedyUntilTheyAreRaised) {
  Trio trio(with_quotas(3));
  const Table& table = trio.ann.table;
  const auto names_remedy = [](const auto& refused, Errc code, const char* remedy) {
    ASSERT_THAT(refused, FailsWith(code));
    EXPECT_THAT(refused.error().what(), testing::HasSubstr(remedy));
  };
  const RegionSize first = table.resize({}).value();
  EXPECT_EQ(std::tuple(first.peers, first.domains), std::tuple(3U, 8U));
  for (std::uint32_t made = 1; made < first.domains; ++made) table.domain(detail::text(made)).value();

  names_remedy(trio.world.start_process().open(), Errc::no_seat, "resize --peers");
  names_remedy(table.domain("more"), Errc::table_full, "resize --domains");
  names_remedy(trio.ann.domain.grow(first.size / 4), Errc::pool_full, "resize --size");
  trio.bob.table.resize({.peers = 4, .domains = 9}).value();
  names_remedy(table.domain("more"), Errc::pool_full, "resize --size");

  const RegionSize last = trio.eve.table.resize({.peers = 1, .size = 2 * first.size}).value();
  EXPECT_EQ(std::tuple(last.peers, last.domains, last.size), std::tuple(4U, 9U, 2 * first.size));
  EXPECT_EQ(table.domain("more")->size(), trio.ann.domain.size());
  EXPECT_TRUE(trio.ann.domain.grow(first.size / 4));
  EXPECT_TRUE(trio.join().domain.lock(1s));
  EXPECT_THAT(table.resize({.peers = kMaxPeers + 1}), FailsWith(Errc::invalid_argument));
}

TEST(Quotas, GiveBackTheSpaceOfADeletedDomain) {
  Trio trio(with_quotas(3));
  const Table& table = trio.ann.table;
  const std::uint64_t rest = table.resize({})->size - trio.ann.domain.size();
  table.domain("large", rest).value();
  EXPECT_THAT(table.domain("small", 1), FailsWith(Errc::pool_full));
  table.remove("large").value();
  EXPECT_TRUE(table.domain("other", rest));
}

TEST(Quotas, OfAnotherRegionCannotRise) {
  const Trio trio;
  EXPECT_EQ(trio.ann.table.resize({.peers = 6})->peers, 6U);
  EXPECT_THAT(trio.ann.table.resize({.peers = 7}), FailsWith(Errc::invalid_argument));
}

TEST(Quotas, AreWholeWhereverAResizeIsKilled) {
  at_every_step([](std::uint64_t step) {
    Trio trio(with_quotas(3));
    const auto resize = [&] { std::ignore = trio.ann.table.resize({.peers = 100, .domains = 20}); };
    if (!trio.interrupt(
            trio.ann.process, step, [&] { trio.ann.process.kill(); }, resize))
      return false;
    trio.revoke(trio.ann);
    const detail::Layout& layout = trio.world.layout();
    EXPECT_LE(read_open_seats(trio.world.memory(), layout, 0),
              read_open_seats(trio.world.memory(), layout, 1));
    EXPECT_LE(trio.bob.table.resize({})->peers, read_open_seats(trio.world.memory(), layout, 0));
    EXPECT_EQ(trio.bob.table.resize({.peers = 100})->peers, 100U);
    return true;
  });
}

TEST(BlankSlots, AreNotWrittenByACreationThroughServers) {
  Trio trio(with_quotas(256));
  const Meter meter(trio, trio.ann);
  const detail::DomainIndex index = detail::Access::open(trio.ann.table.domain("new").value())->entry().index;
  const detail::DomainLines lines = trio.world.layout().domain(index);
  ASSERT_GT(meter.writes(lines.record()), 0) << kSceneNotSet;
  for (Seat seat = 0; seat < kMaxPeers; ++seat)
    ASSERT_LE(meter.writes(lines.slot(seat)), seat == trio.ann.seat() ? 1 : 0);
}

TEST(BlankSlots, AreDamageByPath) {
  Trio trio(with_quotas(3, kSteady));
  const Guard held = trio.ann.lock();
  trio.checker.expect_damage(kDomainIndex);
  detail::write_line(trio.world.memory(), trio.slot(trio.ann), {});
  EXPECT_THAT(trio.bob.domain.lock(20ms), FailsWith(Errc::corrupt));
  EXPECT_THAT(trio.bob.table.resize({.peers = 100}), FailsWith(Errc::invalid_argument));
}

}  // namespace
}  // namespace fablock::test
