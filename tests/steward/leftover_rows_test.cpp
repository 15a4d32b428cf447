// On a disk, rows past a column's tail must be erased or reported before others overwrite them. Only an owner
// does that, so a steward leaves such a column to its senders.
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

class StewardOnADisk : public testing::Test {
 protected:
  StewardOnADisk() { scene.owner.column("x").append(bytes("first")).value(); }

  // Runs `later`, and then puts the lines of the column's lock back as they were.
  void lose_holds(const std::function<void(const Column&)>& later) {
    const detail::DomainLines lines = scene.world.layout().domain(x.index);
    std::vector<std::byte> old(lines.spare(0) - lines.base);
    scene.world.memory().load(lines.base, old);
    later(scene.owner.column("x"));
    scene.world.memory().store(lines.base, old);
    scene.world.memory().flush(lines.base, old.size());
    scene.world.memory().complete();
  }
  Column column_of_a_new_peer() { return Column(scene.add_sender().table.domain("x").value()); }
  std::optional<detail::FrameHeader> header_at_tail() {
    const detail::Ring ring{scene.world.memory(), scene.world.layout(), x};
    return read_header(ring, tail_of(scene.record(x).cargo));
  }

  // Memory whose starts have names stands for a disk.
  StewardScene scene{{.wild_starts = true}, StewardScene::small_table()};
  const detail::DomainEntry x = scene.column("x", kPage);
  PlainSender& ann = scene.add_sender();
};

TEST_F(StewardOnADisk, ServesAColumnWithNothingPastItsTail) {
  scene.start_steward();
  EXPECT_EQ(scene.verdict_of(ann.send(x, {"next"})).kind, RunVerdict::committed);
  EXPECT_EQ(scene.rows("x"), (Texts{"first", "next"}));
}

TEST_F(StewardOnADisk, DoesNotOverwriteAnAbandonedDraft) {
  {
    Guard guard = scene.owner.column("x").domain().lock().value();
    EXPECT_FALSE(Draft(guard, bytes("draft")).error());
    guard.unlock().value();
  }
  scene.start_steward();
  EXPECT_EQ(scene.verdict_of(ann.send(x, {"next"})).kind, RunVerdict::take_lock);
  EXPECT_EQ(scene.rows("x"), Texts{"first"});
}

TEST_F(StewardOnADisk, PageThatWentBackRepeatsEpochs) {
  lose_holds([](const Column& column) { column.append(bytes("late")).value(); });
  const detail::Record old = scene.record(x);
  scene.start_steward();
  EXPECT_EQ(scene.verdict_of(ann.send(x, {"next"})).kind, RunVerdict::take_lock);
  EXPECT_EQ(scene.record(x), old);
  EXPECT_TRUE(column_of_a_new_peer().append(bytes("next")).is(Errc::corrupt));
}

TEST_F(StewardOnADisk, PowerLossBringsBackDeadWritersRow) {
  TestSteward& first = scene.start_steward();
  EXPECT_EQ(scene.verdict_of(ann.send(x, {"second"})).kind, RunVerdict::committed);
  scene.world.on_step([&](sim::Process& process, const sim::Step& step) {
    if (&process == &first.process && step.address == scene.map.journal()) process.kill(sim::Fate::any);
  });
  const TestRun& run = ann.send(x, {"never committed"});
  ASSERT_TRUE(scene.world.run_until([&] { return !first.process.alive(); }));
  ASSERT_TRUE(header_at_tail());
  scene.revoke_steward();
  scene.start_steward();
  EXPECT_EQ(scene.verdict_of(run).kind, RunVerdict::take_lock);
  Guard guard = column_of_a_new_peer().domain().lock().value();
  append(guard, bytes("next")).value();
  guard.unlock().value();
  EXPECT_EQ(scene.rows("x"), (Texts{"first", "second", "next"}));
}

}  // namespace
}  // namespace fablock::test
