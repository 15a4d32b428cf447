// A leader whose word servers stop answering, in the simulator.
#include <poll.h>

#include <future>

#include "fablock/raw.hpp"
#include "sim/net/servers.hpp"
#include "table/open_domain.hpp"
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;

constexpr Duration kSeenThrough = detail::pacing::kCommitAfterDeadline;

class SilentServer : public testing::Test {
 protected:
  static sim::Process& formatted(sim::World& world) {
    world.format({.peers = 4, .domains = 8, .size = 16 << 20, .stripes = 2});
    return world.start_process();
  }

  // Of the two, the one that is not on the seats' stripe, and then the one that is.
  std::pair<Domain, Domain> open_apart() {
    Domain first = table.domain("a", kPage).value();
    Domain second = table.domain("b", kPage).value();
    const auto stripe = [&](const Domain& domain) {
      return world.layout().stripe_of(detail::Access::open(domain)->entry().index);
    };
    if (stripe(first) == 0) std::swap(first, second);
    EXPECT_EQ(std::pair(stripe(first), stripe(second)), std::pair(1U, 0U));
    return {first, second};
  }

  // The column's server stops just before the commit, which is then on its way but in doubt.
  void leave_a_row_in_doubt(Duration outage) {
    process.at_mark("submit.granted", [=, this] { world.servers().server(1).pause_for(outage); });
    const Receipt receipt = Column(domains.first).under(leading).append(bytes("tied"), 10ms);
    ASSERT_EQ(receipt.outcome, Outcome::unknown);
  }

  bool lost() {
    pollfd watched{leading.loss_descriptor().value(), POLLIN, 0};
    return poll(&watched, 1, 0) == 1;
  }

  sim::World world{{.servers = {{}}}};
  sim::Process& process = formatted(world);
  Table table = process.open().value();
  Table rival = world.start_process().open().value();
  std::pair<Domain, Domain> domains = open_apart();
  Guard leading = [this] {
    Column(domains.first).append(bytes("first")).value();
    return domains.second.lock().value();
  }();
};

TEST_F(SilentServer, TheUnlockWaitsForARowInDoubt) {
  const Time back = world.now() + kSeenThrough + 1s;
  leave_a_row_in_doubt(kSeenThrough + 1s);
  EXPECT_LT(world.now(), back);
  leading.unlock().value();
  EXPECT_GT(world.now(), back);
  EXPECT_THAT(rows_unlocked(Column(rival.find(domains.first.name()).value())),
              testing::ElementsAre("first", "tied"));
}

TEST_F(SilentServer, TiedUnlockInOutageEndsLife) {
  const Domain other = table.domains(Texts{"c", "d"}, kPage)->back();
  Guard kept = other.lock().value();
  const Time back = world.now() + kSeenThrough + 4s;
  leave_a_row_in_doubt(kSeenThrough + 4s);
  EXPECT_TRUE(leading.unlock().is(Errc::unavailable));
  EXPECT_LT(world.now(), back);
  EXPECT_TRUE(process.async([&] { return kept.write(0, bytes("goes on")); }).get());
  const Guard next = rival.find(domains.second.name())->lock().value();
  EXPECT_GT(world.now(), back);
  EXPECT_THAT(rows_unlocked(Column(rival.find(domains.first.name()).value())),
              testing::ElementsAre("first", "tied"));
  EXPECT_FALSE(next.dirty());
  EXPECT_TRUE(kept.check());
}

TEST_F(SilentServer, APeerThatIsCutOffWithATiedRowInDoubtIsRevokedBeforeItsLockIsFreed) {
  process.at_mark("submit.granted", [this] {
    world.servers().wires().cut(process.number(), world.servers().server(1).machine(), 20s);
  });
  const Submission tied = Column(domains.first).under(leading).submit(bytes("tied")).value();
  world.run_for(100ms);
  EXPECT_FALSE(leading.unlock());
  EXPECT_TRUE(rival.find(domains.second.name())->lock(10s)->dirty());
  world.run_for(30s);
  EXPECT_THAT(rows_unlocked(Column(rival.find(domains.first.name()).value())), testing::ElementsAre("first"));
}

TEST_F(SilentServer, ATableThatClosesWithATiedRowInDoubtLeavesTheLockToItsRevocation) {
  const Time back = world.now() + 30s;
  {
    sim::Process& leader = world.start_process();
    const Table own = leader.open().value();
    leading.unlock().value();
    Guard guard = own.find(domains.second.name())->lock().value();
    leader.at_mark("submit.granted", [this] { world.servers().server(1).pause_for(30s); });
    const Column column(own.find(domains.first.name()).value());
    ASSERT_EQ(column.under(guard).append(bytes("tied"), 10ms).outcome, Outcome::unknown);
  }
  const Guard next = rival.find(domains.second.name())->lock(60s).value();
  EXPECT_GT(world.now(), back);
  EXPECT_TRUE(next.dirty());
}

TEST_F(SilentServer, AHolderIsWarnedOfALongOutageAndNotOfAShortOne) {
  EXPECT_FALSE(lost());
  world.servers().server(0).pause_for(1s);
  world.run_for(3s);
  EXPECT_FALSE(lost());
  process.cut_off_for(10s);
  world.run_for(3s);
  EXPECT_TRUE(lost());
  leading.on_loss([](const Error& cause) { EXPECT_EQ(cause.code(), Errc::unavailable); }).value();
}

TEST_F(SilentServer, LossNoticeSpentByPause) {
  EXPECT_FALSE(lost());
  world.servers().server(0).pause_for(4s);
  world.run_for(3s);
  ASSERT_TRUE(lost());
  world.run_for(2s);
  EXPECT_FALSE(lost());
  leading.check().value();
  std::promise<Errc> heard;
  leading.on_loss([&](const Error& cause) { heard.set_value(cause.code()); }).value();
  world.revoke(table.identity().seat, table.identity().life);
  world.run_for(1s);
  ASSERT_TRUE(lost());
  EXPECT_EQ(heard.get_future().get(), Errc::revoked);
  std::ignore = leading.unlock();  // It waits for the callback's end.
}

TEST_F(SilentServer, FencedTransactionLandsUnderNextLeader) {
  Guard column = domains.first.lock().value();
  Transaction().append(column, bytes("in time")).under(leading).commit().value();
  const Time back = world.now() + 7s;
  world.servers().server(1).pause_for(7s);
  ASSERT_EQ(Transaction().append(column, bytes("late")).under(leading).commit().outcome, Outcome::unknown);
  auto other_thread = process.async([&] { return leading.unlock(); });
  const Guard next = rival.find(domains.second.name())->lock().value();
  EXPECT_GT(world.now(), back) << "the row could still land";
  std::ignore = other_thread.get();
}

}  // namespace
}  // namespace fablock::test
