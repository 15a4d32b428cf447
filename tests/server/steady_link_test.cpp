// What holds only while a server answers promptly, and so is tested in virtual time. A client that has heard
// nothing for 100 ms sends its run again, and a try or a late call gives up.
#include <gmock/gmock.h>

#include "fablock/column.hpp"
#include "membership/lives.hpp"
#include "sim/net/servers.hpp"
#include "sim/world.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using namespace detail;
using testing::HasSubstr;

class SteadyLink : public testing::Test {
 protected:
  SteadyLink() {
    world.make_pool({.profile = Profile::serial,
                     .seats = 8,
                     .stripes = 2,
                     .stripe_bytes = 16 << 20,
                     .table_bytes = 1 << 20});
    pool = process.pool();
    fabric = pool->attach(0, 1);
    publish(*fabric, line(0), 0);
  }

  Address line(std::size_t number) const { return data_line(*pool, number); }
  std::uint64_t bytes_sent() { return world.servers().wires().bytes_from(process.number()); }

  sim::World world{{.servers = {{.memory = true}}}};
  sim::Process& process = world.start_process();
  std::shared_ptr<Pool> pool;
  std::unique_ptr<Fabric> fabric;
};

TEST_F(SteadyLink, AHundredTasksShareOneRunAndEachHasItsOwnDeadline) {
  Platform& platform = process.platform();
  const std::uint64_t before = bytes_sent();
  platform.start_task([&] {
    std::vector<std::unique_ptr<Activity>> tasks;
    for (std::uint64_t number = 0; number < 100; ++number) {
      tasks.push_back(platform.start_task([&, number] {
        if (number == 0) return fabric->set_deadline(Time{});
        EXPECT_EQ(fabric->deadline(), kNever);
        write_word(*fabric, line(number), number);
        EXPECT_EQ(read_word(*fabric, line(number)), number);
      }));
    }
  });
  // Each message costs seven bytes, and each task's write and read seventy.
  EXPECT_LT(bytes_sent() - before, 99 * 70 + 20 * 7);
}

TEST_F(SteadyLink, SmallAccessesTravelAtTheirOwnSizeAndNeighboursJoin) {
  const std::uint64_t before = bytes_sent();
  for (std::uint64_t word = 0; word < 1000; ++word)
    fabric->store(line(0) + 8 * word, std::as_bytes(std::span(&word, 1)));
  for (std::size_t word = 0; word < 1000; word += 2) fabric->invalidate(line(0) + 8 * word, 8);
  fabric->complete();
  const std::uint64_t after = bytes_sent();
  EXPECT_LT(after - before, 8000 + 500 * 2 + 100);
  for (std::uint64_t word = 0, found = 0; word < 1000; word += 2) {
    fabric->load(line(0) + 8 * word, std::as_writable_bytes(std::span(&found, 1)));
    EXPECT_EQ(found, word);
  }
  EXPECT_EQ(bytes_sent(), after);
}

TEST_F(SteadyLink, ARevocationThatIsStillUnderWayOutlastsTheClosingOfItsPool) {
  {
    const auto closing = world.start_process().pool();
    world.servers().wires().set_distance(world.servers().server(1).machine(), 20ms);
    closing->post_revocation(1, {kLifeStep, 1, Cause::left});
  }
  world.run_for(1s);
  EXPECT_EQ(pool->revoked_through(1), kLifeStep);
}

// By the servers of each stripe, and the stripes.
class SteadyPeers : public testing::TestWithParam<std::tuple<std::uint32_t, std::uint32_t>> {
 protected:
  static sim::Process& formatted(sim::World& world) {
    const std::uint32_t stripes = std::get<1>(GetParam());
    world.format({.peers = 4, .domains = 64, .size = 64 << 20, .dead_after = 10min, .stripes = stripes});
    return world.start_process();
  }

  sim::World world{{.servers = {{.mirrors = std::get<0>(GetParam()), .memory = true}}}};
  sim::Process& holder = formatted(world);
  const Table theirs = holder.open().value();
  const Table mine = world.start_process().open().value();
  Guard held = theirs.domain("x")->lock().value();
  const Domain domain = mine.find("x").value();
};

TEST_P(SteadyPeers, ATimeoutNamesTheHolder) {
  const auto names_it =
      testing::AllOf(HasSubstr(text("pid ", holder.platform().process().number, " on ")),
                     HasSubstr(text("seat ", theirs.identity().seat, ", epoch ", held.epoch())));
  EXPECT_THAT(domain.lock(200ms).error().what(), names_it);
  EXPECT_THAT(Column(domain).append(std::as_bytes(std::span("row")), 200ms).error->what(), names_it);
  EXPECT_THAT(theirs.domain("x")->lock(200ms).error().what(), HasSubstr("this process"));
}

TEST_P(SteadyPeers, ATryTakesAFreeDomainBesideAHeldOne) {
  for (const Table& table : {theirs, mine, mine}) {
    EXPECT_TRUE(table.domain("x")->try_lock().is(Errc::busy));
    EXPECT_TRUE(table.domain("free")->try_lock());
  }
}

TEST_P(SteadyPeers, ATryTakesEachColumnThatACommitHasUnlocked) {
  std::vector<Domain> domains;
  while (domains.size() < 32) domains.push_back(theirs.domain(text("c", domains.size()), 4096).value());
  std::vector<Guard> guards = lock_all(domains).value();
  EXPECT_TRUE(Draft(guards, std::as_bytes(std::span("row"))).commit_and_unlock());
  for (const Domain& each : domains) EXPECT_FALSE(mine.find(each.name())->try_lock().value().dirty());
}

INSTANTIATE_TEST_SUITE_P(Servers, SteadyPeers,
                         testing::Combine(testing::Values(1, 3), testing::Values(1, 2)));

}  // namespace
}  // namespace fablock::test
