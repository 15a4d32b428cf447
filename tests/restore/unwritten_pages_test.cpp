// The power fails during a write-back, so a domain's lines and its extent are of different ages.
#include <gtest/gtest-spi.h>

#include "tests/dataset/ids.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using detail::kLineBytes;
using testing::IsEmpty;

struct UnwrittenPages : testing::Test, Rig {
  Dataset events() const { return samples(open(), 64 << 10); }
  std::vector<Column> columns(const Texts& names) const {
    const std::vector<Domain> domains = open().domains(names, kPage).value();
    return {domains.begin(), domains.end()};
  }
  Copy copy_extent(const std::string& name) const {
    return copy(entry(name).extent.address, entry(name).extent.size);
  }
};

TEST_F(UnwrittenPages, RestoreErasesSyncedRowsOfDataset) {
  // Each round has a restore's gap behind it, and loses from one packing to many laps of the log.
  sim::SampleId synced = 0;
  for (const auto& [more_synced, unsynced] : {std::pair{10, 40}, {3, 300}, {70, 40}, {45, 300}}) {
    append_singly(events(), synced, synced + more_synced);
    synced += more_synced;
    const Copy extent = copy_extent("events");
    append_singly(events(), 1000, 1000 + unsynced);
    put_back(extent);
    EXPECT_TRUE(names(restore(), "events"));
    EXPECT_THAT(faults(), IsEmpty());
    ASSERT_EQ(ids_in(events()), ids_from(0, synced));
  }
}

TEST_F(UnwrittenPages, PackedRowsThatHaveLostTheirNumbersAreSaved) {
  append_singly(events(), 0, 10);
  const Copy extent = copy_extent("events");
  append_singly(events(), 10, 50);
  put_back(extent);
  zero(extent.first);  // The first manifest.
  EXPECT_TRUE(says(restore(), "took out 10 rows that its log still had"));
  EXPECT_EQ(saved.size(), 10U);
}

TEST_F(UnwrittenPages, RestoredDatasetDeniesRowThatItHas) {
  append_singly(events(), 0, 1);
  const Copy table = copy(0, layout.data(0).address);
  const Token token = append_samples(events(), 1, 1).token;
  events().drop_before(1).value();
  put_back(table);
  for (int restores = 0; restores < 2; ++restores) {
    std::ignore = restore();
    EXPECT_EQ(ids_in(events()), Ids{1});
    const Result<Outcome> outcome = settle(open(), token);
    EXPECT_TRUE(outcome.is(Errc::truncated) || *outcome == Outcome::committed);
  }
}

TEST_F(UnwrittenPages, PowerLossHalvesRowForTwoColumns) {
  const auto order = [&](std::string_view row) {
    append_all(columns({"ledger", "orders", "audit"}), bytes(row)).value();
  };
  order("synced");
  const Copy extent = copy_extent("ledger");
  order("late");
  put_back(extent);
  const detail::Restored restored = restore();
  EXPECT_TRUE(names(restored, "audit"));
  EXPECT_TRUE(names(restored, "orders"));
  EXPECT_EQ(rows("orders"), rows("audit"));
  EXPECT_EQ(rows("orders").at(0), "synced");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rows("orders"), Texts{"synced"}), "late");
}

TEST_F(UnwrittenPages, RowsWithADroppedPartAreNamedOnlyBesideALoss) {
  const Texts all{"audit", "orders", "queue", "ledger"};
  append_all(columns(all), bytes("synced")).value();
  append_all(columns({"left", "right"}), bytes("whole")).value();
  truncate_all(std::array{column("queue")}).value();
  EXPECT_THAT(restore().losses, IsEmpty());

  const Copy extent = copy_extent("ledger");
  append_all(columns(all), bytes("late")).value();
  truncate_all(std::array{column("queue")}).value();
  put_back(extent);
  const detail::Restored restored = restore();
  for (const std::string name : {"audit", "orders", "ledger"}) EXPECT_TRUE(names(restored, name)) << name;
  for (const std::string name : {"queue", "left", "right"}) EXPECT_FALSE(names(restored, name)) << name;
  EXPECT_EQ(rows("orders"), (Texts{"synced", "late"}));
}

TEST_F(UnwrittenPages, BusyRegionRestoreNamesFalseLoss) {
  // Each rehearsal asks for the note, and then finds another row unreadable, as it may under a writer.
  struct Writer final : detail::RestoreNotes {
    std::function<void()> work;
    detail::Recalled recall(std::uint64_t /*table_id*/) override {
      return work(), detail::Recalled{{}, true};
    }
    void keep(std::uint64_t /*table_id*/, const detail::Floors& /*kept*/) override {}
  } writer;
  append_all(columns({"queue", "ledger"}), bytes("order")).value();
  truncate_all(std::array{column("queue")}).value();
  for (int row = 0; row < 40; ++row) append_all(columns({"busy"}), bytes("row")).value();
  const Copy sound = copy_extent("busy");
  const auto foresee = [&] {
    return rehearse_restore_in_service(detail::system_platform(), *detail::open_pool(path(), {}), writer, {});
  };
  std::uint64_t row = 0;
  writer.work = [&] {
    put_back(sound);
    zero(sound.first + ++row * kLineBytes);
  };
  EXPECT_THAT(foresee().losses, IsEmpty());
  EXPECT_GT(row, 1U);

  writer.work = [] {};
  const detail::Restored lasting = foresee();
  EXPECT_TRUE(names(lasting, "busy"));
  EXPECT_TRUE(names(lasting, "ledger"));
}

// The log's pages are on the disk, and the blocks' have been lost.
TEST_F(UnwrittenPages, BlocksThatAreLostBehindTheLogAreNamed) {
  append_singly(events(), 0, 10);
  const detail::Extent extent = entry("events").extent;
  const Copy blocks = copy(extent.address + extent.size / 16, extent.size - extent.size / 16);
  append_singly(events(), 1000, 1100);
  put_back(blocks);
  EXPECT_TRUE(names(restore(), "events"));
  EXPECT_THAT(faults(), IsEmpty());
}

TEST_F(UnwrittenPages, RestoreEmptiesPartnerOfTruncatedColumn) {
  const Texts orders{"one", "two", "three"};
  for (const std::string& order : orders) append_all(columns({"queue", "ledger"}), bytes(order)).value();
  const Copy table = copy(0, layout.data(0).address);
  const Copy first_row = copy(entry("queue").extent.address, detail::kLineBytes);
  truncate_all(std::array{column("queue")}).value();
  put_back(table);
  put_back(first_row);
  EXPECT_TRUE(names(restore(), "ledger"));
  EXPECT_EQ(rows("ledger"), orders);
}

TEST_F(UnwrittenPages, AnErasureThatOvertookItsHeadTakesNoRowFromOtherColumns) {
  append_all(columns({"queue", "orders"}), bytes("order")).value();
  const Copy table = copy(0, layout.data(0).address);
  truncate_all(std::array{column("queue")}).value();
  put_back(table);
  EXPECT_TRUE(names(restore(), "orders"));
  EXPECT_EQ(rows("orders"), Texts{"order"});
}

}  // namespace
}  // namespace fablock::test
