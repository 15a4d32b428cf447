// The power goes during or after a transaction, and the disk keeps any mixture of the unsynced pages.
#include "fablock/raw.hpp"
#include "tests/restore/unsynced_disk.hpp"

namespace fablock::test {
namespace {

// With so many seats, no two domains' records share a page.
struct PowerLossInATransaction : testing::Test, Rig {
  PowerLossInATransaction()
      : Rig({.peers = 64, .domains = 4, .size = 512 << 10, .dead_after = 10min, .profile = Profile::free}) {
    column("inbox").append(bytes("order")).value();
    column("done").append(bytes("earlier")).value();
    Guard count = open().domain("count", 2 * kPage)->lock().value();
    for (const std::uint64_t offset : kOffsets) count.write(offset, bytes("0")).value();
  }

  // It moves the row, and notes that on two pages of plain bytes.
  static Receipt move_order(const Table& table) {
    std::vector<Guard> guards;
    for (const std::string& name : kNames) guards.push_back(table.domain(name)->lock().value());
    Transaction transaction;
    transaction.truncate(guards[0], Column(table.domain("inbox").value()).bounds()->tail);
    transaction.append(guards[1], bytes("order"));
    for (const std::uint64_t offset : kOffsets) transaction.write(guards[2], offset, bytes("1"));
    return transaction.commit();
  }

  // Restores the region, and says whether it has the transaction.
  bool is_whole_and_moved() {
    std::ignore = restore();
    Guard count = open().domain("count")->lock().value();
    std::string counts;
    for (const std::uint64_t offset : kOffsets) {
      counts += ' ';
      count.read(offset, std::as_writable_bytes(std::span(counts).last(1))).value();
    }
    const auto found = [&](const std::string& name) {
      return texts_of(ColumnReader::open(path(), name).value(), {.skip_damage = true});
    };
    const bool moved = counts != "00";
    EXPECT_EQ(counts, moved ? "11" : "00");
    EXPECT_EQ(found("inbox"), moved ? Texts{} : Texts{"order"});
    EXPECT_EQ(found("done"), moved ? (Texts{"earlier", "order"}) : Texts{"earlier"});
    return moved;
  }

  static constexpr std::array<std::uint64_t, 2> kOffsets{0, kPage};
  static inline const Texts kNames{"inbox", "done", "count"};
};

TEST_F(PowerLossInATransaction, LeavesAllOfItOrNone) {
  UnsyncedDisk disk(*this);
  move_order(disk.open()).value();
  disk.note_pages();
  std::set<bool> outcomes;
  disk.lose_power(200, [&] { outcomes.insert(is_whole_and_moved()); });
  EXPECT_EQ(outcomes.size(), 2U);
}

// The parameters are the sync at which the writer stops, and the domain whose next owner comes first.
struct PowerLossAfterAnUnfinishedTransaction : PowerLossInATransaction,
                                               testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(PowerLossAfterAnUnfinishedTransaction, LeavesAllOfItOrNone) {
  const auto [stop, first] = GetParam();
  UnsyncedDisk disk(*this);
  int left = stop;
  disk.before_sync = [&] {
    if (--left == 0) detail::fail(Errc::system, "the writer stops here");
  };
  std::ignore = move_order(disk.open());
  ASSERT_LE(left, 0);
  for (std::size_t next = 0; next < kNames.size(); ++next) {
    Guard guard = disk.open().domain(kNames[(first + next) % kNames.size()])->lock().value();
    guard.read(0, {}).value();
    disk.note_pages();
  }
  disk.lose_power(60, [&] { is_whole_and_moved(); });
}

// The 13th sync is the commit's, and the 20th is the last.
INSTANTIATE_TEST_SUITE_P(, PowerLossAfterAnUnfinishedTransaction,
                         testing::Combine(testing::Range(12, 21), testing::Range(0, 3)));

}  // namespace
}  // namespace fablock::test
