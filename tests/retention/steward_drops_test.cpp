// A steward drops what a guard would: enough for the limit, little more, and nothing for a refused pass.
#include "fablock/source.hpp"
#include "submit/submitter.hpp"
#include "tests/retention/scene.hpp"
#include "tests/steward/steward_scene.hpp"
#include "tests/support/dense.hpp"

namespace fablock::test {
namespace {

constexpr std::uint64_t kLimit = 4 * kPage;

class StewardsDrops : public OnEachBackEnd {
 protected:
  StewardsDrops() { column.keep({.bytes = kLimit}).value(); }

  void send(const Texts& rows) {
    ASSERT_EQ(scene.verdict_of(sender.send(entry, rows)).kind, RunVerdict::committed);
  }
  void expect_near_limit() const {
    EXPECT_LE(bytes_in(column), kLimit);
    EXPECT_GE(bytes_in(column), kLimit / 4 * 3);
  }

  void expect_backlog_spares_rows(std::uint64_t size, std::uint64_t limit);

  StewardScene scene{options()};
  const detail::DomainEntry entry = scene.column("events", 64 * kPage);
  const Column column = scene.owner.column("events");
  PlainSender& sender = scene.add_sender();
  const std::string row_of_a_line = pattern(entry.framing.dense ? 48 : 32);  // Its frame takes 64 bytes.
};

// What a reader sees at any moment is what the writer's death would leave. Each submission takes a line.
void StewardsDrops::expect_backlog_spares_rows(std::uint64_t size, std::uint64_t limit) {
  const std::uint64_t rows = limit / detail::kLineBytes;
  for (const bool by_steward : {false, true}) {
    const std::string name = by_steward ? "sent" : "visited";
    const detail::DomainEntry tight = scene.column(name, size);
    const Column theirs = scene.owner.column(name);
    theirs.keep({.bytes = limit}).value();
    for (std::uint64_t row = 0; row < rows; ++row) theirs.append(bytes(row_of_a_line)).value();
    if (by_steward) scene.start_steward();
    const Table table = scene.world.start_process().open().value();
    if (by_steward) detail::Submitter::of(detail::Access::peer(table)).offices.use_for_every_row();
    const Column mine(table.find(name).value());

    Guard obstacle = theirs.domain().lock().value();
    for (std::uint64_t row = 0; row < 3 * rows; ++row) mine.submit(bytes(row_of_a_line)).value();
    const Submission last = mine.submit(bytes(row_of_a_line)).value();
    auto unlocked = scene.owner.process.async([&] { return obstacle.unlock(); });
    const detail::Ring ring{scene.world.memory(), scene.world.layout(), tight};
    std::uint64_t fewest = rows;
    ASSERT_TRUE(scene.world.run_until([&] {
      std::ignore = detail::attempt([&] {  // A line may be in the middle of a write.
        const Position head = ring.read_head();
        fewest = std::min(
            fewest, (tail_of(scene.record(tight).cargo) - head) / theirs.positions_for(row_of_a_line.size()));
      });
      return last.done();
    }));
    // A drop takes an eighth. With no room at all, even one write has a drop before its commit.
    EXPECT_GE(fewest, rows / 8 * (limit < size ? 7 : 6)) << name;
    EXPECT_EQ(append_counts(table).offered != 0, by_steward);
    EXPECT_TRUE(unlocked.get());
  }
}

TEST_P(StewardsDrops, StewardDropsRowsWithinLimit) {
  scene.start_steward();
  send(Texts(250, row_of_a_line));
  for (int row = 0; row < 100; ++row) {
    send({row_of_a_line});
    expect_near_limit();
  }
}

// The limit leaves a page free.
TEST_P(StewardsDrops, KilledSubmitterDropsKeptRows) { expect_backlog_spares_rows(kLimit + kPage, kLimit); }

TEST_P(StewardsDrops, KilledSubmitterEmptiesTightColumn) {
  expect_backlog_spares_rows(kLimit, kLimit - 3 * detail::kLineBytes);
}

TEST_P(StewardsDrops, KilledSubmitterEmptiesColumnWithNoRoomToSpare) {
  expect_backlog_spares_rows(kLimit, kLimit);
}

TEST_P(StewardsDrops, SenderKeepsToALiftedLimit) {
  scene.column("tight", kLimit);
  const Column theirs = scene.owner.column("tight");
  theirs.keep({.bytes = kLimit - detail::kLineBytes}).value();
  scene.start_steward();
  const auto new_sender = [&] {
    Table table = scene.world.start_process().open().value();
    detail::Submitter::of(detail::Access::peer(table)).offices.use_for_every_row();
    return table;
  };
  const auto time_for = [&](const Table& table, int rows) {
    const Column mine(table.find("tight").value());
    const detail::Time began = scene.world.now();
    for (int row = 0; row < rows; ++row) mine.submit(bytes("new")).value();
    flush(table).value();
    return scene.world.now() - began;
  };
  const Table old = new_sender(), fresh = new_sender();
  time_for(old, 400);
  theirs.domain().grow(128 * kPage).value();
  theirs.keep({}).value();
  time_for(old, 1500);
  time_for(fresh, 100);
  const detail::Duration usual = time_for(fresh, 1000);
  EXPECT_LT(time_for(old, 1000).count(), 2 * usual.count());
}

TEST_P(StewardsDrops, LeaveTheHeadsThatAGuardsDo) {
  const Column twin = scene.owner.column("twin", 64 * kPage);
  twin.keep({.bytes = kLimit}).value();
  scene.start_steward();
  for (int number = 0; number < 400; ++number) {
    const std::string row = pattern(scene.world.random(300));
    send({row});
    Guard guard = twin.domain().lock().value();
    append(guard, bytes(row)).value();
    ASSERT_EQ(bytes_in(column), bytes_in(twin)) << "at row " << number;
  }
}

TEST_P(StewardsDrops, TakeLittleMoreThanTheLimitNeedsOfRowsOfAnySizeOnEitherPath) {
  scene.start_steward();
  std::set<Position> starts;
  for (int number = 0; number < 600; ++number) {
    const std::string row = pattern(scene.world.random(number % 23 == 0 ? kLimit + kPage : 300));
    starts.insert(column.bounds()->tail);
    if (number % 100 < 30 || scene.verdict_of(sender.send(entry, {row})).kind != RunVerdict::committed) {
      Guard guard = column.domain().lock().value();
      append(guard, bytes(row)).value();
    }
    const auto [head, tail] = column.bounds().value();
    const auto first = starts.find(head);
    ASSERT_NE(first, starts.end());
    ASSERT_TRUE(bytes_in(column) <= kLimit || head == *starts.rbegin()) << "at row " << number;
    ASSERT_TRUE(first == starts.begin() || entry.framing.bytes(tail - *std::prev(first)) > kLimit / 6 * 5)
        << "at row " << number;
  }
}

TEST_P(StewardsDrops, TakeNoFalseFrameOfAnEarlierHoldForAHead) {
  if (!entry.framing.dense) return;  // Only a short frame's checksum is weak enough to be met by chance.
  const detail::FrameHome home = home_of(scene.world.layout(), entry);
  std::set<Position> starts;
  for (int row = 0; row < 60; ++row) {
    starts.insert(column.append(bytes(pattern(row))).position);
    const Position tail = column.bounds()->tail;
    starts.insert(column.append(bytes(row_with_a_false_frame(home, tail))).position);
  }
  scene.start_steward();
  while (column.bounds()->head < *starts.rbegin() - entry.framing.units_in(kLimit / 4) && !HasFailure()) {
    send({pattern(500)});
    EXPECT_TRUE(starts.contains(column.bounds()->head));
  }
}

TEST_P(StewardsDrops, SpareALongRowOfAnEarlierHoldThatTheLimitHasRoomFor) {
  for (const std::size_t size : {10UL, 10UL, 10UL, kLimit / 8 * 7})
    column.append(bytes(pattern(size))).value();
  scene.start_steward();
  while (column.bounds()->head == entry.origin && !HasFailure()) send({"single"});
  expect_near_limit();
}

TEST_P(StewardsDrops, PeriodicWriterOutgrowsLimit) {
  scene.start_steward();
  for (int round = 0; round < 6; ++round) {
    // On memory a steward that has so few rows may leave them to the lock.
    const RunVerdict verdict = scene.verdict_of(sender.send(entry, {pattern(kPage)}));
    EXPECT_TRUE(verdict.kind == RunVerdict::committed || !GetParam());
    EXPECT_LE(bytes_in(column), kLimit);
    scene.world.run_for(1500ms);
  }
}

TEST_P(StewardsDrops, SourcedColumnStaysOverLimit) {
  detail::Submitter::of(detail::Access::peer(scene.owner.table)).offices.use_for_every_row();
  const Column::Source source = column.source("feed").value();
  scene.start_steward();
  for (std::uint64_t offset = 1; offset <= 1000; ++offset) {
    source.submit(bytes("row"), offset).value();
    if (offset % 200 != 0) continue;
    flush(scene.owner.table).value();
    EXPECT_LE(bytes_in(column), kLimit);
  }
}

TEST_P(StewardsDrops, FollowARunThatIsLongerThanTheLimit) {
  scene.start_steward();
  TestRun& run = sender.send(entry, Texts(1000, "row"));
  run.header.joined = true;  // One call's rows would stay whole until the next write.
  ASSERT_EQ(scene.verdict_of(run).kind, RunVerdict::committed);
  scene.world.run_for(1ms);
  expect_near_limit();
}

TEST_P(StewardsDrops, BurstIntoSmallKeptColumnStallsIt) {
  detail::Submitter::of(detail::Access::peer(scene.owner.table)).offices.use_for_every_row();
  const Column small = scene.owner.column("small", kLimit);
  small.keep({.bytes = kLimit}).value();
  int drops_under_the_lock = 0;
  scene.world.on_mark([&](sim::Process&, std::string_view branch, std::uint64_t) {
    drops_under_the_lock += branch == "retention.made_room" ? 1 : 0;
  });
  scene.start_steward();
  for (int row = 0; row < 3000; ++row) small.submit(bytes("row")).value();
  flush(scene.owner.table).value();
  EXPECT_EQ(drops_under_the_lock, 0);
  scene.world.shut_down();
}

INSTANTIATE_TEST_SUITE_P(On, StewardsDrops, testing::Bool(), OnEachBackEnd::name);

TEST(StewardsDropsOnAFullDisk, RefusedPassPutsHeadInsideARow) {
  StewardScene scene({.servers = sim::ServerOptions{}});
  const detail::DomainEntry entry = scene.column("events", 64 * kPage);
  const Column column = scene.owner.column("events");
  column.keep({.bytes = kLimit}).value();
  PlainSender& sender = scene.add_sender();
  scene.start_steward();
  for (int run = 0; run < 2; ++run) scene.verdict_of(sender.send(entry, Texts(100, "before")));
  const Bounds before = column.bounds().value();
  detail::server::MemoryDisk& disk = scene.world.servers().server(0).disk();
  disk.set_capacity(disk.stored_bytes() + (2 << 20));  // Only its log may use that.
  scene.world.run_for(900ms);

  for (int run = 0; run < 3; ++run) sender.send(entry, {pattern(kPage)});
  ASSERT_TRUE(scene.decide_all());
  ASSERT_EQ(column.bounds()->tail, before.tail);
  EXPECT_EQ(column.bounds()->head, before.head);
  disk.set_capacity(1 << 30);
  scene.world.run_for(10ms);
  for (int row = 0; row < 100; ++row) {
    ASSERT_EQ(scene.verdict_of(sender.send(entry, {pattern(400)})).kind, RunVerdict::committed);
    ASSERT_TRUE(column.read());
  }
}

}  // namespace
}  // namespace fablock::test
