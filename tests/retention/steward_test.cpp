// A steward keeps its columns within their limits by itself.
#include "fablock/source.hpp"
#include "lock/office/rest.hpp"
#include "submit/submitter.hpp"
#include "tests/retention/scene.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

class RetainingSteward : public OnEachBackEnd {
 protected:
  RetainingSteward() {
    detail::Submitter::of(detail::Access::peer(scene.owner.table)).offices.use_for_every_row();
    scene.world.on_mark([this](sim::Process&, std::string_view branch, std::uint64_t) { ++marks[branch]; });
  }

  void submit(std::uint64_t count, std::uint64_t at_once = 10) {
    for (const std::uint64_t end = next + count; next < end;) {
      column.submit(bytes(numbered(next))).value();
      if (++next % at_once == 0 || next == end) flush(scene.owner.table).value();
    }
  }

  std::map<std::string_view, int> marks;
  StewardScene scene{options()};
  const Column column = scene.owner.column("events", 8 * kPage);
  std::uint64_t next = 0;
};

TEST_P(RetainingSteward, MakesRoomAmongRowsThatWereThereBeforeAndAmongItsOwn) {
  scene.start_steward();
  for (const std::uint64_t limit : {8 * kPage, 3 * kPage}) {
    column.keep({.bytes = limit}).value();
    submit(1000);
    EXPECT_EQ(numbers_in(column).second, next);
    EXPECT_LE(bytes_in(column), limit);
    EXPECT_GE(bytes_in(column), limit / 3 * 2);
  }
  EXPECT_GT(marks["steward.dropped"], 20);
  EXPECT_EQ(marks["retention.made_room"], 0);
}

// As under a guard, the batch stays whole until another write comes.
TEST_P(RetainingSteward, StewardDropsPartOfNewestSubmission) {
  column.keep({.bytes = kPage}).value();
  scene.start_steward();
  submit(1);
  for (const std::size_t rows : {128, 60}) {
    for (const int calls_ahead : {0, 5}) {
      for (int call = 0; call < calls_ahead; ++call) column.submit(bytes("ahead")).value();
      const Receipt receipt = column.submit(std::vector(rows, bytes("row")))->wait().value();
      ASSERT_TRUE(receipt);
      scene.world.run_for(100ms);
      EXPECT_LE(column.bounds()->head, receipt.position) << rows << " rows behind " << calls_ahead;
      submit(1);
      scene.world.run_for(100ms);
      EXPECT_LE(bytes_in(column), kPage);
    }
  }
  EXPECT_EQ(marks["retention.made_room"], 0);
}

TEST_P(RetainingSteward, TakesABacklogOfManyLaps) {
  column.keep({.bytes = 8 * kPage}).value();
  scene.start_steward();
  submit(3000, 3000);
  EXPECT_EQ(numbers_in(column).second, next);
}

TEST_P(RetainingSteward, HandsAFullColumnToItsSuccessor) {
  column.keep({.bytes = 8 * kPage}).value();
  for (int steward = 0; steward < 3; ++steward) {
    TestSteward& serving = scene.start_steward();
    submit(400);
    scene.crash(serving);
  }
  EXPECT_EQ(numbers_in(column).second, next);
  EXPECT_EQ(marks["retention.made_room"], 0);
}

TEST_P(RetainingSteward, DropsOldRowsWithoutLettingGoAndForgetsAnEarlierLimit) {
  column.keep({.age = 1s}).value();
  scene.start_steward();
  const auto trickle = [&](int rows) {
    for (; rows > 0; --rows) submit(1), scene.world.run_for(100ms);
  };
  trickle(35);
  EXPECT_GE(numbers_in(column).first, 5U);
  EXPECT_LE(numbers_in(column).first, 26U);
  EXPECT_EQ(marks["retention.expired"], 0);

  column.keep({.age = 1h}).value();
  const Bounds before = *column.bounds();
  const detail::RetentionLines lines = lines_of(scene.world, "events");
  write_line(scene.world.memory(), lines.expiry(), lines.encode_expiry(before.tail, 1s));
  scene.world.memory().complete();
  trickle(7);
  EXPECT_EQ(column.bounds()->head, before.head);
}

TEST_P(RetainingSteward, MovesNoHeadWhileABackupCopies) {
  column.keep({.bytes = 2 * kPage}).value();
  scene.start_steward();
  submit(200);
  detail::Member& member = *detail::Access::peer(scene.owner.table).tenure(detail::kNever)->member;
  const detail::RestRequest request(member.platform, member.pool, member.fabric,
                                    {{scene.map.id(), scene.map}});
  scene.world.run_for(30ms);
  const Position head = column.bounds()->head;
  submit(50);
  EXPECT_EQ(column.bounds()->head, head);
}

TEST_P(RetainingSteward, KeepsTheOffsetOfASourceWhoseRowsItDrops) {
  scene.start_steward();
  for (const Retention& limits : {Retention{.bytes = 8 * kPage}, Retention{.age = 100ms}}) {
    column.keep(limits).value();
    const Column::Source quiet = column.source("quiet").value();
    const std::uint64_t offset = quiet.offset() + 7;
    const Position position = quiet.append(bytes(numbered(next++)), offset).position;
    while (column.bounds()->head <= position && !HasFailure()) {
      submit(limits.age ? 1 : 100);
      if (limits.age) scene.world.run_for(100ms);
    }
    EXPECT_THAT(*column.sources(), testing::ElementsAre(SourceInfo{"quiet", offset}));
    truncate_all(column);
  }
  EXPECT_EQ(marks["retention.made_room"] + marks["retention.expired"], 0);
}

TEST_P(RetainingSteward, KeepsItsHeadWhenASenderBringsAFloorThatItHasReached) {
  column.keep({.bytes = 8 * kPage}).value();
  scene.start_steward();
  submit(400);
  const Position head = column.bounds()->head;
  const detail::DomainEntry entry = scene.column("events", 0);
  EXPECT_EQ(
      scene.verdict_of(scene.add_sender(scene.record(entry).epoch).send(entry, {numbered(next++)})).kind,
      RunVerdict::committed);
  submit(100);
  EXPECT_GT(column.bounds()->head, head);
  EXPECT_EQ(marks["retention.made_room"], 0);
}

INSTANTIATE_TEST_SUITE_P(On, RetainingSteward, testing::Bool(), OnEachBackEnd::name);

// Each parcel is the first for its columns, as at the start of a load, or after a change of leader.
TEST(DistantSteward, ReadsTheLimitsOfManyNewColumnsAtOnce) {
  constexpr auto kRoundTrip = 10ms;
  constexpr std::uint32_t kColumns = 16;
  StewardScene scene{{.servers = {{.round_trip = kRoundTrip}}},
                     {.peers = 4, .domains = kColumns, .size = 1 << 30, .dead_after = 20s}};
  std::vector<std::string> names;
  while (names.size() < kColumns) names.push_back(std::to_string(names.size()));
  const std::vector<Column> columns =
      Column::open_all(scene.owner.table, names, 2 * kPage, {.bytes = kPage}).value();
  scene.start_steward();
  PlainSender& sender = scene.add_sender();
  sender.runs_in_a_parcel = 1;
  const detail::Time began = scene.world.now();
  for (const Column& column : columns) sender.send(detail::Access::open(column.domain())->entry(), {"row"});
  ASSERT_TRUE(scene.decide_all());
  EXPECT_LT((scene.world.now() - began) / kRoundTrip, kColumns);
}

}  // namespace
}  // namespace fablock::test
