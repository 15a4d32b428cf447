// A sender with rows for thousands of columns must not go to the lock of each when its steward is slow.
#include "submit/submitter.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

struct WideSender {
  static constexpr std::uint32_t kColumns = 1000;

  WideSender() {
    scene.start_steward();
    detail::Submitter::of(detail::Access::peer(sender.table)).offices.use_for_every_row();
    while (names.size() < kColumns) names.push_back(std::to_string(names.size()));
    domains = sender.table.domains(names, kPage).value();
    send_to_all("first");
    flush(sender.table).value();
    scene.world.on_mark([this](sim::Process&, std::string_view branch, std::uint64_t column) {
      if (branch == "submit.asked_for_life") visited.insert(column);
    });
  }

  void send_to_all(std::string_view row) const {
    for (const Domain& domain : domains) Column(domain).submit(bytes(row)).value();
  }

  std::set<std::uint64_t> visited;
  StewardScene scene{{.servers = {{}}},
                     {.peers = 4, .domains = kColumns + 1, .size = 1 << 30, .dead_after = 20s}};
  sim::Process& process = scene.world.start_process();
  const Peer sender{process, process.open().value()};
  std::vector<std::string> names;
  std::vector<Domain> domains;
};

// Each visit to a held column keeps a task, with its stack.
TEST(OverloadedSender, FewOfManyHeldColumnsGetATask) {
  WideSender wide;
  std::vector<Guard> guards = lock_all(wide.scene.owner.table.domains(wide.names, kPage).value()).value();
  wide.send_to_all("second");
  wide.scene.world.run_for(2s);
  EXPECT_THAT(wide.visited.size(), testing::AllOf(testing::Gt(0U), testing::Lt(WideSender::kColumns / 4)));
  guards.clear();
  flush(wide.sender.table).value();
  for (const Domain& domain : wide.domains)
    EXPECT_THAT(rows_unlocked(Column(domain)), testing::ElementsAre("first", "second"));
}

// A new steward bounces the runs that were sent behind others. It then stalls, so that the verdicts of one
// column come far apart, as they do under overload.
TEST(OverloadedSender, ANewStewardSendsNoColumnToItsLock) {
  constexpr int kRows = 60;
  WideSender wide;
  sim::World& world = wide.scene.world;
  TestSteward& next = wide.scene.add_steward();
  auto stall = world.start_process().async([&] {
    while (!next.serves() || next.counts().bounces == 0) world.run_for(10us);
    next.process.pause();
  });
  for (int row = 0; row < kRows; ++row) {
    wide.send_to_all("row");
    world.run_for(100us);
    if (row == 10) wide.scene.crash(wide.scene.stewards.front());
  }
  stall.get();
  flush(wide.sender.table).value();
  EXPECT_EQ(append_counts(wide.sender.table).rows, (1 + kRows) * WideSender::kColumns);
  EXPECT_EQ(wide.visited.size(), 0U);
}

// The other columns have more rows than a ring holds.
TEST(OverloadedSender, ABusyColumnSendsSeveralRunsInItsTurn) {
  WideSender wide;
  const Column busy(wide.sender.table.domain("busy", 1 << 20).value());
  ASSERT_TRUE(busy.submit(bytes("first"))->wait().value());
  const std::string row(1000, 'x');
  wide.scene.world.servers().wires().set_byte_time(20ns);
  for (int count = 0; count < 500; ++count) busy.submit(bytes(row)).value();
  const Submission last_of_busy = busy.submit(bytes(row)).value();
  for (int count = 0; count < 3; ++count) wide.send_to_all(row);
  ASSERT_TRUE(last_of_busy.wait().value());
  EXPECT_LT(append_counts(wide.sender.table).rows, 4 * WideSender::kColumns);
  flush(wide.sender.table).value();
}

// The MiB that a steward posts behind a stalled disk, of 4 that come at 30 a second.
double posted_behind_a_stall(bool takes_a_column) {
  StewardScene scene{{.servers = {{}}}, {.peers = 4, .domains = 4, .size = 1 << 30, .dead_after = 20s}};
  const TestSteward& steward = scene.start_steward();
  const detail::DomainEntry column = scene.column("x", 16 << 20), cold = scene.column("y");
  while (scene.senders.size() < 3) scene.verdict_of(scene.add_sender().send(column, {"first"}));
  scene.world.servers().server(0).stall_disk_for(1s);
  if (takes_a_column) scene.senders[2].send(cold, {"first"});
  for (int round = 0; round < 16; ++round) {
    for (int row = 0; row < 4; ++row) scene.senders[row % 2].send(column, {std::string(64'000, 'x')});
    scene.world.run_for(8ms);
  }
  scene.world.run_for(100ms);
  const double posted = static_cast<double>(steward.counts().bytes) / (1 << 20);
  EXPECT_TRUE(scene.decide_all());
  return posted;
}

// A lock and the taking of a column wait behind whatever has been posted.
TEST(OverloadedSteward, PostsLittleBehindAPassThatIsLate) {
  EXPECT_THAT(posted_behind_a_stall(/*takes_a_column=*/true), testing::DoubleNear(1.7, 0.3));
  EXPECT_GT(posted_behind_a_stall(/*takes_a_column=*/false), 2.0);
}

// A sender with a megabyte in its ring, whose server's disk has stalled.
struct BackloggedSender : WideSender {
  static constexpr std::size_t kRowBytes = 1000;

  BackloggedSender() {
    scene.world.servers().server(0).stall_disk_for(3s);
    send_to_all(std::string(kRowBytes, 'x'));
    scene.world.run_for(30ms);
  }

  void expect_every_row() const {
    flush(sender.table).value();
    EXPECT_EQ(append_counts(sender.table).rows, 2 * kColumns);
  }
};

// Links also connect again to a server that is only slow.
TEST(OverloadedSender, ANewConnectionToTheSameServerRepeatsNoRing) {
  BackloggedSender wide;
  sim::Wires& wires = wide.scene.world.servers().wires();
  const std::uint64_t before = wires.bytes_from(wide.process.number());
  for (int reset = 0; reset < 10; ++reset) {
    wires.reset(wide.process.number());
    wide.scene.world.run_for(20ms);
  }
  EXPECT_LT(wires.bytes_from(wide.process.number()) - before,
            WideSender::kColumns * BackloggedSender::kRowBytes);
  wide.expect_every_row();
}

// A leader drops volatile pages when it has too many.
TEST(OverloadedSender, ARingThatTheLeaderHasLostIsSentAgainAtOnce) {
  WideSender wide;
  sim::World& world = wide.scene.world;
  sim::Process& steward = wide.scene.stewards.front().process;
  const std::shared_ptr<detail::Tenure> other =
      detail::Access::peer(wide.scene.owner.table).tenure(detail::kNever);
  detail::AccessBatch blank(other->member->pool.spec(), 0);
  blank.write_volatile(wide.scene.map.ring(wide.sender.table.identity().seat),
                       std::vector<std::byte>(200'000));

  steward.pause();
  wide.send_to_all(std::string(100, 'x'));
  world.run_for(5ms);
  ASSERT_EQ(open_stream(other->member->fabric, 0)->post(blank).wait({}), detail::WaitEnd::done);
  steward.resume();
  world.run_for(20ms);
  ASSERT_EQ(append_counts(wide.sender.table).rows, WideSender::kColumns);
  world.run_for(80ms);
  EXPECT_EQ(append_counts(wide.sender.table).rows, 2 * WideSender::kColumns);
}

TEST(OverloadedSender, ResendsDoNotPileUpBehindASilentServer) {
  int resends = 0;
  BackloggedSender wide;
  wide.scene.world.on_mark([&](sim::Process&, std::string_view branch, std::uint64_t) {
    if (branch == "office_link.resends") ++resends;
  });
  wide.scene.world.servers().server(0).pause_for(3s);
  wide.scene.world.run_for(2900ms);
  EXPECT_EQ(resends, 1);
  wide.expect_every_row();
}

}  // namespace
}  // namespace fablock::test
