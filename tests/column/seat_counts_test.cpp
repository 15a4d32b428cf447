// The counts that a seat keeps for operators.
#include "table/seat_counts.hpp"

#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

detail::Tally::Counts counts_of(sim::World& world, detail::Seat seat) {
  const detail::Address place = find_seat_counts(world.memory(), world.layout());
  return read_seat_counts(world.memory(), world.layout(), place, std::array{seat})[0].tally;
}

TEST(SeatCounts, HaveTheLastAppendOfAPeerThatHasLeft) {
  for (const bool network : {false, true}) {
    Scene scene(1, table_of_four());
    sim::Process& process = scene.world.start_process();
    if (network) process.state_latency(detail::Latency{});
    Peer{process, process.open().value()}.column("x").append(bytes("row")).value();
    EXPECT_NE(counts_of(scene.world, process.identity().seat), detail::Tally::Counts{}) << network;
  }
}

TEST(SeatCounts, HaveTheAppendOfAPeerThatStays) {
  Scene scene(1, table_of_four());
  const Peer& peer = scene.join();
  peer.column("x").append(bytes("row")).value();
  scene.world.run_for(1s);
  EXPECT_NE(counts_of(scene.world, peer.process.identity().seat), detail::Tally::Counts{});
}

TEST(SeatCounts, NeverShowTheGarbageUnderTheirFirstWrite) {
  sim::World world({.hazard_one_in = 1});
  world.format(table_of_four());
  const detail::Address place = find_seat_counts(world.memory(), world.layout());
  for (detail::Seat seat = 0; seat < world.layout().seats(); ++seat) {
    world.on_landing([&world, seat](const sim::Landing& /*landing*/) {
      EXPECT_EQ(counts_of(world, seat), detail::Tally::Counts{});
    });
    write_seat_counts(*world.start_process().pool()->attach(seat, 1), world.layout(), place, seat, {});
  }
}

}  // namespace
}  // namespace fablock::test
