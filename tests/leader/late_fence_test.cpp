// When a change takes its fence, and when it is checked against it.
#include <gtest/gtest-spi.h>

#include "fablock/dataset.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

// The row has a column that its handle has not seen, so the call reads the region before it queues the row.
TEST(LateFences, BatchBegunUnderGuardLandsAfterTakeover) {
  for (const bool submits : {false, true}) {
    Scene scene(1, {.peers = 4, .domains = 8, .size = 32 << 20, .dead_after = 10s});
    Peer &ann = scene.join(), &bob = scene.join();
    const Table data = ann.process.open().value();
    const Dataset events = Dataset::open(data, "events", {{"id", "int64"}}).value();
    Dataset::open(bob.table, "events", {{"id", "int64"}})->add_column("more", "int64").value();
    const Identity life = ann.table.identity();
    Guard leading = ann.table.domain("leader", kPage)->lock().value();
    const auto depose = [&] {
      scene.world.revoke(life.seat, life.life);
      scene.world.run_for(1ms);
      ann.process.async([&] { EXPECT_FALSE(leading.unlock()); }).get();
    };
    ann.process.at_step(0, depose, "main");
    const std::array<Value, 2> row{std::int64_t{1}, std::int64_t{2}};
    const Receipt receipt = submits ? events.submit(row)->wait().value() : events.append(row);
    EXPECT_TRUE(receipt.is(Errc::revoked));
  }
}

TEST(LateFences, SecondTablesRemovalLandsAfterTakeover) {
  for (const bool all : {false, true}) {
    at_every_step([&](std::uint64_t step) {
      Scene scene(1, {.peers = 4, .domains = 8, .size = 8 << 20, .dead_after = 10s});
      Peer &ann = scene.join(), &bob = scene.join();
      const Table second = ann.process.open().value();
      const Identity first_life = ann.table.identity(), second_life = second.identity();
      bob.column("plans").append(bytes("row")).value();
      const Guard leading = ann.table.domain("leader", kPage)->lock().value();
      bool in_time = true;
      ann.process.at_step(step, [&] {
        if (in_time) ann.process.pause();
      });
      auto old =
          ann.process.async([&] { return all ? second.remove_all(Texts{"plans"}) : second.remove("plans"); });
      EXPECT_TRUE(scene.world.run_until([&] { return old.done() || ann.process.paused(); }));
      in_time = !old.done();
      scene.world.revoke(first_life.seat, first_life.life);
      const Guard next = bob.table.find("leader")->lock().value();
      const bool was_there = bool(bob.table.find("plans"));
      ann.process.resume();
      const Result<> removed = old.get();
      EXPECT_TRUE(removed ? !was_there : removed.is(Errc::revoked));
      EXPECT_EQ(bool(bob.table.find("plans")), was_there);
      EXPECT_TRUE(bob.column("plans").append(bytes("new")));
      EXPECT_EQ(second.identity().life, second_life.life);
      return in_time;
    });
  }
}

// An open bug: the write is made in the second table's life, which no reclaim waits for.
TEST(LateFences, SecondTablesGuardWritesAfterTakeover) {
  bool landed_late = false;
  at_every_step([&](std::uint64_t step) {
    Scene scene(1, {.peers = 4, .domains = 8, .size = 8 << 20, .dead_after = 10s});
    Peer &ann = scene.join(), &bob = scene.join();
    const Identity life = ann.table.identity();
    const Guard leading = ann.table.domain("leader", kPage)->lock().value();
    Guard plans = ann.process.open()->domain("plans", kPage)->lock().value();
    std::optional<Texts> first_read;
    const auto take_over = [&] {
      scene.world.revoke(life.seat, life.life);
      bob.process.async([&] { bob.table.find("leader")->lock().value(); }).get();
      first_read = bob.process.async([&] { return rows_unlocked(bob.column("plans")); }).get();
    };
    const bool struck =
        scene.interrupt(ann, step, take_over, [&] { std::ignore = append(plans, bytes("old")); });
    landed_late |= struck && rows_unlocked(bob.column("plans")) != first_read;
    return struck;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(landed_late), "landed_late");
}

}  // namespace
}  // namespace fablock::test
