// A live peer never blocks the others by accident, and always hears when its life has ended.
#include "tests/edges/rig.hpp"

namespace fablock::test {
namespace {

TEST(Life, ThatFailsAtAnyStoreOfALockOrAnUnlockLeavesTheDomainToOthers) {
  for (int store = 0;; ++store) {
    SCOPED_TRACE(store);
    const TemporaryRegion region;
    const Domain other = region.open().domain("orders").value();
    Countdown countdown;
    Rig rig;
    rig.before_store = [&] {
      if (countdown.strikes()) detail::fail(Errc::no_space, "the disk is full");
    };
    const Domain domain = rig.open(region.path())->find("orders").value();

    countdown.arm(store);
    Result<Guard> guard = domain.lock();
    const Result<> passage = guard ? guard->unlock() : guard.error();
    if (!countdown.disarm()) break;
    EXPECT_TRUE(passage.is(Errc::no_space));
    ASSERT_TRUE(other.lock(20s));
    EXPECT_TRUE(eventually([&] { return bool(domain.try_lock()); }));
  }
}

TEST(Life, ThatGivesUpAfterAFailedWriteLeavesTheDomainDirty) {
  const TemporaryRegion region;
  Countdown countdown;
  Rig rig;
  rig.before_store = [&] {
    if (countdown.strikes()) detail::fail(Errc::no_space, "the disk is full");
  };
  const Domain domain = rig.open(region.path())->domain("orders").value();
  {
    Guard guard = domain.lock().value();
    guard.write(0, bytes("first half")).value();
    EXPECT_TRUE(guard.write(domain.size(), bytes("outside")).is(Errc::out_of_range));
    EXPECT_FALSE(guard.dirty());
    countdown.arm(0);
    EXPECT_TRUE(guard.write(1 << 12, bytes("second half")).is(Errc::no_space));
  }
  EXPECT_TRUE(domain.lock()->dirty());
}

TEST(Life, ThatEndsFailsAThreadThatWaitsBehindAnIdleGuard) {
  const TemporaryRegion region;
  const Table table = region.open();
  const Column column(table.domain("orders").value());
  Guard idle = column.domain().lock().value();
  auto waiter = in_background([&] { return column.append(bytes("row")); });
  waiter.wait_for(100ms);

  revoke(region.path(), table.identity());
  EXPECT_TRUE(returns(waiter));
  idle = {};
  EXPECT_TRUE(waiter.get().is(Errc::revoked));
}

TEST(Life, ThatHasNotBegunYetMakesATryBusy) {
  const TemporaryRegion region;
  std::atomic<bool> may_begin = true;
  Rig rig;
  rig.on_mark = [&](std::string_view branch) {
    if (branch == "join.won_seat") may_begin.wait(false);
  };
  const Table table = rig.open(region.path()).value();
  const Domain domain = table.domain("orders").value();
  may_begin = false;

  revoke(region.path(), table.identity());
  EXPECT_TRUE(domain.try_lock().is(Errc::revoked));
  EXPECT_TRUE(domain.try_lock().is(Errc::busy));
  EXPECT_TRUE(domain.lock(0s).is(Errc::timeout));
  may_begin = true;
  may_begin.notify_all();
  EXPECT_TRUE(domain.lock());
}

TEST(Life, ThatEndsAtAnyStoreOfACommitToTwoColumnsIsReportedByThatCallOrTheNext) {
  for (int store = 0;; ++store) {
    SCOPED_TRACE(store);
    const TemporaryRegion region;
    Countdown countdown;
    Identity life;
    Rig rig;
    rig.before_store = [&] {
      if (countdown.strikes()) revoke(region.path(), life);
    };
    const Table table = rig.open(region.path()).value();
    life = table.identity();
    const std::array columns{Column(table.domain("a").value()), Column(table.domain("b").value())};

    countdown.arm(store);
    const Receipt receipt = append_all(columns, bytes("row"));
    if (!countdown.disarm()) break;
    EXPECT_TRUE(receipt.is(Errc::revoked) || table.find("a").is(Errc::revoked));
  }
}

TEST(Life, ThatGoesIdleAfterALostRepairDoesNotHoldUpTheNextRepair) {
  const Served served;
  const OpenOptions once{.rejoin = false};
  std::optional<Domain> rivals_domain;
  Guard rivals_guard;
  Rig loser, rival;
  loser.sweeps = rival.sweeps = false;
  loser.on_mark = [&](std::string_view branch) {
    if (branch == "repair.began") rivals_guard = rivals_domain->lock().value();
  };
  const Table victim = Table::open(served.url(), once).value();
  const Guard lost = victim.domain("orders")->lock().value();
  const Domain losers_domain = loser.open(served.url())->find("orders").value();
  const Table rivals_table = rival.open(served.url(), once).value();
  rivals_domain = rivals_table.find("orders").value();

  revoke(served.url(), victim.identity());
  ASSERT_TRUE(losers_domain.try_lock().is(Errc::busy));
  revoke(served.url(), rivals_table.identity());
  EXPECT_TRUE(served.table().find("orders")->lock(20s));
  rivals_guard = {};
  rivals_domain.reset();
}

TEST(Life, ThatANewFormatEndsHasNoSuccessorAndSaysWhy) {
  const TemporaryRegion region;
  const Domain domain = region.open().domain("orders").value();
  FormatOptions again = small_table();
  again.overwrite = true;
  Table::format(region.path(), again).value();
  EXPECT_TRUE(domain.lock(20s).is(Errc::revoked));
  EXPECT_TRUE(domain.lock(20s).is(Errc::bad_region));
}

}  // namespace
}  // namespace fablock::test
