// Steps that guard against something too rare for a search to meet. Each test fails if its step is removed.
#include "fablock/column.hpp"
#include "lock/lock_table.hpp"
#include "lock/repair.hpp"
#include "membership/swept.hpp"
#include "table/assemble.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

using detail::Fabric;
using detail::Layout;
using detail::Line;

// A life that a test drives by itself, and a neighbour that shares its cache.
class NeededStep : public testing::Test, public Cluster {
 protected:
  explicit NeededStep(std::uint32_t seats = 6) : Cluster({.seats = seats, .world = kSteady}) {
    stall_sweeper(peer);
    post_door(memory, layout, seat, kLife);  // So that no joiner takes the seat.
    post_beat(memory, layout, seat, {.life = kLife, .lease = 60s});
    member.read_roster();
  }

  // The neighbour stores the line just too late for the reader's invalidation to write it back.
  void store_during_the_next_read(Address line, const Line& words) {
    process.before_read(line, [=, this] { neighbour->store(line, std::as_bytes(std::span(words))); });
  }
  Line in_memory(Address line) { return detail::read_line(memory, line); }
  // Damages a tag, so that the cell's last write looks unfinished.
  void turn_back(Address cell) {
    Line line = in_memory(cell);
    line[0] -= 6ULL << 56;
    detail::write_line(memory, cell, line);
  }
  std::unique_ptr<detail::DomainLock> open_lock() {
    return std::move(detail::default_protocol().open(member, std::array{kDomainIndex})[0]);
  }

  static constexpr detail::Life kLife = detail::kLifeStep;
  const Layout& layout = world.layout();
  Fabric& memory = world.memory();
  const Peer& peer = join(1);
  const Seat seat = (peer.seat() + 1) % layout.seats();
  sim::Process& process = world.start_process(0);
  const std::shared_ptr<detail::Pool> pool = process.pool();
  detail::Member member{process.platform(), *pool, layout, pool->attach(seat, kLife), seat, kLife};
  const detail::LockTable locks{member, detail::default_protocol()};  // A repair asks it about stewards.
  const std::unique_ptr<Fabric> neighbour = world.start_process(0).pool()->attach(seat, kLife);
};

TEST(NeededStepOfAFormat, RingsTheRosterBellSinceZeroIsDamage) {
  sim::World world;
  world.format({.peers = 2, .domains = 1});
  detail::write_word(world.memory(), Layout::roster_bell(), 0);
  post_new_seats(world.memory(), world.layout());
  EXPECT_NE(detail::read_word(world.memory(), Layout::roster_bell()), 0U);
}

TEST_F(NeededStep, SecuresARingThatACallerAnswers) {
  store_during_the_next_read(Layout::roster_bell(), {7});
  member.request_roster_bell();
  member.fabric.fence();
  member.answer_roster_bell();
  EXPECT_EQ(in_memory(Layout::roster_bell())[0], 7U);
}

TEST_F(NeededStep, LandsASweptMark) {
  mark_swept(member, seat, kLife, {});
  EXPECT_EQ(detail::read_swept(memory, layout, std::array{seat}).front(), kLife);
}

TEST_F(NeededStep, TellsOthersThatARepairLifeWasGivenUp) {
  const Line before = in_memory(Layout::roster_bell());
  member.repair_lives.give_up(member.repair_lives.present()->life);
  while (member.repair_lives.in_doubt()) member.repair_lives.revoke_given_up();
  EXPECT_NE(in_memory(Layout::roster_bell()), before);
}

// The visitor offers its rows to the hold that it has seen, which a crash must not take back.
TEST_F(NeededStep, SecuresTheRecordThatAVisitorReports) {
  const auto lock = open_lock();
  const Line before = in_memory(lines().record());
  Guard held = peer.lock();
  append(held, {}).value();
  const Line owned = in_memory(lines().record());
  detail::write_line(memory, lines().record(), before);
  store_during_the_next_read(lines().record(), owned);
  const detail::Visit visit = lock->visit({.manner = detail::Manner::look, .deadline = world.now()});
  ASSERT_TRUE(visit.record && visit.record->owned) << kSceneNotSet;
  EXPECT_EQ(in_memory(lines().record()), owned);
}

TEST_F(NeededStep, KeepsATornRecordOutOfAVisitorsReport) {
  const auto lock = open_lock();
  Guard held = peer.lock();
  for (int row = 0; row < 2; ++row) append(held, {}).value();
  turn_back(lines().record());
  EXPECT_FALSE(lock->visit({.manner = detail::Manner::look, .deadline = world.now()}).record);
}

TEST_F(NeededStep, LandsARepairsRecord) {
  detail::DomainView view(member, kDomainIndex);
  const Record stuck = view.inherit_slot();
  detail::Repair repair(view, stuck, peer.seat(), detail::kNever);
  ASSERT_TRUE(repair.scan(nullptr) && repair.finish()) << kSceneNotSet;
  EXPECT_GT(record().epoch, stuck.epoch) << "a peer that repairs as itself makes no later wait";
  detail::Repair::confirm(std::array{&repair});
}

// Its cache has the bell from before the joiner rang, and the joiner entered before the repair's flag landed.
TEST_F(NeededStep, HasARepairLookAtTheRosterBellAfresh) {
  detail::DomainView view(member, kDomainIndex);
  const Record stuck = view.inherit_slot();
  Guard held;
  process.at_mark("repair.began", [&] {
    detail::read_word(member.fabric, Layout::roster_bell());
    held = join(2).lock();
  });
  detail::Repair repair(view, stuck, peer.seat(), detail::kNever);
  ASSERT_TRUE(held.held() && record() == stuck) << kSceneNotSet;
  EXPECT_FALSE(repair.scan(nullptr) && repair.finish());
}

// Damage that turns a live peer's slot back may hide a repairer's flag.
TEST_F(NeededStep, HasARepairGiveWayToALiveTornSlot) {
  peer.lock();
  const Peer& victim = join(2);
  Guard dead = victim.lock();
  append(dead, {}).value();
  crash(victim);
  member.read_roster();
  turn_back(lines().slot(peer.seat()));
  detail::DomainView view(member, kDomainIndex);
  detail::Repair repair(view, view.inherit_slot(), victim.seat(), detail::kNever);
  EXPECT_FALSE(repair.scan(nullptr));
  EXPECT_EQ(repair.obstacle(), peer.seat());
}

// So many are dead that a repair reads their slots apart.
class NeededStepAmongTheDead : public NeededStep {
 protected:
  NeededStepAmongTheDead() : NeededStep(32) {}
};

TEST_F(NeededStepAmongTheDead, FindsADasherThatTheCacheHasNotSeen) {
  const std::vector<Peer*> doomed = join_many(16);
  for (const Peer* each : doomed) stall_sweeper(*each);
  detail::DomainView view(member, kDomainIndex);
  const Record stuck = view.inherit_slot();
  for (const Peer* each : doomed) view.read_slot(each->seat());
  const Guard dead = doomed.back()->lock();
  for (const Peer* each : doomed) crash(*each);
  member.read_roster();

  detail::Repair repair(view, stuck, peer.seat(), detail::kNever);
  ASSERT_TRUE(repair.scan(nullptr) && repair.finish()) << kSceneNotSet;
  detail::Repair::confirm(std::array{&repair});
  EXPECT_TRUE(record().dirty);
}

TEST(NeededStepOfALeaver, TellsTheOthersThatItHasGone) {
  Cluster cluster({.world = kSteady});
  const auto bell = [&] { return detail::read_word(cluster.world.memory(), Layout::roster_bell()); };
  sim::Process& leaver = cluster.world.start_process();
  std::optional<Table> table = leaver.open().value();
  const std::uint64_t before = bell();
  table.reset();
  EXPECT_NE(bell(), before);
}

}  // namespace
}  // namespace fablock::test
