// Peers under a filter of system calls that kills, as systemd's `SystemCallFilter=~@resources` does.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "fablock/table.hpp"
#include "fabric/mapped/mapped_pool.hpp"
#include "platform/system.hpp"
#include "tests/fabric/pool_in_file.hpp"

namespace fablock::test {
namespace {

bool forbid(std::initializer_list<unsigned> calls) {
  std::vector<sock_filter> steps{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const unsigned call : calls) {
    steps.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1));
    steps.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS));
  }
  steps.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  const sock_fprog program{static_cast<std::uint16_t>(steps.size()), steps.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

class FilteredRevoker : public PoolInFile {
 protected:
  // Only a visit to the processor can complete this revocation. Gives the life that is revoked afterwards.
  int revoke_without(unsigned call) {
    create();
    const auto victims_pool = open();
    const auto victim = victims_pool->attach(1, 1);
    Child revoker([&] {
      if (!forbid({call})) return -1;
      const PoolFile file(Medium(path_), read_label(Medium(path_)));
      ControlPlane(file).processors[sched_getcpu()].writer = writer_word(1, 1);
      const auto pool = open();
      pool->revoke(1, {1, 0, Cause::silent});
      return static_cast<int>(pool->revoked_through(1));
    });
    return revoker.wait();
  }
};

TEST_F(FilteredRevoker, ThatMayNotMoveSurvivesAndLeavesTheVisitToAnother) {
  EXPECT_EQ(revoke_without(SYS_sched_setaffinity), 0);
  open()->revoke(1, {1, 0, Cause::silent});
  EXPECT_EQ(open()->revoked_through(1), 1);
}

TEST_F(FilteredRevoker, ThatMayMoveStillDoes) { EXPECT_EQ(revoke_without(SYS_sched_setattr), 1); }

// The heartbeat waits in this way once its core is crowded.
TEST(FilteredPeer, FilterKillsPeerOnBusyCore) {
  const auto filter = [] { return forbid({SYS_sched_setscheduler}); };
  Child filtered_before([&] {
    bool waited = false;
    if (filter()) system_platform().wait_politely([&] { waited = true; });
    return waited ? 0 : 1;
  });
  Child filtered_meanwhile([&] {
    bool filtered = false;
    system_platform().wait_politely([&] { filtered = filter(); });
    return filtered ? 0 : 1;
  });
  EXPECT_EQ(filtered_before.wait(), 0);
  EXPECT_EQ(filtered_meanwhile.wait(), 0);
}

TEST(FilteredPeer, WaitsBesideABusyProgramWithNoChangeOfScheduling) {
  Child filtered([] {
    if (!forbid({SYS_sched_getattr, SYS_sched_setattr, SYS_sched_setscheduler})) return -1;
    system_platform().step_aside();
    return system_platform().shorten_slice() == Duration{} ? 0 : 1;
  });
  EXPECT_EQ(filtered.wait(), 0);
}

TEST(FilteredPeer, TakesOverFromANeighbourThatIsKilled) {
  const TemporaryRegion region;
  const Shared<std::atomic<int>> stage;
  Child holder([&] {
    const Guard held = Table::open(region.path(), {.lease = 1h})->domain("job")->lock().value();
    for (*stage = 1;;) pause();
    return 0;
  });
  ASSERT_TRUE(eventually([&] { return *stage == 1; }));
  Child filtered([&] {
    if (!forbid({SYS_sched_setaffinity, SYS_sched_setattr, SYS_sched_setscheduler, SYS_setpriority}))
      return -1;
    const Domain job = Table::open(region.path(), {.lease = 1h})->domain("job").value();
    *stage = 2;
    return job.lock(60s).value().dirty() ? 0 : 1;
  });
  ASSERT_TRUE(eventually([&] { return *stage == 2; }));
  holder.kill();
  EXPECT_EQ(filtered.wait(), 0);
}

}  // namespace
}  // namespace fablock::test
