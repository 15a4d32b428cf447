// A table that closes with a column in use, through a word server, in the simulator.
#include "fablock/submit.hpp"
#include "sim/net/servers.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

struct Closing {
  static sim::Process& formatted(sim::World& world) {
    world.format({.peers = 4, .domains = 8, .size = 8 << 20, .dead_after = 60s});
    return world.start_process();
  }

  // Two peers take turns at the column.
  Closing() {
    for (int turn = 0; turn < 2; ++turn) {
      append_all({&theirs, 1}, bytes("row")).value();
      column->submit(bytes("row"))->wait()->value();
    }
  }

  void close() {
    process.async([&] { column.reset(), table.reset(); }).get(60s);
  }

  sim::World world{{.servers = {{}}}};
  sim::Process& process = formatted(world);
  std::optional<Table> table = process.open().value();
  std::optional<Column> column{table->domain("x", 64 * kPage).value()};
  Table rival = world.start_process().open().value();
  Column theirs{rival.find("x").value()};
};

TEST(Close, OverASlowLinkLeavesNoColumnDirty) {
  for (const detail::Duration distance : {330ms, 700ms, 1200ms}) {
    Closing closing;
    closing.world.servers().wires().set_distance(closing.world.servers().server(0).machine(), distance);
    const Submission last = closing.column->submit(bytes("last")).value();
    closing.close();
    EXPECT_NO_THROW(last.wait()->value()) << distance.count();
    EXPECT_FALSE(closing.theirs.domain().lock(200s).value().dirty()) << distance.count();
  }
}

TEST(Close, DoesNotOutwaitASilentServer) {
  Closing closing;
  closing.world.servers().server(0).pause_for(50s);
  const detail::Time began = closing.world.now();
  closing.close();
  EXPECT_LT(closing.world.now() - began, kCloseTimeout);
}

}  // namespace
}  // namespace fablock::test
