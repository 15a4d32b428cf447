// Rows for the same several columns that wait together share their locks and their commit.
#include <set>

#include "fablock/submit.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

const Texts kNames{"a", "b", "c"};

std::string part_of(std::size_t row, std::size_t column) { return pattern(row * 7 % 90 + 40 * column, row); }

// They are all queued before the task can have the first column.
std::vector<Submission> submit_rows(const Peer& peer, const Peer& obstacle, std::size_t count) {
  const std::vector<Column> columns = peer.columns(kNames);
  auto hold = obstacle.process.async([&] {
    const Guard guard = obstacle.column("a").domain().lock().value();
    obstacle.process.sleep_for(300us);
  });
  peer.process.sleep_for(100us);
  std::vector<Submission> submissions;
  for (std::size_t row = 0; row < count; ++row) {
    const Texts parts{part_of(row, 0), part_of(row, 1), part_of(row, 2)};
    submissions.push_back(
        submit_all(columns, std::array{bytes(parts[0]), bytes(parts[1]), bytes(parts[2])}).value());
  }
  hold.get();
  return submissions;
}

// Gives their number, which is the same in each column.
std::size_t expect_first_rows(const Peer& peer) {
  const std::size_t count = rows_locked(peer.column("a")).size();
  for (std::size_t column = 0; column < kNames.size(); ++column) {
    Texts wanted;
    for (std::size_t row = 0; row < count; ++row) wanted.push_back(part_of(row, column));
    EXPECT_EQ(rows_unlocked(peer.column(kNames[column])), wanted);
  }
  return count;
}

TEST(JointBatch, ShareOneHoldAndEachHasItsOwnPositionAndToken) {
  Scene scene;
  const Peer &ann = scene.join(), &bob = scene.join();
  const std::vector<Submission> submissions = submit_rows(ann, bob, 12);
  flush(ann.table).value();
  ASSERT_EQ(expect_first_rows(bob), 12U);
  const Rows rows = bob.column("a").read().value();
  std::set<std::string> tokens;
  for (std::size_t row = 0; row < submissions.size(); ++row) {
    const Receipt receipt = submissions[row].wait().value();
    EXPECT_EQ(receipt.position, rows.rows[row].position);
    EXPECT_EQ(receipt.epoch, rows.rows[0].epoch);
    EXPECT_EQ(settle(bob.table, receipt.token).value(), Outcome::committed);
    tokens.insert(receipt.token.to_string());
  }
  EXPECT_EQ(tokens.size(), submissions.size());
}

TEST(JointBatch, ThoseThatFitAreCommittedAndTheRestAreRefused) {
  Scene scene;
  const Peer &ann = scene.join(), &bob = scene.join();
  std::size_t committed = 0;
  for (const Submission& submission : submit_rows(ann, bob, 40)) {
    const Receipt receipt = submission.wait().value();
    EXPECT_TRUE(receipt || receipt.is(Errc::column_full));
    committed += receipt ? 1 : 0;
  }
  EXPECT_GE(committed, 12U);
  for (const std::string& name : kNames) EXPECT_EQ(rows_unlocked(bob.column(name)).size(), committed);
}

TEST(JointBatch, ColumnsWithLimitsTakeABacklogOfManyLaps) {
  Scene scene(1, {.peers = 4, .domains = 4, .size = 8 << 20});
  const Peer &ann = scene.join(), &bob = scene.join();
  Column::open_all(ann.table, kNames, kPage, {.bytes = kPage}).value();
  for (const Submission& submission : submit_rows(ann, bob, 100)) EXPECT_TRUE(submission.wait().value());
  EXPECT_EQ(rows_unlocked(bob.column("c")).back(), part_of(99, 2));
}

TEST(JointBatch, ACrashOrARevocationAtAnyStepSplitsNoRowAndDoublesNone) {
  for (const bool dies : {true, false}) {
    at_every_step([&](std::uint64_t step) {
      Scene scene(step);
      Peer &ann = scene.join(), &bob = scene.join();
      bool struck = false;
      scene.world.on_mark([&](sim::Process& process, std::string_view branch, std::uint64_t) {
        if (branch != "submit.joint_batch" || std::exchange(struck, true)) return;
        process.at_step(step,
                        [&] { dies ? (ann.process.kill(), ann.process.revoke()) : ann.process.revoke(); });
      });
      const std::vector<Submission> submissions = submit_rows(ann, bob, 4);
      scene.world.run_for(20ms);
      const std::size_t count = expect_first_rows(bob);
      EXPECT_TRUE(struck);
      EXPECT_TRUE(count == 4 || (dies && count == 0)) << count;
      return step < 150;
    });
  }
}

}  // namespace
}  // namespace fablock::test
