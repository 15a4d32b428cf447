// The front: the process that the user started. job.hpp tells how the processes work together.
#include <fcntl.h>
#include <sys/wait.h>
#include <sysexits.h>

#include "cli/run/job.hpp"
#include "cli/run/process_tree.hpp"
#include "cli/run/witness.hpp"
#include "cli/signals.hpp"
#include "platform/fail.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::cli {
namespace {

struct KeeperEnd {
  int wait_status = 0;
  bool interrupted = false;  // This process was sent SIGINT.
};

// A stop and SIGCONT each cancel the other while it is pending, in the witness too.
bool is_cancelled(int signal) {
  if (signal == SIGCONT) return is_pending(SIGTSTP) || is_pending(SIGTTIN) || is_pending(SIGTTOU);
  return is_job_control_stop(signal) && is_pending(SIGCONT);
}

KeeperEnd relay_signals(const Job& job, pid_t keeper, int notices) {
  const Witness witness(job.words);
  const sigset_t relayed = every_signal();
  for (KeeperEnd end;;) {
    siginfo_t signal;
    if (sigwaitinfo(&relayed, &signal) < 0) continue;
    end.interrupted |= signal.si_signo == SIGINT;
    // After any signal, since a stream of lower ones would keep SIGCHLD waiting.
    if (waitpid(keeper, &end.wait_status, WNOHANG | WUNTRACED) == keeper) {
      if (!WIFSTOPPED(end.wait_status)) return {end.wait_status, end.interrupted || is_pending(SIGINT)};
      kill(keeper, SIGCONT);  // A stopped keeper would lose the lock under a running command.
    }
    if (signal.si_signo == SIGCHLD && signal.si_code != SI_USER) continue;
    const Notice notice{.signal = signal.si_signo, .to_group = witness.had(signal.si_signo)};
    if (is_cancelled(notice.signal)) continue;
    // The witness has taken any repeats for one.
    if (notice.to_group && notice.signal < SIGRTMIN && notice.signal != SIGCHLD)
      take_if_pending(notice.signal);
    std::ignore = write(notices, &notice, sizeof notice);
    if (is_job_control_stop(notice.signal)) suffer(notice.signal);
  }
}

// For the keeper's parent, which has adopted all that is left of the job, and nothing else.
int end_job_of_killed_keeper(const Job& job, const Front& front) {
  ProcessTree(front.cgroup).kill();
  give_up_seat(job, front, detail::Cause::exited);
  report_loss(job, "the process that held it was killed");
  return EX_TEMPFAIL;
}

int run_reaper(const Job& job, const Front& front) {
  adopt_orphans();
  const pid_t keeper = fork();
  if (keeper < 0) detail::fail_errno("fork");
  if (keeper == 0) return run_keeper(job, front);
  setsid();
  int wait_status = 0;
  while (waitpid(keeper, &wait_status, WUNTRACED) != keeper || WIFSTOPPED(wait_status)) kill(keeper, SIGCONT);
  return WIFSIGNALED(wait_status) ? end_job_of_killed_keeper(job, front) : WEXITSTATUS(wait_status);
}

}  // namespace

int run_front(const Job& job) {
  detail::require_own_proc("`fablock run`, to find all that its command starts,");
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) detail::fail_errno("pipe");
  detail::Descriptor notices(ends[1]);
  const sigset_t original_mask = block_every_signal();
  detail::Cgroup home = detail::Cgroup::of_this_process();
  detail::Cgroup cgroup = home.make_child();
  const Front front{.process = detail::system_platform().process(),
                    .group = getpgrp(),
                    .notices = detail::Descriptor(ends[0]),
                    .original_mask = original_mask,
                    .home = std::move(home),
                    .cgroup = std::move(cgroup),
                    .token = static_cast<std::uint32_t>(detail::system_platform().random())};
  std::signal(SIGCHLD, SIG_DFL);  // If it came ignored, exit statuses would be thrown away.
  const bool needs_reaper = has_children();
  if (!needs_reaper) adopt_orphans();

  const pid_t keeper = fork();
  if (keeper < 0) detail::fail_errno("fork");
  if (keeper == 0) {
    notices = detail::Descriptor();
    return needs_reaper ? run_reaper(job, front) : run_keeper(job, front);
  }

  const KeeperEnd end = relay_signals(job, keeper, notices.get());
  if (WIFSIGNALED(end.wait_status)) {
    if (!needs_reaper) return end_job_of_killed_keeper(job, front);
    report_loss(job,
                "the process that watched its holder was killed");  // This exit has the keeper end the job.
    return EX_TEMPFAIL;
  }
  front.cgroup.remove();  // The keeper may have failed before it had a child.
  if (front.cgroup) front.home.remove_abandoned_children();
  // A shell ends its script on Ctrl-C only if the program in the foreground dies of it.
  if (end.interrupted && WEXITSTATUS(end.wait_status) == 128 + SIGINT) suffer(SIGINT);
  return WEXITSTATUS(end.wait_status);
}

}  // namespace fablock::cli
