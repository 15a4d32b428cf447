// A steward's verdict refuses the rows of a full column, so that their senders need not queue for its lock.
#include "fablock/source.hpp"
#include "tests/steward/eager_sender.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;

class FullColumn : public testing::Test {
 protected:
  static constexpr std::uint32_t kSenders = 24;

  FullColumn() {
    scene.column("small", 4 * kPage);
    scene.start_steward();
    scene.world.on_mark([this](sim::Process&, std::string_view branch, std::uint64_t) {
      if (branch == "submit.granted") ++visits;
    });
  }

  static Column column_of(sim::Process& process) {
    return Column(join_as_sender(process).table.find("small").value());
  }

  const std::string line_ = pattern(48);  // A row whose frame takes 64 bytes.
  int visits = 0;
  StewardScene scene{{.servers = {{.round_trip = 2ms, .sync_time = 4ms}}},
                     {.peers = kSenders + 1, .domains = 4, .size = 1 << 30, .dead_after = 20s}};
};

TEST_F(FullColumn, SendersQueueForItsLock) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  Duration longest{};
  std::uint64_t committed = 0, refused = 0;
  bool sending = true;
  const auto send = [&](sim::Process& process) {
    const Column column = column_of(process);
    for (std::deque<std::pair<Time, Submission>> sent; sending || !sent.empty(); process.sleep_for(5ms)) {
      if (sending) sent.emplace_back(scene.world.now(), column.submit(bytes(line_)).value());
      longest = std::max(longest, scene.world.now() - sent.front().first);
      for (; !sent.empty() && sent.front().second.done(); sent.pop_front()) {
        const Receipt receipt = sent.front().second.wait().value();
        EXPECT_TRUE(receipt || receipt.is(Errc::column_full));
        ++(receipt ? committed : refused);
      }
    }
  };
  std::vector<sim::Task<void>> senders;
  while (senders.size() < kSenders) {
    sim::Process& process = scene.world.start_process();
    senders.push_back(process.async([&] { send(process); }));
    scene.world.run_for(20ms);
  }
  scene.world.run_for(1s);
  longest = {};
  scene.world.run_for(1s);
  EXPECT_GT(refused, committed);
  EXPECT_LT(longest, 100ms);

  const Time asked = scene.world.now();
  Guard guard = scene.owner.table.find("small")->lock().value();
  EXPECT_LT(scene.world.now() - asked, 100ms);
  truncate(guard, scene.owner.column("small").bounds()->tail).value();
  guard.unlock().value();
  scene.world.run_for(500ms);
  sending = false;
  for (sim::Task<void>& sender : senders) sender.get(60s);
  EXPECT_EQ(committed, 2 * (4 * kPage / detail::kLineBytes));
}

TEST_F(FullColumn, RefusesOnlyTheCallsThatDoNotFit) {
  const Column column = column_of(scene.world.start_process());
  column.append(bytes(pattern(2 * kPage))).value();
  visits = 0;
  const Texts rows{pattern(kPage, 1), pattern(kPage, 2), "a", pattern(kPage, 3), "b", pattern(kPage, 4), "c"};
  std::vector<Submission> sent;
  for (const std::string& row : rows) sent.push_back(column.submit(bytes(row)).value());
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const Receipt receipt = sent[row].wait().value();
    EXPECT_EQ(receipt.is(Errc::column_full), row % 2 == 1) << row;
    EXPECT_EQ(receipt.outcome, row % 2 == 1 ? Outcome::not_committed : Outcome::committed) << row;
  }
  EXPECT_EQ(scene.rows("small"), (Texts{pattern(2 * kPage), rows[0], "a", "b", "c"}));
  EXPECT_TRUE(column.append(bytes(pattern(kPage))).is(Errc::column_full));
  EXPECT_EQ(visits, 0);
  EXPECT_TRUE(column.append(bytes(pattern(4 * kPage))).is(Errc::invalid_argument));
}

TEST_F(FullColumn, RefusesABacklogInAFewRoundTrips) {
  const Column column = column_of(scene.world.start_process());
  column.append(bytes(pattern(4 * kPage - 200))).value();
  visits = 0;
  const Time began = scene.world.now();
  std::vector<Submission> sent;
  // One of its rows would fit.
  const std::vector<Bytes> batch(4, bytes(line_));
  while (sent.size() < 1000) sent.push_back(column.submit(batch).value());
  for (const Submission& submission : sent) ASSERT_TRUE(submission.wait()->is(Errc::column_full));
  EXPECT_LT(scene.world.now() - began, 100ms);
  EXPECT_EQ(visits, 0);
}

TEST_F(FullColumn, LeavesNoHoleInASource) {
  const Column column = column_of(scene.world.start_process());
  const Column::Source source = column.source("feed").value();
  source.append(bytes(pattern(2 * kPage)), 1).value();
  const Submission fits = source.submit(bytes("fits"), 2).value();
  const Submission too_much = source.submit(bytes(pattern(2 * kPage)), 3).value();
  const Submission behind = source.submit(bytes("behind"), 4).value();
  EXPECT_TRUE(fits.wait().value());
  EXPECT_TRUE(too_much.wait()->is(Errc::column_full));
  EXPECT_TRUE(behind.wait()->is(Errc::source_closed));
  EXPECT_EQ(column.source("feed")->offset(), 2U);
}

}  // namespace
}  // namespace fablock::test
