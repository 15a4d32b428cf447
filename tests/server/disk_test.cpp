// What a server keeps through crashes, and which disks it refuses.
#include <fstream>

#include <sys/resource.h>
#include "server/core/lineage.hpp"
#include "server/core/recovery.hpp"
#include "server/io/stripe_file.hpp"
#include "tests/server/raw_channel.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using namespace detail;

ServerOptions durable() { return {.memory = false}; }

// Has one peer count upwards in two lines, the first before the second, until its server is killed.
std::uint64_t count_until_killed(ServerProcess& server, Life life, std::uint64_t from) {
  const auto pool = open_pool(server.url(), {});
  std::atomic<std::uint64_t> acknowledged = from;
  const std::jthread killer([&] {
    eventually([&] { return acknowledged > from + 100; });
    server.child().kill();
  });
  const auto fabric = pool->attach(0, life);
  std::ignore = attempt([&] {
    for (;; ++acknowledged) {
      const ScopedDeadline bounded(*fabric,
                                   std::chrono::steady_clock::now() + (acknowledged > from + 100 ? 0s : 60s));
      write_word(*fabric, data_line(*pool, 0), acknowledged + 1);
      publish(*fabric, data_line(*pool, 1000), acknowledged + 1);
    }
  });
  return acknowledged;
}

class KilledServer : public testing::TestWithParam<bool> {};

TEST_P(KilledServer, ComesBackWithEveryAcknowledgedWriteAndRevocation) {
  const TemporaryRegion region;
  ServerProcess server(GetParam() ? std::vector<std::string>{region.path(), "--memory"}
                                  : std::vector{region.path()});
  std::uint64_t count = 0;
  for (Life life = 1; life <= 4; ++life) {
    revoke_fully(*open_pool(server.url(), {}), 1, life);
    const std::uint64_t acknowledged = count_until_killed(server, life, count);
    server.start();
    const auto pool = open_pool(server.url(), {});
    count = read_word(*pool->observe(), data_line(*pool, 0));
    EXPECT_THAT(read_word(*pool->observe(), data_line(*pool, 1000)),
                testing::AllOf(testing::Ge(acknowledged), testing::Le(count)));
    EXPECT_THAT(failure_of([&] { publish(*pool->attach(1, life), 0, 0); }), fails_with(Errc::revoked));
  }
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutMemory, KilledServer, testing::Bool());

TEST(DurableServer, KeepsItsLogBoundedAndRecoversFromAnyLap) {
  Served served(small_table(), durable());
  const auto pool = served.pool();
  const auto fabric = pool->attach(0, 1);
  const auto allocated = [&] { return Medium(served.path()).status().st_blocks * 512; };
  const auto before = allocated();
  for (std::uint64_t round = 1; round <= 40; ++round) {
    const std::vector<std::uint64_t> block((512 << 10) / sizeof round, round);
    fabric->store(data_line(*pool, 0), std::as_bytes(std::span(block)));
    fabric->complete();
  }
  EXPECT_LT(allocated() - before, 1 << 20);
  publish(*fabric, data_line(*pool, 1), 41);
  served.start();
  EXPECT_EQ(read_word(*pool->observe(), data_line(*pool, 1)), 41);
  EXPECT_EQ(read_word(*pool->observe(), data_line(*pool, 8000)), 40);
}

TEST(MemoryServer, SaysWhatAPowerLossCostsAndIsRefusedAfterOne) {
  const TemporaryRegion region;
  ServerProcess server({region.path(), "--memory"});
  EXPECT_THAT(server.command().read_line(), testing::HasSubstr("power loss"));
  server.child().kill();
  {
    server::StripeFile file(region.path(), 0, false, 0);
    const server::Area area(file.label(), 0);
    server::TwinRecord record(file.disk(), area.ledger_at(), area.seed());
    auto ledger = server::load_ledger(record).value();
    ledger.unsynced_on ^= 2;  // Another boot.
    record.save(ledger.stored());
  }
  server.start();
  EXPECT_THAT(failure_of([&] { open_pool(server.url(), {}); }), fails_with(Errc::refused, "lost power"));
}

TEST(WrongDisk, ThatIsEmptyIsNotServed) {
  Served served;
  const std::string empty = served.path() + ".empty";
  EXPECT_THAT(failure_of([&] { served.start(0, empty); }), fails_with(Errc::not_found, empty));
  std::ofstream(empty).close();
  EXPECT_THAT(failure_of([&] { served.start(0, empty); }), fails_with(Errc::bad_region, "is empty"));
}

TEST(WrongDisk, OfAnotherRegionIsRefusedByPeersAndStripesUntilTheRightOneIsBack) {
  Served served(striped_table(2));
  const auto pool = served.pool();
  const TemporaryRegion other(striped_table(2));
  served.start(1, other.path());
  const auto read = [&] { read_word(*pool->observe(), data_line(*pool, 0, 1)); };
  EXPECT_THAT(failure_of(read), fails_with(Errc::refused, "another region"));
  EXPECT_THAT(failure_of([&] { served.pool(); }), fails_with(Errc::refused, "another region"));
  served.start(1);
  EXPECT_EQ(failure_of(read), "no failure");
}

TEST(OldDisk, IsRefusedByAPeerThatSawMoreAndThenServesNobodyEvenAfterARestart) {
  Served served(small_table(), durable());
  const std::string backup = served.back_up();
  const auto witness = served.pool();
  publish(*witness->attach(0, 1), data_line(*witness, 0), 1);
  served.start(0, backup);

  // A newcomer takes the old disk further than the witness ever saw the real one go.
  const auto newcomer = served.pool();
  const auto fabric = newcomer->attach(1, 1);
  for (std::uint64_t word = 0; word < 20; ++word) publish(*fabric, data_line(*newcomer, 0), word);
  EXPECT_THAT(failure_of([&] { witness->revoked_through(0); }), fails_with(Errc::refused, "old disk"));
  EXPECT_THAT(failure_of([&] { fabric->complete(); }), fails_with(Errc::revoked, "old disk"));
  served.start(0, backup);
  EXPECT_THAT(failure_of([&] { served.pool(); }), fails_with(Errc::refused, "old disk"));
}

TEST(OldDisk, ThatLacksOnlyARevocationOfThisVeryStartIsRefusedHoweverFarItHasGoneSince) {
  Served served(small_table(), durable());
  const auto witness = served.pool();
  const std::string snapshot = served.path() + ".snapshot";
  copy_sparse(served.path(), snapshot);
  revoke_fully(*witness, 0, 1);
  served.start(0, snapshot);
  for (Life life = 1; life < 20; ++life) revoke_fully(*served.pool(), 1, life);
  EXPECT_THAT(failure_of([&] { witness->revoked_through(0); }), fails_with(Errc::refused, "old disk"));
}

TEST(Lineage, TakesAClientsWordForATermThatItHasForgotten) {
  server::Lineage lineage;
  for (std::uint64_t term = 1; term <= server::Lineage::kMaxTerms + 1; ++term) lineage.open(10 * term, term);
  EXPECT_TRUE(lineage.includes(19, 1));
  EXPECT_TRUE(lineage.includes(29, 2));
  EXPECT_FALSE(lineage.includes(30, 2));
  EXPECT_FALSE(lineage.includes(29, 3));
  EXPECT_TRUE(lineage.has_outlived(19));
  EXPECT_FALSE(lineage.has_outlived(20));
}

// Each copy keeps the file's inode, so only the mark can tell.
TEST(OldDisk, PutInTheFilesPlaceIsRefusedWithNoClientLeftUntilARestore) {
  for (const std::string when : {"unused", "stopped", "running"}) {
    const TemporaryRegion region;
    const std::string copy = region.path() + ".copy";
    if (when == "unused") copy_sparse(region.path(), copy);
    ServerProcess server({region.path()});
    publish(*open_pool(server.url(), {})->attach(0, 1), 1 << 27, 1);
    kill(server.child().pid(), SIGTERM);
    ASSERT_EQ(server.child().wait(), 0);
    if (when == "stopped") copy_sparse(region.path(), copy);
    server.start();
    open_pool(server.url(), {});
    if (when == "running") copy_sparse(region.path(), copy);
    revoke_fully(*open_pool(server.url(), {}), 0, 1);
    server.child().kill();

    copy_sparse(copy, region.path());
    for (int start = 0; start < 2; ++start) {
      server.start();
      EXPECT_THAT(failure_of([&] { open_pool(server.url(), {}); }), fails_with(Errc::refused, "old disk"))
          << when;
      server.child().kill();
    }
    // No domain has the page that was written.
    EXPECT_EQ(Command({"restore", "--accept-loss", region.path()}).child().wait(), 0);
    server.start();
    EXPECT_TRUE(Table::open(server.url())->domain("orders")->lock());
  }
}

TEST(OldDisk, IsNotAssumedOnTheWordOfAClientThatDoesNotKnowTheRegion) {
  const Served served;
  served.pool();
  word::Attach attach;
  attach.role = word::Role::observer;
  attach.seen.index = 1000;
  RawChannel(served.address()).ask(word::message(word::Verb::attach, attach));
  EXPECT_TRUE(served.table().domain("orders")->lock());
}

TEST(OldDisk, ThatIsACopyIsRefusedWithNoWitnessUnlessTheOperatorVouchesForIt) {
  Served served;
  const std::string copy = served.back_up();
  const auto opening = [&](bool moved) {
    const StripeServer server({.region = copy, .memory = true, .moved = moved});
    return failure_of([&] { Table::open(server.url()).value(); });
  };
  for (int start = 0; start < 2; ++start) EXPECT_THAT(opening(false), fails_with(Errc::refused, "is a copy"));
  EXPECT_EQ(opening(true), "no failure");
  EXPECT_EQ(opening(false), "no failure");
}

TEST(OldDisk, ThatIsACopyOfAnotherStripesFileIsRefused) {
  const TemporaryRegion region(striped_table(2));
  { const StripeServer first({.region = region.path(), .memory = true}); }
  const std::string copy = region.path() + ".copy";
  copy_sparse(region.path(), copy);
  const StripeServer first({.region = region.path(), .memory = true});
  const StripeServer second({.region = copy, .memory = true, .stripe = 1});
  EXPECT_THAT(failure_of([&] { open_pool(first.url() + "," + second.address(), {}); }),
              fails_with(Errc::refused, "is a copy"));
}

TEST(WrongDisk, KeepsAPeerOutOnlyUntilTheRightOneIsBack) {
  Served served;
  const Table table = served.table();
  const TemporaryRegion other;
  served.start(0, other.path());
  EXPECT_TRUE(eventually([&] { return table.domain("orders").is(Errc::refused); }));
  served.start();
  EXPECT_TRUE(eventually([&] { return bool(table.domain("orders")); }));
}

TEST(ServedFile, HasOneOwnerAtATime) {
  const TemporaryRegion region;
  const auto serve = [&] { const StripeServer server({.region = region.path(), .memory = true}); };
  {
    const Table mapped = region.open();
    EXPECT_THAT(failure_of(serve), fails_with(Errc::already_exists, "open in another process"));
  }
  const StripeServer server({.region = region.path(), .memory = true});
  EXPECT_THAT(failure_of(serve), fails_with(Errc::already_exists, "another server"));
  EXPECT_THAT(failure_of([&] { region.open(); }), fails_with(Errc::invalid_argument, "tcp://"));
}

TEST(ServedFile, IsLeftAsItWasByAServerThatCannotStart) {
  const TemporaryRegion region(striped_table(2));
  const std::uint64_t length = Medium(region.path()).size();
  const auto serving_fails = [&](const ServerOptions& options) {
    return !attempt([&] { word::LocalServers{options}; });
  };
  EXPECT_EQ(Child([&] {
              signal(SIGXFSZ, SIG_IGN);
              const rlimit limit{length + (4 << 20), length + (4 << 20)};
              return setrlimit(RLIMIT_FSIZE, &limit) == 0 && serving_fails({.region = region.path()}) ? 0 : 1;
            }).wait(),
            0);
  EXPECT_TRUE(serving_fails({.region = region.path(), .log_bytes = 1}));

  const Served in_the_way;
  asio::ip::tcp::endpoint before = server::resolve(in_the_way.address());
  before.port(before.port() - 1);
  EXPECT_TRUE(serving_fails({.region = region.path(), .listen = text(before)}));

  EXPECT_EQ(Medium(region.path()).size(), length);
  EXPECT_TRUE(region.open().domain("orders")->lock());
}

TEST(ServedFile, ThatIsDeletedIsServedNoLonger) {
  const Served served;
  const auto pool = served.pool();
  std::filesystem::remove(served.path());
  EXPECT_TRUE(eventually(
      [&] { return failure_of([&] { pool->revoked_through(0); }).find("deleted") != std::string::npos; }));
}

TEST(ServedFile, KeepsWhatMappedPeersLeftInIt) {
  const TemporaryRegion region;
  const auto epoch = [](const Table& table) { return table.domain("orders")->lock()->epoch(); };
  std::optional<Table> mapped = region.open();
  const Identity earlier = mapped->identity();
  const std::uint64_t first = epoch(*mapped);
  mapped.reset();
  const StripeServer server({.region = region.path(), .memory = true});
  EXPECT_EQ(open_pool(server.url(), {})->revoked_through(earlier.seat), earlier.life);
  EXPECT_GT(epoch(Table::open(server.url()).value()), first);
}

}  // namespace
}  // namespace fablock::test
