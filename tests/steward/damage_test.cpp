// Damage to a mailbox or a journal may cost time or a definite verdict, but never doubles a row or hangs a
// sender.
#include "lock/office/journal.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

class OfficeDamage : public testing::TestWithParam<int> {
 protected:
  OfficeDamage() { scene.verdict_of(ann.send(x, {"warm"})); }

  void damage(detail::Address address) { scene.overwrite(address, 8, static_cast<std::byte>(GetParam())); }
  // Its sender has not looked at the answer.
  const TestRun& commit_unseen() {
    ann.polls = false;
    const TestRun& run = ann.send(x, {"unseen"});
    scene.world.run_for(1ms);
    EXPECT_EQ(scene.rows("x"), (Texts{"warm", "unseen"}));
    return run;
  }

  StewardScene scene{{}, StewardScene::small_table()};
  const detail::DomainEntry x = scene.column("x", kPage), y = scene.column("y", kPage);
  PlainSender& ann = scene.add_sender();
  TestSteward& first = scene.start_steward();
};
INSTANTIATE_TEST_SUITE_P(, OfficeDamage, testing::Values(0, 0x5a));

TEST_P(OfficeDamage, ToAHeadOrAParcelOnlyDelaysIt) {
  PlainSender& bob = scene.add_sender();  // It shares no cache with the steward.
  for (const detail::Address address :
       {scene.map.head(bob.seat()), scene.map.ring(bob.seat()), scene.map.ring(bob.seat()) + 64}) {
    first.process.pause();
    bob.runs_in_a_parcel = 1;
    const TestRun& run = bob.send(x, {pattern(100, address)});
    bob.send(y, {"behind"});
    scene.world.run_for(1ms);
    damage(address);
    first.process.resume();
    scene.world.run_for(10ms);
    EXPECT_FALSE(run.done());
    scene.expect_all_committed();
  }
}

TEST_P(OfficeDamage, ToASealLeavesOnlyItsParcelInDoubt) {
  const TestRun& run = commit_unseen();
  damage(scene.map.seal(ann.seat(), 1) + 8);
  ann.polls = true;
  EXPECT_EQ(scene.verdict_of(ann.send(x, {"next"})).kind, RunVerdict::committed);
  EXPECT_EQ(run.verdict().kind, RunVerdict::in_doubt);
  EXPECT_EQ(scene.rows("x"), (Texts{"warm", "unseen", "next"}));
}

TEST_P(OfficeDamage, ToAVerdictLeavesItsParcelInDoubt) {
  const TestRun& run = commit_unseen();
  damage(scene.map.verdicts(ann.seat()));
  ann.polls = true;
  EXPECT_EQ(scene.verdict_of(run).kind, RunVerdict::in_doubt);
  scene.world.run_for(10ms);
  EXPECT_EQ(scene.rows("x"), (Texts{"warm", "unseen"}));
}

TEST_P(OfficeDamage, ToACursorIsMendedFromTheJournal) {
  commit_unseen();
  scene.crash(first);
  damage(scene.map.cursor(ann.seat()));
  scene.start_steward();
  scene.world.run_for(1ms);
  ann.polls = true;
  ann.send(x, {"next"});
  scene.expect_all_committed();
}

TEST_P(OfficeDamage, ToACursorAndTheJournalDismissesThatSenderAlone) {
  PlainSender& bob = scene.add_sender();
  bob.polls = false;
  const TestRun& sealed = bob.send(y, {"sealed"});
  scene.world.run_for(1ms);
  scene.crash(first);
  damage(scene.map.cursor(bob.seat()));
  damage(scene.map.journal());
  const TestRun& later = bob.send(y, {"later"});
  scene.start_steward();
  scene.world.run_for(1ms);
  bob.polls = true;
  EXPECT_EQ(scene.verdict_of(later).kind, RunVerdict::in_doubt);
  EXPECT_EQ(sealed.verdict().kind, RunVerdict::committed);
  EXPECT_TRUE(bob.outbox().is_dismissed());
  EXPECT_EQ(scene.verdict_of(ann.send(y, {"other"})).kind, RunVerdict::committed);
  EXPECT_EQ(scene.rows("y"), (Texts{"sealed", "other"}));
}

// J2.
TEST(JournalDamage, AfterAKillAtAnyStepDoublesNoRow) {
  int in_doubt = 0;
  for (std::uint64_t seed = 0; seed < (kSanitized ? 1 : 6); ++seed) {
    at_every_step([&](std::uint64_t step) {
      StewardScene scene({.seed = seed, .hazard_one_in = 2}, StewardScene::small_table());
      const std::array columns{scene.column("x", kPage), scene.column("y", kPage)};
      PlainSender& ann = scene.add_sender();
      for (const detail::DomainEntry& column : columns) ann.send(column, {"once"});
      TestSteward& first = scene.add_steward();
      first.process.before_write(scene.map.journal(), [&] {
        first.process.at_step(
            step, [&] { scene.crash(first, sim::Fate::torn); }, "task");
      });
      EXPECT_TRUE(scene.world.run_until([&] { return !first.process.alive(); }));
      const bool struck = !scene.all_decided();
      scene.world.run_for(1ms);
      scene.overwrite(scene.map.journal(), 8);
      scene.add_steward();
      EXPECT_TRUE(scene.decide_all());
      for (std::size_t i = 0; i < columns.size(); ++i) {
        const Texts rows = scene.rows(columns[i].name);
        const RunVerdict::Kind kind = ann.runs[i].verdict().kind;
        in_doubt += kind == RunVerdict::in_doubt ? 1 : 0;
        EXPECT_TRUE(kind == RunVerdict::in_doubt ? rows.size() <= 1
                                                 : kind == RunVerdict::committed && rows.size() == 1);
      }
      return struck;
    });
  }
  EXPECT_GT(in_doubt, 0);
}

// J5.
TEST(JournalDamage, ATornOneIsEmptiedBeforeTheNextPass) {
  StewardScene scene({}, StewardScene::small_table());
  TestSteward& first = scene.start_steward();
  scene.verdict_of(scene.add_sender().send(scene.column("x", kPage), {"row"}));
  scene.crash(first);
  scene.overwrite(scene.map.journal() + 16, 8);
  scene.start_steward();
  const detail::Line line = read_line(scene.world.memory(), scene.map.journal());
  const auto journal = detail::PassJournal::decode(scene.map, std::as_bytes(std::span(line)));
  EXPECT_TRUE(journal && journal->seals.empty());
}

}  // namespace
}  // namespace fablock::test
