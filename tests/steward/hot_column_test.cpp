// A steward gets a column back only if nobody else takes its lock for several round trips. So appends must
// not keep queueing for it.
#include "tests/steward/eager_sender.hpp"
#include "tests/steward/steward_scene.hpp"
#include "tests/support/known.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;

// One peer only submits, and the others append now and then. The column is held once, for a second.
Milliseconds longest_wait_after_a_lock(std::uint32_t appenders) {
  StewardScene scene({.servers = {{.round_trip = 8ms, .sync_time = 16ms}}},
                     {.peers = appenders + 2, .domains = 4, .size = 1 << 30, .dead_after = 20s});
  sim::World& world = scene.world;
  scene.column("hot", 16 << 20);
  scene.start_steward();
  bool sending = true;
  std::uint32_t joined = 0;
  Duration longest{};
  std::vector<sim::Task<void>> peers;
  const auto keep_sending = [&](const std::function<void(const Column&)>& send) {
    sim::Process& process = world.start_process();
    peers.push_back(process.async([&, send] {
      const Column column(join_as_sender(process).table.find("hot").value());
      column.append(bytes("first")).value();
      ++joined;
      while (sending) {
        send(column);
        process.sleep_for(1ms * world.random(200));
      }
    }));
    world.run_until([&] { return joined == peers.size(); });
  };
  keep_sending([&](const Column& column) {
    const Time sent = world.now();
    EXPECT_TRUE(column.submit(bytes("row"))->wait().value());
    longest = std::max(longest, world.now() - sent);
  });
  while (peers.size() <= appenders)
    keep_sending([](const Column& column) {
      column.submit(bytes("row")).value();
      column.append(bytes("row")).value();
    });
  longest = {};
  {
    const Guard guard = scene.owner.table.find("hot")->lock().value();
    world.run_for(1s);
  }
  world.run_for(5s);
  sending = false;
  for (sim::Task<void>& peer : peers) peer.get(60s);
  return longest;
}

TEST(HotColumn, AppendsKeepTheStewardOut) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  ASSERT_LT(longest_wait_after_a_lock(0).count(), 2500);
  EXPECT_LT(longest_wait_after_a_lock(24).count(), 2500);
}

}  // namespace
}  // namespace fablock::test
