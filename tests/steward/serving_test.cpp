// What a steward does with each kind of run, when nothing fails.
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

class Stewarding : public OnEachBackEnd {
 protected:
  StewardScene scene{options()};
  const detail::DomainEntry x = scene.column("x"), y = scene.column("y");
  PlainSender& ann = scene.add_sender();
  PlainSender& bob = scene.add_sender();
};
INSTANTIATE_TEST_SUITE_P(, Stewarding, testing::Bool(), OnEachBackEnd::name);

TEST_P(Stewarding, OnePassCommitsSeveralSendersRowsInSeveralColumns) {
  ann.send(x, {"a1", "", "a2"});
  ann.send(y, {pattern(1000)});
  bob.send(x, {"b1", "b2"});
  scene.world.run_for(5ms);
  const TestSteward& steward = scene.start_steward();
  scene.expect_all_committed();
  EXPECT_EQ(steward.counts().passes, 1U);
  EXPECT_EQ(steward.counts().rows, 6U);
  EXPECT_EQ(steward.counts().bounces, 0U);
}

TEST_P(Stewarding, TheLargestRowsGoRoundTheRing) {
  const detail::DomainEntry large = scene.column("large", 8 << 20);
  for (std::size_t row = 0; row * (32 << 10) < 2 * scene.map.ring_bytes(); ++row)
    ann.send(large, {pattern(detail::ParcelLimits::kLargestRow - row % 3 * 30'001, row)});
  scene.start_steward();
  scene.expect_all_committed();
}

TEST_P(Stewarding, FramesWrapAtTheEndOfTheColumn) {
  const detail::DomainEntry small = scene.column("small", kPage);
  const Column column = scene.owner.column("small");
  column.append(bytes(pattern(3000))).value();
  truncate_all(column);
  scene.start_steward();
  ann.send(small, {pattern(700, 1), pattern(700, 2), pattern(700, 3)});
  scene.expect_all_committed();
}

TEST_P(Stewarding, ARunThatDoesNotFitIsBouncedWholeAndHoldsUpNoOtherColumn) {
  const detail::DomainEntry small = scene.column("small", kPage);
  ann.send(small, {pattern(2000)});
  const TestRun& too_much = ann.send(small, {"fits", pattern(2100)});
  const TestRun& behind = ann.send(small, {"behind"});
  const TestRun& other = ann.send(x, {"other"});
  scene.start_steward();
  ASSERT_TRUE(scene.decide_all());
  EXPECT_EQ(too_much.verdict().kind, RunVerdict::full);
  EXPECT_EQ(behind.verdicts.front().kind, RunVerdict::send_again);
  EXPECT_EQ(other.verdicts.front().kind, RunVerdict::committed);
  scene.expect_true_verdicts();
}

TEST_P(Stewarding, ARowForADeletedColumnDoesNotLandInTheNextOfItsIndex) {
  const detail::DomainEntry old = scene.column("old");
  scene.remove("old");
  const detail::DomainEntry next = scene.column("next");
  ASSERT_EQ(next.index, old.index);
  scene.start_steward();
  EXPECT_EQ(scene.verdict_of(bob.send(next, {"new"})).kind, RunVerdict::committed);
  EXPECT_EQ(scene.verdict_of(ann.send(old, {"late"})).kind, RunVerdict::deleted);
  EXPECT_EQ(scene.rows("next"), Texts{"new"});
}

TEST_P(Stewarding, ADeletedColumnIsNotTaken) {
  const detail::DomainEntry old = scene.column("old");
  scene.remove("old");
  scene.start_steward();
  EXPECT_EQ(scene.verdict_of(ann.send(old, {"late"})).kind, RunVerdict::take_lock);
  EXPECT_FALSE(scene.record(old).delegated());
}

TEST_P(Stewarding, AColumnThatStartsAtAnotherPositionGetsItsRowsThere) {
  scene.column("old");
  scene.owner.column("old").append(bytes(pattern(1000))).value();
  scene.remove("old");
  const detail::DomainEntry next = scene.column("next");
  ASSERT_NE(next.origin, 0U);
  scene.start_steward();
  EXPECT_EQ(scene.verdict_of(ann.send(next, {"one", "two"})).position, next.origin);
  scene.expect_all_committed();
}

TEST_P(Stewarding, AnIndexThatNoColumnCanHaveIsBounced) {
  scene.start_steward();
  for (const detail::DomainIndex index : {0U, StewardScene::table().domains + 1})
    EXPECT_EQ(scene.verdict_of(ann.send({.name = {}, .index = index}, {"lost"})).kind, RunVerdict::deleted);
}

TEST_P(Stewarding, PlainBytesAreNotOverwritten) {
  scene.owner.column("x").domain().lock()->write(0, bytes("plain")).value();
  scene.start_steward();
  EXPECT_EQ(scene.verdict_of(ann.send(x, {"row"})).kind, RunVerdict::take_lock);
}

TEST_P(Stewarding, AColumnWhoseHolderDiedIsLeftToTheLock) {
  sim::Process& victim = scene.world.start_process();
  const auto holder = victim.async([&] {
    const Guard guard = victim.open()->domain("x")->lock().value();
    victim.kill();
    victim.revoke();
  });
  ASSERT_TRUE(scene.world.run_until([&] { return scene.record(x).dirty; }));
  scene.start_steward();
  EXPECT_EQ(scene.verdict_of(ann.send(x, {"row"})).kind, RunVerdict::take_lock);
}

TEST_P(Stewarding, ADirtyNoticeIsInEveryVerdictUntilARunClearsIt) {
  scene.owner.column("x").domain().lock()->mark_dirty();
  const TestRun& keeps = ann.send(x, {"keeps"});
  TestRun& clears = ann.send(x, {"clears"});
  clears.header.marks_clean = true;
  const TestRun& after = ann.send(x, {"after"});
  scene.start_steward();
  scene.expect_all_committed();
  EXPECT_TRUE(keeps.verdict().dirty);
  EXPECT_TRUE(clears.verdict().dirty);
  EXPECT_FALSE(after.verdict().dirty);
  EXPECT_FALSE(scene.record(x).dirty);
}

TEST_P(Stewarding, ARowThatAnotherColumnMayHaveCommittedIsNotOverwritten) {
  std::vector<Guard> guards =
      lock_all(std::array{scene.owner.column("x").domain(), scene.owner.column("y").domain()}).value();
  std::ignore = Draft(guards, bytes("joint"));
  for (Guard& guard : guards) guard.mark_dirty();
  guards.clear();
  scene.start_steward();
  EXPECT_EQ(scene.verdict_of(ann.send(y, {"row"})).kind, RunVerdict::take_lock);
}

TEST_P(Stewarding, NoRowGetsAnEpochBelowItsSendersFloor) {
  scene.start_steward();
  const std::uint64_t floor = scene.verdict_of(ann.send(x, {"low"})).epoch + 1000;
  EXPECT_GE(scene.verdict_of(scene.add_sender(floor).send(x, {"high"})).epoch, floor);
  scene.expect_all_committed();
}

TEST(SendersFloors, CostAColumnOneTakeHoweverTheyDiffer) {
  StewardScene scene;
  const detail::DomainEntry x = scene.column("x"), y = scene.column("y");
  PlainSender& lower = scene.add_sender(1000);
  PlainSender& higher = scene.add_sender(2000);
  scene.start_steward();
  scene.verdict_of(higher.send(y, {"shows its floor"}));
  const std::uint64_t first = scene.verdict_of(lower.send(x, {"first"})).epoch;
  EXPECT_GE(first, 2000U);
  EXPECT_LE(scene.verdict_of(higher.send(x, {"second"})).epoch, first + 1);
  scene.expect_all_committed();
}

TEST_P(Stewarding, ARunWithAFlagOfALaterReleaseIsSentToTheLock) {
  TestRun& run = ann.send(x, {"strange"});
  run.header.unknown = 1;
  scene.start_steward();
  EXPECT_EQ(scene.verdict_of(run).kind, RunVerdict::take_lock);
}

TEST_P(Stewarding, AFloodDelaysAnotherSendersRowByAFewPasses) {
  const detail::DomainEntry large = scene.column("large", 16 << 20);
  const TestSteward& steward = scene.start_steward();
  scene.verdict_of(bob.send(x, {"warm"}));
  while (ann.runs.size() < 200) ann.send(large, {pattern(detail::ParcelLimits::kLargestRow)});
  scene.verdict_of(ann.runs[20]);
  const std::uint64_t before = steward.counts().rows;
  const TestRun& quiet = bob.send(x, {"quiet"});
  ASSERT_TRUE(scene.world.run_until([&] { return quiet.done(); }));
  EXPECT_LT(steward.counts().rows - before, 3 * detail::OfficeMap::kWindow);
  scene.expect_all_committed();
}

TEST_P(Stewarding, AnIdleStewardLetsGoOfItsColumnsAndSlowsDown) {
  const TestSteward& steward = scene.start_steward();
  const std::uint64_t epoch = scene.verdict_of(ann.send(x, {"one"})).epoch;
  EXPECT_TRUE(scene.record(x).delegated());
  ASSERT_TRUE(scene.world.run_until([&] { return !scene.record(x).delegated(); }));
  scene.world.run_for(20ms);
  const std::uint64_t steps = steward.process.steps();
  scene.world.run_for(100ms);
  EXPECT_LT(steward.process.steps() - steps, 400U);
  EXPECT_GT(scene.verdict_of(ann.send(x, {"two"})).epoch, epoch);
  scene.expect_all_committed();
}

TEST_P(Stewarding, ALockedColumnDelaysOnlyItsOwnRowsAndKeepsTheirOrder) {
  scene.start_steward();
  ann.runs_in_a_parcel = 1;
  scene.verdict_of(ann.send(x, {"before"}));
  Guard guard = scene.owner.column("x").domain().lock().value();
  const TestRun& held_up = ann.send(x, {"held up"});
  EXPECT_EQ(scene.verdict_of(ann.send(y, {"free"})).kind, RunVerdict::committed);
  EXPECT_NE(held_up.verdict().kind, RunVerdict::committed);
  guard.unlock().value();
  for (int row = 0; row < 200; ++row) {
    ann.send(x, {std::to_string(row)});
    scene.world.run_for(GetParam() ? 100us : 10us);
  }
  scene.expect_all_committed();
}

TEST(StewardsTerm, OutlastsItsIdleLimitWhileABouncedSenderIsDueBack) {
  StewardScene scene;
  const detail::DomainEntry x = scene.column("x");
  const Guard guard = scene.owner.column("x").domain().lock().value();
  PlainSender& sender = scene.add_sender();
  sender.send(x, {"held up"});
  sim::Process& process = scene.world.start_process(1);
  const detail::Steward* serving = nullptr;
  const sim::Task<void> term = process.async([&] {
    const std::shared_ptr<detail::Pool> pool = process.pool();
    const std::unique_ptr<detail::Fabric> observer = pool->observe();
    detail::Candidacy candidacy(process.platform(), *pool, *observer, scene.map, detail::Rank::standalone);
    std::unique_ptr<detail::Stewardship> held;
    while (!(held = candidacy.try_take())) process.sleep_for(100us);
    detail::Steward steward(held->term());
    serving = &steward;
    steward.run({}, 20ms);
  });
  ASSERT_TRUE(scene.world.run_until([&] { return serving != nullptr && serving->counts().bounces > 0; }));
  sender.process.pause();
  scene.world.run_for(300ms);
  EXPECT_FALSE(term.done());
  EXPECT_TRUE(scene.world.run_until([&] { return term.done(); }, 2s));
}

TEST_P(Stewarding, ARevokedSendersParcelIsLeftAndItsSeatsNextLifeIsServed) {
  TestSteward& first = scene.start_steward();
  scene.verdict_of(bob.send(x, {"early"}));
  scene.crash(first);
  bob.send(x, {"late"});
  scene.world.run_for(5ms);
  bob.process.kill();
  bob.process.revoke();
  ASSERT_TRUE(scene.world.run_until(
      [&] { return scene.world.revoked_through(bob.seat()) >= bob.process.identity().life; }));
  scene.start_steward();
  scene.world.run_for(20ms);
  while (scene.add_sender().seat() != bob.seat()) continue;
  scene.senders.back().send(x, {"next life"});
  EXPECT_EQ(scene.verdict_of(scene.senders.back().runs.back()).kind, RunVerdict::committed);
  EXPECT_EQ(scene.rows("x"), (Texts{"early", "next life"}));
}

TEST(StewardingOnAFullDisk, SendsRowsToTheLockAndKeepsItsLife) {
  FormatOptions table = StewardScene::table();
  table.peers = 16;  // So that the last sender's seals have a page to themselves.
  StewardScene scene({.servers = sim::ServerOptions{}}, table);
  const detail::DomainEntry x = scene.column("x");
  while (scene.senders.size() < 10) scene.add_sender();
  scene.start_steward();
  scene.verdict_of(scene.senders.front().send(x, {"before"}));
  // A real disk does not store a page of zeros, though the simulated one does.
  for (const detail::ParcelNumber place : {0U, detail::OfficeMap::kWindow - 1})
    EXPECT_NE(read_line(scene.world.memory(), scene.map.seal(scene.senders.back().seat(), place)),
              detail::Line{});
  const detail::Life revoked = scene.world.revoked_through(scene.map.own_seat());
  detail::server::MemoryDisk& disk = scene.world.servers().server(0).disk();
  disk.set_capacity(disk.stored_bytes() + (2 << 20));  // Only its log may use that.
  scene.world.run_for(5s);

  for (PlainSender& sender : scene.senders) sender.send(x, {pattern(kPage)});
  ASSERT_TRUE(scene.decide_all());
  for (const PlainSender& sender : scene.senders)
    EXPECT_EQ(sender.runs.back().verdict().kind, RunVerdict::take_lock);
  disk.set_capacity(1 << 30);
  scene.world.run_for(10ms);
  EXPECT_EQ(scene.verdict_of(scene.senders.back().send(x, {pattern(kPage)})).kind, RunVerdict::committed);
  EXPECT_EQ(scene.world.revoked_through(scene.map.own_seat()), revoked);
  scene.expect_true_verdicts();
}

// As on real hardware, where a steward has no life of its own.
class StewardingAsAPeer : public testing::Test {
 protected:
  StewardScene scene;
  const detail::DomainEntry x = scene.column("x");
  PlainSender& ann = scene.add_sender();
  const std::shared_ptr<detail::Tenure> tenure =
      detail::Access::peer(scene.owner.table).tenure(detail::kNever);
  const detail::Member& member = *tenure->member;
  detail::Candidate candidate{member.platform, member.pool, member.fabric, member.seat, member.life};
  const std::unique_ptr<detail::Term> term =
      detail::Term::try_take(candidate, scene.map, {.rank = detail::Rank::sender});
  detail::Steward steward{*term};
};

TEST_F(StewardingAsAPeer, OneStepTakesAColumnAndCommitsItsRows) {
  ann.send(x, {"row"});
  scene.world.run_for(1ms);
  steward.step();
  scene.expect_all_committed();
  EXPECT_TRUE(steward.resign());
  EXPECT_FALSE(scene.record(x).owned);
  EXPECT_FALSE(load_term(scene.world.memory(), scene.map).open);
}

TEST_F(StewardingAsAPeer, AFencedRunIsSentToTheLock) {
  TestRun& run = ann.send(x, {"fenced"});
  run.header.fenced = true;
  scene.world.run_for(1ms);
  steward.step();
  EXPECT_EQ(scene.verdict_of(run).kind, RunVerdict::take_lock);
}

TEST_F(StewardingAsAPeer, ItLeavesOnceItHasBeenIdle) {
  ann.send(x, {"row"});
  const detail::Time start = scene.world.now();
  steward.run({}, 10ms);
  EXPECT_TRUE(scene.all_decided());
  EXPECT_THAT(scene.world.now() - start, testing::AllOf(testing::Ge(10ms), testing::Lt(12ms)));
}

TEST_F(StewardingAsAPeer, AWipeLeavesNoRowInTheRing) {
  const auto ring = [&] {
    std::string contents(scene.map.ring_bytes(), '\0');
    scene.world.memory().load(scene.map.ring(ann.seat()), std::as_writable_bytes(std::span(contents)));
    return contents;
  };
  ann.send(x, {pattern(5000) + "secret"});
  steward.run({}, 1ms);
  ann.send(x, {"short"});
  steward.run({}, 1ms);
  EXPECT_NE(ring().find("secret"), std::string::npos);
  ann.wipes = true;
  ann.send(x, {"after"});
  steward.run({}, 1ms);
  EXPECT_GT(ring().find_first_not_of('\0'), 5050U);
  scene.expect_all_committed();
}

}  // namespace
}  // namespace fablock::test
