#include "cli/run/reaper.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <sysexits.h>

#include <algorithm>

#include "cli/run/alias.hpp"
#include "cli/run/own_seat.hpp"
#include "cli/run/process_tree.hpp"
#include "cli/run/socket_pair.hpp"
#include "cli/signals.hpp"
#include "platform/proc.hpp"
#include "platform/run_names.hpp"

namespace fablock::cli {
namespace {

// What the reaper must still know once it has restarted under its own name.
struct Charge {
  Job job;
  JobOwner owner;
  detail::CgroupId cgroup;
  pid_t keeper = 0;
  int socket = -1;  // The keeper waits for a message on it.
  detail::Duration::rep lease = job.lease().count();

  void for_each_field(const auto& visit) {
    OpenOptions& options = job.region.options;
    std::apply([&](auto&... field) { (visit(field), ...); },
               std::tie(job.region.path, options.secret_file, options.host, options.fence_command, job.domain,
                        owner.process.kernel, owner.process.number, owner.token, cgroup.group, cgroup.top,
                        keeper, socket, lease));
  }
};

// It can then neither beat nor freeze its command, and no SIGCONT helps. An enclosing `fablock run` may hold
// it in the same way, but holds its command too.
bool is_held_by_a_debugger(pid_t keeper) {
  const auto watches_the_command = [](const detail::NamedThread& thread) {
    return thread.name == detail::kConfirmedName && thread.stat.state == 't';
  };
  return detail::read_stat(keeper).value_or(detail::ProcessStat{}).state == 't' &&
         std::ranges::any_of(detail::threads_of(keeper), watches_the_command) && !is_in_a_frozen_tree(keeper);
}

// It cannot be collected while one of its threads is in a write that nothing can interrupt.
bool is_dying(pid_t keeper) { return detail::read_stat(keeper).value_or(detail::ProcessStat{}).exiting; }

// The keeper is spared, since only its debugger could collect it, and peers would wait for that.
void kill_command(const Charge& charge) {
  constexpr int kMostPasses = 100;
  detail::Cgroup::find(charge.cgroup).group.kill();
  for (int pass = 0, found = 1; found != 0 && pass < kMostPasses; ++pass) {
    found = 0;
    for (const auto& [id, stat] : detail::family_of({charge.keeper})) {
      if (id != charge.keeper && !stat.has_exited() && kill(id, SIGKILL) == 0) ++found;
    }
  }
}

// A keeper that stands still would lose the lock to another host under a running command.
siginfo_t await_end_of_keeper(const Charge& charge) {
  constexpr int kLooksInALease = 8, kMostHeldLooks = 6;
  const auto pause = std::max<detail::Duration>(detail::Duration(charge.lease) / kLooksInALease,
                                                std::chrono::milliseconds(10))
                         .count();
  const timespec until_next_look{pause / std::nano::den, pause % std::nano::den};
  const sigset_t news = signal_set({SIGCHLD});
  for (int held_looks = 0;;) {
    siginfo_t end{};
    if (waitid(P_PID, charge.keeper, &end, WEXITED | WSTOPPED | WNOWAIT | WNOHANG) != 0)
      detail::fail_errno("cannot wait for the keeper");
    if (end.si_pid != 0 && end.si_code != CLD_STOPPED) return end;
    if (end.si_pid != 0) {
      kill(charge.keeper, SIGCONT);
    } else if (sigtimedwait(&news, nullptr, &until_next_look) < 0 && errno == EAGAIN) {
      held_looks = is_held_by_a_debugger(charge.keeper) ? held_looks + 1 : 0;
      if (held_looks >= kMostHeldLooks || is_dying(charge.keeper)) kill_command(charge);
    }
  }
}

// A killed keeper stays uncollected until its job has ended. Peers of this host wait for that.
int reap(const Charge& charge) {
  send(charge.socket, "", 1, MSG_NOSIGNAL);
  close(charge.socket);
  const siginfo_t end = await_end_of_keeper(charge);
  if (end.si_code != CLD_EXITED) {
    return end_adopted_job(charge.job, charge.owner, detail::Cgroup::find(charge.cgroup).group,
                           "the process that held it was killed");
  }
  waitpid(charge.keeper, nullptr, 0);
  return end.si_status;
}

}  // namespace

int run_reaper(const Job& job, const Front& front) {
  adopt_orphans();
  SocketPair ends;
  const pid_t keeper = fork();
  if (keeper < 0) detail::fail_errno("fork");
  if (keeper == 0) {
    ends.near = detail::Descriptor();
    return run_keeper(job, front, ends.far);
  }
  setsid();                          // Out of reach of what is sent to the front's process group.
  prctl(PR_SET_PDEATHSIG, SIGCONT);  // A front that has died cannot continue a stopped reaper.
  Charge charge{job, front.owner, front.cgroup.id(), keeper, dup(ends.near.get())};
  if (charge.socket < 0) detail::fail_errno("dup");
  std::vector<std::string> arguments;
  charge.for_each_field([&](const auto& field) { arguments.push_back(detail::text(field)); });
  restart_as(detail::kReaperName, job.words, arguments);
  return reap(charge);
}

std::optional<int> act_if_reaper(std::span<char* const> arguments) {
  const std::optional<std::vector<std::string>> given = restarted_as(detail::kReaperName, arguments);
  if (!given) return std::nullopt;
  Charge charge;
  std::size_t next = 0;
  charge.for_each_field([&]<class Field>(Field& field) {
    if constexpr (std::is_integral_v<Field>) {
      field = static_cast<Field>(std::stoull(given->at(next++)));
    } else {
      field = given->at(next++);
    }
  });
  return reap(charge);
}

int end_adopted_job(const Job& job, const JobOwner& owner, const detail::Cgroup& cgroup,
                    std::string_view why) {
  ProcessTree(cgroup).kill();
  give_up_seat(job, owner, detail::Cause::exited);
  report_loss(job, why);
  return EX_TEMPFAIL;
}

}  // namespace fablock::cli
