// A region names processes, and may be wrong about them. Who gets a seat, and who may be killed.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <barrier>

#include "fabric/direct/host_board.hpp"
#include "fabric/direct/seat_latch.hpp"
#include "membership/seats.hpp"
#include "platform/job.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"
#include "restore/old_jobs.hpp"
#include "tests/fabric/pool_in_file.hpp"
#include "tests/support/locale.hpp"

namespace fablock::test {
namespace {

constexpr Revocation kSilent{1, kNoSeat, Cause::silent};
constexpr Revocation kRetired{kRetiredLife, kNoSeat, Cause::reformatted};

// As if each caller had a node of its own for the device.
bool grant_every_kernel_lock() {
  std::array<sock_filter, 6> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fcntl, 0, 3),
                                    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[1])),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, F_OFD_SETLK, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{steps.size(), steps.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

// It has done `prepare`, and keeps what that gave.
std::unique_ptr<Child> start(const std::function<std::shared_ptr<void>()>& prepare) {
  const Shared<std::atomic<bool>> ready;
  auto child = std::make_unique<Child>([&] {
    const std::shared_ptr<void> kept = prepare();
    *ready = true;
    wait_to_be_killed();
    return 0;
  });
  EXPECT_TRUE(eventually([&] { return ready->load(); }));
  return child;
}

bool is_unharmed(Child& child) {
  child.send(SIGTERM);
  child.resume();
  return child.wait() == 128 + SIGTERM;
}

class Suspects : public PoolInFile {
 protected:
  void SetUp() override {
    spec_.backend = Backend::direct;
    create(spec_, false, {"east", "west"});
  }

  PoolFile file() const { return {Medium(path_), read_label(Medium(path_))}; }

  // It is in the middle of taking seat 0, for which a real joiner has a few microseconds.
  std::unique_ptr<Child> start_joiner(std::uint64_t namespaces_away = 0) {
    struct Joiner {
      std::shared_ptr<Pool> pool;
      PoolFile file;
      SeatLatch latch{file, 0};
    };
    return start([&] {
      std::shared_ptr<Joiner> joiner(new Joiner{open({.host = "east"}), file()});
      joiner->pool->attach(1, 1);
      ProcessName self = this_process();
      self.kernel += namespaces_away;
      EXPECT_TRUE(joiner->latch.try_take(self));
      return joiner;
    });
  }

  PoolSpec spec_ = kSpec;
};

TEST_F(Suspects, SecondDaxNodeUnfencesHolder) {
  Child joiners([&] {
    constexpr int kJoiners = 4;
    if (!grant_every_kernel_lock()) return -1;
    const auto pool = open({.host = "east"});
    for (Life life = 1; life <= 200; ++life) {
      std::vector<std::unique_ptr<Fabric>> fabrics(kJoiners);
      std::barrier together(kJoiners);
      std::vector<std::jthread> threads;
      threads.reserve(kJoiners);
      for (auto& fabric : fabrics) {
        threads.emplace_back([&] {
          together.arrive_and_wait();
          fabric = pool->attach(0, life);
        });
      }
      threads.clear();
      if (std::count(fabrics.begin(), fabrics.end(), nullptr) != kJoiners - 1) return 1;
      pool->revoke(0, {life, 0, Cause::left});
    }
    return 0;
  });
  EXPECT_EQ(joiners.wait(), 0);
}

TEST_F(Suspects, AJoinerKeepsItsLatchWhilePausedAndLosesItOnceDead) {
  const auto joiner = start_joiner();
  joiner->pause();
  const auto east = open({.host = "east"});
  EXPECT_EQ(east->attach(0, 1), nullptr);
  joiner->kill();
  EXPECT_NE(east->attach(0, 1), nullptr);
}

TEST_F(Suspects, DirectContainerKilledJoiningLosesSeat) {
  const auto joiner = start_joiner(/*namespaces_away=*/1);
  joiner->pause();
  const auto east = open({.host = "east"});
  EXPECT_EQ(east->attach(0, 1), nullptr);
  joiner->kill();
  EXPECT_TRUE(eventually([&] { return east->attach(0, 1) != nullptr; }));
}

TEST_F(Suspects, PausedJoinerRuinsNewDevice) {
  const auto joiner = start_joiner();
  joiner->pause();
  const auto west = open({.host = "west"});
  west->revoke(0, kRetired);
  EXPECT_THAT(west->revocation_obstacle(0), testing::HasSubstr("is taking the seat"));
  revoke_fully(system_platform(), *open({.host = "east"}), 0, kRetired);
  EXPECT_FALSE(is_unharmed(*joiner));
}

// The bystander is a peer too, but of another region.
TEST_F(Suspects, DirectSeatNamesAnyProcess) {
  const std::string other = folder_.file("other");
  create_pool(other, spec_, false, [](Pool&) {});
  const Shared<ProcessName> name;
  const auto bystander = start([&] {
    *name = this_process();
    auto pool = open_pool(other, {});
    pool->attach(0, 1);
    return pool;
  });
  const PoolFile forged = file();
  const auto east = open({.host = "east"});
  east->attach(1, 1);
  HostBoard(forged, "east").occupy(0, 1, *name);
  east->revoke(0, kSilent);
  EXPECT_THAT(east->revocation_obstacle(0), testing::HasSubstr("is not killed"));
  EXPECT_TRUE(is_unharmed(*bystander));
}

TEST_F(Suspects, APeerThatHasBecomeAnotherProgramIsRevokedAndLivesOn) {
  Child peer([&] {
    const auto pool = open({.host = "east"});
    const auto fabric = pool->attach(0, 1);
    return execlp("sleep", "sleep", "600", nullptr);
  });
  ASSERT_TRUE(eventually([&] { return file_contents(text("/proc/", peer.pid(), "/comm")) == "sleep\n"; }));
  revoke_fully(system_platform(), *open({.host = "east"}), 0, kSilent);
  EXPECT_TRUE(is_unharmed(peer));
}

// Its old threads, the one with the badge among them, may take a while to end.
TEST_F(Suspects, APeerThatIsReportedToHaveExitedIsNotKilled) {
  const auto peer = start([&] {
    const auto pool = open({.host = "east"});
    return std::make_shared<std::pair<std::shared_ptr<Pool>, std::unique_ptr<Fabric>>>(pool,
                                                                                       pool->attach(0, 1));
  });
  const auto east = open({.host = "east"});
  peer->pause();
  east->revoke(0, {1, kNoSeat, Cause::exited});
  EXPECT_EQ(east->revoked_through(0), 0);
  EXPECT_TRUE(is_unharmed(*peer));
}

// Most processes have all ones for their limit. These have a lower half of their own, so that a failure kills
// no others.
TEST(Jobs, SeatEntryKillsBystanders) {
  const std::uint32_t lifeline = JobName::lifeline_for(getpid(), 0);
  for (const std::uint64_t upper_half : {0U, ~0U}) {
    const auto bystander = start([&] {
      const rlimit limit{upper_half << 32 | lifeline, RLIM_INFINITY};
      EXPECT_EQ(setrlimit(RLIMIT_LOCKS, &limit), 0);
      return nullptr;
    });
    for (const std::uint32_t front : {0U, ~0U}) {
      if (const auto job = JobName::of_peer({0, {.number = front}, lifeline})) job->kill();
    }
    EXPECT_TRUE(is_unharmed(*bystander));
  }
}

// They have all started to end it at once.
TEST(Jobs, PeersOfOneJobStopEachOther) {
  const JobName job = JobName::of_keeper(system_platform().random(), system_platform().process(), 0);
  for (int round = 0; round < 10; ++round) {
    const Shared<std::atomic<int>> ready;
    const auto idle = start([&] {
      job.enlist(getpid());
      return nullptr;
    });
    const auto end_the_job = [&] {
      job.enlist(getpid());
      std::thread([&] {
        for (++*ready; *ready < 2;) std::this_thread::yield();
        job.kill();
      }).join();
      return 0;
    };
    const Child one(end_the_job), other(end_the_job);
    ASSERT_TRUE(eventually(
        [&] { return has_exited(idle->pid()) && has_exited(one.pid()) && has_exited(other.pid()); }));
  }
}

// Gives whether the command of the first region's job outlives the jobs that `named_in` shows.
bool outlives_a_seat(const std::string& region, const std::string& named_in,
                     const std::function<void(Pool&, const Layout&)>& then = nullptr) {
  const auto layout_of = [](Pool& pool) { return read_layout(*pool.observe(), pool.spec()); };
  const ProcessId keeper = system_platform().process();
  const JobName job = JobName::of_keeper(layout_of(*open_pool(region, {})).salt(), keeper, 0);
  const auto command = start([&] {
    job.enlist(getpid());
    return nullptr;
  });
  const auto pool = open_pool(named_in, {});
  write_occupant(*pool->administer(), layout_of(*pool), 0,
                 {kLifeStep, keeper, "", JobName::lifeline_for(getpid(), 0)});
  if (then) then(*pool, layout_of(*pool));
  end_old_jobs(system_platform(), *pool);
  return is_unharmed(*command);
}

// A format has retired every seat by the time that it looks for jobs.
TEST_F(Suspects, FormatSparesOlderReleasesCommand) {
  const std::string region = folder_.file("older");
  Table::format(region, small_table()).value();
  EXPECT_FALSE(outlives_a_seat(region, region, [](Pool& pool, const Layout& layout) {
    write_header(*pool.administer(), layout.geometry(), Format::version_4);
    for (Seat seat = 0; seat < layout.seats(); ++seat)
      pool.revoke(seat, {kRetiredLife, kNoSeat, Cause::by_operator});
  }));
}

TEST_F(Suspects, SeatNamesAnotherRegionsJob) {
  const std::string own = folder_.file("own"), other = folder_.file("other");
  Table::format(own, small_table()).value();
  Table::format(other, small_table()).value();
  EXPECT_TRUE(outlives_a_seat(own, other));
  EXPECT_FALSE(outlives_a_seat(own, own));
}

TEST(Jobs, UpgradeLeavesJobRunning) {
  const PeerName seat{1, system_platform().process(), JobName::lifeline_for(getpid(), 0)};
  const auto command = start([&] {
    const rlimit mark_of_format_2{std::uint64_t{seat.process.number} << 32 | seat.lifeline, RLIM_INFINITY};
    EXPECT_EQ(setrlimit(RLIMIT_LOCKS, &mark_of_format_2), 0);
    return nullptr;
  });
  JobName::of_peer(seat).value().kill();
  EXPECT_FALSE(is_unharmed(*command));
}

TEST(Hosts, LocaleHidesHostFromRevoke) {
  const std::string host(Occupant::kMaxHostLength + 1, 'h');
  const std::string label = host_label(host);
  const GroupedDigits locale;
  EXPECT_EQ(host_label(host), label);
}

}  // namespace
}  // namespace fablock::test
