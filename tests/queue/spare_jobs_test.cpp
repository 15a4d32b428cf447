// The queue uses its jobs again. The test's own thread ticks the path, so the counts are exact.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>

#include "allocations.hpp"
#include "fablock/fablock.hpp"
#include "queue/free_path.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using detail::SpareJobs;

constexpr std::uint64_t kColumns = 16;

struct FreePeer {
  FreePeer() {
    for (std::uint64_t name = 0; name < kColumns; ++name)
      columns.emplace_back(table.domain(std::to_string(name), 4096).value());
  }

  Submission submit(std::uint64_t tag, const Receipts* to) const {
    const std::array<std::byte, 64> row{};
    return columns[tag % kColumns].submit(row, {.receipts = to, .tag = tag}).value();
  }
  bool belongs_to(const Receipt& receipt, std::uint64_t tag) const {
    return receipt &&
           receipt.token.domain == detail::Access::open(columns[tag % kColumns].domain())->entry().index;
  }
  // Submits so many rows, and gives the number of right receipts that the tick has brought.
  std::size_t tick(std::size_t rows) {
    for (std::size_t row = 0; row < rows; ++row) submit(next_tag++, &receipts);
    path.tick();
    taken.clear();
    receipts.take(taken).value();
    return std::ranges::count_if(taken, [&](const auto& each) { return belongs_to(each.receipt, each.tag); });
  }
  void drain() {
    while (path.tick()) continue;
  }

  TemporaryRegion region{{.peers = 4, .domains = 64, .size = 1 << 26, .dead_after = std::chrono::minutes(1)}};
  Table table = Table::open(region.path()).value();
  bench::FreePath& path = bench::FreePath::of(table);
  Receipts receipts{table};
  std::vector<Column> columns;
  std::vector<TaggedReceipt> taken;
  std::uint64_t next_tag = 0;
};

TEST(SpareJobs, LetASteadyStreamOfRowsAllocateNothing) {
  for (const std::size_t rows : {1, 16, 1000}) {
    FreePeer peer;
    for (int tick = 0; tick < 20; ++tick) peer.tick(rows);
    const Allocations before = allocations();
    std::size_t committed = 0;
    for (int tick = 0; tick < 20; ++tick) committed += peer.tick(rows);
    EXPECT_EQ(allocations().made, before.made) << rows;
    EXPECT_GT(before.made, 0);
    EXPECT_EQ(committed, 20 * rows);
    peer.drain();
  }
}

TEST(SpareJobs, AreGivenBackAsABacklogDrains) {
  constexpr std::int64_t kRows = 20'000;
  FreePeer peer;
  peer.tick(kColumns);
  peer.drain();
  const std::int64_t before = allocations().kept();
  for (std::int64_t row = 0; row < kRows; ++row) peer.submit(row, nullptr);
  EXPECT_GT(allocations().kept() - before, kRows);
  peer.drain();
  // Each is a job and a list node.
  EXPECT_LE(allocations().kept() - before, std::int64_t{2 * (SpareJobs::kWhenIdle + SpareJobs::kBatch)});
}

TEST(SpareJobs, LeaveAKeptSubmissionItsReceipt) {
  FreePeer peer;
  const Submission kept = peer.submit(1, nullptr);
  for (int row = 0; row < 100; ++row) {
    peer.drain();
    peer.submit(2, nullptr);
  }
  peer.drain();
  EXPECT_TRUE(peer.belongs_to(kept.wait().value(), 1));
}

TEST(SpareJobs, DoNotKeepAClosedTablesSubmitter) {
  std::weak_ptr<detail::Submitter> submitter;
  {
    FreePeer peer;
    submitter = detail::Submitter::of(detail::Access::peer(peer.table)).weak_from_this();
    for (int tick = 0; tick < 5; ++tick) peer.tick(100);
    peer.drain();
  }
  EXPECT_TRUE(submitter.expired());
}

TEST(SpareJobs, AreSharedByThreadsThatKeepSomeSubmissions) {
  constexpr std::uint64_t kThreads = 4, kRowsEach = 2000;
  FreePeer peer;
  std::vector<std::jthread> threads;
  for (std::uint64_t first = 0; first < kThreads * kRowsEach; first += kRowsEach) {
    threads.emplace_back([&, first] {
      for (std::uint64_t tag = first; tag < first + kRowsEach; ++tag) {
        const Submission submission = peer.submit(tag, &peer.receipts);
        EXPECT_TRUE(tag % 67 != 0 || peer.belongs_to(submission.wait().value(), tag));
      }
    });
  }
  std::vector<int> right(kThreads * kRowsEach);
  for (std::size_t heard = 0; heard < right.size(); heard += peer.taken.size()) {
    if (peer.tick(0) == 0) std::this_thread::yield();
    for (const auto& [tag, receipt] : peer.taken) right.at(tag) += peer.belongs_to(receipt, tag) ? 1 : 0;
  }
  EXPECT_EQ(right, std::vector<int>(right.size(), 1));
}

TEST(DroppedReceipts, LastUntilTheirLastRowHasEnded) {
  FreePeer peer;
  std::optional<Receipts> receipts(peer.table);
  const int descriptor = receipts->descriptor().value();
  const Submission kept = peer.submit(1, &*receipts);
  peer.path.tick();
  peer.submit(2, &*receipts);
  const std::weak_ptr<detail::ReceiptQueue> queue =
      detail::Submitter::of(detail::Access::peer(peer.table)).own_receipts(*receipts);
  receipts.reset();
  peer.path.tick();
  EXPECT_NE(fcntl(descriptor, F_GETFD), -1);
  peer.drain();
  EXPECT_TRUE(queue.expired());
  EXPECT_TRUE(kept.done());
}

}  // namespace
}  // namespace fablock::test
