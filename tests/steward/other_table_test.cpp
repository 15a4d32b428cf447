// A steward commits rows that a guard of another Table binds, and none of them after that guard's successor
// has begun.
#include "fablock/submit.hpp"
#include "tests/steward/eager_sender.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

// One process has both tables. The leader's sends no rows of its own.
class TwoTables : public StewardScene {
 public:
  TwoTables() : StewardScene({.servers = {{}}}, small_table()) {
    EXPECT_TRUE(rows_of_x.submit(bytes("first"))->wait().value());
    EXPECT_EQ(append_counts(sender.table).offered, 1U) << "the row did not go to the steward";
  }

  bool shows_row() const { return std::ranges::count(rows("x"), "row") != 0; }
  // Only the leader's life ends. It gives what the next owner finds.
  bool depose() {
    const Identity life = leader.table.identity();
    world.revoke(life.seat, life.life);
    const Guard next = owner.table.find("leader")->lock(5s).value();
    return shows_row();
  }
  void expect_outcome(const Submission& submission, bool committed) {
    const Receipt receipt = submission.wait().value();
    EXPECT_EQ(bool(receipt), committed);
    EXPECT_TRUE(committed || receipt.is(Errc::revoked));
    world.run_for(100ms);
    EXPECT_EQ(shows_row(), committed);
  }

  const detail::DomainEntry x = column("x");
  TestSteward& steward = start_steward();
  sim::Process& process = world.start_process();
  const Peer sender = join_as_sender(process), leader = join_as_sender(process);
  const Column rows_of_x = sender.column("x");
  Guard guard = leader.table.domain("leader", kPage)->lock().value();
};

TEST(RowUnderAnotherTablesGuard, StaysAheadOfTheSuccessorWhereverTheStewardIsPaused) {
  for (detail::Duration delay{}; delay < 3ms; delay += 100us) {
    SCOPED_TRACE(delay.count());
    TwoTables scene;
    const Submission submission = scene.rows_of_x.submit(bytes("row")).value();
    scene.world.run_for(delay);
    scene.steward.process.pause_for(80ms);
    scene.expect_outcome(submission, scene.depose());
  }
}

TEST(RowUnderAnotherTablesGuard, KeepsTheRepairWaitingForAPassThatIsOnItsWay) {
  int late_passes = 0;
  for (detail::Duration delay{}; delay < 3ms; delay += 50us) {
    SCOPED_TRACE(delay.count());
    TwoTables scene;
    const Submission submission = scene.rows_of_x.submit(bytes("row")).value();
    scene.world.run_for(delay);
    scene.world.servers().wires().cut(scene.steward.process.number(), sim::kAnyMachine, 30ms);
    scene.world.run_for(1ms);
    const bool showed = scene.shows_row(), seen = scene.depose();
    late_passes += !showed && seen ? 1 : 0;
    scene.expect_outcome(submission, seen);
  }
  EXPECT_GT(late_passes, 0) << "the scene was not set";
}

void expect_refusal_by_a_later_steward(TwoTables& scene) {
  scene.steward.process.pause();
  const Submission submission = scene.rows_of_x.submit(bytes("row")).value();
  scene.world.run_for(5ms);
  scene.crash(scene.steward);
  EXPECT_FALSE(scene.depose());
  scene.add_steward();
  scene.expect_outcome(submission, false);
}

TEST(RowUnderAnotherTablesGuard, IsRefusedByAStewardThatComesAfterTheRevocation) {
  TwoTables scene;
  expect_refusal_by_a_later_steward(scene);
}

// The sender has declared its own life by then, and has forgotten the leader's.
TEST(RowUnderAnotherTablesGuard, NamesTheLeadersLifeInASecondReignToo) {
  TwoTables scene;
  scene.guard.unlock().value();
  EXPECT_TRUE(scene.rows_of_x.submit(bytes("between"))->wait().value());
  scene.guard = scene.leader.table.find("leader")->lock().value();
  expect_refusal_by_a_later_steward(scene);
}

TEST(RowUnderAnotherTablesGuard, IsWaitedForByTheUnlock) {
  TwoTables scene;
  scene.steward.process.pause_for(30ms);
  const Submission submission = scene.rows_of_x.submit(bytes("row")).value();
  scene.world.run_for(5ms);
  scene.guard.unlock().value();
  EXPECT_TRUE(scene.shows_row());
  scene.expect_outcome(submission, true);
}

}  // namespace
}  // namespace fablock::test
