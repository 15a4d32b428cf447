// The real word client and servers in the simulator.
#include <gmock/gmock.h>

#include "fablock/column.hpp"
#include "fabric/access.hpp"
#include "platform/interruption.hpp"
#include "platform/side_by_side.hpp"
#include "sim/check/checker.hpp"
#include "sim/net/servers.hpp"

namespace fablock::sim {
namespace {

using namespace std::chrono_literals;
using namespace detail;

constexpr PoolSpec kSpec{.seats = 4, .stripes = 2, .stripe_bytes = 1 << 30, .table_bytes = 1 << 20};

TEST(ServedWorld, AReadTakesARoundTripAndAWriteASyncMore) {
  World world({.servers = {{.round_trip = 2ms, .sync_time = 5ms}}});
  world.make_pool(kSpec);
  const auto pool = world.start_process().pool();
  const auto fabric = pool->attach(0, 1);
  fabric->complete();
  const Time start = world.now();
  read_word(*fabric, 0);
  EXPECT_THAT(world.now() - start, testing::AllOf(testing::Gt(1800us), testing::Lt(2300us)));
  write_word(*fabric, 0, 7);
  fabric->complete();
  EXPECT_THAT(world.now() - start, testing::AllOf(testing::Gt(6ms), testing::Lt(13ms)));
  EXPECT_EQ(read_word(world.memory(), 0), 7);
}

TEST(ServedWorld, ALateReadWaitsForNoDiskAndComesBeforeAWriteThoughItsRunHasLeft) {
  World world({.servers = {{.round_trip = 2ms, .sync_time = 50ms}}});
  world.make_pool(kSpec);
  Process& process = world.start_process();
  const auto fabric = process.pool()->attach(0, 1);
  write_word(*fabric, 0, 1);
  fabric->complete();
  const Time start = world.now();
  EXPECT_EQ(fabric->read_later(0)()[0], 1);
  EXPECT_LT(world.now() - start, 3ms);

  // Another thread sends the read, and its answer is lost, so the server makes it a second time.
  world.servers().wires().cut(world.servers().server(0).machine(), kAnyMachine, 1s);
  const LateLine late = fabric->read_later(0);
  auto other = process.async([&] { fabric->complete(); });
  world.run_for(5ms);
  write_word(*fabric, 0, 2);
  fabric->complete();
  other.get();
  EXPECT_EQ(late()[0], 1);
  EXPECT_EQ(read_word(*fabric, 0), 2);
}

TEST(ServedWorld, AThousandTasksTakeAsLongAsOne) {
  World world({.servers = {{.round_trip = 20ms}}});
  world.make_pool(kSpec);
  Process& process = world.start_process();
  const auto pool = process.pool();
  const auto fabric = pool->attach(0, 1);
  for (const Address stripe : {Address{0}, kSpec.stripe_bytes}) read_word(*fabric, stripe);
  const Time start = world.now();
  std::vector<std::unique_ptr<Activity>> tasks;
  for (Address number = 0; number < 1000; ++number) {
    tasks.push_back(
        process.platform().start_task([&, line = number % 2 * kSpec.stripe_bytes + number * kLineBytes] {
          for (std::uint64_t word = 1; word <= 5; ++word) {
            write_word(*fabric, line, word);
            EXPECT_EQ(read_word(*fabric, line), word);
          }
        }));
  }
  tasks.clear();
  EXPECT_LT(world.now() - start, 5 * 26ms);
}

// Peers append to shared columns while the servers and the network fail, and never they themselves.
class Outages {
 public:
  Outages(std::uint64_t seed, std::uint32_t mirrors)
      : world_({.seed = seed,
                .servers = {
                    {.round_trip = Duration(100'000 << seed % 5), .mirrors = mirrors, .judged = true}}}) {
    for (int peer = 0; peer < 3; ++peer) {
      Process& process = world_.start_process();
      const Table table = process.open().value();
      for (const char* const name : {"a", "b"}) {
        writers_.push_back(process.async([this, column = Column(table.domain(name).value())] {
          for (; !stopping_; ++appended_) column.append(std::as_bytes(std::span("row"))).value();
        }));
      }
    }
  }

  void strike() {
    const Duration length = 1ms * (1 << world_.random(10));
    world_.servers().strike_at_random(length);
    if (world_.random(4) == 0) world_.process(world_.random(3)).cut_link();
    world_.run_for(length);
    world_.servers().start_all();
    const std::size_t before = appended_;
    ASSERT_TRUE(world_.run_until([&] { return appended_ > before + 10; }));
  }

  void expect_no_loss() {
    stopping_ = true;
    for (Seat seat = 0; seat < 3; ++seat) EXPECT_EQ(world_.revoked_through(seat), 0);
    const Table reader = world_.start_process().open().value();
    for (Task<void>& writer : writers_) writer.get();
    std::size_t rows = 0;
    for (const char* const name : {"a", "b"}) rows += Column(reader.find(name).value()).read()->rows.size();
    EXPECT_EQ(rows, appended_);
    EXPECT_GT(world_.servers().history()->words_checked(), appended_);
    EXPECT_EQ(checker_.dirty_grants(), 0);
    EXPECT_EQ(checker_.report(), "");
  }

 private:
  World world_;
  Checker checker_{world_, {.peers = 4, .domains = 4, .size = 64 << 20, .dead_after = 200ms, .stripes = 2}};
  bool stopping_ = false;
  std::size_t appended_ = 0;
  std::vector<Task<void>> writers_;
};

TEST(ServedWorld, OutagesOfLoneServersEndNoLifeAndLoseNoRow) {
  for (std::uint64_t seed = 1; seed <= 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Outages outages(seed, 1);
    for (int fault = 0; fault < 10; ++fault) outages.strike();
    outages.expect_no_loss();
  }
}

TEST(ServedWorld, OutagesOfMirrorsEndNoLifeAndLoseNoRow) {
  for (std::uint64_t seed = 1; seed <= 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Outages outages(seed, 3);
    for (int fault = 0; fault < 10; ++fault) outages.strike();
    outages.expect_no_loss();
  }
}

TEST(ServedWorld, ASilentLeaderCostsItsClientsOnlyTheElection) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    World world({.seed = seed, .servers = {{.round_trip = 2ms, .mirrors = 3}}});
    world.make_pool(kSpec);
    const auto pool = world.start_process().pool();
    const auto fabric = pool->attach(0, 1);
    write_word(*fabric, 0, 1);
    fabric->complete();
    world.run_for(1s);
    Time elected = kNever;
    world.servers().leader(0).cut_off_for(1h);
    const Server* const lost = &world.servers().leader(0);
    auto watcher = world.start_process().async([&] {
      world.run_until([&] { return &world.servers().leader(0) != lost; });
      elected = world.now();
    });
    write_word(*fabric, 0, 2);
    fabric->complete();
    watcher.get();
    EXPECT_LT(world.now() - elected, 25ms) << "seed " << seed;
    EXPECT_GT(pool->recovered_at(), elected - 25ms);
  }
}

TEST(ServedWorld, AStalledStripeHoldsUpARevocationAndNoHeartbeat) {
  World world({.servers = {{.round_trip = 10us, .sync_time = 10us}}});
  world.format({.peers = 4, .domains = 2, .size = 64 << 20, .dead_after = 2ms, .stripes = 2});
  std::vector<Table> tables;
  while (tables.size() < 4) tables.push_back(world.start_process().open().value());
  world.servers().server(1).pause_for(100ms);
  world.process(0).kill();
  world.run_for(200ms);
  for (std::uint32_t peer = 0; peer < 4; ++peer) {
    const Identity life = world.process(peer).identity();
    EXPECT_EQ(world.revoked_through(life.seat) >= life.life, peer == 0) << peer;
    EXPECT_EQ(world.revoked_through(life.seat) > 0, peer == 0) << peer;
  }
}

TEST(ServedWorld, JobsSideBySideShareTheirRoundTripsAndTheirCallersStop) {
  World world({.servers = {{.round_trip = 20ms}}});
  world.make_pool(kSpec);
  Process& process = world.start_process();
  const auto fabric = process.pool()->attach(0, 1);
  const auto read_all = [&] {
    side_by_side(process.platform(), 64, world.now() + 1h, [&](std::size_t line) {
      const ScopedDeadline bounded(*fabric, world.now() + 1h);
      read_word(*fabric, line * kLineBytes);
    });
  };
  fabric->complete();
  const Time start = world.now();
  process.async(read_all).get();
  EXPECT_LT(world.now() - start, 3 * 20ms);

  world.servers().server(0).pause_for(1h);
  std::stop_source stop;
  auto stopped = process.async([&] {
    const Interruption scope(stop.get_token(), "stopped");
    return attempt(read_all);
  });
  world.run_for(100ms);
  stop.request_stop();
  EXPECT_FALSE(stopped.get());
}

TEST(ServedWorld, AJoinerDoesNotTakeAStalledDiskForTheSilenceOfEveryPeer) {
  for (const std::uint32_t mirrors : {1, 3}) {
    World world({.servers = {{.mirrors = mirrors}}});
    world.format({.peers = 2, .domains = 2, .size = 64 << 20, .dead_after = 20ms});
    const std::array tables{world.start_process().open().value(), world.start_process().open().value()};
    for (std::uint32_t mirror = 0; mirror < mirrors; ++mirror)
      world.servers().server(0, mirror).stall_disk_for(100ms);
    EXPECT_TRUE(world.start_process().open().is(Errc::no_seat));
    world.run_for(200ms);
    for (const Seat seat : {0, 1}) EXPECT_EQ(world.revoked_through(seat), 0);
  }
}

TEST(ServedWorld, ANewcomerHearsThatAServerHasJustRestarted) {
  World world({.servers = {{}}});
  world.format({.peers = 2, .domains = 2, .size = 64 << 20});
  const Table table = world.start_process().open().value();
  EXPECT_EQ(world.start_process().pool()->recovered_at(), Time::min());
  world.servers().server(0).kill();
  world.servers().server(0).start();
  const Time restarted = world.now();
  world.run_for(20ms);
  EXPECT_THAT(world.start_process().pool()->recovered_at(),
              testing::AllOf(testing::Ge(restarted), testing::Lt(restarted + 5ms)));
}

TEST(ServedWorld, AFullDiskFailsAnAppendByNameAndCostsItAtMostOneLife) {
  World world({.servers = {{}}});
  world.format({.peers = 2, .domains = 2, .size = 256 << 20});
  Process& process = world.start_process();
  const Column column(process.open()->domain("x", 64 << 20).value());
  server::MemoryDisk& disk = world.servers().server(0).disk();
  disk.set_capacity(disk.stored_bytes() + (4 << 20));
  const Identity first = process.identity();
  const Receipt last = process
                           .async([&] {
                             const word::Bytes row(100'000, std::byte{1});
                             for (;;) {
                               Receipt receipt = column.append(row, 5s);
                               if (!receipt) return receipt;
                             }
                           })
                           .get(20s);
  ASSERT_TRUE(last.error);
  EXPECT_THAT(last.error->what(), testing::HasSubstr("full"));
  EXPECT_LE(process.identity().life, 2 * first.life);
}

TEST(ServedWorld, APeerThatIsKilledOrCutOffLosesItsLock) {
  for (const bool killed : {true, false}) {
    World world({.servers = {{}}});
    Checker checker(world, {.peers = 2, .domains = 2, .size = 64 << 20});
    Process& ann = world.start_process();
    Guard held = ann.open()->domain("x")->lock().value();
    const Domain domain = world.start_process().open()->find("x").value();
    killed ? ann.kill() : ann.cut_off_for(1s);
    EXPECT_TRUE(domain.lock()->dirty());
    world.run_for(1s);
    EXPECT_FALSE(held.unlock());
    EXPECT_EQ(checker.report(), "");
  }
}

}  // namespace
}  // namespace fablock::sim
