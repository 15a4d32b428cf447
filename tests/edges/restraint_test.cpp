// What a peer leaves undone, because others would wait for it.
#include "membership/seats.hpp"
#include "platform/job.hpp"
#include "region/header.hpp"
#include "table/open_domain.hpp"
#include "tests/edges/rig.hpp"

namespace fablock::test {
namespace {

// Every yield is slow, as beside a busy thread.
class BusyCore : public Rig {
 public:
  void yield() override {
    if (std::this_thread::get_id() != caller_) return Rig::yield();
    ++yields;
    std::this_thread::sleep_for(3ms);
  }

  int yields = 0;

 private:
  const std::thread::id caller_ = std::this_thread::get_id();
};

TEST(AnUnlock, KeepsItsCoreWhileItsThreadHoldsAnotherLock) {
  const TemporaryRegion region;
  BusyCore core;
  const Table table = core.open(region.path(), {.lease = 1h}).value();
  const Domain inner = table.domain("inner").value();
  const auto yields_in_many_unlocks = [&] {
    int yields = 0;
    for (int round = 0; round < 6; ++round) {
      Guard guard = inner.lock().value();
      detail::Access::holding(guard)->tenure().member->yield_policy.yield();  // As a waiter would have.
      std::this_thread::sleep_for(45ms);                                      // Longer than any turn.
      const int before = core.yields;
      guard.unlock().value();
      yields += core.yields - before;
    }
    return yields;
  };
  EXPECT_GT(yields_in_many_unlocks(), 0);
  const Guard outer = table.domain("outer")->lock().value();
  EXPECT_EQ(yields_in_many_unlocks(), 0);
}

class Keeper : public Rig {
 public:
  std::uint32_t lifeline() override { return detail::JobName::lifeline_for(getpid(), 0); }
};

TEST(APeerThatRunsAJob, NeverRepairsAsItselfAndTakesANewLifeIfItMustRepair) {
  const TemporaryRegion region;
  Keeper keeper;
  std::atomic<int> repairs = 0;
  keeper.on_mark = [&](std::string_view branch) { repairs += branch == "repair.began" ? 1 : 0; };
  const Table table = keeper.open(region.path(), {.lease = 1h}).value();
  const Identity first = table.identity();
  Guard own = table.domain("own")->lock().value();
  const detail::Roster& roster = detail::Access::holding(own)->tenure().member->roster;
  const Domain wanted = table.domain("wanted").value();
  const Table victim = Table::open(region.path(), {.rejoin = false, .lease = 1h}).value();
  const Guard dead = victim.find("wanted")->lock().value();

  const auto end = [&](Identity life) {
    revoke(region.path(), life);
    ring_roster_bell(keeper, *detail::open_pool(region.path(), {})->administer());
    return eventually([&] { return roster.known_revoked(life.seat, life.life); });
  };
  ASSERT_TRUE(end({first.seat, first.life - 1}) && end(victim.identity()));
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(repairs, 0);
  own.unlock().value();
  EXPECT_TRUE(wanted.lock(60s).is(Errc::revoked));
  EXPECT_TRUE(wanted.lock(60s).value().dirty());
}

TEST(APeerWithALongLease, LeavesTheStartOfASweepOnDirectToOthers) {
  FormatOptions options = small_table();
  options.backend = Backend::direct;
  options.dead_after = 10min;
  const TemporaryRegion region(options);
  const Shared<std::atomic<int>> ready;
  const auto hold = [&](const char* name) {
    const Guard held = region.open().domain(name)->lock().value();
    for (++*ready;;) pause();
    return 0;
  };
  Child victim([&] { return hold("first"); }), other([&] { return hold("second"); });
  ASSERT_TRUE(eventually([&] { return *ready == 2; }));
  Rig patient;
  std::atomic<detail::Time> first_repair = detail::kNever;
  patient.on_mark = [&](std::string_view branch) {
    if (branch == "repair.began") first_repair = std::min(first_repair.load(), patient.now());
  };
  const Table table = patient.open(region.path(), {.lease = 1h}).value();

  other.pause();
  const detail::Time struck = patient.now();
  victim.kill();
  const auto pool = detail::open_pool(region.path(), {});
  for (detail::Seat seat = 0; seat < options.peers; ++seat) {
    const auto occupant =
        read_occupants(*pool->observe(), read_layout(*pool->observe(), pool->spec()), {&seat, 1}).front();
    if (occupant && std::cmp_equal(occupant->process.number, victim.pid()))
      revoke(region.path(), {seat, occupant->life});
  }
  ring_roster_bell(patient, *pool->administer());
  ASSERT_TRUE(eventually([&] { return first_repair.load() != detail::kNever; }));
  EXPECT_GE(first_repair.load() - struck, 100ms);
}

}  // namespace
}  // namespace fablock::test
