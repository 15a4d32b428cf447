// Whole peers under partitions and under servers that pause or die.
#include <future>
#include <set>

#include "fablock/column.hpp"
#include "fabric/word/client.hpp"
#include "lock/record.hpp"
#include "region/header.hpp"
#include "tests/server/proxy.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using namespace detail;

// Long enough that a busy machine gets nobody revoked, and well below the outages that the tests cause.
constexpr auto kDeadAfter = 1s;

FormatOptions watchful_table(std::uint32_t stripes = 1) {
  FormatOptions options = striped_table(stripes);
  options.dead_after = kDeadAfter;
  return options;
}

Result<> write_number(Guard& guard, std::uint64_t number) {
  return guard.write(0, std::as_bytes(std::span(&number, 1)));
}

std::uint64_t read_number(Guard& guard) {
  std::uint64_t number = 0;
  guard.read(0, std::as_writable_bytes(std::span(&number, 1))).value();
  return number;
}

// The first call after a life has ended says so.
Guard lock_in_any_life(const Domain& domain) {
  for (;;) {
    Result<Guard> guard = domain.lock();
    if (!guard.is(Errc::revoked)) return std::move(guard).value();
  }
}

// With answers alone cut off, the peer's beats arrive but stand still.
class Partition : public testing::TestWithParam<Proxy::Direction> {};

TEST_P(Partition, CostsAPeerItsLifeAndItsDelayedWritesAndThenItRejoins) {
  const Served served(watchful_table());
  Proxy proxy(served.address());
  const Table victim = Table::open(proxy.url()).value();
  const Domain domain = victim.domain("orders").value();
  const Domain same = served.table().find("orders").value();
  Guard old = domain.lock().value();

  proxy.cut(GetParam());
  auto delayed = std::async(std::launch::async, [&] {
    // The cut may outlast a guard's patience.
    const auto once_answered = [&](Result<> told) {
      while (told.is(Errc::unavailable)) told = old.check();
      return told;
    };
    // The answer that the cut holds back may be from before the revocation, be it the write's or a check's.
    Result<> first = write_number(old, 1);
    if (GetParam() == Proxy::kToClient) first = once_answered(first);
    return once_answered(first ? write_number(old, 1) : old.check());
  });
  Guard heir = same.lock().value();
  EXPECT_TRUE(heir.dirty());
  EXPECT_GT(heir.epoch(), old.epoch());
  write_number(heir, 2).value();

  proxy.heal();
  EXPECT_TRUE(delayed.get().is(Errc::revoked));
  EXPECT_EQ(read_number(heir), 2);
  heir.unlock().value();
  Guard again = lock_in_any_life(domain);
  EXPECT_EQ(read_number(again), 2);
}

INSTANTIATE_TEST_SUITE_P(Directions, Partition,
                         testing::Values(Proxy::kToServer, Proxy::kToClient, Proxy::kBoth));

TEST(Partition4096, EveryDomainOfACutOffPeerIsReclaimedWithNobodyWaiting) {
  FormatOptions options = watchful_table();
  options.domains = 4096;
  const Served served(options);
  Proxy far(served.address(), 2ms), victims(served.address());
  const Table victim = Table::open(victims.url()).value();
  std::vector<Guard> guards;
  for (std::uint32_t number = 0; number < options.domains; ++number) {
    guards.push_back(victim.domain(std::to_string(number))->lock().value());
  }
  const Table survivor = Table::open(far.url()).value();
  victims.cut(Proxy::kBoth);

  const auto pool = served.pool();
  const auto observer = pool->observe();
  const Layout layout = read_layout(*observer, pool->spec());
  for (DomainIndex index = 1; index <= options.domains; ++index) {
    ASSERT_TRUE(eventually([&] { return read_record(*observer, layout, index).dirty; })) << index;
  }
  victims.heal();
}

// Two stripes, each with a server process of its own, and three peers.
class Outage : public testing::TestWithParam<std::uint32_t> {
 protected:
  Outage() {
    for (int peer = 0; peer < 3; ++peer) tables.push_back(Table::open(url).value());
    for (const Table& table : tables) identities.push_back(table.identity());
    for (const char* name : {"a", "b"}) domains.push_back(tables[0].domain(name).value());
  }

  ServerProcess& server() { return GetParam() == 0 ? first : second; }

  // At least one of the two domains is on the stripe that is out.
  void expect_locks_to_give_up() {
    const auto timed_out = [](const Domain& domain) {
      const Result<Guard> guard = domain.lock(10ms);
      return guard.is(Errc::timeout);
    };
    for (const auto end = std::chrono::steady_clock::now() + 2 * kDeadAfter;
         std::chrono::steady_clock::now() < end;) {
      int gave_up = 0;
      for (const Domain& domain : domains)
        gave_up += std::async(std::launch::async, timed_out, domain).get() ? 1 : 0;
      ASSERT_GE(gave_up, 1);
      std::this_thread::sleep_for(10ms);
    }
  }

  void expect_everyone_to_lock() {
    for (const Table& table : tables) {
      for (const char* name : {"a", "b"}) {
        std::optional<Domain> domain;
        ASSERT_TRUE(eventually([&] { return bool(attempt([&] { domain = table.find(name).value(); })); }));
        EXPECT_TRUE(lock_in_any_life(*domain).unlock());
      }
    }
  }

  // A peer gives up a repair life by itself when a repair outlasts its deadline, which costs it nothing.
  // Those lives lie below its own. No other seat may have any revocation.
  void expect_no_peers_life_to_have_ended() {
    const auto pool = open_pool(url, {});
    std::vector<Revocation> revocations(pool->spec().seats);
    pool->read_revocations(0, revocations);
    for (std::size_t peer = 0; peer < tables.size(); ++peer) {
      const auto [seat, life] = identities[peer];
      EXPECT_EQ(tables[peer].identity().seat, seat);
      EXPECT_EQ(tables[peer].identity().life, life);
      if (revocations[seat].life < life && revocations[seat].cause == Cause::link_lost)
        revocations[seat] = {};
    }
    EXPECT_THAT(revocations, testing::Each(testing::Field(&Revocation::life, 0)));
  }

  TemporaryRegion region{watchful_table(2)};
  ServerProcess first{{region.path(), "--stripe", "0"}}, second{{region.path(), "--stripe", "1"}};
  std::string url = first.url() + "," + second.address();
  std::vector<Table> tables;
  std::vector<fablock::Identity> identities;
  std::vector<Domain> domains;
};

TEST_P(Outage, OfAPausedServerEndsWaitsAndNoLife) {
  Guard held = tables[1].domain("held")->lock().value();
  server().child().pause();
  expect_locks_to_give_up();
  server().child().resume();
  expect_everyone_to_lock();
  EXPECT_TRUE(held.unlock());
  expect_no_peers_life_to_have_ended();
}

TEST_P(Outage, OfAKilledServerEndsNoLifeAndLosesNoAppend) {
  const std::string row = "acknowledged";
  for (const Domain& domain : domains) Column(domain).append(std::as_bytes(std::span(row))).value();
  Guard held = tables[1].domain("held")->lock().value();
  server().child().kill();
  expect_locks_to_give_up();
  server().start();
  expect_everyone_to_lock();
  EXPECT_TRUE(held.unlock());
  expect_no_peers_life_to_have_ended();
  for (const Domain& domain : domains) EXPECT_EQ(Column(domain).read()->rows.size(), 1);
}

TEST_P(Outage, DoesNotKeepAPeerFromLeavingOrAJoinerFromGivingUp) {
  server().child().pause();
  domains.clear();
  tables.clear();
  const std::string failure = failure_of([&] { Table::open(url, {.join_timeout = 3s}).value(); });
  EXPECT_THAT(failure, GetParam() == 0
                           ? testing::Matcher<std::string>(fails_with(Errc::unavailable, server().address()))
                           : testing::Matcher<std::string>("no failure"));  // It needs only stripe 0.
}

INSTANTIATE_TEST_SUITE_P(Stripes, Outage, testing::Values(0, 1));

// A release that comes late reads the bell again, so on a busy machine an append may take one more.
TEST(RoundTrips, AnIdleAcquireTakesOneAndAPromptReleaseAnother) {
  const Served served;
  Proxy proxy(served.address(), 2ms);
  const std::array tables{served.table(), Table::open(proxy.url()).value()};
  const std::array columns{Column(tables[0].domain("orders").value()),
                           Column(tables[1].domain("orders").value())};
  const std::string row(64, 'x');
  for (const Column& column : columns) column.append(std::as_bytes(std::span(row))).value();
  std::set<std::uint64_t> acquires, appends;
  for (int round = 0; round < 20; ++round) {
    std::uint64_t before = word::round_trips();
    Guard guard = columns[0].domain().lock().value();
    acquires.insert(word::round_trips() - before);
    guard.unlock().value();
    before = word::round_trips();
    columns[1].append(std::as_bytes(std::span(row))).value();
    appends.insert(word::round_trips() - before);
  }
  EXPECT_EQ(*acquires.rbegin(), 1);
  EXPECT_EQ(*appends.begin(), 2);
  EXPECT_LE(*appends.rbegin(), 3);
}

TEST(TryLock, WorksOverALinkThoughItsDeadlineIsAlreadyOver) {
  const Served served;
  Proxy proxy(served.address(), 2ms);
  const Domain domain = Table::open(proxy.url())->domain("orders").value();
  EXPECT_TRUE(eventually([&] { return bool(domain.try_lock()); }));
}

}  // namespace
}  // namespace fablock::test
