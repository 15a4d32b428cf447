// How a mirror measures its machine, and tells its leader. tests/failover has what the leader does about it.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include "server/mirror/machine_gauge.hpp"
#include "server/mirror/machine_leads.hpp"
#include "tests/support/child.hpp"

namespace fablock::detail::server::mirror {
namespace {

using namespace std::chrono_literals;

TEST(MachineLoad, IsNoneInAnAckOfFormat5) {
  const AckBody body = AckBody::from(word::message(Space{.room = {7, 9}, .checkpoints = 1}));
  EXPECT_EQ(body.space.room.pages, 7);
  EXPECT_EQ(body.space.checkpoints, 1);
  EXPECT_EQ(slowness_of(body.load, /*added=*/150), 0);
}

TEST(MachineLoad, FollowsAllThatFormat5ReadsOfAnAck) {
  const Space space{.room = {7, 9}, .stuck_at = 3};
  const MachineLoad load{.stalled = 40, .cores = 400};
  const Bytes sent = word::message(AckBody{space, load});
  EXPECT_EQ(Bytes(sent.begin(), sent.begin() + sizeof space), word::message(space));
  EXPECT_EQ(AckBody::from(sent).load, load);
}

TEST(MachineGauge, CountsTheCoresTimesAndItsProcessesOwn) {
  MachineGauge gauge(1);
  const MachineTimes first = gauge.read();
  EXPECT_TRUE(test::eventually([&] {
    const MachineTimes now = gauge.read();
    return now.own > first.own && now.busy > first.busy;
  }));
}

TEST(MachineLeads, AreCountedAmongTheServersOfOneCluster) {
  const std::string cluster = text("cluster of process ", getpid());
  MachineLeads first(cluster, 3), stranger(cluster + " and another", 3);
  std::optional<MachineLeads> second(std::in_place, cluster, 3);
  first.note_lead(0, true);
  second->note_lead(1, true);
  EXPECT_EQ(first.count_beside(0), 0);
  EXPECT_EQ(second->count_beside(1), 1);
  EXPECT_EQ(first.count_beside(2), 2);
  EXPECT_EQ(stranger.count_beside(2), 0);
  second.reset();
  EXPECT_EQ(first.count_beside(2), 1);
  first.note_lead(0, false);
  EXPECT_EQ(first.count_beside(2), 0);
}

// A busy machine can only lengthen the stall.
TEST(MachineGauge, CountsAPauseOfItsProcessAsAStall) {
  test::Child child([] {
    MachineGauge gauge(1);
    const Duration before = gauge.read().stalled;
    raise(SIGSTOP);
    return gauge.read().stalled - before >= 100ms ? 0 : 1;
  });
  siginfo_t stopped{};
  ASSERT_EQ(waitid(P_PID, child.pid(), &stopped, WSTOPPED | WEXITED | WNOWAIT), 0);
  std::this_thread::sleep_for(150ms);
  child.resume();
  EXPECT_EQ(child.wait(), 0);
}

}  // namespace
}  // namespace fablock::detail::server::mirror
