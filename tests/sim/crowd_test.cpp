// What a crowd of clients costs the servers when they fail, and that it costs the clients no life.
#include <gmock/gmock.h>

#include "fabric/access.hpp"
#include "sim/net/servers.hpp"
#include "sim/world.hpp"

namespace fablock::sim {
namespace {

using namespace std::chrono_literals;
using namespace detail;

// One process, with several links that each read all the time.
class Retries : public testing::Test {
 protected:
  static constexpr std::uint64_t kLinks = 4;

  Retries() {
    world.make_pool({.seats = 4, .stripes = 1, .stripe_bytes = 1 << 30, .table_bytes = 1 << 20});
    Process& process = world.start_process();
    machine = process.number();
    const std::shared_ptr<Pool> pool = process.pool();
    for (Time& last : answered) {
      readers.push_back(process.async([this, pool, &last] {
        for (const auto fabric = pool->observe(); !stopping; last = world.now()) {
          world.run_for(1ms);
          std::ignore = attempt([&] { read_word(*fabric, 0); });
        }
      }));
    }
    world.run_for(1s);
  }
  void TearDown() override {
    stopping = true;
    for (Task<void>& reader : readers) reader.get();
  }

  Servers& servers() { return world.servers(); }
  std::uint64_t calls() { return servers().wires().calls(machine); }
  std::uint64_t packets() { return servers().wires().packets(machine, servers().server(0, 2).machine()); }
  // From the moment at which a mirror serves.
  Duration time_to_find_the_leader() {
    const auto serves = [&](int mirror) {
      return servers().server(0, mirror).running() && servers().server(0, mirror).serving();
    };
    while (!serves(0) && !serves(1) && !serves(2)) world.run_for(100us);
    const Time elected = world.now();
    while (std::ranges::min(answered) < elected) world.run_for(100us);
    return world.now() - elected;
  }

  World world{{.servers = {{.round_trip = 200us, .mirrors = 3}}}};
  Machine machine = 0;
  bool stopping = false;
  std::array<Time, kLinks> answered{};
  std::vector<Task<void>> readers;
};

TEST_F(Retries, OfAllLinksCostLittleMoreThanOnesWhileNoMirrorRuns) {
  const std::uint64_t before = calls();
  for (const int mirror : {0, 1, 2}) servers().server(0, mirror).kill();
  world.run_for(2s);
  EXPECT_LT(calls() - before, 3 * (45 + 9 * kLinks));
}

TEST_F(Retries, AreFewWhileOneMirrorRunsAlone) {
  const std::uint64_t calls_before = calls(), packets_before = packets();
  for (const int mirror : {0, 1}) servers().server(0, mirror).kill();
  world.run_for(2s);
  EXPECT_LT(calls() - calls_before, 2 * (18 + 9 * kLinks));
  EXPECT_LT(packets() - packets_before, 45 + 12 * kLinks);
}

TEST_F(Retries, DelayNoFailover) {
  for (int failover = 0; failover < 3; ++failover) {
    servers().leader(0).cut_power();
    EXPECT_LT(time_to_find_the_leader(), 4ms);
    servers().start_all();
    world.run_for(1500ms);
  }
}

TEST_F(Retries, ThinOutWhileTheLeaderIsOnlySlow) {
  const std::uint64_t before = calls();
  servers().wires().set_distance(machine, 130ms);
  world.run_for(8s);
  EXPECT_LT(calls() - before, 2 * 16 * kLinks);
}

class Crowd : public testing::Test {
 protected:
  void join(Seat peers, std::chrono::milliseconds dead_after) {
    world.format({.peers = peers + 20, .domains = 4, .size = 64 << 20, .dead_after = dead_after});
    std::vector<Task<Table>> joiners;
    for (Seat peer = 0; peer < peers; ++peer) {
      Process& process = world.start_process();
      processes.push_back(&process);
      joiners.push_back(process.async([&process] { return process.open().value(); }));
    }
    for (Task<Table>& joiner : joiners) tables.push_back(joiner.get());
    world.run_for(1500ms);
    world.on_revoked([&](Seat, const Revocation&) { ++revoked; });
  }
  void TearDown() override { world.shut_down(); }

  Wires& wires() { return world.servers().wires(); }
  std::uint64_t of_all(const std::function<std::uint64_t(Machine)>& count) {
    std::uint64_t sum = 0;
    for (const Process* process : processes) sum += count(process->number());
    return sum;
  }

  World world{{.servers = {{.round_trip = 200us, .mirrors = 3}}}};
  std::vector<Process*> processes;
  std::vector<Table> tables;
  int revoked = 0;
};

TEST_F(Crowd, LosesNoPeerThatIsSlowToFindTheNextLeader) {
  join(110, 120ms);
  world.servers().leader(0).kill();
  wires().cut(processes[7]->number(), kAnyMachine, 800ms);
  world.run_for(1500ms);
  EXPECT_EQ(revoked, 0);
}

// One crowd serves for all of this, since it takes most of the time to join.
TEST_F(Crowd, SparesItsLeaderAndStillReclaimsInTime) {
  join(256, 500ms);
  const Machine leader = world.servers().leader(0).machine();
  const auto packets = [&] { return of_all([&](Machine peer) { return wires().packets(peer, leader); }); };
  const auto calls = [&] { return of_all([&](Machine peer) { return wires().calls(peer); }); };

  const std::uint64_t packets_before = packets();
  world.run_for(400ms);
  EXPECT_LT(packets() - packets_before, 256 * 6);

  const auto lock = [&](std::size_t peer) {
    return processes[peer]->async([&, peer] { return tables[peer].domain("held", 4096)->lock().value(); });
  };
  const Guard held = lock(3).get();
  Task<Guard> heir = lock(200);
  processes[3]->pause();
  while (revoked == 0) world.run_for(1ms);
  const Time revoked_at = world.now();
  const Guard inherited = heir.get();
  EXPECT_TRUE(inherited.dirty());
  EXPECT_LT(world.now() - revoked_at, 250ms);

  const std::uint64_t calls_before = calls();
  for (const Process* process : processes) wires().cut(process->number(), leader, 300ms);
  world.run_for(500ms);
  EXPECT_LT(calls() - calls_before, 16);

  const auto answers = [&] { return of_all([&](Machine peer) { return wires().packets(leader, peer); }); };
  const std::uint64_t answers_before = answers();
  for (const int mirror : {0, 1, 2}) world.servers().server(0, mirror).stall_disk_for(400ms);
  world.run_for(400ms);
  EXPECT_LT(answers() - answers_before, 256 * 6);

  wires().cut(processes[7]->number(), kAnyMachine, 1400ms);
  world.run_for(1600ms);
  EXPECT_EQ(revoked, 1);
  world.shut_down();
}

TEST(Open, OutlastsAnOutageUntilItsTimeoutAndThenNamesIt) {
  for (const bool returns : {true, false}) {
    World world({.servers = {{.round_trip = 200us}}});
    world.format({.peers = 4, .domains = 4, .size = 64 << 20});
    Process& process = world.start_process();
    process.at_step(
        0, [&] { world.servers().server(0).kill(); }, "fablock-beat");
    if (returns) world.at(world.now() + 10s, [&] { world.servers().start_all(); });
    const Result<Table> table = process.open();
    ASSERT_EQ(bool(table), returns);
    if (returns) continue;
    EXPECT_THAT(table.error().what(), testing::HasSubstr("does not answer"));
  }
}

}  // namespace
}  // namespace fablock::sim
