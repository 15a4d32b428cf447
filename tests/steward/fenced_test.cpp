// A deposed holder's row never first shows after its successor has the guard's domain.
#include "tests/steward/deaf_sender.hpp"

namespace fablock::test {
namespace {

class Reign : public FateScene {
 public:
  using FateScene::FateScene;

  // It waits for the domain from before the leader's death, and then looks for the row.
  sim::Task<bool> succeed(const Peer& heir) {
    return heir.process.async([this, domain = heir.table.find("leader").value()] {
      const Guard next = domain.lock(5s).value();
      succeeded_at = world.now();
      return tail_of(record(x).cargo) > after_one_word(x);
    });
  }
  void let_every_steward_finish() {
    steward.process.resume();
    add_steward();
    world.run_for(100ms);
    owner.column("x").domain().lock().value();
  }
  void expect_fenced_and_prompt() {
    sim::Task<bool> saw_row = succeed(owner);
    sender.die();
    const detail::Time revoked_at = world.now();
    const bool seen = saw_row.get();
    EXPECT_LT(succeeded_at - revoked_at, 250ms);
    let_every_steward_finish();
    EXPECT_EQ(shows("row"), seen);
  }

  Guard guard = sender.table.domain("leader", kPage)->lock().value();
  detail::Time succeeded_at{};
};

class FencedRows : public OnEachBackEnd {};
INSTANTIATE_TEST_SUITE_P(On, FencedRows, testing::Bool(), OnEachBackEnd::name);

TEST_P(FencedRows, StayAheadOfTheSuccessorWhereverTheStewardIsPaused) {
  at_every_step([&](std::uint64_t step) {
    Reign reign(options());
    const bool struck = reign.send_and_pause_steward(step, /*fenced=*/true);
    reign.expect_fenced_and_prompt();
    return struck;
  });
}

TEST_P(FencedRows, OfAReaderStayAheadOfTheNextWriterWhereverTheStewardIsPaused) {
  at_every_step([&](std::uint64_t step) {
    Reign reign(options());
    reign.guard.unlock().value();
    reign.guard = reign.sender.table.find("leader")->lock_shared().value();
    const bool struck = reign.send_and_pause_steward(step, /*fenced=*/true);
    reign.expect_fenced_and_prompt();
    return struck;
  });
}

TEST_P(FencedRows, StayAheadOfTheSuccessorWhereverTheStewardDies) {
  at_every_step([&](std::uint64_t step) {
    Reign reign(options());
    const bool struck = reign.send_and_pause_steward(step, /*fenced=*/true);
    reign.crash(reign.steward, kFates[step % kFates.size()]);
    reign.expect_fenced_and_prompt();
    return struck;
  });
}

TEST_P(FencedRows, CostALiveStewardNothing) {
  Reign reign(options());
  const detail::Life steward = reign.world.revoked_through(reign.map.own_seat());
  reign.sender.send(reign.x, "row", /*fenced=*/true);
  reign.expect_fenced_and_prompt();
  EXPECT_EQ(reign.world.revoked_through(reign.map.own_seat()), steward);
}

TEST(FencedRow, StaysAheadOfTheSuccessorWhereverItsSenderDies) {
  at_every_step([&](std::uint64_t step) {
    Reign reign;
    sim::Process& sender = reign.sender.process;
    reign.steward.process.before_write(reign.map.journal(), [&] { reign.steward.process.pause_for(30ms); });
    sender.at_step(
        step, [&] { sender.pause(); }, "task");
    auto sent = sender.async([&] { reign.sender.send(reign.x, "row", /*fenced=*/true); });
    reign.world.run_for(1ms);
    const bool struck = !sent.done();
    reign.expect_fenced_and_prompt();
    return struck;
  });
}

TEST(FencedRow, IsNotHeldUpByAStewardThatBeatsButIsStuck) {
  Reign reign;
  sim::Process& steward = reign.steward.process;
  steward.before_write(reign.map.journal(),
                       [&] { steward.platform().sleep_until(reign.world.now() + 300ms); });
  reign.sender.send(reign.x, "row", /*fenced=*/true);
  reign.world.run_for(1ms);
  reign.expect_fenced_and_prompt();
}

// It is not the term's holder yet, and it goes on beating. Only a sweep wants the domain.
TEST(FencedRow, IsNotHeldUpByASuccessorThatIsStuckInItsRedo) {
  Reign reign;
  reign.send_and_pause_steward_before(reign.map.cursor(0), /*fenced=*/true);
  reign.crash(reign.steward, sim::Fate::landed);
  sim::Process& next = reign.add_steward().process;
  next.at_mark("term.cut_short", [&] { next.platform().sleep_until(reign.world.now() + 1s); });
  reign.world.run_for(5ms);
  reign.sender.die();
  const detail::DomainEntry leader =
      find_domain(reign.world.memory(), reign.world.layout(), "leader").value();
  EXPECT_TRUE(reign.world.run_until([&] { return reign.record(leader).dirty; }, 250ms));
  EXPECT_TRUE(reign.shows("row"));
}

// The pass is committed and does not show yet, so the repairer must redo it.
TEST(FencedRow, StaysAheadOfTheSuccessorWhereverASweeperStops) {
  for (const bool dies : {true, false}) {
    at_every_step([&](std::uint64_t step) {
      Reign reign;
      reign.send_and_pause_steward_before(reign.map.cursor(0), /*fenced=*/true);
      reign.crash(reign.steward, sim::Fate::landed);
      sim::Process& sweeper = reign.world.start_process(3);
      const Table table = sweeper.open().value();
      reign.owner.process.pause();
      sweeper.at_mark("repair.began", [&] {
        sweeper.at_step(
            step, [&] { sweeper.pause(); }, "fablock-sweep");
      });
      reign.sender.die();
      EXPECT_TRUE(reign.world.run_until([&] { return sweeper.paused(); }));
      const bool struck = decode_term(reign.map, read_line(reign.world.memory(), reign.map.term())).open;
      if (dies) sweeper.kill(kFates[step % kFates.size()]), sweeper.revoke();
      reign.owner.process.resume();
      const detail::Time began = reign.world.now();
      EXPECT_TRUE(reign.succeed(reign.owner).get());
      EXPECT_LT(reign.succeeded_at - began, 250ms);
      sweeper.resume();
      return struck;
    });
  }
}

// That life overwrites the slot by which the leader held the domain.
TEST(FencedRow, StaysAheadOfTheSuccessorThoughItsSeatIsTakenAgain) {
  for (const bool newcomer_succeeds : {true, false}) {
    Reign reign;
    std::deque<DeafSender> others;
    while (others.size() < 2) others.emplace_back(reign).process.pause();
    reign.send_and_pause_steward_before(reign.map.journal(), /*fenced=*/true);
    reign.owner.process.pause();
    reign.sender.die();
    const DeafSender next(reign);
    ASSERT_EQ(next.life().seat, reign.sender.life().seat);
    if (!newcomer_succeeds) {
      EXPECT_FALSE(next.table.find("leader")->lock(1ms));
      next.process.pause();
      reign.owner.process.resume();
    }
    const bool seen = reign.succeed(newcomer_succeeds ? Peer{next.process, next.table} : reign.owner).get();
    reign.owner.process.resume();
    next.process.resume();
    for (const DeafSender& other : others) other.process.resume();
    reign.let_every_steward_finish();
    EXPECT_EQ(reign.shows("row"), seen);
  }
}

// The leader got the domain from a peer that dies too, and damage hides that grant.
TEST(FencedRow, StaysAheadOfTheSuccessorThoughTheRecordLooksTorn) {
  Reign reign;
  const Domain domain = reign.sender.table.find("leader").value();
  reign.guard.unlock().value();
  DeafSender granter(reign);
  Guard before = granter.table.find("leader")->lock().value();
  auto granted = reign.sender.process.async([&] { return domain.lock().value(); });
  reign.world.run_for(100us);
  before.unlock().value();
  reign.guard = granted.get();
  reign.send_and_pause_steward_before(reign.map.cursor(0), /*fenced=*/true);
  detail::Fabric& memory = reign.world.memory();
  const detail::Layout& layout = reign.world.layout();
  const detail::Address record = layout.domain(find_domain(memory, layout, "leader").value().index).record();
  detail::Line line = read_line(memory, record);
  line[0] -= 6ULL << 56;
  write_line(memory, record, line);
  reign.sender.die();
  granter.die();
  EXPECT_TRUE(reign.succeed(reign.owner).get());
}

// A rival that died in the splitter looks like the holder, and after a mass death a repair reads few slots.
TEST(FencedRow, StaysAheadOfTheSuccessorThoughARivalIsTakenForTheHolder) {
  at_every_step([&](std::uint64_t step) {
    FateScene scene({}, {.peers = 16, .domains = 4, .size = 16 << 20, .dead_after = 100ms});
    std::deque<DeafSender> doomed;
    while (doomed.size() < 12) doomed.emplace_back(scene);
    const Domain mine = scene.sender.table.domain("leader", kPage).value();
    const Domain theirs = doomed.front().table.find("leader").value();
    sim::Process& rival = doomed.front().process;
    theirs.lock().value();
    scene.owner.table.find("leader")->lock().value();
    const detail::DomainIndex index =
        find_domain(scene.world.memory(), scene.world.layout(), "leader").value().index;
    rival.before_write(scene.world.layout().domain(index).door(), [&] { rival.pause(); });
    auto contest = rival.async([&] { return theirs.lock(); });
    EXPECT_TRUE(scene.world.run_until([&] { return rival.paused(); }));
    const Guard guard = mine.lock(1s).value();
    scene.send_and_pause_steward_before(scene.world.layout().domain(scene.x.index).record(), /*fenced=*/true);
    rival.at_step(
        step, [&] { rival.pause(); }, "task");
    rival.resume();
    scene.world.run_for(100us);
    scene.owner.process.pause();
    scene.sender.process.pause();
    for (DeafSender& peer : doomed) peer.process.pause();
    for (DeafSender& peer : doomed) peer.die();
    scene.sender.die();
    scene.owner.process.resume();
    scene.world.run_for(30ms);
    const Guard next = scene.owner.table.find("leader")->lock(3s).value();
    EXPECT_TRUE(scene.shows("row"));
    return step < 8;
  });
}

TEST(FencedRow, StaysAheadOfTheSuccessorThroughDamage) {
  for (unsigned damaged = 1; damaged < 8; ++damaged) {
    Reign reign;
    reign.send_and_pause_steward_before(reign.map.journal(), /*fenced=*/true);
    const detail::Seat seat = reign.sender.life().seat;
    const std::array lines{reign.map.declaration(seat), reign.map.opening(seat), reign.map.term()};
    for (std::size_t line = 0; line < lines.size(); ++line) {
      if ((damaged >> line & 1) != 0) reign.overwrite(lines[line], detail::kLineBytes);
    }
    reign.expect_fenced_and_prompt();
  }
}

TEST(FencedRow, NoneMeansThatTheRepairWaitsForNoSteward) {
  Reign reign;
  const detail::Life steward = reign.world.revoked_through(reign.map.own_seat());
  reign.send_and_pause_steward_before(reign.map.journal());
  sim::Task<bool> heir = reign.succeed(reign.owner);
  reign.sender.die();
  heir.get();
  EXPECT_EQ(reign.world.revoked_through(reign.map.own_seat()), steward);
}

}  // namespace
}  // namespace fablock::test
