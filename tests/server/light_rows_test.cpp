// Light rows from real threads, through a real server and its steward.
#include "submit/submitter.hpp"
#include "tests/server/served.hpp"
#include "tests/support/bytes.hpp"

namespace fablock::test {
namespace {

class RealLightRows : public testing::Test {
 protected:
  static constexpr std::uint32_t kColumns = 4, kThreads = 4, kRows = 1500;

  RealLightRows() {
    detail::Submitter::of(detail::Access::peer(table)).offices.use_for_every_row();
    for (std::uint32_t number = 0; number < kColumns; ++number) std::ignore = column(number);
  }

  // Each call makes a new handle, so handles go while their rows are on the way.
  Column column(std::uint32_t number) const {
    return Column(table.domain(std::to_string(number), 1 << 20).value()).independent();
  }

  void send_rows(std::uint32_t thread) const {
    const Receipts receipts(table);
    std::vector<TaggedReceipt> taken;
    std::vector<Column> columns;
    for (std::uint32_t number = 0; number < kColumns; ++number) columns.push_back(column(number));
    for (std::uint32_t row = 0; row < kRows; ++row) {
      if (row % 211 == 0) columns[row % kColumns] = column(row % kColumns);
      const std::array contents{thread, row};
      const Submission submission =
          columns[row % kColumns].submit(std::as_bytes(std::span(contents)), {.receipts = &receipts}).value();
      if (row % 97 == thread) submission.wait()->value();
      if (row % 499 == thread) std::ignore = columns[row % kColumns].domain().lock().value();
      while (row % 20 == 0 && !submission.done()) receipts.take(taken, std::chrono::milliseconds(1)).value();
    }
    while (taken.size() < kRows) receipts.take(taken, Deadline::never()).value();
    for (const TaggedReceipt& each : taken) EXPECT_TRUE(each.receipt);
  }

  const TemporaryRegion region{
      {.peers = 4, .domains = 8, .size = 256 << 20, .dead_after = std::chrono::minutes(1)}};
  ServerProcess server{{region.path(), "--memory"}};
  const Table table = Table::open(server.url()).value();
};

TEST_F(RealLightRows, LandOnceAndInEachThreadsOrder) {
  {
    std::vector<std::jthread> threads;
    for (std::uint32_t thread = 0; thread < kThreads; ++thread)
      threads.emplace_back([this, thread] { send_rows(thread); });
  }
  for (std::uint32_t number = 0; number < kColumns; ++number) {
    std::vector<std::uint32_t> next(kThreads, number);
    const Rows rows = column(number).read().value();
    ASSERT_EQ(rows.rows.size(), kThreads * kRows / kColumns);
    for (std::size_t row = 0; row < rows.rows.size(); ++row) {
      const auto [thread, sent] = detail::load_plain<std::array<std::uint32_t, 2>>(rows[row]);
      ASSERT_EQ(sent, std::exchange(next.at(thread), sent + kColumns));
    }
  }
}

TEST_F(RealLightRows, AreLeftToTheParentOfAFork) {
  std::optional<Column> shared = column(0);
  std::optional<Submission> light;
  std::size_t rows = 0;
  for (; !light || detail::Submitter::job_of(*light) != nullptr; ++rows) {
    server.child().resume();
    flush(table).value();
    server.child().pause();
    light = shared->submit(bytes("row")).value();
  }
  Child child([&] {
    const bool is_refused = !light->done() && light->wait().is(Errc::forked) &&
                            shared->submit(bytes("the child's")).is(Errc::forked);
    light.reset();
    shared.reset();
    return is_refused ? 0 : 1;
  });
  EXPECT_EQ(child.wait(), 0);
  server.child().resume();
  EXPECT_TRUE(light->wait().value());
  EXPECT_EQ(shared->read()->rows.size(), rows);
}

}  // namespace
}  // namespace fablock::test
