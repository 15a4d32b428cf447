// The stewards beside three mirrors.
#include "tests/mirror/cluster.hpp"
#include "tests/support/stewards.hpp"

namespace fablock::test {
namespace {

TEST(StewardsOfMirrors, FollowTheLeadAwayFromAMachineThatStandsStill) {
  Cluster cluster;
  cluster.start_all({"--memory"});
  cluster.settle();
  OfficeUser user(cluster.url());
  const detail::TermLine first = user.await_steward(detail::Rank::beside_leader);
  Child& leader = cluster.process(cluster.leader());

  leader.pause();
  kill(steward_of(leader.pid()), SIGSTOP);

  EXPECT_GT(user.await_steward(detail::Rank::beside_leader, first.id).holder.life, first.holder.life);
}

}  // namespace
}  // namespace fablock::test
