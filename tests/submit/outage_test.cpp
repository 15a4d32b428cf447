// Work on a healthy stripe goes on while stripe 0 is out.
#include "fabric/silence_limit.hpp"
#include "lock/signs.hpp"
#include "sim/net/servers.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

class OutageOfStripe0 : public testing::Test {
 protected:
  OutageOfStripe0() {
    world.format({.peers = 4, .domains = 8, .size = 64 << 20, .dead_after = 60s, .stripes = 2});
  }

  void begin_outage() { world.servers().server(0).pause_for(20s); }

  sim::World world{{.servers = {{.round_trip = 1ms, .memory = true}}}};
};

TEST_F(OutageOfStripe0, HoldsUpNoWaitForWritesAfterAReadWasGivenUp) {
  sim::Process& process = world.start_process();
  const Table table = process.open().value();
  const std::shared_ptr<detail::Pool> pool = process.pool();
  const auto fabric = pool->attach(table.identity().seat, detail::kLifeStep);
  begin_outage();
  const detail::Time began = world.now();
  post_line(*fabric, world.layout().domain(1).bell(), detail::Bell().line());
  fabric->fence();
  {
    const detail::UnlessSilent briefly(process.platform(), *fabric);
    const auto bell = detail::attempt([&] { return read_word(*fabric, detail::Layout::roster_bell()); });
    ASSERT_TRUE(bell.is(Errc::timeout));
  }
  fabric->complete();
  EXPECT_LT(world.now() - began, 1s);
}

TEST_F(OutageOfStripe0, HasNoSlowRepairerFenced) {
  sim::Process& slow = world.start_process();
  const Table first = slow.open().value(), second = world.start_process().open().value();
  const Domain repairers = first.domain("job").value(), waiters = second.domain("job").value();
  // As the late write of a contender would, this shuts the door until a repair.
  write_word(world.memory(), world.layout().domain(1).door(), detail::Sign(0, world.layout().seats()).word());
  begin_outage();
  slow.at_mark("repair.no_holder", [&] { slow.pause_for(3s); });
  sim::Task<bool> repaired = slow.async([&] { return static_cast<bool>(repairers.lock(10s)); });
  world.run_for(500ms);
  ASSERT_TRUE(slow.paused());
  EXPECT_TRUE(waiters.lock(10s));
  EXPECT_TRUE(repaired.get());
}

}  // namespace
}  // namespace fablock::test
