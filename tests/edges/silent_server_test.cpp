// Calls that must end, or must not, while a word server says nothing.
#include <filesystem>

#include "membership/seats.hpp"
#include "table/open_domain.hpp"
#include "tests/edges/rig.hpp"

namespace fablock::test {
namespace {

TEST(SilentServer, DoesNotKeepALockOfADirtyDomainOnAnotherStripePastItsDeadline) {
  TwoStripes net;
  const Table table = Table::open(net.url).value();
  const Domain domain = table.domain("orders").value();
  Guard crashed = domain.lock().value();
  crashed.mark_dirty();
  detail::Cargo cargo = detail::Access::holding(crashed)->hold().grant().cargo;
  cargo.value |= detail::Cargo::kCutShort;  // As a crash leaves it, so that its next owner asks stripe 0.
  detail::Access::release(crashed, cargo).value();
  Guard bystander = table.domain("other")->lock().value();

  net.first.cut(Proxy::kBoth);
  auto call = in_background([&] { return domain.lock(10ms).is(Errc::timeout); });
  EXPECT_TRUE(returns(call));
  net.first.heal();
  EXPECT_TRUE(call.get());
  EXPECT_TRUE(net.served.table().find("orders")->lock(60s)->dirty());
  EXPECT_TRUE(bystander.check());
}

TEST(SilentServer, DoesNotKeepLockAllPastItsDeadlineAndWhatItTookIsGivenBackClean) {
  const Served served;
  Proxy proxy(served.address());
  const Table other = served.table();
  const Domain free = other.domain("free").value();
  const Guard held = other.domain("held")->lock().value();
  Rig rig;
  rig.on_mark = [&](std::string_view branch) {
    if (branch == "lock.announced") proxy.cut(Proxy::kBoth);
  };
  const Table table = rig.open(proxy.url()).value();
  const std::array domains{table.find("free").value(), table.find("held").value()};
  Guard bystander = table.domain("bystander")->lock().value();

  auto call = in_background([&] { return lock_all(domains, 2s).is(Errc::timeout); });
  EXPECT_TRUE(returns(call));
  proxy.heal();
  EXPECT_TRUE(call.get());
  EXPECT_FALSE(free.lock(60s)->dirty());
  EXPECT_TRUE(bystander.check());
}

// Nobody waits for the other column's write, so only its order keeps the decider from forgetting the promise.
TEST(SilentServer, ThatLosesAnyWriteOfARowForTwoStripesLeavesItInBothOrNeither) {
  for (int stores = 0;; ++stores) {
    TwoStripes net;
    Rig rig;
    Countdown countdown;
    std::promise<void> cut;
    rig.before_store = [&] {
      if (!countdown.strikes()) return;
      net.second.cut(Proxy::kToServer);
      cut.set_value();
    };
    const Table table = rig.open(net.url).value();
    const std::array domains{table.domain("far").value(), table.domain("decider").value()};
    domains[0].lock().value();
    std::vector<Guard> guards = lock_all(domains).value();
    auto call = in_background([&] {
      Draft draft(guards, bytes("row"));
      countdown.arm(stores);
      const Receipt receipt = draft.commit_and_unlock();
      if (!countdown.disarm()) cut.set_value();
      return receipt.outcome;
    });
    cut.get_future().wait();
    call.wait_for(20ms);  // Time for a write that is out of order to land.
    net.second.reset();
    const Outcome outcome = call.get();
    if (!countdown.disarm()) break;

    const Table other = net.served.table();
    const auto rows = [&](std::string_view name) {
      Guard guard = other.find(name)->lock(60s).value();
      return read_rows(guard)->rows.size();
    };
    EXPECT_EQ(rows("far"), rows("decider")) << "after " << stores << " stores";
    EXPECT_TRUE(outcome != Outcome::committed || rows("far") == 1);
  }
}

TEST(SilentServer, DoesNotFailALockThatHasNoDeadline) {
  TwoStripes net;
  Guard held = net.served.table().domain("orders")->lock().value();
  const Domain domain = Table::open(net.url)->find("orders").value();

  net.first.cut(Proxy::kBoth);
  auto call = in_background([&] { return failure_of([&] { domain.lock().value(); }); });
  call.wait_for(5s);  // Longer than a question to the control plane waits.
  net.first.heal();
  held.unlock().value();
  EXPECT_EQ(call.get(), "no failure");
}

// False if the table was opened and closed before that load.
bool join_and_leave_with_a_cut(int load, const Served& served) {
  Proxy proxy(served.address());
  std::atomic<int> left = load;
  Rig rig;
  rig.before_load = [&] {
    if (left-- == 0) proxy.cut(Proxy::kBoth);
  };
  auto call = in_background([&] { std::ignore = rig.open(proxy.url(), {.join_timeout = 100ms}); });
  EXPECT_TRUE(returns(call)) << "at load " << load;
  proxy.heal();
  call.get();
  return left < 0;
}

TEST(SilentServer, DoesNotHoldAJoinerOrALeaverAtAnyStep) {
  FormatOptions format = small_table();
  format.peers = 2;
  format.dead_after = 1s;
  const auto trial = [&](int load) {
    const Served served(format);
    const Table senior = served.table();
    bool cut = join_and_leave_with_a_cut(load, served);
    // On a busy machine the join's time may run out before its first load.
    for (int tries = 1; !cut && load == 0 && tries < 20; ++tries)
      cut = join_and_leave_with_a_cut(load, served);
    EXPECT_TRUE(cut || load > 0);
  };
  const auto open_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  const auto before = open_descriptors();
  constexpr int kAtOnce = 10;  // Each has some 40 descriptors, and a process often only 1,024.
  for (int first = 0; first < 40; first += kAtOnce) {
    std::array<std::future<void>, kAtOnce> trials;
    for (int i = 0; i < kAtOnce; ++i) trials.at(i) = in_background([&, i] { trial(first + i); });
    for (std::future<void>& running : trials) running.get();
  }
  EXPECT_LE(open_descriptors(), before);
}

TEST(SilentServer, DoesNotHoldALeaverWhoseSweepIsJustEnding) {
  const Served served;
  Proxy proxy(served.address());
  std::atomic<bool> cut = false;
  Rig rig;
  rig.on_mark = [&](std::string_view branch) {
    if (branch != "sweep.finished") return;
    proxy.cut(Proxy::kBoth);
    cut = true;
  };
  std::optional<Table> leaver = rig.open(proxy.url()).value();
  Rig idle;
  idle.sweeps = false;
  const Table victim = idle.open(served.url(), {.rejoin = false}).value();
  revoke(served.url(), victim.identity());
  detail::ring_roster_bell(detail::system_platform(), *served.pool()->administer());
  ASSERT_TRUE(eventually([&] { return cut.load(); }));

  const auto call = in_background([&] { leaver.reset(); });
  EXPECT_TRUE(returns(call));
  proxy.heal();
}

}  // namespace
}  // namespace fablock::test
