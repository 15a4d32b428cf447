// A backup beside locks that always have long queues, in the simulator, where its time can be judged.
#include "tests/column/scene.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

// Each of eight domains has six workers, which hold it for about 300 ms in turn.
void expect_a_backup_within_a_few_queues(const sim::WorldOptions& options) {
  const TemporaryFolder folder;
  sim::World world(options);
  world.format({.peers = 8, .domains = 8, .size = 1 << 20, .dead_after = 20s});
  sim::Process& process = world.start_process();
  const Table table = process.open().value();
  const Texts names{"a", "b", "c", "d", "e", "f", "g", "h"};
  bool enough = false;
  std::deque<sim::Task<void>> workers;
  for (int peer = 0; peer < 6; ++peer) {
    sim::Process& worker = world.start_process();
    for (const std::vector<Domain> all = worker.open()->domains(names).value(); const Domain& domain : all) {
      workers.push_back(worker.async([&, domain] {
        while (!enough) {
          const Guard guard = domain.lock().value();
          worker.sleep_for(150ms + 1ms * static_cast<int>(world.random(300)));
        }
      }));
    }
  }
  world.run_for(1s);
  const Result<BackedUp> copied = table.back_up(folder.file("copy"), 6s);
  EXPECT_TRUE(copied) << copied.error().what();
  enough = true;
  for (sim::Task<void>& worker : workers) worker.get();
}

TEST(LongQueues, LetABackupThroughOnMemory) { expect_a_backup_within_a_few_queues({}); }

TEST(LongQueues, LetABackupThroughAServer) { expect_a_backup_within_a_few_queues({.servers = {{}}}); }

// With this seed the first round is in vain, and the second must know how long the holds are.
TEST(LongQueues, LuckyFirstLockSlowsBackupAgain) {
  expect_a_backup_within_a_few_queues({.seed = 7012, .servers = {{}}});
}

}  // namespace
}  // namespace fablock::test
