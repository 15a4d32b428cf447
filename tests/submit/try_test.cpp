// A steward that only waits for rows is in nobody's way, in the simulator.
#include "sim/net/servers.hpp"
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

class Tries : public testing::Test {
 protected:
  static sim::Process& formatted(sim::World& world) {
    world.format({.peers = 4, .domains = 8, .size = 16 << 20, .dead_after = 5s});
    world.servers().wires().set_distance(world.servers().server(0).machine(), 4ms);
    return world.start_process();
  }

  // Two peers append until one of them serves the other.
  void append_side_by_side() {
    const std::uint64_t before = offered();
    const auto append = [](const Table& table) {
      return [column = Column(table.domain("x", 1 << 20).value())] {
        for (int row = 0; row < 30; ++row) column.append(bytes("row")).value();
      };
    };
    std::array appending{first.async(append(tables[0])), second.async(append(tables[1]))};
    for (auto& each : appending) each.get();
    ASSERT_GT(offered(), before);
  }
  std::uint64_t offered() const {
    return append_counts(tables[0]).offered + append_counts(tables[1]).offered;
  }

  sim::World world{{.servers = {{}}}};
  sim::Process& first = formatted(world);
  sim::Process& second = world.start_process();
  std::array<Table, 3> tables{first.open().value(), second.open().value(),
                              world.start_process().open().value()};
};

TEST_F(Tries, IdleColumnRefusesTries) {
  for (const Table& trier : tables) {
    append_side_by_side();
    EXPECT_TRUE(trier.find("x")->try_lock());
  }
}

// A steward has a short lease of its own, so the try revokes it and gets the column.
TEST_F(Tries, ATryDoesNotOutwaitAHolderThatIsPaused) {
  append_side_by_side();
  const Domain domain = tables[2].find("x").value();
  for (sim::Process* process : {&first, &second}) process->pause();
  const detail::Time began = world.now();
  const Result<Guard> tried = domain.try_lock();
  EXPECT_TRUE(tried);
  EXPECT_LT(world.now() - began, 500ms);
  for (sim::Process* process : {&first, &second}) process->resume();
}

}  // namespace
}  // namespace fablock::test
