// A real sender's rows, with tokens and under guards, through a steward in another process.
#include "submit/submitter.hpp"
#include "tests/steward/deaf_sender.hpp"

namespace fablock::test {
namespace {

class Leading : public StewardScene {
 public:
  explicit Leading(const sim::WorldOptions& options) : StewardScene(options, small_table()) {
    detail::Submitter::of(detail::Access::peer(leader.table)).offices.use_for_every_row();
    bound.independent().append(bytes("first")).value();
  }

  bool shows(const std::string& row) const { return std::ranges::count(rows("x"), row) == 1; }
  // It stops for a while just before it commits the next pass, but is not taken for dead.
  void delay_the_steward() {
    steward.process.before_write(map.journal(),
                                 [this] { steward.process.platform().sleep_until(world.now() + 60ms); });
  }
  Submission submit_to_a_slow_steward(const Column& through) {
    delay_the_steward();
    Submission submission = through.submit(bytes("row")).value();
    EXPECT_TRUE(submission.wait(20ms).is(Errc::timeout));
    return submission;
  }

  const detail::DomainEntry x = column("x");
  TestSteward& steward = start_steward();
  sim::Process& process = world.start_process(2);
  const Peer leader{process, process.open().value()};
  const Column bound = leader.column("x");
  Guard guard = leader.table.domain("leader", kPage)->lock().value();
};

class GuardedSender : public OnEachBackEnd {};
INSTANTIATE_TEST_SUITE_P(On, GuardedSender, testing::Bool(), OnEachBackEnd::name);

TEST_P(GuardedSender, TakesNoColumnsLock) {
  Leading scene(options());
  for (const Column& column : {scene.bound, scene.bound.under(scene.guard)}) {
    EXPECT_TRUE(column.append(bytes("appended")));
    EXPECT_TRUE(column.submit(bytes("submitted"))->wait().value());
  }
  EXPECT_EQ(append_counts(scene.leader.table).offered, 5U);
  EXPECT_EQ(append_counts(scene.leader.table).grants, 0U);
}

TEST_P(GuardedSender, TakesTheLockForAnotherTablesGuardOnlyOnMemory) {
  Leading scene(options());
  const Peer second{scene.process, scene.process.open().value()};
  detail::Submitter::of(detail::Access::peer(second.table)).offices.use_for_every_row();
  EXPECT_TRUE(second.column("x").submit(bytes("row"))->wait().value());
  EXPECT_EQ(append_counts(second.table).offered, GetParam() ? 1U : 0U);
}

TEST_P(GuardedSender, HasATrueReceiptAndStaysAheadOfItsSuccessorWhereverItIsRevoked) {
  at_every_step([&](std::uint64_t step) {
    Leading scene(options());
    scene.delay_the_steward();
    scene.process.at_step(
        step, [&] { scene.process.pause(); }, GetParam() ? "fablock-task" : "task");  // Whichever sends.
    auto sent = scene.process.async([&] { return scene.bound.submit(bytes("row"))->wait(10s).value(); });
    const detail::Time began = scene.world.now();
    EXPECT_TRUE(scene.world.run_until([&] { return scene.process.paused(); }));
    const bool early = scene.world.now() - began < (GetParam() ? 10ms : 200us);
    scene.world.run_for(5ms);
    scene.process.revoke();
    const Guard next = scene.owner.table.find("leader")->lock(1s).value();
    const bool seen = scene.shows("row");
    scene.process.resume();
    EXPECT_EQ(sent.get().outcome, outcome_if(seen));
    scene.world.run_for(70ms);
    EXPECT_EQ(scene.shows("row"), seen);
    return early;
  });
}

TEST_P(GuardedSender, WaitsAtItsUnlockForARowOnItsWayOnlyOverANetwork) {
  Leading scene(options());
  const Submission submission = scene.submit_to_a_slow_steward(scene.bound);
  EXPECT_TRUE(scene.guard.unlock());
  EXPECT_EQ(submission.done(), GetParam());
  EXPECT_TRUE(submission.wait().value());
}

TEST_P(GuardedSender, UnlocksOnlyAfterATiedSubmission) {
  Leading scene(options());
  const Submission submission = scene.submit_to_a_slow_steward(scene.bound.under(scene.guard));
  EXPECT_TRUE(scene.guard.unlock());
  EXPECT_TRUE(submission.done());
  EXPECT_TRUE(scene.shows("row"));
}

TEST_P(GuardedSender, GivesATiedAppendItsOutcomeAtTheUnlock) {
  Leading scene(options());
  scene.delay_the_steward();
  auto appended =
      scene.process.async([tied = scene.bound.under(scene.guard)] { return tied.append(bytes("row")); });
  scene.world.run_for(20ms);
  EXPECT_TRUE(scene.guard.unlock());
  EXPECT_TRUE(scene.shows("row"));
  EXPECT_TRUE(appended.get());
}

TEST_P(GuardedSender, UnlocksOnlyAfterAnAppendThatEndedInDoubt) {
  for (const bool tied : {false, true}) {
    Leading scene(options());
    scene.delay_the_steward();
    const Receipt receipt = (tied ? scene.bound.under(scene.guard) : scene.bound).append(bytes("row"), 45ms);
    EXPECT_EQ(receipt.outcome, Outcome::unknown);
    EXPECT_TRUE(scene.guard.unlock());
    EXPECT_GT(tail_of(scene.record(scene.x).cargo), after_one_word(scene.x));
  }
}

TEST_P(GuardedSender, HasALostGuardReleasedOnlyAfterItsRows) {
  Leading scene(options());
  const Submission submission = scene.submit_to_a_slow_steward(scene.bound);
  detail::Access::release_under_caller(std::array{&scene.guard});
  EXPECT_TRUE(scene.shows("row"));
  const Result<Submission> late = scene.bound.submit(bytes("late"));
  EXPECT_TRUE(late.is(Errc::revoked) || late->wait()->is(Errc::revoked));
}

TEST_P(GuardedSender, KnowsThatABouncedAppendIsNotCommittedWhileALaterRunIsUndecided) {
  Leading scene(options());
  const Guard held = scene.owner.column("x").domain().lock().value();
  sim::Process& steward = scene.steward.process;
  steward.before_write(scene.map.seal(scene.leader.table.identity().seat, 1),
                       [&] { steward.platform().sleep_until(scene.world.now() + 15ms); });
  auto appended = scene.process.async([&] { return scene.bound.append(bytes("row"), 45ms); });
  scene.world.run_for(8ms);
  scene.delay_the_steward();
  scene.bound.submit(bytes("later")).value();
  EXPECT_EQ(appended.get().outcome, Outcome::not_committed);
}

TEST_P(GuardedSender, KeepsTheVerdictOfAnAppendThatEndedInDoubt) {
  Leading scene(options());
  scene.delay_the_steward();
  const Receipt receipt = scene.bound.append(bytes("row"), 45ms);
  ASSERT_EQ(receipt.outcome, Outcome::unknown);
  for (std::uint32_t parcel = 0; parcel <= detail::OfficeMap::kWindow; ++parcel)
    scene.bound.append(bytes("later")).value();
  Guard held = scene.owner.column("x").domain().lock().value();
  truncate(held).value();
  held.unlock().value();
  for (const Table& table : {scene.leader.table, scene.owner.table})
    EXPECT_EQ(detail::locate(table, receipt.token, 1s)->value().row.position, after_one_word(scene.x));
}

}  // namespace
}  // namespace fablock::test
