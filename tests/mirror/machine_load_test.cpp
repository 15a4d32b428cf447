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
  MachineGauge gauge;
  const MachineTimes first = gauge.read(0, {});
  EXPECT_TRUE(test::eventually([&] {
    const MachineTimes now = gauge.read(0, {});
    return now.own > first.own && now.busy > first.busy;
  }));
}

TEST(WorkShares, GoByWhatEachMirrorLogsAndForgetOneThatHasLeft) {
  WorkShares shares;
  // In each second the process uses 900 ms, and stripe N logs N + 1 times 100 MB. All but the last lead.
  const auto share_after = [&](int second, std::uint32_t stripe) {
    const MirrorWork work{std::uint64_t{100'000'000} * second * (stripe + 1), stripe != 2};
    return shares.update(stripe, work, Time(second * 1s), second * 900ms);
  };
  std::array<Duration, 3> before{}, after{};
  for (int second = 0; second < 3; ++second) {
    before = after;
    for (const std::uint32_t stripe : {0, 1, 2}) after.at(stripe) = share_after(second, stripe);
  }
  const auto gain_in_ms = [&](std::uint32_t stripe) {
    return static_cast<double>((after.at(stripe) - before.at(stripe)) / 1.0ms);
  };
  EXPECT_NEAR(gain_in_ms(0), 200, 1);
  EXPECT_NEAR(gain_in_ms(1), 400, 1);
  EXPECT_NEAR(gain_in_ms(2), 300, 1);
  EXPECT_EQ(share_after(10, 2) - after[2], 8 * 900ms) << "it is alone";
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
    MachineGauge gauge;
    const Duration before = gauge.read(0, {}).stalled;
    raise(SIGSTOP);
    return gauge.read(0, {}).stalled - before >= 100ms ? 0 : 1;
  });
  siginfo_t stopped{};
  ASSERT_EQ(waitid(P_PID, child.pid(), &stopped, WSTOPPED | WEXITED | WNOWAIT), 0);
  std::this_thread::sleep_for(150ms);
  child.resume();
  EXPECT_EQ(child.wait(), 0);
}

}  // namespace
}  // namespace fablock::detail::server::mirror
