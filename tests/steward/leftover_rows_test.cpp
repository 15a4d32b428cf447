// On a disk, rows past a column's tail must be erased or reported before others overwrite them. Only an owner
// does that, so a steward leaves such a column to its senders.
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

class StewardOnADisk : public testing::Test {
 protected:
  StewardOnADisk() { scene.owner.column("x").append(bytes("first")).value(); }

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

}  // namespace
}  // namespace fablock::test
