// Rows that go to a steward with no job, and each event that makes jobs of them.
#include "fablock/source.hpp"
#include "sim/net/servers.hpp"
#include "submit/submitter.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Submitter;
using testing::ElementsAre;

constexpr Duration kRoundTrip = 1ms;

bool is_light(const Submission& submission) { return Submitter::job_of(submission) == nullptr; }

// Ann's link to each stripe is in use, and Bob is their steward.
class LightScene {
 public:
  explicit LightScene(std::uint64_t seed = 1, std::uint32_t stripes = 1)
      : world({.seed = seed, .servers = {{.round_trip = kRoundTrip, .sync_time = 20us}}}) {
    world.format({.peers = 4, .domains = 64, .size = 512 << 20, .dead_after = 5s, .stripes = stripes});
    bob.emplace(join(stripes));
    ann.emplace(join(stripes));
  }
  ~LightScene() { world.shut_down(); }

  Peer join(std::uint32_t stripes_to_use = 0) {
    sim::Process& process = world.start_process();
    Peer peer{process, process.open().value()};
    if (stripes_to_use != 0) Submitter::of(detail::Access::peer(peer.table)).offices.use_for_every_row();
    for (std::uint32_t stripe = 0; stripe < stripes_to_use; ++stripe)
      peer.column(detail::text("first", stripe)).append(bytes("first")).value();
    return peer;
  }
  Column column(std::string_view name, std::uint64_t size = 64 * kPage) const {
    return ann->column(name, size);
  }
  Texts rows(std::string_view name) const { return rows_unlocked(bob->column(name)); }
  void pause_server(Duration duration, std::uint32_t stripe = 0) {
    world.servers().server(stripe).pause_for(duration);
  }
  // Submits the next number, and then lets that much time pass.
  Submission send(const Column& column, Duration pause = {}) {
    Texts& texts = sent[std::string(column.domain().name())];
    Submission submission = column.submit(bytes(texts.emplace_back(std::to_string(texts.size())))).value();
    world.run_for(pause);
    return submission;
  }
  void expect_each_row_once_and_in_order() {
    flush(ann->table).value();
    for (const auto& [name, texts] : sent) EXPECT_EQ(rows(name), texts) << name;
  }

  sim::World world;
  std::optional<Peer> bob, ann;
  std::map<std::string, Texts> sent;
};

class LightRows : public testing::Test, public LightScene {
 protected:
  const Column x = column("x");
};

TEST_F(LightRows, NeedNoStateForTheirColumnAndHaveTrueReceipts) {
  const Receipts receipts(ann->table);
  std::vector<Submission> submissions;
  for (std::uint64_t row = 0; row < 40; ++row) {
    submissions.push_back(x.submit(bytes(pattern(25 * row)), {.receipts = &receipts, .tag = row}).value());
    if (row % 8 == 0) world.run_for(kRoundTrip);
  }
  flush(ann->table).value();
  std::vector<TaggedReceipt> taken;
  ASSERT_EQ(receipts.take(taken).value(), 40U);
  const Rows found = x.read().value();
  for (const auto& [row, receipt] : taken) {
    EXPECT_EQ(as_text(found[row]), pattern(25 * row));
    EXPECT_EQ(std::pair(receipt.position, receipt.epoch),
              std::pair(found.rows[row].position, found.rows[row].epoch));
    EXPECT_TRUE(submissions[row].done() && is_light(submissions[row]));
    EXPECT_EQ(submissions[row].wait()->token, receipt.token);
  }
  EXPECT_EQ(detail::Access::open(x.domain())->queue, nullptr);
  EXPECT_EQ(settle(bob->table, taken.back().receipt.token).value(), Outcome::committed);
}

TEST_F(LightRows, KeepTheirOrderAroundABounce) {
  for (int turn = 0; turn < 12; ++turn) {
    auto holder = bob->process.async([&] {
      const Guard guard = bob->column("x").domain().lock().value();
      bob->process.sleep_for(turn * kRoundTrip / 2);
    });
    for (int row = 0; row < 100; ++row) send(x, kRoundTrip / 3);
    holder.get();
    flush(ann->table).value();
  }
  expect_each_row_once_and_in_order();
}

// The wait makes a job of one row, and the next passes by while that is undecided.
TEST(LightRowsBehindAJob, KeepTheirOrderWhenItBounces) {
  int passed = 0;
  for (Duration held{}; held < 6 * kRoundTrip; held += kRoundTrip / 4) {
    LightScene scene;
    const Column x = scene.column("x");
    std::optional<Guard> guard = scene.bob->column("x").domain().lock().value();
    auto holder = scene.bob->process.async([&] { scene.bob->process.sleep_for(held), guard.reset(); });
    EXPECT_TRUE(scene.send(x).wait(kRoundTrip / 4).is(Errc::timeout));
    passed += is_light(scene.send(x)) ? 1 : 0;
    for (int row = 0; row < 40; ++row) scene.send(x, kRoundTrip / 3);
    holder.get();
    scene.expect_each_row_once_and_in_order();
  }
  EXPECT_GT(passed, 0);
}

TEST_F(LightRows, ComeBackToABusyColumnAfterAJob) {
  EXPECT_TRUE(send(x).wait(0s).is(Errc::timeout));
  for (int row = 0; row < 50; ++row) send(x, kRoundTrip / 3);
  EXPECT_TRUE(is_light(send(x)));
  expect_each_row_once_and_in_order();
}

TEST_F(LightRows, AreNotPassedByAnyOtherCall) {
  const std::vector<Column> both{x, column("y")};
  const std::string large = pattern(detail::LightRow::kMostBytes + 1);
  const std::vector<std::function<void()>> calls{
      [&] { x.append(bytes(large)).value(); }, [&] { x.submit(bytes(large)).value(); },
      [&] { append_all(both, bytes(large)).value(); },
      [&] {
        submit_all(both, std::array{bytes(large), bytes(large)}).value();
      }};
  for (const auto& call : calls) {
    for (int row = 0; row < 200; ++row) send(x, kRoundTrip / 2);
    EXPECT_TRUE(is_light(send(x)));
    call();
    sent["x"].push_back(large);
  }
  expect_each_row_once_and_in_order();
}

TEST_F(LightRows, CountInTheirColumnsLimit) {
  const Column wide = column("wide", 16 << 20);
  const std::string row = pattern(508);
  pause_server(100ms);
  for (std::size_t queued = 0; queued < kMaxQueuedBytesPerColumn; queued += 1024)
    ASSERT_TRUE(is_light(wide.submit(bytes(row), {.room = 0s}).value()));
  EXPECT_TRUE(wide.submit(bytes(row), {.room = 0s}).is(Errc::timeout));
  EXPECT_TRUE(x.submit(bytes(row), {.room = 0s}));

  auto waiter = ann->process.async([&] { wide.submit(bytes(pattern(1000))).value(); });
  world.run_for(1ms);
  wide.submit(bytes("last")).value();
  waiter.get();
  flush(ann->table).value();
  const Texts found = rows("wide");
  ASSERT_EQ(found.size(), kMaxQueuedBytesPerColumn / 1024 + 2);
  EXPECT_THAT(std::span(found).last(2), ElementsAre(pattern(1000), "last"));
}

TEST_F(LightRows, MakeAFlushBesideTheirPinnedLockFailAtOnce) {
  Guard guard = x.domain().lock().value();
  guard.pin();
  const Submission submission = send(x.independent());
  ASSERT_TRUE(is_light(submission));
  EXPECT_TRUE(flush(ann->table, 1s).is(Errc::invalid_argument));
  guard.unlock().value();
  expect_each_row_once_and_in_order();
}

TEST_F(LightRows, KeepADomainWhoseHandlesHaveGoneUntilTheyHaveEnded) {
  const auto send_through_a_brief_handle = [&](std::string_view name) {
    const Column brief = column(name);
    EXPECT_TRUE(is_light(send(brief)));
    return detail::Access::open(brief.domain())->weak_from_this();
  };
  const Guard guard = bob->column("held", 64 * kPage).domain().lock().value();
  const auto committed = send_through_a_brief_handle("brief");
  EXPECT_FALSE(committed.expired());
  flush(ann->table).value();
  EXPECT_FALSE(send_through_a_brief_handle("held").expired());
  EXPECT_TRUE(committed.expired());
  world.run_for(10 * kRoundTrip);
  EXPECT_THAT(rows("brief"), ElementsAre("0"));
}

TEST(LightRowsAtAClose, EndWithTokensThatSettle) {
  LightScene scene;
  std::vector<Submission> submissions;
  {
    const Column x = scene.column("x");
    submissions.push_back(scene.send(x, kRoundTrip / 4));
    scene.pause_server(kCloseTimeout + 3s);
    for (int row = 0; row < 5; ++row) submissions.push_back(scene.send(x));
    ASSERT_TRUE(std::ranges::all_of(submissions, is_light));
  }
  scene.ann.reset();
  scene.world.run_for(15s);
  const Peer reader = scene.join();
  Texts committed;
  int unknown = 0;
  for (std::size_t row = 0; row < submissions.size(); ++row) {
    const Receipt receipt = submissions[row].wait(0s).value();
    unknown += receipt.outcome == Outcome::unknown ? 1 : 0;
    if (receipt || (receipt.outcome == Outcome::unknown &&
                    settle(reader.table, receipt.token).value() == Outcome::committed))
      committed.push_back(std::to_string(row));
  }
  EXPECT_GT(unknown, 0);
  EXPECT_EQ(rows_unlocked(reader.column("x")), committed);
}

TEST(LightRowsAtARevocation, LandOnceAndInOrder) {
  for (int seed = 1; seed <= (kSanitized ? 4 : 24); ++seed) {
    LightScene scene(seed);
    const std::array columns{scene.column("x"), scene.column("y"), scene.column("z")};
    for (int row = 0; row < 90; ++row) {
      if (row == 20 + seed) (seed % 2 == 0 ? scene.ann : scene.bob)->process.revoke();
      scene.send(columns.at(scene.world.random(3)), kRoundTrip / 5);
    }
    std::ignore = scene.bob->table.find("x");  // It may be told of its revocation.
    scene.expect_each_row_once_and_in_order();
  }
}

TEST_F(LightRows, CarryASourcesOffsets) {
  const Column::Source source = x.source("s").value();
  for (std::uint64_t offset = 1; offset <= 60; ++offset) {
    const Submission submission = source.submit(bytes(sent["x"].emplace_back("s")), offset).value();
    EXPECT_TRUE(offset < 50 || is_light(submission));
    send(x, offset % 4 == 0 ? 2 * kRoundTrip : 0ms);
  }
  EXPECT_TRUE(source.submit(bytes("again"), 60).is(Errc::invalid_argument));
  expect_each_row_once_and_in_order();
  EXPECT_EQ(source.offset(), 60U);
  EXPECT_THAT(x.sources().value(), ElementsAre(SourceInfo{"s", 60}));

  bob->column("x").source("s").value();
  source.submit(bytes("late"), 61).value();
  EXPECT_TRUE(flush(ann->table).is(Errc::source_closed));
  EXPECT_EQ(rows("x"), sent["x"]);
}

// The steward judges both runs in one pass, and only the second fits.
TEST(LightRowsOfASource, NeverLandBehindARunThatDidNotFit) {
  for (const std::size_t first_size : {detail::LightRow::kMostBytes, detail::LightRow::kMostBytes + 1}) {
    LightScene scene;
    const Column::Source source = scene.column("x", kPage).source("s").value();
    const std::string filler = pattern(kPage - 800);
    source.append(bytes(filler), 1).value();
    scene.bob->process.pause();
    const Submission first = source.submit(bytes(pattern(first_size)), 2).value();
    scene.world.run_for(4 * kRoundTrip);
    const Submission second = source.submit(bytes("small"), 3).value();
    scene.world.run_for(4 * kRoundTrip);
    ASSERT_TRUE(is_light(second));
    scene.bob->process.resume();
    EXPECT_TRUE(flush(scene.ann->table).is(Errc::column_full));
    EXPECT_TRUE(second.wait()->is(Errc::source_closed));
    EXPECT_THAT(scene.rows("x"), ElementsAre(filler));
  }
}

class LightRowsUnderAGuard : public LightRows {
 protected:
  // The first row that a guard binds is a job, which declares the life's fenced rows.
  LightRowsUnderAGuard() { column("declares").append(bytes("row")).value(); }

  Guard guard = column("leader").domain().lock().value();
};

TEST_F(LightRowsUnderAGuard, StayLight) {
  const std::array submissions{send(x), send(x.under(guard))};
  expect_each_row_once_and_in_order();
  EXPECT_TRUE(std::ranges::all_of(submissions, is_light));
}

TEST_F(LightRowsUnderAGuard, AreDecidedBeforeItsUnlockReturns) {
  bob->process.pause();
  const Submission sent_already = send(x, 2 * kRoundTrip);
  world.at(world.now() + 8 * kRoundTrip, [&] { bob->process.resume(); });
  ASSERT_TRUE(is_light(sent_already));
  guard.unlock().value();
  EXPECT_TRUE(sent_already.done());
}

TEST_F(LightRowsUnderAGuard, AreCancelledByTheUnlockOfTheirTie) {
  const Submission unsent = x.under(guard).submit(bytes("never")).value();
  ASSERT_TRUE(is_light(unsent));
  guard.unlock().value();
  EXPECT_TRUE(unsent.wait(0s)->is(Errc::cancelled));
  EXPECT_THAT(rows("x"), ElementsAre());
}

TEST_F(LightRowsUnderAGuard, NeverLandInALaterLife) {
  const Submission bound = x.submit(bytes("never")).value();
  ASSERT_TRUE(is_light(bound));
  send(x.independent());
  const Identity life = ann->process.identity();
  ann->process.pause();
  ann->process.revoke();
  ASSERT_TRUE(world.run_until([&] { return world.revoked_through(life.seat) >= life.life; }));
  ann->process.resume();
  EXPECT_TRUE(flush(ann->table).is(Errc::revoked));
  EXPECT_TRUE(bound.wait()->is(Errc::revoked));
  EXPECT_EQ(rows("x"), sent["x"]);
}

TEST(AStripeThatIsOut, LeavesTheOthersTheirShareOfTheQueue) {
  LightScene scene(1, /*stripes=*/2);
  std::array<std::vector<Column>, 2> by_stripe;
  for (int number = 0; number < 20; ++number) {
    const Column column = scene.column(std::to_string(number), 8 << 20);
    by_stripe.at(detail::Access::open(column.domain())->entry().index % 2).push_back(column);
  }
  const std::string row = pattern((32 << 10) - 516);
  const auto fill = [&](const std::vector<Column>& columns) {
    std::size_t queued = 0;
    for (const Column& column : columns) {
      while (column.submit(bytes(row), {.room = 0s})) queued += 32 << 10;
    }
    return queued;
  };
  scene.pause_server(1s, /*stripe=*/1);
  EXPECT_EQ(fill(by_stripe[1]), kMaxQueuedBytes);
  EXPECT_TRUE(by_stripe[0][0].submit(bytes("small"), {.room = 0s})->wait(100ms).value());
  EXPECT_EQ(fill(by_stripe[0]), kMaxQueuedBytes / 2);
  flush(scene.ann->table).value();
}

}  // namespace
}  // namespace fablock::test
