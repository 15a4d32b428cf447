// The sweep keeps promise 4 with nobody waiting, when many die and when its own sweepers fail.
#include "fablock/column.hpp"
#include "membership/seats.hpp"
#include "reclaim/baton.hpp"
#include "tests/faults/crowd.hpp"

namespace fablock::test {
namespace {

constexpr Duration kLimit = sim::kReclaimLimit;

// The beats and the batches of a network.
constexpr sim::WorldOptions kSlowLinks{.stated_latency = detail::Latency{2ms, 30ns}};

TEST(Sweep, IsDoneInTimeByTheLastSeatIfNoOtherSweeperRuns) {
  for (const sim::WorldOptions& world : {sim::WorldOptions{}, kSlowLinks}) {
    Crowd crowd({.seats = 32, .domains = 256, .profile = Profile::overlapped, .world = world});
    for (const Peer* peer : std::span(crowd.peers).first(31)) crowd.stall_sweeper(*peer);
    crowd.crash(*crowd.peers.front());
    EXPECT_TRUE(crowd.reclaimed_within(kLimit));
  }
}

// Whoever revokes may have no seat, or may die before it rings.
TEST(Sweep, IsInTimeAfterARevocationThatNobodyAnnouncesHoweverLongDeadAfterIs) {
  for (const sim::WorldOptions& world : {sim::WorldOptions{}, kSlowLinks}) {
    for (const std::size_t paused_watchers : {0, 2, 14}) {
      SCOPED_TRACE(paused_watchers);
      Crowd crowd({.seats = 16, .domains = 256, .profile = Profile::overlapped, .world = world});
      for (const Peer* peer : std::span(crowd.peers).last(paused_watchers)) peer->process.pause();
      crowd.peers.front()->process.pause();
      crowd.peers.front()->process.revoke();
      EXPECT_TRUE(crowd.reclaimed_within(kLimit));
    }
  }
}

TEST(Sweep, IsNotPutOffByDeathsThatKeepComing) {
  Crowd crowd({.seats = 48, .domains = 256});
  for (const Peer* peer : std::span(crowd.peers).first(40)) crowd.stall_sweeper(*peer);
  for (const Peer* peer : std::span(crowd.peers).first(25)) {
    crowd.crash(*peer);
    crowd.world.run_for(kLimit / 25);
  }
  EXPECT_TRUE(crowd.reclaimed_within(0ms));
  EXPECT_TRUE(crowd.swept(*crowd.peers.front()));
}

TEST(Sweep, IsTakenOverInTimeFromAPeerThatStopsWithTheBaton) {
  for (const sim::WorldOptions& world : {sim::WorldOptions{}, kSlowLinks}) {
    Crowd crowd({.seats = 8, .domains = 256, .profile = Profile::overlapped, .world = world});
    crowd.stall_sweeper(*crowd.peers.back());  // The death falls to this one.
    crowd.stall_sweeper(*crowd.peers[1]);
    // As if that peer had made the last bid, and then stopped.
    detail::post_bid(crowd.world.memory(), crowd.world.layout(), {detail::kLifeStep, crowd.peers[1]->seat()});
    crowd.crash(*crowd.peers.front());
    EXPECT_FALSE(crowd.reclaimed_within(kLimit / 5));
    EXPECT_TRUE(crowd.reclaimed_within(kLimit - kLimit / 5));
  }
}

TEST(Sweep, ThatIsSlowDoesNotBringEverySurvivorIn) {
  Crowd crowd({.seats = 32, .domains = 64, .profile = Profile::overlapped, .world = kSlowLinks});
  int looks = 0;
  for (const Peer* peer : crowd.peers) {
    peer->process.before_read(crowd.lines().record(), [&looks, peer] {
      ++looks;
      peer->process.sleep_for(150ms);
    });
  }
  crowd.crash(*crowd.peers.front());
  crowd.await_mark("sweep.finished");
  EXPECT_LE(looks, 4);  // A share, and a pass for each turn.
}

// Over a network each question is a round trip, during which the whole batch is shut.
TEST(Sweep, AsksTheControlPlaneNothingWhenSweepersMeet) {
  Crowd crowd(
      {.seats = 3, .domains = 256, .dead_after = 100ms, .profile = Profile::overlapped, .world = kSlowLinks});
  std::shared_ptr<int> questions;  // From the first meeting on, by when each has attached a repair life.
  int meetings = 0;
  crowd.world.on_mark([&](sim::Process&, std::string_view branch, std::uint64_t) {
    if (branch == "repair.gave_way" && meetings++ == 0)
      questions = crowd.count(sim::Step::control, "fablock-sweep");
  });
  sim::Process& slow = crowd.peers[2]->process;
  slow.at_mark("repair.dead_holder", [&] {
    // As dashes would. The doors then do not tell the other sweeper to keep away.
    for (detail::DomainIndex index = 1; index <= 256; ++index)
      detail::write_word(crowd.world.memory(), crowd.world.layout().domain(index).door(), 0);
    slow.sleep_for(100ms);
  });
  crowd.crash(*crowd.peers.front());
  EXPECT_TRUE(crowd.reclaimed_within(kLimit));
  ASSERT_GT(meetings, 0);
  EXPECT_EQ(*questions, 0);
}

// A repair reads every slot, so a second one for each domain would slow the memory just when it is slow.
TEST(Sweep, LeavesASlowSurvivorsBatchAloneAndReadsNoBystandersSlotForIt) {
  for (const bool owned : {false, true}) {
    Crowd crowd({.seats = 4, .domains = 1, .profile = Profile::overlapped, .world = kSlowLinks});
    const Peer &victim = *crowd.peers[0], &idle = *crowd.peers[1], &slow = *crowd.peers[3];
    crowd.peers[2]->lock().unlock().value();  // Its host now remembers an old door and an old claim.
    Guard held = victim.lock();
    if (owned) append(held, {}).value();
    crowd.stall_sweeper(idle);
    const Meter meter(crowd, *crowd.peers[2]);
    slow.process.at_mark("repair.dead_holder", [&] { slow.process.sleep_for(110ms); });
    crowd.crash(victim);
    crowd.await_mark("sweep.finished");
    EXPECT_GT(meter.reads(crowd.lines().record()), 0) << kSceneNotSet;
    EXPECT_EQ(crowd.marks("repair.began"), 1U);
    EXPECT_EQ(meter.reads(crowd.lines().slot(idle.seat())), 0);
  }
}

TEST(Sweep, LeavesARepairAloneThatBeganAfterItsLook) {
  for (const bool owned : {false, true}) {
    Crowd crowd({.seats = 3, .domains = 2, .profile = Profile::overlapped, .world = kSlowLinks});
    const Peer &victim = *crowd.peers[0], &early = *crowd.peers[2], &late = *crowd.peers[1];
    if (owned) append(crowd.held.front(), {}).value();
    const detail::DomainLines lines = crowd.world.layout().domain(kDomainIndex + 1);
    // A sweeper reads its own slot as it opens a suspect. Both have looked by the time that one goes on.
    early.process.before_read(lines.slot(early.seat()), [&] { early.process.sleep_for(80ms); });
    late.process.before_read(lines.slot(late.seat()), [&] { late.process.sleep_for(120ms); });
    early.process.at_mark("repair.dead_holder", [&] { early.process.sleep_for(100ms); });
    const auto repairs = std::make_shared<int>(0);
    crowd.world.on_mark([repairs](sim::Process&, std::string_view branch, std::uint64_t) {
      *repairs += branch == "repair.began" ? 1 : 0;
    });
    crowd.crash(victim);
    crowd.await_mark("sweep.finished");
    EXPECT_EQ(*repairs, 1);
  }
}

TEST(Sweep, ByALoneSurvivorOfDozensIsInTime) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  Crowd crowd({.seats = 64, .domains = 4096});
  for (const Peer* peer : std::span(crowd.peers).first(63)) peer->process.kill();
  for (const Peer* peer : std::span(crowd.peers).first(63)) peer->process.revoke();
  crowd.world.run_for(crowd.world.options().longest_revocation);
  crowd.revoke(*crowd.peers.front());
  EXPECT_TRUE(crowd.reclaimed_within(kLimit));
}

TEST(Sweep, ByALoneSurvivorOfALargeTableIsInTime) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  Crowd crowd({.seats = 2, .domains = 40'000});
  crowd.crash(*crowd.peers.front());
  EXPECT_TRUE(crowd.reclaimed_within(kLimit));
}

void die_in_a_dash(Cluster& cluster, const Peer& peer) {
  peer.process.before_write(cluster.lines().door(), [&] { peer.process.kill(); });
  const Asking doomed = peer.ask();
  cluster.await([&] { return !peer.process.alive(); });
  cluster.revoke(peer);
}

TEST(Sweep, LeavesALiveHolderAloneAndMarksOtherDeathsWhileADeadDashIsInDoubt) {
  Crowd crowd({.seats = 4, .domains = 1, .world = kSteadyNetwork});
  const Peer &holder = *crowd.peers[0], &dasher = *crowd.peers[1], &other = *crowd.peers[2];
  const Guard lasting = holder.lock();
  crowd.stall_sweeper(holder);  // Or it would vouch for its hold.
  die_in_a_dash(crowd, dasher);
  crowd.crash(other);
  crowd.world.run_for(kLimit);
  EXPECT_TRUE(crowd.swept(other));
  EXPECT_FALSE(crowd.swept(dasher));

  const std::uint64_t repairs = crowd.marks("repair.began");
  crowd.world.run_for(1s);
  EXPECT_EQ(crowd.marks("repair.began"), repairs);
}

TEST(Sweep, KilledStandbyNeverSwept) {
  for (const bool seat_is_taken_again : {false, true}) {
    Crowd crowd({.seats = 3, .domains = 1, .world = kSteadyNetwork});
    const Peer &leader = *crowd.peers[0], &standby = *crowd.peers[2];
    Guard lasting = leader.lock();
    die_in_a_dash(crowd, standby);
    const Peer* const successor = seat_is_taken_again ? &crowd.join() : nullptr;
    EXPECT_TRUE(crowd.world.run_until([&] { return crowd.swept(standby); }, kLimit));
    lasting.unlock().value();
    EXPECT_FALSE((successor != nullptr ? successor : crowd.peers[1])->lock().dirty());
  }
}

TEST(Sweep, TellsOfTheDeathOfAHolderThatHasVouchedForItself) {
  Crowd crowd({.seats = 3, .domains = 1, .world = kSteadyNetwork});
  const Guard dead = crowd.peers[0]->lock();
  die_in_a_dash(crowd, *crowd.peers[2]);
  crowd.await_mark("sweep.vouched");
  crowd.world.run_for(1ms);
  crowd.crash(*crowd.peers[0]);
  EXPECT_TRUE(crowd.world.run_until([&] { return crowd.record().dirty; }, kLimit));
}

TEST(Sweep, MarksADeadDashOnADomainThatIsAlwaysHeldAndLeavesItClean) {
  Crowd crowd({.seats = 3, .domains = 1, .world = kSteadyNetwork});
  const Peer &holder = *crowd.peers[0], &dasher = *crowd.peers[1];
  Guard held = holder.lock();
  die_in_a_dash(crowd, dasher);
  for (const auto end = crowd.world.now() + kLimit; crowd.world.now() < end && !crowd.swept(dasher);) {
    crowd.world.run_for(20ms);
    held.unlock().value();
    held = holder.lock();
    EXPECT_FALSE(held.dirty());
  }
  EXPECT_TRUE(crowd.swept(dasher));
}

// Its store of the record is then in the host's cache alone.
void stop_in_a_repair(Cluster& cluster, const Peer& peer) {
  peer.process.before_write(cluster.lines().record(), [&] {
    peer.process.at_step(
        0, [&] { peer.process.pause(); }, "repair");
  });
  peer.process.spawn("repair", [&] { std::ignore = peer.domain.lock(1s); });
  cluster.world.run_until([&] { return peer.process.paused(); }, 1ms);
}

TEST(Sweep, DoesNotMarkALifeOnTheStrengthOfANeighboursRepairThatAPowerLossUndoes) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    for (int read = 0; read < 3; ++read) {
      Cluster cluster({.world = {.seed = seed, .hazard_one_in = 0}});
      const Peer &victim = cluster.join(0), &neighbour = cluster.join(1), &sweeper = cluster.join(1);
      cluster.stall_sweeper(neighbour);
      cluster.stall_sweeper(cluster.join(2));
      const Guard dead = victim.lock();
      int reads = 0;
      cluster.world.on_step([&](sim::Process& process, const sim::Step& step) {
        const bool looks = step.kind == sim::Step::read && step.address == cluster.lines().record();
        if (&process == &sweeper.process && looks && reads++ == read) stop_in_a_repair(cluster, neighbour);
      });
      cluster.crash(victim);
      cluster.await_mark("sweep.finished");
      cluster.world.kill_host(1);
      EXPECT_TRUE(cluster.record().dirty);
    }
  }
}

TEST(Sweep, NeedNotFollowAGrantToADeadRingerWhoseSeatHasANewLife) {
  Trio trio({.seats = 3, .world = kSteady});
  Guard held = trio.eve.lock();
  auto turn = trio.ann.take_turns(1);
  trio.await_mark("lock.announced");
  trio.ann.process.before_read(trio.lines().record(), [&] {
    held.unlock().value();
    const Asking doomed = trio.queue(trio.bob);
    trio.crash(trio.bob);
    trio.join();
    trio.await_mark("sweep.finished");
    trio.world.run_for(detail::beat_interval(ClusterOptions().dead_after));
  });
  EXPECT_EQ(turn.get(), 1);
  EXPECT_FALSE(trio.record().owned);
}

// A seat that beats again narrows its watcher's view, and its own new life has heard no silence yet.
TEST(Sweep, IsPrecededByEveryRevocationInTimeThoughTheFirstVictimsRejoinAtOnce) {
  constexpr auto kDeadAfter = 480ms;
  Crowd crowd({.seats = 32, .domains = 1, .dead_after = kDeadAfter});
  int revoked = 0;
  crowd.world.on_revoked([&](Seat seat, const detail::Revocation&) {
    ++revoked;
    crowd.peers[seat]->process.resume();
  });
  for (const Peer* peer : std::span(crowd.peers).first(24)) peer->process.pause();
  crowd.world.run_for(kDeadAfter * 3 / 2);
  EXPECT_EQ(revoked, 24);
}

TEST(Sweep, IsPrecededByOneQuestionABeatHoweverManyPeersAreLate) {
  Crowd crowd({.seats = 32, .domains = 1, .dead_after = 480ms});
  for (const Peer* peer : std::span(crowd.peers).first(31)) peer->process.kill();
  crowd.world.run_for(200ms);
  const auto questions = crowd.count(sim::Step::control, "fablock-beat");
  crowd.world.run_for(10 * detail::beat_interval(crowd.world.layout().geometry().dead_after));
  EXPECT_THAT(*questions, testing::AllOf(testing::Ge(9), testing::Le(11)));
}

}  // namespace
}  // namespace fablock::test
