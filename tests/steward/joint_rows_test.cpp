// Rows for several busy columns borrow them, and the other rows wait for little more than that one commit.
#include "fablock/submit.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;

constexpr Duration kRoundTrip = 2ms;
constexpr std::uint32_t kSenders = 16;
const Texts kNames{"0", "1", "2", "3", "4", "5", "6", "7"};

// Every column is full, and as large as its limit.
class BusyColumns : public testing::Test {
 protected:
  BusyColumns() {
    scene.start_steward();
    const auto columns =
        Column::open_all(scene.owner.table, kNames, 16 * kPage, {.bytes = 16 * kPage}).value();
    for (const Column& column : columns) {
      Guard guard = column.domain().lock().value();
      for (int row = 0; row < 64; ++row) append(guard, bytes(pattern(1000))).value();
    }
    for (std::uint32_t sender = 0; sender <= kSenders; ++sender) {
      sim::Process& process = world.start_process();
      const std::vector<Domain> domains = process.open()->domains(kNames).value();
      peers.push_back({process, std::vector<Column>(domains.begin(), domains.end())});
    }
    world.run_for(1s);  // They learn of each other.
    for (std::uint32_t sender = 1; sender <= kSenders; ++sender)
      tasks.push_back(peers[sender].process.async([this, sender] { send(peers[sender]); }));
    world.run_for(300ms);
    longest = {};
  }
  void TearDown() override {
    running = false;
    for (sim::Task<void>& task : tasks) task.get(60s);
  }

  struct Sender {
    sim::Process& process;
    std::vector<Column> columns;
  };

  void send(const Sender& sender) {
    for (; running; sender.process.sleep_for(1ms * world.random(4))) {
      const Time began = world.now();
      EXPECT_TRUE(sender.columns[world.random(kNames.size())].submit(bytes(pattern(1000)))->wait().value());
      longest = std::max(longest, world.now() - began);
    }
  }

  // Gives the time until the last of them is committed.
  Duration submit_joint_rows(int count, std::size_t peer = 0) {
    const Time began = world.now();
    const std::span four = std::span(peers[peer].columns).subspan(world.random(5), 4);
    std::optional<Submission> last;
    for (int row = 0; row < count; ++row) last = submit_all(four, std::vector(4, bytes("joint"))).value();
    EXPECT_TRUE(last.value().wait().value());
    return world.now() - began;
  }

  Duration longest{};
  bool running = true;
  StewardScene scene{{.servers = {{.round_trip = kRoundTrip, .sync_time = 1ms, .has_steward = true}}},
                     {.peers = kSenders + 2, .domains = 8, .size = 1 << 28, .dead_after = 2s}};
  sim::World& world = scene.world;
  std::deque<Sender> peers;
  std::vector<sim::Task<void>> tasks;
};

TEST_F(BusyColumns, RowsForFourOfThemDelayTheOthersByOneShortLoan) {
  Duration slowest{};
  for (int row = 0; row < 12; ++row, world.run_for(50ms)) slowest = std::max(slowest, submit_joint_rows(1));
  EXPECT_LT(slowest / kRoundTrip, 70);
  EXPECT_LT(longest / kRoundTrip, 75);
}

TEST_F(BusyColumns, AHundredSuchRowsTakeLittleLongerThanOne) {
  const Duration for_one = submit_joint_rows(1);
  world.run_for(100ms);
  EXPECT_LT(submit_joint_rows(100), 2 * for_one);
}

TEST_F(BusyColumns, SuchRowsFromSeveralPeersDoNotPileUp) {
  std::vector<sim::Task<void>> writers;
  for (std::size_t peer = 1; peer <= 4; ++peer) {
    writers.push_back(peers[peer].process.async([this, peer] {
      for (int row = 0; row < 8; ++row) {
        peers[peer].process.sleep_for(1ms * world.random(500));
        submit_joint_rows(1, peer);
      }
    }));
  }
  for (sim::Task<void>& writer : writers) writer.get(60s);
  EXPECT_LT(longest / kRoundTrip, 250);
}

// The busiest column has the lowest index, and the other is held.
TEST(RowForSeveralColumns, DoesNotHoldTheBusiestWhileItWaitsForAnother) {
  StewardScene scene({.servers = {{.round_trip = kRoundTrip, .has_steward = true}}},
                     {.peers = kSenders + 2, .domains = 4, .size = 1 << 28, .dead_after = 2s});
  const detail::DomainEntry busy = scene.column("busy", 4 << 20);
  scene.column("other");
  scene.owner.column("busy").append(bytes(pattern(2 << 20))).value();
  scene.start_steward();
  std::vector<Table> crowd;
  while (crowd.size() < kSenders) crowd.push_back(scene.world.start_process().open().value());
  scene.world.run_for(1s);  // They learn of each other.
  const Column column(crowd[0].find("busy").value());
  const std::vector columns{Column(crowd[1].find("busy").value()), Column(crowd[1].find("other").value())};
  column.submit(bytes("first"))->wait()->value();
  for (int row = 0; row < 20; ++row) column.submit(bytes("row"))->wait()->value();
  ASSERT_TRUE(scene.record(busy).delegated());

  Guard guard = scene.owner.column("other").domain().lock().value();
  bool took_the_busiest = false;
  scene.world.on_mark([&](sim::Process&, std::string_view branch, std::uint64_t index) {
    took_the_busiest |= index == busy.index && branch == "unlock.handed_back";
  });
  const Submission joint = submit_all(columns, std::vector(2, bytes("joint"))).value();
  for (const Time until = scene.world.now() + 1500ms; scene.world.now() < until;)
    column.submit(bytes("row"))->wait()->value();
  EXPECT_FALSE(took_the_busiest);
  guard.unlock().value();
  EXPECT_TRUE(joint.wait().value());
  scene.world.shut_down();
}

}  // namespace
}  // namespace fablock::test
