// A word server whose disk is nearly full, in the simulator.
#include <gtest/gtest-spi.h>

#include "fablock/raw.hpp"
#include "tests/leader/two_stripes.hpp"

namespace fablock::test {
namespace {

class FullServer : public TwoStripes {
 protected:
  // No peer has heard of it yet.
  void fill_at_once(std::uint32_t stripe) {
    detail::server::MemoryDisk& disk = server(stripe).disk();
    disk.set_capacity(disk.stored_bytes() + (2 << 20));
    world.run_for(5ms);  // For so long the server may go by its last look at the disk.
  }
  void nearly_fill(std::uint32_t stripe) {
    world.run_for(5s);
    fill_at_once(stripe);
    world.run_for(5s);
  }

  // The change reaches the far stripe, and before its answer is back the other refuses a write of this life.
  Result<> beside_a_refusal(const std::function<Result<>()>& change, detail::Duration landed_after) {
    Guard refused = near.lock().value();
    world.run_for(5s);
    move_stripe_away(200ms);
    auto call = process.async(change);
    world.run_for(landed_after);
    fill_at_once(0);
    EXPECT_FALSE(refused.write(0, bytes("a new page")));
    return call.get();
  }
};

TEST_F(FullServer, RefusedWriteAllLands) {
  Guard guard = far.lock().value();
  const auto write = [&](std::string_view text) {
    return guard.write_all(std::array{Write{0, bytes(text)}});
  };
  write("old").value();
  const Result<> written = beside_a_refusal([&] { return write("new"); }, 150ms);
  std::array<std::byte, 3> found{};
  rival_locks(far)->read(0, found).value();
  ASSERT_THAT(found, testing::ElementsAreArray(bytes("new")));
  EXPECT_TRUE(written.is(Errc::unavailable));
}

TEST_F(FullServer, ATruncationThatHasLandedIsNotCalledRefused) {
  Column(far).append(bytes("row")).value();
  Guard guard = far.lock().value();
  const Result<> truncated = beside_a_refusal([&] { return truncate(guard); }, 350ms);
  ASSERT_THAT(rows_unlocked(Column(rival.find("far").value())), testing::IsEmpty());
  EXPECT_TRUE(truncated.is(Errc::unavailable));
}

TEST_F(FullServer, FullServerCountsKillEveryLife) {
  const Guard in_the_way = rival_locks(far).value();
  nearly_fill(0);
  ASSERT_TRUE(far.lock(50ms).is(Errc::timeout));
  world.run_for(2s);
  EXPECT_TRUE(keeps_its_life());
}

TEST_F(FullServer, FullServerGrowNeverEnds) {
  Column(farther).append(bytes("row")).value();
  table.domains(std::array<std::string, 2>{"next", "in-the-way"}, kPage).value();
  nearly_fill(1);
  EXPECT_TRUE(farther.grow(1 << 20).is(Errc::no_space));
  EXPECT_EQ(rival.find("farther")->size(), kPage);
}

TEST_F(FullServer, FullDiskBlocksTransactionTruncate) {
  Column(far).append(bytes("row")).value();
  nearly_fill(1);
  Guard guard = far.lock().value();
  EXPECT_TRUE(Transaction().truncate(guard, bounds(guard)->tail).commit());
  EXPECT_THAT(rows_unlocked(Column(rival.find("far").value())), testing::IsEmpty());
}

TEST_F(FullServer, FullDiskBlocksATransactionThatTruncatesSeveralColumns) {
  append_all(std::array{Column(far), Column(farther)}, bytes("row")).value();
  nearly_fill(1);
  std::vector<Guard> guards = lock_all(std::array{far, farther}).value();
  Transaction both;
  for (Guard& guard : guards) both.truncate(guard, bounds(guard)->tail);
  EXPECT_TRUE(both.commit());
  for (const char* name : {"far", "farther"})
    EXPECT_THAT(rows_unlocked(Column(rival.find(name).value())), testing::IsEmpty());
}

TEST_F(FullServer, RefusedWriteEndsServedLife) {
  nearly_fill(0);
  ASSERT_TRUE(near.lock()->write(0, bytes("a new page")).is(Errc::no_space));
  world.run_for(1s);
  EXPECT_TRUE(keeps_its_life());
}

TEST_F(FullServer, RefusesRowsAndTransactionsWholeAndTakesWhatNeedsNoNewPage) {
  const Column column(far);
  column.append(bytes("old")).value();
  Guard cursor = farther.lock().value();
  cursor.write(0, bytes("old")).value();
  nearly_fill(1);
  const std::vector large(1 << 20, std::byte{1});
  const Receipt refused = column.append(large);
  EXPECT_TRUE(refused.is(Errc::no_space) && refused.outcome == Outcome::not_committed);
  EXPECT_TRUE(cursor.write_all(std::array{Write{0, bytes("all")}}).is(Errc::no_space));
  EXPECT_TRUE(column.append(bytes("new")));
  EXPECT_TRUE(cursor.write(0, bytes("new")));
  EXPECT_THAT(rows_unlocked(column), testing::ElementsAre("old", "new"));
  server(1).disk().set_capacity(1 << 30);
  world.run_for(10ms);
  EXPECT_TRUE(column.append(large));
  EXPECT_TRUE(keeps_its_life());
}

TEST_F(FullServer, LargeWriteOnFullServerEndsLife) {
  world.run_for(5s);
  detail::server::MemoryDisk& disk = server(1).disk();
  disk.set_capacity(disk.stored_bytes() + (14 << 20));
  world.run_for(5s);
  EXPECT_TRUE(Column(far).append(std::vector(20 << 20, std::byte{1})).is(Errc::no_space));
  EXPECT_TRUE(Column(far).append(std::vector(6 << 20, std::byte{1})));
  world.run_for(1s);
  EXPECT_TRUE(keeps_its_life());
}

// The disk has room for one row, and the columns are on one stripe.
class RoomForOneRow : public FullServer {
 protected:
  RoomForOneRow() {
    world.run_for(5s);
    detail::server::MemoryDisk& disk = server(1).disk();
    disk.set_capacity(disk.stored_bytes() + (14 << 20));
    world.run_for(5s);
  }

  const std::array<Column, 2> columns{Column(far),
                                      Column(table.domains(Texts{"next", "large"}, 40 << 20)->back())};
  const Column other{table.domains(Texts{"between", "other"}, 20 << 20)->back()};
  const std::vector<std::byte> row = std::vector(8 << 20, std::byte{1});
};

TEST_F(RoomForOneRow, RefusedAppendAllFillsDisk) {
  append_all(columns, bytes("kept")).value();
  ASSERT_TRUE(append_all(columns, row).is(Errc::no_space));
  world.run_for(5s);
  EXPECT_TRUE(other.append(row));
  for (const Column& column : columns) EXPECT_THAT(rows_unlocked(column), testing::ElementsAre("kept"));
}

TEST_F(RoomForOneRow, ARefusedTransactionGivesItsPagesBack) {
  Guard guard = columns[1].domain().lock().value();
  ASSERT_TRUE(Transaction().append(guard, row).append(guard, row).commit().is(Errc::no_space));
  world.run_for(5s);
  EXPECT_TRUE(other.append(row));
}

TEST_F(RoomForOneRow, RefusedTransactionSpoilsDraft) {
  Guard guard = columns[1].domain().lock().value();
  Draft draft(guard, bytes("drafted"));
  ASSERT_TRUE(Transaction().append(guard, row).append(guard, row).commit().is(Errc::no_space));
  EXPECT_TRUE(draft.commit().is(Errc::invalid_argument));
  EXPECT_TRUE(columns[1].read());
}

// A known issue.
TEST_F(FullServer, ADiskThatFillsAtOnceEndsAWritersLife) {
  Guard guard = near.lock().value();
  world.run_for(5250ms);  // Between two allowances.
  fill_at_once(0);
  ASSERT_TRUE(guard.write(0, bytes("a new page")).is(Errc::no_space));
  world.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(keeps_its_life()), "keeps_its_life()");
}

}  // namespace
}  // namespace fablock::test
