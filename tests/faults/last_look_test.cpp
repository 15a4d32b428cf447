// A holder with a long lease, and programs that each stay for far less.
#include "fablock/column.hpp"
#include "sim/net/servers.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

constexpr std::chrono::seconds kLease{5};

class ShortLives : public testing::TestWithParam<bool> {
 protected:
  ShortLives() { cluster.world.run_for(200ms); }

  // Opens the table, makes the call and closes it. Gives whether the call succeeded.
  bool program(const std::function<bool(const Domain&)>& call) {
    const Table table = cluster.world.start_process().open().value();
    return call(table.domain(kDomainName).value());
  }
  bool one_try() {
    return program([](const Domain& domain) { return static_cast<bool>(domain.try_lock()); });
  }
  bool revoked() { return cluster.world.revoked_through(life.seat) >= life.life; }

  Cluster cluster{{.dead_after = 100ms, .world = GetParam() ? served(1ms) : kSteady}};
  sim::Process& holder = cluster.world.start_process();
  const Table holders_table = holder.open({.lease = kLease}).value();
  const Identity life = holders_table.identity();
  Guard held = holders_table.domain(kDomainName)->lock().value();
};

INSTANTIATE_TEST_SUITE_P(, ShortLives, testing::Bool(),
                         [](const auto& info) { return info.param ? "Served" : "Mapped"; });

TEST_P(ShortLives, ShortLivedProgramsNeverFreeSilentHolder) {
  holder.kill();
  for (int second = 0; second < kLease.count(); ++second) {
    EXPECT_FALSE(one_try());
    EXPECT_FALSE(revoked());
    cluster.world.run_for(1s);
  }
  cluster.world.run_for(500ms);
  EXPECT_FALSE(one_try());
  EXPECT_TRUE(revoked());
  EXPECT_TRUE(program([](const Domain& domain) { return domain.try_lock().value().dirty(); }));
}

TEST_P(ShortLives, FreeItThoughTheyOnlyAppend) {
  const auto appends = [](const Domain& domain) {
    return static_cast<bool>(Column(domain, OnDirty::mark_clean).append({}, 100ms));
  };
  holder.kill();
  EXPECT_FALSE(program(appends));
  cluster.world.run_for(kLease + 500ms);
  EXPECT_FALSE(program(appends));
  EXPECT_TRUE(program(appends));
}

TEST_P(ShortLives, NeitherRevokeNorWaitForAHolderThatBeats) {
  for (int round = 0; round < 3; ++round) {
    const detail::Time began = cluster.world.now();
    EXPECT_FALSE(one_try());
    EXPECT_LT(cluster.world.now() - began, 200ms);
    cluster.world.run_for(2 * kLease);
  }
  EXPECT_FALSE(revoked());
}

// As after an outage of the region, which the next program cannot see.
TEST_P(ShortLives, SpareAHolderThatBeatsAgainWhileTheyWatch) {
  holder.pause_for(2 * kLease + 700ms);
  EXPECT_FALSE(one_try());
  cluster.world.run_for(2 * kLease);
  EXPECT_FALSE(one_try());
  EXPECT_FALSE(revoked());
  EXPECT_TRUE(held.unlock());
}

// It dials again after 0.8 s, and then needs several round trips.
TEST_P(ShortLives, CloseRevokesHolderAfterOutage) {
  if (!GetParam()) GTEST_SKIP() << "memory needs no connection";
  holder.pause_for(2 * kLease + 1800ms);
  EXPECT_FALSE(one_try());
  cluster.world.run_for(2 * kLease);
  EXPECT_FALSE(one_try());
  EXPECT_FALSE(revoked());
}

}  // namespace
}  // namespace fablock::test
