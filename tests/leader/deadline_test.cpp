// Deadlines behind a silent word server, in the simulator.
#include "fabric/access.hpp"
#include "sim/net/servers.hpp"
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

using detail::OwnDeadline;
using detail::ScopedDeadline;
using detail::Time;

class Deadlines : public testing::Test {
 protected:
  Deadlines() { world.format({.peers = 3, .domains = 4, .size = 16 << 20, .dead_after = 60s}); }

  sim::World world{{.servers = {{}}}};
};

TEST_F(Deadlines, AnInnerOneOnlyShortensUnlessItIsItsOwnAndNeitherOutlastsItsScope) {
  const auto pool = world.start_process().pool();
  const auto fabric = pool->observe();
  const Time sooner(1s), outer(2s), later(3s);
  const ScopedDeadline call(*fabric, outer);
  const auto inside = [&](const auto& /*scope*/) { return fabric->deadline(); };
  EXPECT_EQ(inside(ScopedDeadline(*fabric, sooner)), sooner);
  EXPECT_EQ(inside(ScopedDeadline(*fabric, later)), outer);
  EXPECT_EQ(inside(OwnDeadline(*fabric, later)), later);
  EXPECT_EQ(fabric->deadline(), outer);
}

TEST_F(Deadlines, LockForgetsDeadlineAfterRepair) {
  std::vector<std::pair<sim::Process*, Table>> peers;
  for (int count = 0; count < 3; ++count) {
    sim::Process& process = world.start_process();
    peers.emplace_back(&process, process.open().value());
  }
  std::ranges::sort(peers, {}, [](const auto& peer) { return peer.second.identity().seat; });
  const auto lock = [&](std::size_t peer, std::chrono::seconds timeout) {
    const Domain domain = peers[peer].second.domain("x", kPage).value();
    auto call = peers[peer].first->async([=] { return domain.lock(timeout); });
    world.run_for(300ms);
    return call;
  };
  const Guard held = lock(2, 1s).get().value();
  auto ahead = lock(0, 50s);
  peers[0].first->pause();  // So that the other waiter makes the repair.
  auto waiter = lock(1, 4s);
  peers[2].first->kill();
  world.revoke(2, peers[2].second.identity().life);
  world.run_for(500ms);
  peers[0].first->resume();
  const Guard next = ahead.get().value();
  ASSERT_FALSE(waiter.done());

  world.servers().server(0).pause_for(20s);
  world.run_for(5s);
  EXPECT_TRUE(waiter.done());
  EXPECT_TRUE(waiter.get().is(Errc::timeout));
}

}  // namespace
}  // namespace fablock::test
