// No wrong date makes position_at() pass over a row.
#include "tests/retention/scene.hpp"

namespace fablock::test {
namespace {

class WrongDates : public testing::Test {
 protected:
  WrongDates() { ann.column("events", 256 * kPage).keep({}).value(); }

  void append_for(Duration length, const Peer& writer, Duration error_of_date = {}) {
    for (const auto end = world.now() + length; world.now() < end; world.run_for(100ms)) {
      const detail::Date date = writer.process.platform().date() - error_of_date;
      rows.emplace_back(date, writer.column("events").append(bytes("row")).position);
    }
  }
  void expect_none_passed_over(const Peer& reader) const {
    const Column column = reader.column("events");
    for (const auto& [date, position] : rows) ASSERT_LE(*column.position_at(date - 1ms), position);
  }

  Scene scene{1, slow_table()};
  sim::World& world = scene.world;
  Peer &ann = scene.join(), &neighbour = scene.join(), &stranger = scene.join();
  std::vector<std::pair<detail::Date, Position>> rows;
};

TEST_F(WrongDates, DateSetBackSkipsRows) {
  for (const Duration step : {3s, 1s, -20s, 7s, 2s, 30s, 4s}) {
    append_for(4s, ann);
    world.shift_date(-step);
    expect_none_passed_over(ann);
    append_for(1s, ann);
    expect_none_passed_over(ann);
  }
  world.run_for(60s);
  append_for(3s, ann);
  EXPECT_GE(*ann.column("events").position_at(rows.back().first) + 6, rows.back().second);
}

// The date moves on every host at once, so the timekeeper must not see it move.
TEST_F(WrongDates, SlowTimekeepersDateSkipsRows) {
  append_for(3s, stranger, -30s);
  ann.process.kill();
  world.shift_date(30s);
  expect_none_passed_over(stranger);
}

TEST_F(WrongDates, OfANewTimekeeperThatIsAheadSkipNoRows) {
  append_for(3s, ann);
  world.kill_host(ann.process.host());
  world.shift_date(30s);
  for (auto& [date, position] : rows) date += 30s;
  world.run_for(3s);
  append_for(2s, stranger);
  expect_none_passed_over(stranger);
}

}  // namespace
}  // namespace fablock::test
