// The front: the process that the user started. job.hpp tells how the processes work together.
#include <fcntl.h>
#include <sys/wait.h>
#include <sysexits.h>

#include "cli/run/job.hpp"
#include "cli/run/own_seat.hpp"
#include "cli/run/process_tree.hpp"
#include "cli/run/reaper.hpp"
#include "cli/run/witness.hpp"
#include "cli/signals.hpp"
#include "platform/fail.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::cli {
namespace {

struct ReaperEnd {
  int wait_status = 0;
  bool interrupted = false;  // This process was sent SIGINT.
};

// A stop and SIGCONT each cancel the other while it is pending, in the witness too.
bool is_cancelled(int signal) {
  if (signal == SIGCONT) return is_pending(SIGTSTP) || is_pending(SIGTTIN) || is_pending(SIGTTOU);
  return is_job_control_stop(signal) && is_pending(SIGCONT);
}

ReaperEnd relay_signals(const Job& job, pid_t reaper, int notices) {
  const Witness witness(job.words);
  const sigset_t relayed = every_signal();
  for (ReaperEnd end;;) {
    siginfo_t signal;
    if (sigwaitinfo(&relayed, &signal) < 0) continue;
    end.interrupted |= signal.si_signo == SIGINT;
    // After any signal, since a stream of lower ones would keep SIGCHLD waiting.
    if (waitpid(reaper, &end.wait_status, WNOHANG | WUNTRACED) == reaper) {
      if (!WIFSTOPPED(end.wait_status)) return {end.wait_status, end.interrupted || is_pending(SIGINT)};
      kill(reaper, SIGCONT);  // A stopped reaper would not look after the keeper.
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

}  // namespace

int run_front(const Job& job) {
  detail::require_own_proc("`fablock run`, to find all that its command starts,");
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) detail::fail_errno("pipe");
  detail::Descriptor notices(ends[1]);
  const sigset_t original_mask = block_every_signal();
  detail::Cgroup home = detail::Cgroup::of_this_process();
  detail::Cgroup cgroup = home.make_child();
  const auto token = static_cast<std::uint32_t>(detail::system_platform().random());
  const Front front{.owner = {detail::system_platform().process(), token},
                    .group = getpgrp(),
                    .notices = detail::Descriptor(ends[0]),
                    .original_mask = original_mask,
                    .home = std::move(home),
                    .cgroup = std::move(cgroup)};
  std::signal(SIGCHLD, SIG_DFL);  // If it came ignored, exit statuses would be thrown away.
  const bool adopts = !has_children();
  if (adopts) adopt_orphans();

  const pid_t reaper = fork();
  if (reaper < 0) detail::fail_errno("fork");
  if (reaper == 0) {
    notices = detail::Descriptor();
    return run_reaper(job, front);
  }

  const ReaperEnd end = relay_signals(job, reaper, notices.get());
  if (WIFSIGNALED(end.wait_status)) {
    constexpr auto kWhy = "the process that watched its holder was killed";
    if (adopts) return end_adopted_job(job, front.owner, front.cgroup, kWhy);
    notices = detail::Descriptor();  // This has the keeper end the job, unless that has been killed too.
    front.cgroup.kill();
    end_job_as_a_peer_would(job, front.owner);
    report_loss(job, kWhy);
    return EX_TEMPFAIL;
  }
  front.cgroup.remove();  // The keeper may have failed before it had a child.
  if (front.cgroup) front.home.remove_abandoned_children();
  // A shell ends its script on Ctrl-C only if the program in the foreground dies of it.
  if (end.interrupted && WEXITSTATUS(end.wait_status) == 128 + SIGINT) suffer(SIGINT);
  return WEXITSTATUS(end.wait_status);
}

}  // namespace fablock::cli
