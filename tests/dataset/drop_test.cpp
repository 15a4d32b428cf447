// A drop whose disk or server is slow, in the simulator.
#include "fablock/dataset.hpp"
#include "sim/net/servers.hpp"
#include "table/assemble.hpp"
#include "tests/column/scene.hpp"
#include "tests/dataset/ids.hpp"
#include "tests/restore/watched_pool.hpp"

namespace fablock::test {
namespace {

TEST(SlowDisk, DropStartsItsTimeoutTwice) {
  Scene scene(1, {.peers = 2, .domains = 2, .size = 8 << 20, .dead_after = 1s});
  const Dataset held = samples(scene.join().table, kMinDatasetBytes);
  append_singly(held, 0, 2);
  sim::Process& process = scene.world.start_process();
  const std::shared_ptr<detail::Pool> memory = process.pool();
  int syncs = 0;
  const auto disk = std::make_shared<WatchedPool>(*memory, [&](detail::AddressRange) {
    ++syncs;
    process.sleep_for(160ms);
  });
  const Dataset dataset =
      samples(open_table(process.platform(), disk, detail::default_protocol(), {}), kMinDatasetBytes);
  const Guard guard = held.domain().lock().value();

  syncs = 0;
  const detail::Time began = scene.world.now();
  EXPECT_TRUE(dataset.drop_before(1, 500ms).is(Errc::timeout));
  EXPECT_LT(scene.world.now() - began, 510ms);
  EXPECT_EQ(syncs, 1);
}

constexpr sim::SampleId kEnoughToWrap = 6000;

// Blocks that wrap around the end of their ring are erased in two steps, with a look for waiters between
// them.
TEST(SilentServer, DropsLookForWaitersEndsLife) {
  sim::World world({.servers = {{}}});
  world.format({.peers = 2, .domains = 2, .size = 8 << 20, .dead_after = 20s});
  sim::Process& process = world.start_process();
  const Table table = process.open().value();
  const Dataset dataset = samples(table, 64 << 10);
  const detail::DomainEntry entry = detail::find_domain(world.memory(), world.layout(), "events").value();
  Guard own = table.domain("own", kPage)->lock().value();
  for (sim::SampleId end = 0; end < kEnoughToWrap;) {
    for (int batch = 0; batch < 10; ++batch, end += 50) append_samples(dataset, end, 50).value();
    process.at_mark("dataset.dropped", [&] {
      process.before_read(world.layout().domain(entry.index).bell(),
                          [&] { world.servers().server(0).pause_for(5s); });
    });
    std::ignore = dataset.drop_before(end, 100ms);
    world.run_for(5s);
    ASSERT_TRUE(own.check()) << end;
  }
  world.shut_down();
}

}  // namespace
}  // namespace fablock::test
