// A real sender's rows whose verdicts are gone, so that it has to find them in their column.
#include "submit/submitter.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

class Sending : public StewardScene {
 public:
  Sending() : StewardScene({}, small_table()) {}

  // The sender sleeps through the commit, the loss of the verdict and its own revocation.
  Receipt submit_and_lose_the_verdict() {
    detail::Submitter::of(detail::Access::peer(sender.table)).offices.use_for_every_row();
    other.submit(bytes("opens the mailbox"))->wait()->value();
    steward.process.pause();
    const Submission submission = target.submit(bytes("row")).value();
    EXPECT_TRUE(submission.wait(5ms).is(Errc::timeout));
    process.pause();
    steward.process.resume();
    EXPECT_TRUE(world.run_until([&] { return copies() == 1; }, 1s));
    world.run_for(1ms);
    const detail::Seat seat = process.identity().seat;
    overwrite(map.seal(seat, 0), map.seal(seat + 1, 0) - map.seal(seat, 0));
    process.revoke();
    world.run_for(1ms);
    process.resume();
    return submission.wait(10s).value();
  }
  std::ptrdiff_t copies() const { return std::ranges::count(rows("x"), "row"); }

  const detail::DomainEntry x = column("x");
  TestSteward& steward = start_steward();
  sim::Process& process = world.start_process(2);
  const Peer sender{process, process.open().value()};
  const Column target = sender.column("x"), other = sender.column("y");
};

TEST(LostVerdicts, CommittedRowSettlesAsLost) {
  for (const bool dirty : {false, true}) {
    Sending scene;
    if (dirty) scene.owner.column("x").domain().lock().value().mark_dirty();
    scene.owner.column("x").append(bytes("first")).value();
    const Receipt receipt = scene.submit_and_lose_the_verdict();
    const Rows rows = scene.owner.column("x").read().value();
    EXPECT_EQ(receipt.position, rows.rows.back().position);
    EXPECT_EQ(receipt.epoch, rows.rows.back().epoch);
    EXPECT_EQ(receipt.dirty, dirty);
    EXPECT_EQ(settle(scene.owner.table, receipt.token).value(), Outcome::committed);
  }
}

// The sender's earlier commit would have left a tail that lies past the next row.
TEST(LostVerdicts, LibraryDoublesSubmittedRow) {
  at_every_step([](std::uint64_t step) {
    Sending scene;
    bool appending = true;
    scene.process.at_step(
        step,
        [&] {
          if (appending) scene.process.pause();
        },
        "task");
    auto appended = scene.process.async([&] { return scene.target.append(bytes(pattern(150))); });
    EXPECT_TRUE(scene.world.run_until([&] { return appended.done() || scene.process.paused(); }));
    appending = false;
    if (appended.done()) return false;
    scene.process.revoke();
    scene.world.run_for(5ms);
    scene.process.resume();
    std::ignore = appended.get();
    scene.owner.column("x").append(bytes("repairs")).value();
    EXPECT_TRUE(scene.submit_and_lose_the_verdict());
    EXPECT_EQ(scene.copies(), 1);
    return true;
  });
}

}  // namespace
}  // namespace fablock::test
