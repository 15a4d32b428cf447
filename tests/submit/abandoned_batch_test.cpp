// One thread commits for several, and gives the batch up after another has left with a token.
#include "sim/net/servers.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

TEST(AbandonedBatch, SettleConfirmsRowOfAbandonedBatch) {
  sim::World world({.servers = {{}}});
  world.format({.peers = 4, .domains = 4, .size = 8 << 20, .dead_after = 30s});
  sim::Process& process = world.start_process();
  // With so long a lease it never serves.
  const Column mine(process.open({.lease = 60s})->domain("x", kPage).value());
  const Table table = world.start_process().open().value();
  const Column theirs(table.find("x").value());
  // The writer has not seen this truncation, so its third row has to ask the server for room.
  mine.append(bytes(pattern(kPage / 2))).value();
  Guard blocker = theirs.domain().lock().value();
  truncate(blocker).value();

  const auto start_append = [&](const std::string& row, detail::Duration timeout) {
    auto call = process.async([&mine, row, timeout] { return mine.append(bytes(row), timeout); });
    world.run_for(10ms);
    return call;
  };
  auto leader = start_append("first", 8s);
  auto leaver = start_append("second", 1s);
  auto last = start_append(pattern(kPage / 2), 1s);
  process.at_mark("submit.granted", [&] { world.servers().server(0).pause_for(15s); });
  blocker.unlock().value();
  const Receipt left = leaver.get(30s);
  ASSERT_EQ(left.outcome, Outcome::unknown);
  ASSERT_EQ(leader.get(30s).outcome, Outcome::not_committed);
  ASSERT_EQ(last.get(30s).outcome, Outcome::not_committed);

  theirs.append(bytes(pattern(kPage / 4))).value();
  EXPECT_EQ(settle(table, left.token).value(), Outcome::not_committed);
  truncate_all(theirs);
  EXPECT_EQ(settle(table, left.token).value(), Outcome::not_committed);
}

}  // namespace
}  // namespace fablock::test
