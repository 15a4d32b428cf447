// A limit of age, and finding rows by their time.
#include "sim/net/servers.hpp"
#include "tests/retention/scene.hpp"

namespace fablock::test {
namespace {

using testing::Pair;

class RowsOfAnAge : public testing::Test {
 protected:
  detail::Date date() const { return ann.process.platform().date(); }
  Peer& join_on_another_host() { return scene.join(), scene.join(); }

  Scene scene{1, slow_table()};
  sim::World& world = scene.world;
  Peer& ann = scene.join();
  const Column column = ann.column("events", 256 * kPage);
};

TEST_F(RowsOfAnAge, GoWithNoWriterAndNotEarly) {
  column.keep({.age = 10s}).value();
  append_numbered(column, 0, 5);
  world.run_for(5s);
  append_numbered(column, 5, 8);
  world.run_for(4990ms);
  EXPECT_THAT(numbers_in(column), Pair(0, 8));
  world.run_for(1200ms);
  EXPECT_THAT(numbers_in(column), Pair(5, 8));
  world.run_for(5s);
  EXPECT_EQ(bytes_in(column), 0U);
}

TEST_F(RowsOfAnAge, GoThoughOnlyAPeerThatNeverOpenedTheColumnRuns) {
  Peer& idle = join_on_another_host();
  column.keep({.age = 10s}).value();
  append_numbered(column, 0, 5);
  world.run_for(1s);
  world.kill_host(ann.process.host());
  world.run_for(15s);
  EXPECT_EQ(bytes_in(idle.column("events")), 0U);
}

TEST_F(RowsOfAnAge, StayWhenTheDateJumpsEitherWay) {
  column.keep({.age = 20s}).value();
  append_numbered(column, 0, 5);
  for (const Duration jump : {Duration(1000h), Duration(-3000h), Duration(2000h)}) {
    world.run_for(5s);
    world.shift_date(jump);
  }
  world.run_for(4990ms);
  EXPECT_THAT(numbers_in(column), Pair(0, 5));
  world.run_for(2s);
  EXPECT_EQ(bytes_in(column), 0U);
}

// Another machine's steady clock may show anything, too.
TEST_F(RowsOfAnAge, StayWhenAHostWhoseClocksAreAheadTakesOver) {
  Peer& ahead = join_on_another_host();
  column.keep({.age = 20s}).value();
  append_numbered(column, 0, 5);
  world.run_for(1s);
  world.kill_host(ann.process.host());
  detail::RegionClock clock = read_region_clock(world.memory(), world.layout());
  clock.set_at.steady -= 1000h;
  write_region_clock(world.memory(), world.layout(), clock);
  world.shift_date(1000h);
  world.run_for(18s);
  EXPECT_THAT(numbers_in(ahead.column("events")), Pair(0, 5));
}

TEST_F(RowsOfAnAge, GoThoughTheLockAlwaysHasAQueue) {
  column.keep({.age = 1s}).value();
  append_numbered(column, 0, 5);
  const auto take_turns = [&, until = world.now() + 5s](Peer& peer) {
    return peer.process.async([&, until, domain = peer.column("events").domain()] {
      while (world.now() < until) {
        const Guard guard = domain.lock().value();
        peer.process.platform().sleep_until(world.now() + 313ms);
      }
    });
  };
  Peer &bob = scene.join(), &cat = scene.join(), &dan = scene.join();
  const std::array turns{take_turns(bob), take_turns(cat), take_turns(dan)};
  world.run_for(4s);
  EXPECT_EQ(bytes_in(column), 0U);
  world.run_for(2s);
}

TEST(Timekeepers, GiveWayToAPeerWithAShorterLease) {
  Scene scene(1, slow_table());
  const auto keeper = [&] {
    return read_region_clock(scene.world.memory(), scene.world.layout()).keeper.seat;
  };
  const Table bystander = scene.world.start_process().open({.lease = 600s}).value();
  const Column column(bystander.domain("events").value());
  column.keep({.age = 1s}).value();
  scene.world.run_for(2s);
  ASSERT_EQ(keeper(), bystander.identity().seat);
  const Peer& writer = scene.join();
  append_numbered(column, 0, 5);
  scene.world.run_for(3s);
  EXPECT_EQ(keeper(), writer.table.identity().seat);
  EXPECT_EQ(bytes_in(column), 0U);
}

TEST(Timekeepers, ThatAreKilledInTurnOnOtherHostsKeepTheClockGoing) {
  Scene scene(1, slow_table());
  Peer* worker = &scene.join();
  worker->column("events").keep({.age = 30s}).value();
  append_numbered(worker->column("events"), 0, 5);
  std::deque<Peer> successors;
  for (int seconds = 4; seconds <= 36; seconds += 4) {
    sim::Process& process = scene.world.start_process(seconds / 4);
    successors.push_back({process, process.open().value()});
    scene.world.run_for(4s);
    std::exchange(worker, &successors.back())->process.kill();
    if (seconds < 30) {
      EXPECT_NE(bytes_in(worker->column("events")), 0U);
    }
  }
  EXPECT_EQ(bytes_in(worker->column("events")), 0U);
}

TEST(Timekeepers, HeldColumnsDelayOthersExpiry) {
  Scene scene(1, {.peers = 2, .domains = 512, .size = 512 << 20, .dead_after = 1s});
  Peer &keeper = scene.join(), &holder = scene.join();
  const Column column = keeper.column("events");
  column.keep({.age = 1s}).value();
  scene.world.run_for(1s);
  std::vector<Domain> others;
  for (int n = 0; n < 400; ++n) {
    const Column other = holder.column(std::to_string(n));
    other.keep({.age = 1s}).value();
    append_numbered(other, 0, 1);
    others.push_back(other.domain());
  }
  const std::vector<Guard> guards = lock_all(others).value();
  scene.world.run_for(2s);
  append_numbered(column, 0, 1);
  scene.world.run_for(3s);
  EXPECT_EQ(bytes_in(column), 0U);
}

TEST(Timekeepers, KeepStallsExpiryInLargeRegion) {
  sim::World world({.servers = {{}}});
  world.format({.peers = 2, .domains = 16'400, .size = 4ULL << 30, .dead_after = 5s});
  const Table table = world.start_process().open().value();
  const Column column(table.domain("events", kPage).value()), other(table.domain("other", kPage).value());
  std::vector<std::string> names;
  while (names.size() < 16'384) names.push_back(std::to_string(names.size()));
  table.domains(names, kPage).value();
  column.keep({.age = 1s}).value();
  world.run_for(2s);
  world.servers().wires().set_distance(world.servers().server(0).machine(), 15ms);
  other.keep({.bytes = kPage}).value();
  append_numbered(column, 0, 1);
  world.run_for(4s);
  EXPECT_EQ(bytes_in(column), 0U);
}

TEST_F(RowsOfAnAge, AgeWhileNoPeerOfTheirHostRuns) {
  column.keep({.age = 30s}).value();
  append_numbered(column, 0, 5);
  world.run_for(1s);
  ann.process.kill();
  world.run_for(30s);
  Peer& later = scene.join();
  world.run_for(3s);
  EXPECT_EQ(bytes_in(later.column("events")), 0U);
}

TEST_F(RowsOfAnAge, GetTheirTimeFromAProgramThatLeavesAtOnce) {
  column.keep({}).value();
  ann.process.kill();
  ann.process.revoke();
  sim::Process& brief = world.start_process(0);
  std::vector<Position> positions;
  for (int run = 0; run < 3; ++run) {
    world.run_for(10s);
    positions.push_back(Column(brief.open()->find("events").value()).append(bytes("row")).position);
  }
  EXPECT_EQ(*scene.join().column("events").position_at(date() - 15s), positions[1]);
}

TEST_F(RowsOfAnAge, StayIfTheLimitIsLiftedAsTheyAreAboutToGo) {
  const Column theirs = scene.join().column("events");
  column.keep({.age = 2s}).value();
  append_numbered(column, 0, 5);
  world.run_for(1s);
  const detail::Address marks = lines_of(world, "events").marks().begin;
  bool lifted = false;
  world.on_step([&](sim::Process& process, const sim::Step& step) {
    if (step.address != marks || std::exchange(lifted, true)) return;
    world.at(world.now(), [&] { theirs.keep({}).value(); });
    process.sleep_for(5ms);
  });
  world.run_for(5s);
  EXPECT_TRUE(lifted);
  EXPECT_THAT(numbers_in(column), Pair(0, 5));
  world.shut_down();
}

TEST_F(RowsOfAnAge, GoLateAndNotEarlyAfterDamageToTheClockOrTheMarks) {
  column.keep({.age = 20s}).value();
  world.run_for(100s);
  append_numbered(column, 0, 5);
  world.run_for(1s);
  append_numbered(column, 5, 8);
  world.run_for(1s);
  ann.process.kill();
  flip(world, lines_of(world, "events").marks().begin, 64 + 26);
  for (const unsigned line : {49, 50}) flip(world, detail::Layout::catalogue(line), 40);
  const Column theirs = scene.join().column("events");
  world.run_for(17s);
  EXPECT_THAT(numbers_in(theirs), Pair(0, 8));
  world.run_for(8s);
  EXPECT_EQ(bytes_in(theirs), 0U);
}

// As if damage to the clock had let a second peer start it again.
TEST_F(RowsOfAnAge, AreNotAgedByAnotherClocksMark) {
  column.keep({.age = 5s}).value();
  world.run_for(100s);
  append_numbered(column, 0, 1);
  world.run_for(5s);
  append_numbered(column, 1, 5);
  world.run_for(600ms);
  post_mark(world.memory(), lines_of(world, "events"), {}, {column.bounds()->tail, {}, 2});
  column.keep({.age = 4s}).value();
  world.run_for(2s);
  EXPECT_THAT(numbers_in(column), Pair(1, 5));
}

TEST_F(RowsOfAnAge, AreFoundByTheirTime) {
  EXPECT_TRUE(column.position_at(date()).is(Errc::invalid_argument));
  column.keep({}).value();
  std::vector<std::pair<detail::Date, Position>> rows;
  for (int row = 0; row < 200; ++row) {
    rows.emplace_back(date(), 0).second = column.append(bytes("row")).position;
    world.run_for(100ms);
  }
  for (const auto& [time, position] : rows) {
    const Position found = *column.position_at(time - 1ms);
    EXPECT_TRUE(found <= position && position - found <= 6) << found << " for " << position;
  }
  EXPECT_EQ(*column.position_at(detail::Date::max()), column.bounds()->tail);
  truncate_all(std::array{column}, std::array{rows[50].second}).value();
  EXPECT_EQ(*column.position_at(detail::Date::min()), rows[50].second);
}

// Of a row that was marked each second, as a share of its age.
double worst_error_after(std::uint64_t seconds, std::uint64_t annex_bytes) {
  Scene scene(1, slow_table());
  scene.join().column("events").keep({}).value();
  detail::Fabric& memory = scene.world.memory();
  const detail::RetentionLines lines(scene.world.layout(), {},
                                     {.retention = {lines_of(scene.world, "events").policy(), annex_bytes}});
  std::vector<detail::MarkSlot> slots;
  detail::RegionTime now;
  for (Position second = 1; second <= seconds; ++second) {
    now.proven = second * 1s;
    if (slots.empty()) slots = detail::TimeMarks(memory, lines, {}).free_slots(0, now);
    post_mark(memory, lines, {}, {second, now, slots.back()});
    slots.pop_back();
  }
  const detail::TimeMarks marks(memory, lines, {});
  EXPECT_EQ(marks.all().front().position, 1U);
  double worst = 0;
  for (std::size_t i = 1; i < marks.all().size(); ++i) {
    const Position row = marks.all()[i].position - 1;
    worst = std::max(
        worst, static_cast<double>(row - marks.all()[i - 1].position) / static_cast<double>(seconds - row));
  }
  return worst;
}

TEST(TimeMarks, AreThinnedInProportionToTheirAge) { EXPECT_LT(worst_error_after(86'400, 64 << 10), 0.01); }

TEST(TimeMarks, FindASlotInTheSmallestAnnex) { EXPECT_GT(worst_error_after(1000, 320), 0); }

}  // namespace
}  // namespace fablock::test
