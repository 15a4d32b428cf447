// Stewards are killed, paused and revoked at every step. No row may be lost, doubled, reordered or left in
// doubt.
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

// One column is held already and one is not, and each sender has several parcels that span both.
class BusyOffice : public StewardScene {
 public:
  explicit BusyOffice(const sim::WorldOptions& options) : StewardScene(options, small_table()) {
    ann.runs_in_a_parcel = bob.runs_in_a_parcel = 2;
    verdict_of(ann.send(x, {"warm"}));
  }

  void send_a_round() {
    for (PlainSender* sender : {&ann, &bob, &ann}) {
      sender->send(x, {detail::text("x", ++sent_), pattern(70, sent_)});
      sender->send(y, {detail::text("y", ++sent_)});
    }
  }

  // False if `done` came first.
  bool strike(TestSteward& steward, std::uint64_t step, const std::function<void()>& fault,
              const std::function<bool()>& done) {
    const auto struck = std::make_shared<std::optional<bool>>();
    steward.process.at_step(
        step,
        [struck, fault] {
          if (!*struck && struck->emplace(true)) fault();
        },
        "task");
    EXPECT_TRUE(world.run_until([&] { return struck->has_value() || done(); }));
    if (!*struck) *struck = false;
    return **struck;
  }
  bool strike_a_round(std::uint64_t step, const std::function<void()>& fault) {
    send_a_round();
    return strike(first, step, fault, [&] { return all_decided(); });
  }

  // More rows are on their way by then, so the successor's pass differs from the one that was cut short.
  void expect_a_successor_to_finish() {
    bob.send(x, {"between"});
    send_a_round();
    add_steward();
    expect_all_committed();
    EXPECT_FALSE(record(x).dirty || record(y).dirty);
  }

  const detail::DomainEntry x = column("x", kPage), y = column("y", kPage);
  PlainSender& ann = add_sender();
  PlainSender& bob = add_sender();
  TestSteward& first = start_steward();

 private:
  std::uint64_t sent_ = 0;
};

// Lines land out of order, early and in part far more often than the shim's own odds have them.
sim::WorldOptions hostile(std::uint64_t seed) { return {.seed = seed, .hazard_one_in = 2 + seed % 2 * 2}; }

class StewardCrash : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, StewardCrash, testing::Range<std::uint64_t>(0, kSanitized ? 1 : 12));

TEST_P(StewardCrash, AKillAtAnyStepIsMadeGood) {
  at_every_step([](std::uint64_t step) {
    BusyOffice office(hostile(GetParam()));
    const bool struck = office.strike_a_round(
        step, [&] { office.crash(office.first, static_cast<sim::Fate>(GetParam() / 2 % 4)); });
    office.expect_a_successor_to_finish();
    return struck;
  });
}

// A row that was never committed lies past the tail. If the record never reached its epoch, the row would be
// taken for the trace of a lost write.
TEST_P(StewardCrash, KilledStewardCondemnsSoundColumn) {
  at_every_step([](std::uint64_t step) {
    BusyOffice office(hostile(GetParam()));
    PlainSender& after_a_restart = office.add_sender(/*floor=*/1'000'000);
    after_a_restart.send(office.x, {"high"});
    const auto crash = [&] { office.crash(office.first, static_cast<sim::Fate>(GetParam() / 2 % 4)); };
    const bool struck = office.strike(office.first, step, crash, [&] { return office.all_decided(); });
    Guard guard = office.owner.column("x").domain().lock().value();
    const Receipt receipt = append(guard, bytes("next"));
    EXPECT_TRUE(receipt) << receipt.error->what();
    return struck;
  });
}

TEST_P(StewardCrash, ARevokedStewardThatRunsOnDoesNoHarm) {
  at_every_step([](std::uint64_t step) {
    BusyOffice office(hostile(GetParam()));
    const detail::Life revoked = office.world.revoked_through(office.map.own_seat());
    const bool struck = office.strike_a_round(step, [&] {
      office.revoke_steward();
      office.first.process.pause_for(GetParam() * 40us);
    });
    office.expect_a_successor_to_finish();
    office.world.run_for(1ms);
    EXPECT_EQ(office.world.revoked_through(office.map.own_seat()) > revoked, struck);
    office.expect_true_verdicts();
    return struck;
  });
}

TEST(StewardPause, AtAnyStepEndsInARevocationAndATakeover) {
  at_every_step([](std::uint64_t step) {
    BusyOffice office(hostile(1));
    const bool struck = office.strike_a_round(step, [&] { office.first.process.pause(); });
    const detail::Time paused = office.world.now();
    office.expect_a_successor_to_finish();
    EXPECT_LT(office.world.now() - paused, 250ms);
    office.first.process.resume();
    office.world.run_for(1ms);
    office.expect_true_verdicts();
    return struck;
  });
}

// The senders have resent by the time of the pass, and look for lost seals while it is stalled.
TEST_P(StewardCrash, AStallAtAnyStepLeavesNothingInDoubt) {
  at_every_step([](std::uint64_t step) {
    BusyOffice office(hostile(GetParam()));
    sim::Process& first = office.first.process;
    first.pause_for(60ms);
    const TestRun& run = office.bob.send(office.x, {"row"});
    bool struck = false;
    first.before_write(office.map.journal(), [&] {
      first.at_step(
          step, [&] { struck = !run.done() && step < 40, first.pause_for(120ms); }, "task");
    });
    office.expect_all_committed();
    office.world.shut_down();
    return struck;
  });
}

// The first dies at its first write to the journal, a cursor, a record or a seal, or a few steps later.
TEST_P(StewardCrash, AKillOfTheSuccessorAtAnyStepIsMadeGoodToo) {
  at_every_step([](std::uint64_t step) {
    BusyOffice office(hostile(GetParam()));
    office.verdict_of(office.bob.send(office.y, {"warm"}));
    const std::array lines{office.map.journal(), office.map.cursor(0),
                           office.world.layout().domain(office.x.index).record(),
                           office.map.seal(office.ann.seat(), 1)};
    sim::Process& first = office.first.process;
    first.before_write(lines.at(GetParam() % lines.size()), [&] {
      first.at_step(
          GetParam() / lines.size(), [&] { office.crash(office.first, sim::Fate::torn); }, "task");
    });
    office.send_a_round();
    EXPECT_TRUE(office.world.run_until([&] { return !first.alive(); })) << "the scene was not set";
    office.send_a_round();
    TestSteward& second = office.add_steward();
    const bool struck = office.strike(
        second, step, [&] { office.crash(second, sim::Fate::torn); },
        [&] { return second.serves() && second.counts().passes > 0; });
    office.expect_a_successor_to_finish();
    return struck;
  });
}

enum class MirrorFault : std::uint8_t {
  kill_steward,
  pause_steward,
  revoke_steward,
  kill_leader,
  cut_off_leader,
  lose_leaders_machine
};

class StewardThroughMirrors : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, StewardThroughMirrors, testing::Range(0, 6));

// A batch travels whole, so what matters is where each message has got to.
TEST_P(StewardThroughMirrors, AFaultAtAnyMomentOfAPassIsMadeGood) {
  at_every_step([](std::uint64_t step) {
    BusyOffice office(StewardScene::through_mirrors(step));
    office.send_a_round();
    office.world.run_for(step * (kSanitized ? 2ms : 400us));
    const bool struck = !office.all_decided();
    sim::Server& leader = office.world.servers().leader(0);
    switch (static_cast<MirrorFault>(GetParam())) {
      case MirrorFault::kill_steward:
        office.first.process.kill();
        break;
      case MirrorFault::pause_steward:
        office.first.process.pause_for(300ms);
        break;
      case MirrorFault::revoke_steward:
        office.revoke_steward();
        break;
      case MirrorFault::kill_leader:
        leader.kill();
        break;
      case MirrorFault::cut_off_leader:
        leader.cut_off_for(600ms);
        break;
      case MirrorFault::lose_leaders_machine:
        leader.cut_power();
        office.first.process.kill();
    }
    office.expect_a_successor_to_finish();
    return struck;
  });
}

}  // namespace
}  // namespace fablock::test
