// The direct back end's control plane, between hosts whose caches are not coherent.
#include "fabric/direct/direct_fabric.hpp"
#include "fabric/direct/seat_latch.hpp"
#include "tests/incoherent/two_hosts.hpp"

namespace fablock::test {
namespace {

using Stage = HostBoard::Stage;

class IncoherentBoard : public TwoHosts {
 protected:
  static const PoolFile& file_of(const Pool& pool) { return dynamic_cast<const FilePool&>(pool).file(); }
  static ProcessName process_of(Life life) {
    ProcessName process = this_process();
    process.number = process.started = life;
    return process;
  }
  // As a joiner does, it first looks at the last occupant.
  void occupy(Life life) const {
    western.occupant(kWestSeat);
    western.occupy(kWestSeat, life, process_of(life));
  }
  void expect_a_whole_occupant() const {
    const Attacher seen = eastern.occupant(kWestSeat);
    EXPECT_TRUE(seen.life == 0 || seen.process == process_of(seen.life)) << seen.life;
  }

  // A word of the control plane. The list of hosts, which ends with the pool's id, fills 65 lines.
  static constexpr std::uint64_t kPoolId = 64 * kLineBytes + 16, kOccupants = 65 * kLineBytes;
  static constexpr std::uint64_t kRows = kOccupants + kSpec.seats * kLineBytes;
  static void overwrite(const Pool& pool, std::uint64_t offset, std::uint64_t value) {
    DirectFabric plane(file_of(pool).mapping(), {kControlOffset, kPunchesOffset - kControlOffset});
    read_line(plane, offset / kLineBytes * kLineBytes);
    plane.post_all(std::array{Post{offset, std::as_bytes(std::span(&value, 1))}});
    plane.fence();
  }
  void store_and_never_flush() const { west_pool->administer()->store(0, std::as_bytes(std::span("dirty"))); }

  const std::shared_ptr<Pool> east_pool = open_east(), west_pool = open_west();
  const HostBoard eastern{file_of(*east_pool), "east"}, western{file_of(*west_pool), "west"};
};

TEST_F(IncoherentBoard, ForgetsAnEarlierPoolsRequests) {
  EXPECT_FALSE(western.closed_here(kWestSeat, kLife));
  EXPECT_FALSE(east.has_work_left() || west.has_work_left());
}

TEST_F(IncoherentBoard, ShowsARevocationToTheOtherHost) {
  for (const Stage stage : {Stage::requested, Stage::completed}) {
    EXPECT_EQ(western.read(stage, kWestSeat).life, 0U);
    eastern.post(stage, kWestSeat, {kLife});
    EXPECT_EQ(western.read(stage, kWestSeat).life, kLife);
  }
}

TEST_F(IncoherentBoard, ShowsWhoSitsWhereAndWhoHasLeft) {
  occupy(kLife);
  EXPECT_EQ(eastern.occupant(kWestSeat).life, kLife);
  EXPECT_FALSE(eastern.occupant(kWestSeat).detached);
  western.detach(kWestSeat, kLife);
  EXPECT_TRUE(eastern.occupant(kWestSeat).detached);
}

TEST_F(IncoherentBoard, NeverShowsALifeWithAnothersProcessWhileItIsWritten) {
  IncoherentHost::before_move = [&] { expect_a_whole_occupant(); };
  for (Life life = kLife; life < 200 * kLife; life += kLife) occupy(life);
}

TEST_F(IncoherentBoard, NeverShowsALifeWithAnothersProcessWhileItIsRead) {
  for (Life turn = 1; turn < 400; ++turn) {
    Life moves = 0;
    IncoherentHost::before_move = [&] {
      if (moves++ == turn % 8) occupy(turn * kLife);
    };
    expect_a_whole_occupant();
  }
}

TEST_F(IncoherentBoard, ShowsAPulseToAnotherMachineOfTheSameName) {
  const HostBoard impostor(file_of(*east_pool), "west");
  const Pulse before = impostor.pulse();
  western.beat_pulse();
  EXPECT_EQ(impostor.pulse().count, before.count + 1);
}

TEST_F(IncoherentBoard, KeepsTheOtherHostsWordsThroughAnUpgrade) {
  overwrite(*west_pool, kOccupants + kWestSeat * kLineBytes, kLife);
  overwrite(*west_pool, kRows, std::uint64_t{kLife} << 32);
  eastern.add_checks();
  EXPECT_EQ(western.read(Stage::requested, 0).life, kLife);
  EXPECT_EQ(western.occupant(kWestSeat).life, kLife);
}

TEST_F(IncoherentBoard, WritesNothingOnceADeviceHasAnotherPool) {
  const auto after_a_format = [&](const auto& write) {
    western.read(Stage::requested, 0);
    overwrite(*east_pool, kPoolId, 1);
    write();
    overwrite(*east_pool, kPoolId, file_of(*east_pool).label().id);
  };
  occupy(kLife);
  const Pulse before = western.pulse();
  after_a_format([&] { western.post(Stage::requested, 0, {kLife}); });
  after_a_format([&] { western.detach(kWestSeat, kLife); });
  after_a_format([&] { western.beat_pulse(); });
  EXPECT_EQ(eastern.read(Stage::requested, 0).life, 0U);
  EXPECT_FALSE(eastern.occupant(kWestSeat).detached);
  EXPECT_EQ(western.pulse(), before);
}

TEST_F(IncoherentBoard, WritesBackTheStoreOfARepairerThatIsStopped) {
  Child repairer([] { return 0; });
  repairer.wait();
  western.open_stores(kWestSeat).clear();
  const OpenStores::Note note(western.open_stores(kWestSeat), 0, repairer.pid());
  store_and_never_flush();
  ASSERT_TRUE(StalledRepairs(file_of(*west_pool), western).stop(kWestSeat, this_process(), 1));
  EXPECT_FALSE(west.has_work_left());
}

TEST_F(IncoherentBoard, WritesBackTheStoreOfTheProgramBeforeAnExec) {
  western.occupant(kWestSeat);
  western.occupy(kWestSeat, kLife, this_process());
  western.open_stores(kWestSeat).clear();
  OpenStores::Notes notes(western.open_stores(kWestSeat), OpenStores::Need::ordinary);
  ASSERT_TRUE(notes.add(0, kLineBytes));
  store_and_never_flush();
  ASSERT_TRUE(west_pool->attach(kWestSeat + 1, kLife));
  EXPECT_EQ(east_pool->revoked_through(kWestSeat), kLife);
  EXPECT_NE(read_word(*east_pool->observe(), 0), 0U);
}

TEST_F(IncoherentBoard, ShowsARestoreToTheOtherHost) {
  occupy(kLife);
  western.reset({2 * kLife});
  EXPECT_EQ(eastern.read(Stage::completed, 0).life, 2 * kLife);
  EXPECT_EQ(eastern.occupant(kWestSeat).life, 0U);
}

TEST_F(IncoherentBoard, ShowsWhoIsTakingASeat) {
  const SeatLatch seen(file_of(*east_pool), kWestSeat);
  {
    SeatLatch latch(file_of(*west_pool), kWestSeat);
    ASSERT_TRUE(latch.try_take(this_process()));
    EXPECT_TRUE(seen.taken());
    latch.leave_note({1, 2});
    EXPECT_FALSE(west.has_work_left());
  }
  EXPECT_FALSE(seen.taken());
}

TEST_F(IncoherentBoard, ShowsARepairersStoreWhileItLasts) {
  OpenStores& stores = western.open_stores(kWestSeat);
  stores.clear();
  EXPECT_FALSE(west.has_work_left());
  {
    const OpenStores::Note note(stores, 0, 77);
    EXPECT_THAT(eastern.open_stores(kWestSeat).repairers(), testing::ElementsAre(77));
  }
  EXPECT_THAT(eastern.open_stores(kWestSeat).repairers(), testing::IsEmpty());
}

TEST_F(IncoherentBoard, HasLandedARepairersStoreBeforeItsNoteGoes) {
  const auto peer = west_pool->attach(kWestSeat, kLife), repairer = west_pool->attach(kWestSeat, 1);
  for (std::uint64_t value = 1; value <= 20; ++value) {
    bool was_noted = false;
    IncoherentHost::before_move = [&] {
      const bool noted = !eastern.open_stores(kWestSeat).repairers().empty();
      EXPECT_TRUE(noted || !was_noted || read_word(*east_pool->observe(), 0) == value);
      was_noted |= noted;
    };
    post_word(*repairer, 0, value);
    IncoherentHost::before_move = nullptr;
    EXPECT_TRUE(was_noted);
  }
}

// It could land on a later pool.
TEST_F(IncoherentBoard, LeavesNoNoteInTheCacheOfAHostThatHasLeft) {
  occupy(kLife);
  western.open_stores(kWestSeat).clear();
  {
    OpenStores::Notes notes(western.open_stores(kWestSeat), OpenStores::Need::ordinary);
    ASSERT_TRUE(notes.add(0, kLineBytes));
    west.evict();
  }
  western.detach(kWestSeat, kLife);
  EXPECT_FALSE(west.has_work_left());
}

}  // namespace
}  // namespace fablock::test
