// Through servers a steward moves a tail with a write that leaves the record's tags as they are.
#include "follow/following.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

class QuickWrites : public testing::Test {
 protected:
  QuickWrites() { scene.verdict_of(ann.send(x, {"first"})); }

  detail::Line record_line() {
    return read_line(scene.world.memory(), scene.world.layout().domain(x.index).record());
  }
  int words_changed_by(const Texts& rows) {
    const detail::Line before = record_line();
    EXPECT_EQ(scene.verdict_of(ann.send(x, rows)).kind, RunVerdict::committed);
    const detail::Line after = record_line();
    return std::transform_reduce(before.begin(), before.end(), after.begin(), 0, std::plus(),
                                 std::not_equal_to());
  }

  StewardScene scene{StewardScene::through_mirrors()};
  const detail::DomainEntry x = scene.column("x", 16 << 20), y = scene.column("y");
  PlainSender& ann = scene.add_sender();
  TestSteward& first = scene.start_steward();
};

TEST_F(QuickWrites, ChangeOneWordUntilTheTailOutgrowsThem) {
  while (tail_of(scene.record(x).cargo) >> detail::Cell::kQuickBits == 0) {
    const int words = words_changed_by({pattern(60'000)});
    ASSERT_EQ(words, tail_of(scene.record(x).cargo) >> detail::Cell::kQuickBits == 0 ? 1 : 8);
  }
  EXPECT_EQ(words_changed_by({"after"}), 1);
  scene.expect_all_committed();
}

TEST_F(QuickWrites, AreFoundByTheNextStewardAndTheNextOwner) {
  ASSERT_EQ(words_changed_by({"second"}), 1);
  scene.crash(first);
  scene.start_steward();
  scene.verdict_of(ann.send(x, {"third"}));
  ASSERT_EQ(words_changed_by({"fourth"}), 1);
  scene.owner.column("x").append(bytes("fifth")).value();
  EXPECT_EQ(scene.rows("x"), (Texts{"first", "second", "third", "fourth", "fifth"}));
}

// A follower reads only one word of a record that has stood still for a second.
TEST_F(QuickWrites, ShowAtOnceToTheFollowerOfAQuietColumn) {
  sim::Process& process = scene.world.start_process();
  Follower follower = detail::Following::open(process.platform(), process.pool(), std::vector<Cursor>{{"x"}},
                                              Deadline::never());
  ASSERT_FALSE(follower.read(1s).value().empty());
  for (int round = 0; round < 3; ++round) {
    for (int step = 0; step < 13; ++step) {
      ann.send(y, {"keeps the steward at work"});
      ASSERT_TRUE(follower.read(100ms).value().empty());
    }
    ASSERT_EQ(words_changed_by({"late"}), 1);
    EXPECT_FALSE(follower.read(35ms).value().empty());
  }
}

}  // namespace
}  // namespace fablock::test
