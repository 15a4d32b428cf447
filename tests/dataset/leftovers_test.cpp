// The search for dropped rows that follows a death, in the simulator.
#include "fablock/dataset.hpp"
#include "sim/net/servers.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

TEST(Leftovers, OneCrashSlowsEveryShortProgram) {
  sim::World world({.servers = {{}}});
  world.format({.peers = 4, .domains = 128, .size = 256 << 20, .dead_after = 5s});
  sim::Process& victim = world.start_process();
  const Table table = victim.open().value();
  for (int n = 0; n < 100; ++n)
    Dataset::open(table, std::to_string(n), {{"id", "int64"}}, kMinDatasetBytes).value();
  victim.kill();
  world.revoke(table.identity().seat, table.identity().life);
  world.servers().wires().set_distance(world.servers().server(0).machine(), 2ms);

  const auto time_of_close = [&] {
    sim::Process& process = world.start_process();
    auto program = process.async([&] {
      std::optional<Table> opened = process.open().value();
      process.sleep_for(400ms);
      const detail::Time began = world.now();
      opened.reset();
      return world.now() - began;
    });
    return program.get();
  };
  time_of_close();
  for (int program = 0; program < 3; ++program) EXPECT_LT(time_of_close(), 100ms);
}

}  // namespace
}  // namespace fablock::test
