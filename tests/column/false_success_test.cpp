// Calls that must fail rather than succeed with less than they promise.
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

// With another thread waiting for the lock, most of the erasing is left to the unlock.
TEST(FalseSuccess, RevokedTruncateReportsSuccess) {
  in_every_scene([](Scene& scene, std::uint64_t step) {
    Peer& ann = scene.join();
    const Column column = ann.column("x", 4 * kPage), other = scene.join().column("x");
    Guard guard = column.domain().lock().value();
    append(guard, bytes(pattern(2 * kPage))).value();
    ann.process.spawn("waiter", [column] { std::ignore = column.domain().lock(1s); });
    scene.world.run_for(100us);
    bool succeeded = false;
    const bool struck = scene.interrupt(
        ann, step, [&] { scene.revoke(ann); }, [&] { succeeded = bool(truncate(guard)); });
    const Bounds bounds = other.bounds().value();
    EXPECT_TRUE(!succeeded || bounds.head == bounds.tail);
    return struck;
  });
}

TEST(FalseSuccess, DamagedRecordHidesRowFromReaders) {
  Scene scene;
  Peer& writer = scene.join();
  const Column column = writer.column("x"), reader = scene.join().column("x");
  for (const char* row : {"first", "second", "third"}) column.append(bytes(row)).value();
  const detail::Address record = scene.world.layout().domain(scene.entry("x").index).record();
  detail::Line line = detail::read_line(scene.world.memory(), record);
  line[2] ^= std::uint64_t{3} << 60;  // In its tag.
  detail::write_line(scene.world.memory(), record, line);

  auto retried = writer.process.async([&] { return column.append(bytes("later"), 3s); });
  while (!retried.done()) {
    const Result<Rows> rows = reader.read();
    ASSERT_TRUE(rows.is(Errc::corrupt) || rows->rows.size() >= 3);
  }
}

}  // namespace
}  // namespace fablock::test
