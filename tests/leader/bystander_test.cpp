// A stripe falls silent at each moment of a call in turn, in the simulator. The other must stay in use.
#include "fablock/raw.hpp"
#include "sim/net/servers.hpp"
#include "submit/calls.hpp"
#include "table/open_domain.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using detail::Duration;

constexpr Duration kTimeout = 100ms;
constexpr Duration kStall = 8s;

struct Trial {
  static sim::Process& formatted(sim::World& world) {
    world.format({.peers = 4, .domains = 8, .size = 4 << 20, .dead_after = 60s, .stripes = 2});
    return world.start_process();
  }

  Trial() { append_all(both, bytes("old")).value(); }

  void stall(std::uint32_t stripe) {
    world.servers().wires().cut(process.number(), world.servers().server(stripe).machine(), kStall);
  }
  bool rival_gets(const Domain& domain) const { return bool(rival.find(domain.name())->lock(1s)); }

  sim::World world{{.servers = {{}}}};
  sim::Process& process = formatted(world);
  Table table = process.open().value();
  sim::Process& rivals_process = world.start_process();
  Table rival = rivals_process.open().value();
  // The domains are dealt in turn, from stripe 1.
  Column far{table.domain("far", 16 * kPage).value()};
  Column near{table.domain("near", 16 * kPage).value()};
  Domain far_bystander = table.domain("far-bystander", kPage).value();
  Domain near_bystander = table.domain("near-bystander", kPage).value();
  std::array<Column, 2> both{far, near};
  std::array<Domain, 2> domains{far.domain(), near.domain()};
};

// Unless the call's result is `undecided`, its column on the healthy stripe must be free too.
void at_every_moment(const auto& call, const auto& undecided) {
  for (const std::uint32_t stripe : {0, 1}) {
    bool cut_short = true;
    for (Duration before{}; cut_short && !testing::Test::HasFailure(); before += kSanitized ? 900us : 170us) {
      SCOPED_TRACE(detail::text("stripe ", stripe, " after ", before.count(), " ns"));
      Trial trial;
      const Domain& bystander = stripe == 0 ? trial.far_bystander : trial.near_bystander;
      std::optional<bool> in_doubt;
      auto caller = trial.process.async([&] {
        in_doubt = undecided(call(trial));
        return bool(bystander.lock(kTimeout));
      });
      trial.world.run_for(before);
      cut_short = !in_doubt;
      trial.stall(stripe);
      const detail::Time back = trial.world.now() + kStall;
      EXPECT_TRUE(caller.get(kStall - 1s)) << "in the same thread";
      EXPECT_TRUE(bystander.lock(kTimeout)) << "in another";
      EXPECT_TRUE(*in_doubt || trial.rival_gets(trial.domains[stripe == 0 ? 0 : 1]));
      trial.world.run_until(back);
      EXPECT_TRUE(!trial.rival.find("far") || trial.rival_gets(trial.far.domain()));
      EXPECT_TRUE(!trial.rival.find("near") || trial.rival_gets(trial.near.domain()));
    }
  }
}

constexpr auto kNo = [](const auto& /*result*/) { return false; };
constexpr auto kYes = [](const auto& /*result*/) { return true; };

// A receipt says "committed" as soon as that is certain, and its later steps may still be on their way.
bool may_have_landed(const Receipt& receipt) { return receipt.outcome != Outcome::not_committed; }

TEST(Bystanders, TimedOutAppendAllKeepsLock) {
  at_every_moment([](Trial& trial) { return append_all(trial.both, bytes("new"), kTimeout); },
                  may_have_landed);
}

TEST(Bystanders, OutlastAnAppend) {
  at_every_moment([](Trial& trial) { return trial.far.append(bytes("new"), kTimeout); }, kNo);
  at_every_moment([](Trial& trial) { return trial.near.append(bytes("new"), kTimeout); }, kNo);
}

TEST(Bystanders, OutlastALockedRead) {
  at_every_moment([](Trial& trial) { return read_all(trial.both, kTimeout); }, kNo);
}

TEST(Bystanders, OutlastATransaction) {
  const auto transact = [](Trial& trial) -> Receipt {
    Result<std::vector<Guard>> guards = lock_all(trial.domains, kTimeout);
    if (!guards) return {.error = guards.error()};
    Transaction transaction;
    for (Guard& guard : *guards) transaction.append(guard, bytes("new"));
    return transaction.commit();
  };
  at_every_moment(transact, may_have_landed);
}

TEST(Bystanders, OutlastATruncation) {
  at_every_moment([](Trial& trial) { return truncate_all(trial.both, {}, kTimeout); },
                  [](const Result<>& dropped) { return dropped.is(Errc::unavailable); });
}

TEST(Bystanders, OutlastAChangeOfTheCatalogue) {
  at_every_moment(
      [](Trial& trial) {
        return trial.table.domains(Texts{"one", "two"}, kPage, kTimeout);
      },
      kNo);
  at_every_moment([](Trial& trial) { return trial.table.remove_all(Texts{"far", "near"}, kTimeout); }, kYes);
  at_every_moment([](Trial& trial) { return trial.far.domain().grow(64 * kPage, kTimeout); }, kYes);
}

TEST(Bystanders, UnlockOnDeadStripeStopsOthers) {
  Trial trial;
  Guard leading = trial.near_bystander.lock().value();
  Guard held = trial.far_bystander.lock().value();
  trial.stall(1);
  ASSERT_TRUE(held.unlock().is(Errc::unavailable));
  EXPECT_TRUE(leading.write(0, bytes("text")));
  EXPECT_TRUE(trial.near.append(bytes("row"), kTimeout));
  EXPECT_TRUE(leading.unlock());
}

// Its next owner may rely on what this one wrote.
TEST(Bystanders, AGuardIsKeptUntilItsThreadsWritesHaveLanded) {
  Trial trial;
  Guard leading = trial.near_bystander.lock().value();
  Guard held = trial.far_bystander.lock().value();
  held.write(0, bytes("old")).value();
  trial.process.before_write(detail::Access::open(trial.far_bystander)->entry().extent.address,
                             [&] { trial.stall(1); });
  ASSERT_TRUE(held.write(0, bytes("new")).is(Errc::unavailable));
  EXPECT_TRUE(leading.write(0, bytes("done")).is(Errc::unavailable));
  EXPECT_TRUE(leading.unlock().is(Errc::unavailable));
  EXPECT_TRUE(trial.process.async([&] { return trial.near.append(bytes("row"), kTimeout); }).get());
  EXPECT_FALSE(trial.rival_gets(trial.near_bystander));
  trial.world.run_for(kStall);
  EXPECT_TRUE(trial.rival_gets(trial.near_bystander));
}

TEST(Bystanders, UntiedAppendLandsAfterAioUnlock) {
  Trial trial;
  Guard leading = trial.near_bystander.lock().value();
  trial.process.at_mark("submit.granted", [&] { trial.stall(1); });
  ASSERT_EQ(trial.far.append(bytes("new"), kTimeout).outcome, Outcome::unknown);
  EXPECT_TRUE(trial.process.async([&] { return leading.unlock(); }).get().is(Errc::unavailable));
  EXPECT_FALSE(trial.rival_gets(trial.near_bystander));
  trial.world.run_for(kStall);
  EXPECT_FALSE(trial.rival.find("near-bystander")->lock(1s).value().dirty());
}

// A leader's call meets the stall at each moment. What `look` finds must not change under the next owner,
// whoever unlocks, and whether the stripe is back during the unlock or after it.
void expect_nothing_lands_late(const auto& call, const auto& look) {
  for (const auto& [elsewhere, pause] : {std::pair(true, 0s), {true, 7s}, {false, 7s}}) {
    bool cut_short = true;
    for (Duration before{}; cut_short && !testing::Test::HasFailure(); before += kSanitized ? 900us : 170us) {
      SCOPED_TRACE(detail::text(elsewhere, " ", pause.count(), " after ", before.count(), " ns"));
      Trial trial;
      const Domain office = trial.rival.find("near-bystander").value();
      const Column far(trial.rival.find("far").value());
      bool began = false, ended = false;
      auto leader = trial.process.async([&, elsewhere = elsewhere, pause = pause] {
        Guard leading = trial.near_bystander.lock().value();
        const detail::Time start = trial.world.now();
        began = true;
        call(trial);
        ended = true;
        trial.world.run_until(start + pause);
        const auto unlock = [&] { return leading.unlock(); };
        return elsewhere ? trial.process.async(unlock).get() : unlock();
      });
      ASSERT_TRUE(trial.world.run_until([&] { return began; }));
      trial.world.run_for(before);
      cut_short = !ended;
      trial.stall(1);
      const Guard next = office.lock(2 * kStall).value();
      const auto found = look(far);
      trial.world.run_for(2 * kStall);
      EXPECT_EQ(look(far), found);
    }
  }
}

constexpr auto kTail = [](const Column& column) { return column.bounds().value().tail; };

TEST(Bystanders, NoRowInDoubtLandsAfterItsThreadsUnlock) {
  expect_nothing_lands_late([](Trial& trial) { std::ignore = trial.far.append(bytes("new"), kTimeout); },
                            kTail);
  expect_nothing_lands_late(
      [](Trial& trial) {
        std::ignore = append_all({&trial.far, 1}, bytes("new"), kTimeout);
      },
      kTail);
  expect_nothing_lands_late(
      [](Trial& trial) { std::ignore = append_all(trial.both, bytes("new"), kTimeout); }, kTail);
}

// As asyncio appends: a task of the library makes the commit.
TEST(Bystanders, NoAbandonedRowLandsAfterItsThreadsUnlock) {
  const auto append = [](Trial& trial) {
    const Submission row = trial.far.submit(bytes("new")).value();
    while (!row.wait(kTimeout) && !detail::abandon(row, /*at_any_cost=*/true).value()) {
    }
  };
  expect_nothing_lands_late(append, kTail);
}

TEST(Bystanders, NoTruncationInDoubtLandsAfterItsThreadsUnlock) {
  expect_nothing_lands_late(
      [](Trial& trial) { std::ignore = truncate_all(std::array{trial.far}, {}, kTimeout); },
      [](const Column& column) { return column.bounds().value().head; });
}

// To the rival this looks like a dead holder and a stripe that is out, which is why such a domain must wait.
TEST(Bystanders, NobodySucceedsAHolderThatCanStillWriteToAnotherStripe) {
  Trial trial;
  const Domain office = trial.rival.find("near-bystander").value();
  Guard leading = trial.near_bystander.lock().value();
  Guard row = trial.far.domain().lock().value();
  sim::Servers& servers = trial.world.servers();
  servers.wires().cut(trial.process.number(), servers.server(0).machine(), 300s);
  servers.wires().cut(servers.server(0).machine(), trial.process.number(), 300s);
  servers.wires().cut(trial.rivals_process.number(), servers.server(1).machine(), 300s);
  EXPECT_FALSE(office.lock(100s));
  EXPECT_TRUE(append(row, bytes("still leading")));
}

// A task, which has no deadline, takes both rows. The column has come round, so it must read the head.
TEST(Bystanders, AppendInATasksBatchOutwaitsSilentServer) {
  const std::vector row(6 * kPage, std::byte{1});
  bool cut_short = true;
  for (Duration before{}; cut_short && !HasFailure(); before += kSanitized ? 300us : 100us) {
    SCOPED_TRACE(detail::text("after ", before.count(), " ns"));
    Trial trial;
    const Column theirs(trial.rival.find("far").value());
    for (int rows = 0; rows < 2; ++rows) theirs.append(row).value();
    truncate_all(theirs);
    const detail::Time start = trial.world.now();
    auto caller = trial.process.async([&] {
      trial.far.submit(bytes("ahead")).value();
      Receipt receipt = trial.far.append(row, kTimeout);
      EXPECT_LE(trial.world.now() - start, kTimeout + 2500ms);
      return receipt;
    });
    trial.world.run_for(before);
    cut_short = !caller.done();
    trial.stall(1);
    const Receipt receipt = caller.get(2 * kStall);
    trial.world.run_for(2 * kStall);
    const Outcome outcome =
        receipt.outcome == Outcome::unknown ? settle(trial.table, receipt.token).value() : receipt.outcome;
    EXPECT_EQ(rows_unlocked(theirs).size(), outcome == Outcome::committed ? 2 : 1);
  }
}

TEST(Bystanders, AnUnlockWaitsForNoIndependentRow) {
  Trial trial;
  Guard leading = trial.near_bystander.lock().value();
  trial.process.at_mark("submit.granted", [&] { trial.stall(1); });
  const auto append = [&] { return trial.far.independent().append(bytes("new"), kTimeout); };
  ASSERT_EQ(trial.process.async(append).get().outcome, Outcome::unknown);
  EXPECT_TRUE(trial.process.async([&] { return leading.unlock(); }).get());
}

TEST(Bystanders, AnUnlockWaitsForNoRowOfAnEarlierOutage) {
  Trial trial;
  Guard leading = trial.near_bystander.lock().value();
  trial.process.at_mark("submit.granted", [&] { trial.stall(1); });
  ASSERT_EQ(trial.far.append(bytes("new"), kTimeout).outcome, Outcome::unknown);
  trial.world.run_for(2 * kStall);
  leading.check().value();
  Guard held = trial.process.async([&] { return trial.far_bystander.lock().value(); }).get();
  trial.stall(1);
  ASSERT_TRUE(trial.process.async([&] { return held.unlock(); }).get().is(Errc::unavailable));
  EXPECT_TRUE(leading.unlock());
}

}  // namespace
}  // namespace fablock::test
