// In a crowd, a busy column is away from its steward for as few round trips as its borrower needs.
#include "fablock/submit.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;

constexpr Duration kRoundTrip = 4ms;
constexpr std::uint32_t kSenders = 34;
const Texts kNames{"hot", "a", "b", "c"};

// The columns lie on two stripes and have limits. The first is full, and gets a row in every pass.
class QuickLoan : public testing::Test {
 protected:
  QuickLoan() {
    detail::OfficeSpaces spaces(world.layout());
    for (const std::uint32_t stripe : {0, 1}) {
      sim::Process& process = world.start_process();
      world.servers().wires().put_together(process.number(), world.servers().server(stripe).machine());
      scene.stewards.emplace_back(process,
                                  offices_on(spaces, world.memory(), process.pool()->costs(), stripe).at(0));
    }
    const auto columns =
        Column::open_all(scene.owner.table, kNames, 32 * kPage, {.bytes = 16 * kPage}).value();
    for (int row = 0; row < 200; ++row) columns[0].append(bytes(pattern(8000))).value();
    hot = find_domain(world.memory(), world.layout(), "hot").value();
    for (std::uint32_t sender = 0; sender < kSenders; ++sender) {
      sim::Process& process = world.start_process();
      const Table table = process.open().value();
      const std::vector<Domain> domains = table.domains(kNames).value();
      peers.push_back({process, table, {domains.begin(), domains.end()}});
    }
    world.run_for(1s);  // They learn of each other.
    for (const Sender& peer : peers) {
      tasks.push_back(peer.process.async([this, &peer] {
        for (const Column& column : peer.columns) column.submit(bytes("first")).value();
        for (; running; peer.process.sleep_for(5ms)) peer.columns[0].submit(bytes(pattern(40))).value();
        flush(peer.table).value();
      }));
    }
    world.run_for(400ms);
    world.on_landing([this](const sim::Landing& landing) { note_landing(landing); });
    world.on_mark([this](sim::Process&, std::string_view branch, std::uint64_t) {
      if (branch == "repair.began") ++repairs;
    });
  }
  void TearDown() override {
    running = false;
    for (sim::Task<void>& task : tasks) task.get(60s);
    world.shut_down();
  }

  struct Sender {
    sim::Process& process;
    Table table;
    std::vector<Column> columns;
  };

  // From the loan until the steward's first commit after it.
  void note_landing(const sim::Landing& landing) {
    if (landing.line != world.layout().domain(hot.index).record()) return;
    const detail::Record now = scene.record(hot), before = std::exchange(last, now);
    if (!now.delegated()) lent_at = std::min(lent_at, world.now());
    if (now.delegated() && now.epoch == before.epoch && now != before && lent_at != detail::kNever)
      absences.push_back(world.now() - std::exchange(lent_at, detail::kNever));
  }
  double median_absence() {
    std::ranges::sort(absences);
    return std::chrono::duration<double>(absences.at(absences.size() / 2)) / kRoundTrip;
  }
  static void hold_briefly(const Sender& peer) {
    Guard guard = peer.columns[0].domain().lock().value();
    Draft draft(guard, bytes("held"));
    peer.process.sleep_for(1ms);
    draft.commit_and_unlock().value();
  }

  bool running = true;
  int repairs = 0;
  StewardScene scene{{.servers = {{.round_trip = kRoundTrip, .has_steward = true}}},
                     {.peers = kSenders + 2, .domains = 8, .size = 1 << 27, .dead_after = 2s, .stripes = 2}};
  sim::World& world = scene.world;
  detail::DomainEntry hot;
  detail::Record last;
  Time lent_at = detail::kNever;
  std::vector<Duration> absences;
  std::deque<Sender> peers;
  std::vector<sim::Task<void>> tasks;
};

// The borrower needs a look, a dash and a release.
TEST_F(QuickLoan, ForAHoldCostsTheRowsFourRoundTrips) {
  for (std::size_t peer = 0; peer < 9; ++peer, world.run_for(30ms)) hold_briefly(peers[peer]);
  EXPECT_LT(median_absence(), 4);
}

TEST_F(QuickLoan, ForARowOfSeveralStripesCostsThemTwoMore) {
  for (std::size_t peer = 0; peer < 9; ++peer, world.run_for(30ms))
    submit_all(peers[peer].columns, std::vector(kNames.size(), bytes("joint")))->wait()->value();
  EXPECT_LT(median_absence(), 6.5);
}

// None of them has locked the column before, and so none knows that the office has it.
TEST_F(QuickLoan, IsSeldomSpoiledByNewcomers) {
  std::vector<sim::Task<void>> lockers;
  for (const Sender& peer : peers) {
    lockers.push_back(peer.process.async([&peer] { hold_briefly(peer); }));
    world.run_for(7ms);
  }
  for (sim::Task<void>& locker : lockers) locker.get(60s);
  EXPECT_LE(repairs, 2);
}

}  // namespace
}  // namespace fablock::test
