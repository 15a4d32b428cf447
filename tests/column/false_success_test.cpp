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

TEST(FalseSuccess, PlainDomainPassesForEmptyColumn) {
  Scene scene;
  const Column plain = scene.join().column("plain");
  EXPECT_TRUE(plain.read());
  plain.domain().lock()->write(0, bytes("plain")).value();
  EXPECT_TRUE(plain.read().is(Errc::invalid_argument));
  EXPECT_TRUE(plain.bounds().is(Errc::invalid_argument));
  EXPECT_TRUE(read_all({&plain, 1}).is(Errc::invalid_argument));
  EXPECT_TRUE(truncate_all(std::span(&plain, 1)).is(Errc::invalid_argument));
  Guard guard = plain.domain().lock().value();
  EXPECT_FALSE(guard.dirty());
  EXPECT_TRUE(read_rows(guard).is(Errc::invalid_argument));
  EXPECT_TRUE(truncate(guard).is(Errc::invalid_argument));
}

TEST(FalseSuccess, RmLeavesKilledWritersBytes) {
  for (const bool killed : {false, true}) {
    Scene scene;
    Peer &writer = scene.join(), &other = scene.join();
    // The dead writer's row has a blank line where the next row ends.
    const std::string row = (killed ? std::string(200, '\0') : "") + pattern(3 * kPage);
    Guard guard = writer.column("x", 4 * kPage).domain().lock().value();
    EXPECT_FALSE(Draft(guard, bytes(row)).error());
    killed ? writer.process.kill() : guard.unlock().value();
    Column(other.column("x").domain(), OnDirty::mark_clean).append(bytes("small")).value();
    const detail::Extent extent = scene.entry("x").extent;
    other.table.remove("x").value();
    std::vector<std::byte> left(extent.size);
    scene.world.memory().load(extent.address, left);
    EXPECT_EQ(std::ranges::count(left, std::byte{0}), std::ssize(left));
  }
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
