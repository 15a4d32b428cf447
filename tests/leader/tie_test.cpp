// Columns that are tied to a guard, in the simulator.
#include "column/tied_call.hpp"
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Ties : public testing::Test {
 protected:
  Guard block(std::string_view name) { return bob.column(name).domain().lock().value(); }
  Texts rows_in_the_end(std::string_view name) {
    scene.world.run_for(100ms);
    return rows_locked(bob.column(name));
  }

  Scene scene{1, table_of_four()};
  Peer& ann = scene.join();
  Peer& bob = scene.join();
  Guard leading = ann.table.domain("leader", kPage)->lock().value();
  std::array<Column, 2> both{ann.column("x").under(leading), ann.column("y")};
  const Column& tied = both[0];
  std::array<Bytes, 2> pair{bytes("left"), bytes("right")};
};

TEST_F(Ties, EveryKindOfCallLandsWhileTheGuardIsHeldWhereverItHasMoved) {
  Guard moved = std::move(leading);
  tied.append(bytes("dropped")).value();
  truncate_all(both).value();
  tied.append(bytes("a")).value();
  tied.submit(bytes("b"))->wait()->value();
  append_all(both, pair).value();
  submit_all(both, pair)->wait()->value();
  moved.unlock().value();
  EXPECT_THAT(rows_in_the_end("x"), ElementsAre("a", "b", "left", "left"));
}

TEST_F(Ties, EveryKindOfCallIsRefusedAfterTheUnlockThoughThePeerHasTheLockAgain) {
  leading.unlock().value();
  EXPECT_TRUE(ann.column("x").under(leading).append(bytes("a")).is(Errc::not_held));
  leading = ann.table.domain("leader")->lock().value();
  EXPECT_TRUE(tied.append(bytes("a")).is(Errc::not_held));
  EXPECT_TRUE(tied.submit(bytes("a")).is(Errc::not_held));
  EXPECT_TRUE(append_all(both, pair).is(Errc::not_held));
  EXPECT_TRUE(submit_all(both, pair).is(Errc::not_held));
  EXPECT_TRUE(truncate_all(both).is(Errc::not_held));
  EXPECT_THAT(rows_in_the_end("x"), IsEmpty());
}

TEST_F(Ties, SecondTieDropsTheFirst) {
  const Guard shard = ann.table.domain("shard", kPage)->lock().value();
  tied.under(leading).append(bytes("in time")).value();
  const Column twice = tied.under(shard);
  leading.unlock().value();
  EXPECT_TRUE(twice.append(bytes("a")).is(Errc::invalid_argument));
  EXPECT_TRUE(twice.submit(bytes("a")).is(Errc::invalid_argument));
  EXPECT_TRUE(twice.under(shard).append(bytes("a")).is(Errc::invalid_argument));
  EXPECT_THAT(rows_in_the_end("x"), ElementsAre("in time"));
}

TEST_F(Ties, AThreadThatHoldsNothingLandsNothingInALaterLife) {
  ann.column("x").append(bytes("kept")).value();
  scene.revoke(ann);
  scene.world.run_for(100ms);
  auto other_thread = ann.process.async([&] {
    while (!both[1].independent().append(bytes("untied"))) continue;
    EXPECT_TRUE(tied.append(bytes("a")).is(Errc::revoked));
    EXPECT_TRUE(tied.submit(bytes("a"))->wait()->is(Errc::revoked));
    EXPECT_TRUE(append_all(both, pair).is(Errc::revoked));
    EXPECT_TRUE(submit_all(both, pair)->wait()->is(Errc::revoked));
    EXPECT_TRUE(truncate_all(both).is(Errc::revoked));
  });
  other_thread.get();
  EXPECT_THAT(rows_in_the_end("x"), ElementsAre("kept"));
}

TEST_F(Ties, TheUnlockCancelsSubmissionsThatWaitAndLeavesTheOthersInOrder) {
  Guard blocker = block("x");
  const Column plain = ann.column("x");
  const std::array cancelled{submit_all(both, pair).value(), tied.submit(bytes("a")).value()};
  plain.submit(bytes("b")).value();
  const Submission parked = submit_all(both, pair).value();
  both[1].submit(bytes("behind")).value();
  plain.submit(bytes("c")).value();
  scene.world.run_for(5ms);
  leading.unlock().value();
  for (const Submission& each : {cancelled[0], cancelled[1], parked}) {
    const Receipt receipt = each.wait(0s).value();
    EXPECT_TRUE(receipt.is(Errc::cancelled));
    EXPECT_EQ(receipt.outcome, Outcome::not_committed);
  }
  blocker.unlock().value();
  EXPECT_THAT(rows_in_the_end("x"), ElementsAre("b", "c"));
  EXPECT_THAT(rows_in_the_end("y"), ElementsAre("behind"));
}

TEST_F(Ties, TheUnlockCancelsOtherThreadsCalls) {
  Guard blocker = block("x");
  auto first = ann.process.async([&] { return tied.append(bytes("a")); });
  auto second = ann.process.async([&] { return tied.append(bytes("b")); });
  auto joint = ann.process.async([&] { return append_all(both, pair); });
  auto truncation = ann.process.async([&] { return truncate_all(both); });
  scene.world.run_for(1s);
  leading.unlock().value();
  for (const Receipt& receipt : {first.get(), second.get(), joint.get()}) {
    ASSERT_TRUE(receipt.is(Errc::cancelled));
    EXPECT_THAT(receipt.error->what(), HasSubstr("was unlocked"));
  }
  EXPECT_TRUE(truncation.get().is(Errc::cancelled));
  blocker.unlock().value();
  EXPECT_THAT(rows_in_the_end("x"), IsEmpty());
}

TEST_F(Ties, UnlockHangsBehindTiedAppendAll) {
  Guard blocker = block("x");
  tied.submit(bytes("a")).value();
  auto behind = ann.process.async([&] { return append_all(both, pair); });
  scene.world.run_for(100ms);
  auto unlock = ann.process.async([&] { return leading.unlock(); });
  scene.world.run_for(2s);
  EXPECT_TRUE(unlock.done());
  blocker.unlock().value();
  EXPECT_TRUE(behind.get().is(Errc::cancelled));
  EXPECT_THAT(rows_in_the_end("x"), IsEmpty());
}

// The unlock ends the wait of the row for both columns at once, and cancels the others once the last call has
// left.
TEST_F(Ties, UnlockLeavesHoleInTiedRows) {
  const Guard blocker = block("y");
  const std::array cancelled{submit_all(both, pair).value(), tied.submit(bytes("later")).value()};
  auto call = ann.process.async([&] {
    const detail::TiedCall slow({&tied, 1});
    ann.process.sleep_for(200ms);
  });
  scene.world.run_for(100ms);
  leading.unlock().value();
  for (const Submission& each : cancelled) EXPECT_TRUE(each.wait(0s)->is(Errc::cancelled));
  EXPECT_THAT(rows_in_the_end("x"), IsEmpty());
}

TEST_F(Ties, TiedJointRowOutlivesRevocation) {
  const Guard blocker = block("y");
  const Submission joint = submit_all(both, pair).value();
  scene.world.run_for(100ms);
  scene.revoke(ann);
  const Result<Receipt> receipt = joint.wait(1s);
  EXPECT_TRUE(receipt && receipt->is(Errc::revoked));
  EXPECT_TRUE(bob.column("x").append(bytes("successor's"), 1s));
}

TEST_F(Ties, TiedRowsBehindQueuedRowOutliveLife) {
  const std::vector<Column> plain = ann.columns({"x", "y", "p", "q", "r"});
  const std::array blockers{block("x"), block("p"), block("r")};
  ann.process
      .async([&] {
        plain[0].submit(bytes("untied")).value();
        submit_all(std::span(plain).subspan(2, 2), pair).value();
      })
      .get();
  const std::array last{plain[4].under(leading)};
  const std::array behind{submit_all(both, pair).value(), plain[2].submit(bytes("a")).value(),
                          last[0].submit(bytes("a")).value()};
  auto call = ann.process.async([&] { return append_all(last, bytes("b"), 5s); });
  scene.world.run_for(500ms);
  scene.revoke(ann);
  scene.world.run_for(1s);
  for (const Submission& each : behind) EXPECT_TRUE(each.done() && each.wait()->is(Errc::revoked));
  EXPECT_TRUE(call.get().is(Errc::revoked));
}

TEST_F(Ties, SeatlessLeadersTiedCallWaits) {
  ann.process.pause();
  scene.revoke(ann);
  scene.world.run_for(100ms);
  for (int seat = 1; seat < 4; ++seat) scene.join();
  ann.process.resume();
  auto other_thread = ann.process.async([&] {
    while (!both[1].independent().append(bytes("untied"), 0s).is(Errc::timeout)) continue;
    EXPECT_TRUE(tied.append(bytes("a"), 1s).is(Errc::revoked));
    EXPECT_TRUE(append_all(both, pair, 1s).is(Errc::revoked));
    EXPECT_TRUE(truncate_all(both, {}, 1s).is(Errc::revoked));
    const Result<Receipt> joint = submit_all(both, pair)->wait(1s);
    EXPECT_TRUE(joint && joint->is(Errc::revoked));
    EXPECT_TRUE(both[1].independent().append(bytes("untied"), 1s).is(Errc::timeout));
  });
  other_thread.get();
  EXPECT_TRUE(leading.unlock().is(Errc::revoked));
}

TEST_F(Ties, TheUnlockCancelsASubmitThatWaitsForRoom) {
  const Guard blocker = block("x");
  const std::string row(1000, 'a');
  while (tied.submit(bytes(row), {.room = 0s})) continue;
  auto waiting = ann.process.async([&] { return tied.submit(bytes(row)); });
  scene.world.run_for(1ms);
  leading.unlock().value();
  EXPECT_TRUE(waiting.get().is(Errc::cancelled));
}

TEST_F(Ties, AGuardThatCannotFenceTheColumnIsRefused) {
  EXPECT_TRUE(bob.column("x").under(leading).append(bytes("a")).is(Errc::invalid_argument));
  EXPECT_TRUE(ann.column("leader").under(leading).submit(bytes("a")).is(Errc::invalid_argument));
  const Guard second = ann.table.domain("second", kPage)->lock().value();
  both[1] = both[1].under(second);
  EXPECT_TRUE(append_all(both, pair).is(Errc::invalid_argument));
}

}  // namespace
}  // namespace fablock::test
