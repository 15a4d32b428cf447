// Columns behind word servers.
#include <future>

#include "fabric/word/client.hpp"
#include "server/server.hpp"
#include "tests/column/scene.hpp"
#include "tests/server/proxy.hpp"
#include "tests/server/served.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;

// Loses the link while a commit or its reply is on the way, and perhaps the life. Returns the outcome, for
// which only the end of the life makes it ask the token.
Outcome outcome_after_losing(Proxy::Direction direction, bool life_too) {
  const TemporaryRegion region;
  const detail::word::StripeServer server({.region = region.path(), .memory = true, .threads = 2});
  const ColumnReader reader = [&] {
    Table::open(server.url())->domain("x").value();
    return ColumnReader::open(server.url(), "x").value();
  }();
  Proxy proxy(server.address());
  const Table table = Table::open(proxy.url()).value();
  Guard guard = table.domain("x")->lock().value();
  Draft draft(guard, bytes("row"));
  const Identity life = table.identity();
  proxy.cut(direction);
  auto commit = std::async(std::launch::async, [&] { return draft.commit(); });
  EXPECT_TRUE(eventually(
      [&] { return direction == Proxy::kToServer ? proxy.holding() : reader.bounds()->tail != 0; }));
  if (life_too) revoke_fully(*detail::open_pool(server.url(), {}), life.seat, life.life);
  proxy.reset();
  const Receipt receipt = commit.get();
  EXPECT_EQ(receipt.outcome, life_too ? Outcome::unknown : Outcome::committed);
  const Outcome outcome = life_too ? settle(table, receipt.token).value() : receipt.outcome;
  EXPECT_EQ(rows_unlocked(reader), outcome == Outcome::committed ? Texts{"row"} : Texts{});
  return outcome;
}

TEST(ServedColumn, ALostRequestOrReplyLeavesNoRowInDoubtWhileTheLifeLasts) {
  EXPECT_EQ(outcome_after_losing(Proxy::kToServer, false), Outcome::committed);
  EXPECT_EQ(outcome_after_losing(Proxy::kToClient, false), Outcome::committed);
}

TEST(ServedColumn, ALostReplySettlesAsCommitted) {
  EXPECT_EQ(outcome_after_losing(Proxy::kToClient, true), Outcome::committed);
}

TEST(ServedColumn, ALostRequestSettlesAsNotCommitted) {
  EXPECT_EQ(outcome_after_losing(Proxy::kToServer, true), Outcome::not_committed);
}

TEST(ServedColumn, ARowSpansStripesAndTravelsWithItsCommit) {
  FormatOptions options = small_table();
  options.stripes = 3;
  const TemporaryRegion region(options);
  const detail::word::LocalServers servers({.region = region.path(), .memory = true, .threads = 2});
  const Table table = Table::open(servers.url()).value();
  const std::array columns{Column(*table.domain("a")), Column(*table.domain("b")),
                           Column(*table.domain("c"))};
  const std::string wide = pattern(3 << 20);
  append_all(columns, bytes(wide)).value();
  for (const char* name : {"a", "b", "c"}) {
    EXPECT_TRUE(rows_unlocked(ColumnReader::open(servers.url(), name).value()) == Texts{wide});
  }
  Guard guard = columns[0].domain().lock().value();
  const std::uint64_t before = detail::word::round_trips();
  const Receipt receipt = Draft(guard, bytes("row")).commit();
  EXPECT_EQ(detail::word::round_trips() - before, 1U);
  EXPECT_THAT(
      read_to_the_end([&](const Range& range) { return columns[0].read(range); }, {.from = receipt.position}),
      ElementsAre("row"));
}

class CommitTrips : public testing::TestWithParam<std::uint32_t> {};

TEST_P(CommitTrips, GrowWithTheStripesAndNotWithTheColumns) {
  const std::uint32_t stripes = GetParam();
  FormatOptions options = small_table();
  options.domains = 64;
  options.stripes = stripes;
  const TemporaryRegion region(options);
  const detail::word::LocalServers servers({.region = region.path(), .memory = true, .threads = 2});
  const Table table = Table::open(servers.url()).value();
  std::vector<Domain> domains;
  domains.reserve(32);
  for (int number = 0; number < 32; ++number) domains.push_back(*table.domain(detail::text("c", number)));

  std::vector<Guard> guards = lock_all(domains).value();
  for (const bool unlock : {false, true}) {
    const std::uint64_t before = detail::word::round_trips();
    Draft draft(guards, bytes(unlock ? "second" : "first"));
    EXPECT_TRUE(unlock ? draft.commit_and_unlock() : draft.commit());
    EXPECT_LE(detail::word::round_trips() - before, stripes == 1 ? 2 : stripes + 3);
  }
  const Table other = Table::open(servers.url()).value();
  for (const Domain& domain : domains) {
    Guard guard = other.find(domain.name())->lock(60s).value();
    EXPECT_FALSE(guard.dirty());
    EXPECT_THAT(read_to_the_end([&](const Range& range) { return read_rows(guard, range); }),
                ElementsAre("first", "second"));
  }
}

INSTANTIATE_TEST_SUITE_P(Stripes, CommitTrips, testing::Values(1, 4));

}  // namespace
}  // namespace fablock::test
