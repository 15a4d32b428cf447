// The monitor names each rule that is broken.
#include "catalogue/column_lines.hpp"
#include "fabric/access.hpp"
#include "tests/discipline/watched_scene.hpp"

namespace fablock::test {
namespace {

using namespace detail;

class MonitorNames : public testing::Test, public Scene {
 protected:
  void expect_breach(const std::string& breach) const {
    EXPECT_THAT(monitor.breaches(), testing::ElementsAre(testing::HasSubstr(breach)));
  }

  const Layout& layout = world.layout();
  const Column column = join().column("x");
  const Address data = entry("x").extent.address, head = head_line(layout, entry("x").index);
  const Monitor monitor{world};
  const std::shared_ptr<Pool> pool = monitor.pool_of(world.start_process());
  const std::unique_ptr<Fabric> fabric = pool->administer();
};

TEST_F(MonitorNames, ALoadWhoseInvalidationHasNoFence) {
  request_line(*fabric, data);
  load_line(*fabric, data);
  expect_breach("may be stale");
}

TEST_F(MonitorNames, ALoadThatLivesOffAnEarlierRead) {
  read_line(*fabric, data);
  read_line(*fabric, head);
  load_line(*fabric, data);
  expect_breach("may be stale");
}

TEST_F(MonitorNames, AStoreWithNoFlush) {
  fabric->store(data, bytes("row"));
  fabric->fence();
  expect_breach("is not flushed");
}

TEST_F(MonitorNames, AWriteThatOutlastsItsCall) {
  post_line(*fabric, data, {});
  monitor.note_return();
  expect_breach("no fence");
}

TEST_F(MonitorNames, ACommitThatMayOvertakeItsRows) {
  const Address record = layout.domain(entry("x").index).record();
  post_line(*fabric, data, {});
  write_line(*fabric, record, read_line(world.memory(), record));
  expect_breach("a record may land before data");
}

TEST_F(MonitorNames, TwoWritesOfALineThatMayMerge) {
  for (int write = 0; write < 2; ++write) post_line(*fabric, head, read_line(world.memory(), head));
  expect_breach("written twice");
}

TEST_F(MonitorNames, AHeadLineThatChangesInTwoWords) {
  write_line(*fabric, head, encode_head_line(layout, entry("x"), {.head = 1, .erasing = true}));
  expect_breach("several words");
}

TEST_F(MonitorNames, ASyncOfWritesThatMayNotHaveLanded) {
  write_line(*fabric, data, {});
  pool->persist_part({data, data + kPage});
  expect_breach("may not have reached the pool");
}

}  // namespace
}  // namespace fablock::test
