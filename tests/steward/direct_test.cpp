// Open bugs of `direct`, where an office has no seat, so that peers hold it as themselves.
#include "tests/steward/eager_sender.hpp"
#include "tests/steward/steward_scene.hpp"
#include "tests/support/known.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;

// A sender has made itself the steward of "x" and "y".
struct DirectOffice : StewardScene {
  static FormatOptions direct_table() {
    FormatOptions format = small_table();
    format.backend = Backend::direct;
    return format;
  }

  DirectOffice() : StewardScene({.office_seats = false}, direct_table()) {
    for (const std::string_view name : {"x", "y"}) {
      const detail::DomainEntry entry = column(name);
      while (!record(entry).delegated()) steward.column(name).submit(bytes("row"))->wait()->value();
    }
  }

  void crash_steward() {
    steward.process.kill();
    steward.process.revoke();
    world.run_for(100ms);
  }

  const Peer steward = join_as_sender(world.start_process());
};

// The bystander leaves two seconds after the row was submitted. It joins once the death has been swept, since
// it would mend its own flag if it stood in.
Duration time_a_row_after_the_stewards_death(bool flag_is_zeroed) {
  DirectOffice scene;
  scene.crash_steward();
  scene.world.run_for(1s);
  std::optional<Table> bystander = scene.world.start_process().open().value();
  const Column column = join_as_sender(scene.world.start_process()).column("x");
  if (flag_is_zeroed) scene.overwrite(scene.map.flag(bystander->identity().seat), detail::kLineBytes);
  const Time began = scene.world.now();
  const Submission row = column.submit(bytes("last")).value();
  if (row.wait(2s).is(Errc::timeout)) bystander.reset();
  const Receipt receipt = row.wait(10s).value();
  EXPECT_TRUE(receipt) << receipt.error->what();
  EXPECT_EQ(scene.rows("x").back(), "last");
  return scene.world.now() - began;
}

TEST(DirectOffices, ZeroedFlagOfRunningPeerStopsOffice) {
  ASSERT_LT(time_a_row_after_the_stewards_death(/*flag_is_zeroed=*/false), 250ms);
  expect_late(time_a_row_after_the_stewards_death(/*flag_is_zeroed=*/true), 250ms, 3s);
}

// One peer with a long lease locks a column of the dead steward, and is paused for a second while it holds
// the office. Gives the time for which another waits for the other column.
Duration time_a_lock_behind_a_paused_stand_in(detail::Life repair_lives_used) {
  DirectOffice scene;
  sim::Process& process = scene.world.start_process();
  const Table table = process.open({.lease = 30s}).value();
  Guard own = table.domain("own", kPage)->lock().value();
  const Domain x = table.find("x").value();
  scene.world.revoke(table.identity().seat, repair_lives_used);
  scene.crash_steward();

  process.before_write(scene.map.term(), [&] { process.pause_for(1s); });
  auto locked = process.async([&] { return x.lock()->unlock(); });
  EXPECT_TRUE(scene.world.run_until([&] { return process.paused(); }));
  const Time began = scene.world.now();
  EXPECT_TRUE(scene.owner.table.find("y")->lock(5s));
  const Duration took = scene.world.now() - began;
  EXPECT_TRUE(locked.get());
  EXPECT_TRUE(own.unlock());
  return took;
}

TEST(DirectOffices, PausedStandInWithNoRepairLifeStopsOtherColumns) {
  constexpr detail::Life kRepairLives = detail::kLifeStep - 1;
  ASSERT_LT(time_a_lock_behind_a_paused_stand_in(kRepairLives - 1), 250ms);
  expect_late(time_a_lock_behind_a_paused_stand_in(kRepairLives), 250ms, 1250ms);
}

}  // namespace
}  // namespace fablock::test
