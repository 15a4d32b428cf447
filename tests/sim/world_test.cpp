// The simulator itself: time, threads, faults and replay.
#include "sim/world.hpp"

#include <gmock/gmock.h>

#include <set>

#include "fabric/access.hpp"
#include "platform/signal.hpp"

namespace fablock::sim {
namespace {

using namespace std::chrono_literals;
using namespace detail;
using testing::HasSubstr;

constexpr PoolSpec kSpec{.seats = 4, .stripe_bytes = std::uint64_t{1} << 41, .table_bytes = 1 << 20};
constexpr Line kOnes{1, 1, 1, 1, 1, 1, 1, 1};

struct BareWorld : World {
  explicit BareWorld(const WorldOptions& options = {}) : World(options) { make_pool(kSpec); }
};

void store_line(Fabric& fabric, Address address, const Line& line) {
  fabric.store(address, std::as_bytes(std::span(line)));
}

TEST(World, TheTasksOfAProcessShareOneCoreAndItsThreadsDoNot) {
  BareWorld world({.stall_one_in = 0});
  Process& process = world.start_process();
  const auto fabric = process.pool()->attach(0, 1);
  const auto time_ten = [&](const auto& start) {
    const Time began = world.now();
    std::vector<std::unique_ptr<Activity>> workers;
    for (Address line = 0; line < 10; ++line) {
      workers.push_back(start([&, line] {
        process.platform().sleep_until(began + 1ms);
        for (int count = 0; count < 100; ++count) write_word(*fabric, line * kLineBytes, count);
      }));
    }
    workers.clear();
    return world.now() - began - 1ms;
  };
  EXPECT_LT(time_ten([&](auto body) { return process.platform().start_thread("worker", body); }), 70us);
  const Duration tasks = time_ten([&](auto body) { return process.platform().start_task(body); });
  EXPECT_GT(tasks, 550us);
  EXPECT_LT(tasks, 700us);
}

TEST(World, AnAccessCostsItsPriceAndSometimesStalls) {
  BareWorld world;
  const auto fabric = world.start_process().pool()->attach(0, 1);
  int stalls = 0;
  for (int count = 0; count < 170'000; ++count) {
    const Time start = world.now();
    write_word(*fabric, 0, count);
    const Duration time = world.now() - start;
    ASSERT_GE(time, 540ns);
    ASSERT_TRUE(time <= 660ns || (time >= 2540ns && time <= 20660ns));
    stalls += time > 660ns ? 1 : 0;
  }
  EXPECT_NEAR(stalls, 100, 35);
  EXPECT_EQ(world.thread_accesses(), 170'001);
}

TEST(World, AWriteLandsInTheMiddleOfItsTime) {
  BareWorld world({.hazard_one_in = 0});
  const auto fabric = world.start_process().pool()->attach(0, 1);
  Time landed;
  world.on_landing([&](const Landing&) { landed = world.now(); });
  const Time start = world.now();
  write_word(*fabric, 0, 1);
  EXPECT_EQ(landed - start, (world.now() - start) / 2);
}

TEST(World, MemoryIsSparseAndStartsAsGarbage) {
  BareWorld world;
  const Address last = kSpec.size() - kLineBytes;
  const Line garbage = read_line(world.memory(), last);
  EXPECT_NE(garbage, Line{});
  write_line(world.memory(), last - kLineBytes, kOnes);
  EXPECT_EQ(read_line(world.memory(), last), garbage);
  EXPECT_EQ(read_line(world.memory(), last - kLineBytes), kOnes);
  world.discard(kSpec.size() - 4096, 4096);
  EXPECT_NE(read_line(world.memory(), last - kLineBytes), kOnes);
}

TEST(World, AReaderCanSeeALineHalfWritten) {
  BareWorld world;
  Process& writer = world.start_process();
  write_line(world.memory(), 0, {});
  writer.spawn("writer", [&] {
    const auto fabric = writer.pool()->attach(0, 1);
    for (std::uint64_t value = 1;; ++value) write_line(*fabric, 0, {value, 0, 0, 0, 0, 0, 0, value});
  });
  const auto fabric = world.start_process().pool()->attach(1, 1);
  int torn = 0;
  for (int count = 0; count < 10'000; ++count) {
    const Line line = read_line(*fabric, 0);
    torn += line.front() != line.back() ? 1 : 0;
  }
  EXPECT_GT(torn, 0);
  world.shut_down();
}

TEST(World, OnlyProcessesOfOneHostSeeEachOthersUnflushedStores) {
  BareWorld world({.hazard_one_in = 0});
  const auto writer = world.start_process(0).pool()->attach(0, 1);
  const auto neighbour = world.start_process(0).pool()->attach(1, 1);
  const auto stranger = world.start_process(1).pool()->attach(2, 1);
  store_line(*writer, 0, kOnes);
  EXPECT_EQ(load_line(*neighbour, 0), kOnes);
  EXPECT_NE(read_line(*stranger, 0), kOnes);
}

int words_that_survive(Fate fate) {
  BareWorld world({.hazard_one_in = 0});
  Process& victim = world.start_process();
  store_line(*victim.pool()->attach(0, 1), 0, kOnes);
  victim.kill(fate);
  return static_cast<int>(std::ranges::count(read_line(world.memory(), 0), 1));
}

TEST(World, AKilledProcesssUnflushedStoresAreLostLandedOrTorn) {
  EXPECT_EQ(words_that_survive(Fate::lost), 0);
  EXPECT_EQ(words_that_survive(Fate::landed), 8);
  EXPECT_THAT(words_that_survive(Fate::torn), testing::AllOf(testing::Gt(0), testing::Lt(8)));
}

TEST(World, WritesLandUntilARevocationCompletesAndNeverAfter) {
  BareWorld world({.longest_revocation = 1ms});
  Process& victim = world.start_process();
  Time last_landing;
  Time revoked;
  world.on_landing([&](const Landing&) { last_landing = world.now(); });
  world.on_revoked([&](Seat, const Revocation&) { revoked = world.now(); });
  const auto fabric = victim.pool()->attach(0, 1);
  const Time asked = world.now();
  victim.revoke();
  const auto write_for_ever = [&] {
    while (true) post_word(*fabric, 0, 1), fabric->complete();
  };
  EXPECT_THROW(write_for_ever(), Error);
  write_word(*fabric, 0, 2);
  EXPECT_GT(last_landing, asked);
  EXPECT_LE(last_landing, revoked);
  EXPECT_EQ(read_word(world.memory(), 0), 1);
}

TEST(World, APauseBeforeAWriteHoldsItBack) {
  BareWorld world;
  Process& process = world.start_process();
  write_word(world.memory(), 64, 0);
  process.before_write(64, [&] { process.pause(); });
  auto task = process.async([&] { write_word(*process.pool()->attach(0, 1), 64, 7); });
  world.run_for(1s);
  EXPECT_EQ(read_word(world.memory(), 64), 0);
  process.resume();
  task.get();
  EXPECT_EQ(read_word(world.memory(), 64), 7);
}

TEST(World, AKillAtEachStepLeavesEachPrefixOfTheWrites) {
  std::set<std::uint64_t> seen;
  for (std::uint64_t step = 0; step < 8; ++step) {
    BareWorld world({.hazard_one_in = 0});
    Process& process = world.start_process();
    write_word(world.memory(), 0, 0);
    process.at_step(step, [&] { process.kill(Fate::lost); });
    process.spawn("writer", [&] {
      const auto fabric = process.pool()->attach(0, 1);
      for (std::uint64_t value = 1; value <= 3; ++value) write_word(*fabric, 0, value);
    });
    world.run_for(1ms);
    seen.insert(read_word(world.memory(), 0));
  }
  EXPECT_THAT(seen, testing::ElementsAre(0, 1, 2, 3));
}

TEST(World, AKilledThreadThatWaitsForEverIsUnwound) {
  BareWorld world;
  Process& process = world.start_process();
  auto resource = std::make_shared<int>();
  const std::weak_ptr<int> watch = resource;
  Signal never(process.platform());
  process.spawn("waiter", [&, resource = std::move(resource)] { never.wait(never.ticket(), kNever); });
  world.run_for(1ms);
  EXPECT_FALSE(watch.expired());
  process.kill();
  world.run_for(1ms);
  EXPECT_TRUE(watch.expired());
}

TEST(World, EachThreadHasItsOwnExceptionInFlight) {
  BareWorld world;
  Process& process = world.start_process();
  const auto rethrow_after = [&](int value, Duration delay) {
    try {
      try {
        throw value;
      } catch (int) {
        process.sleep_for(delay);
        throw;
      }
    } catch (int caught) {
      return caught;
    }
  };
  auto first = process.async([&] { return rethrow_after(1, 1ms); });
  auto second = process.async([&] { return rethrow_after(2, 2ms); });
  EXPECT_EQ(first.get(), 1);
  EXPECT_EQ(second.get(), 2);
}

TEST(World, AnExceptionThatEscapesAThreadReachesTheDirector) {
  BareWorld world;
  world.start_process().spawn("thrower", [] { throw std::out_of_range("lost"); });
  EXPECT_THROW(world.run_for(1s), std::out_of_range);
}

TEST(World, AWatcherLearnsOfAnExitAtOnce) {
  BareWorld world;
  Process& watched = world.start_process(0);
  bool told = false;
  const auto watch =
      world.start_process(0).platform().watch_exit({0, watched.platform().process()}, [&] { told = true; });
  EXPECT_FALSE(told);
  watched.kill();
  EXPECT_TRUE(told);
}

std::string contended_run(std::uint64_t seed) {
  World world({.seed = seed, .timeline_events = 100'000});
  world.format({.peers = 4, .domains = 2});
  std::vector<Task<void>> tasks;
  for (std::uint32_t peer = 0; peer < 4; ++peer) {
    Process& process = world.start_process(peer / 2);
    tasks.push_back(process.async([&process] {
      const Domain domain = process.open()->domain("x").value();
      for (int count = 0; count < 10; ++count) domain.lock()->unlock().value();
    }));
  }
  for (auto& task : tasks) task.get();
  return world.timeline();
}

TEST(World, ASeedReplaysARunExactly) {
  const std::string timeline = contended_run(1);
  EXPECT_THAT(timeline, HasSubstr("wrote domain 1 record: epoch"));
  EXPECT_TRUE(timeline == contended_run(1));
  EXPECT_TRUE(timeline != contended_run(2));
}

TEST(World, AWaiterIsToldThatAKilledHoldersDomainIsDirty) {
  World world({.seed = 7});
  world.format({.peers = 2, .domains = 4});
  Process& ann = world.start_process();
  Process& bob = world.start_process();
  const Guard held = ann.open()->domain("x")->lock().value();
  auto waiter = bob.async([&] { return bob.open()->domain("x")->lock(); });
  ann.kill();
  EXPECT_TRUE(waiter.get()->dirty());
}

}  // namespace
}  // namespace fablock::sim
