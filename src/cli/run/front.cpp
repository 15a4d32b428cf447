// The front: the process that the user started. job.hpp tells how the three work together.
#include <fcntl.h>
#include <sys/wait.h>
#include <sysexits.h>

#include "cli/run/eviction.hpp"
#include "cli/run/job.hpp"
#include "cli/run/process_tree.hpp"
#include "cli/signals.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::cli {
namespace {

// A terminal signals the whole process group, but on hanging up it tells only the session's leader.
bool command_had_it_too(const siginfo_t& signal) {
  return signal.si_code == SI_KERNEL && signal.si_signo != SIGHUP && signal.si_signo != SIGALRM;
}

struct KeeperEnd {
  int wait_status = 0;
  bool interrupted = false;  // This process was sent SIGINT.
};

KeeperEnd relay_signals(pid_t keeper, int notices) {
  const sigset_t relayed = signal_set({SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM,
                                       SIGWINCH, SIGTSTP, SIGTTIN, SIGTTOU, SIGCONT});
  for (KeeperEnd end;;) {
    siginfo_t signal;
    if (sigwaitinfo(&relayed, &signal) < 0) continue;
    if (signal.si_signo == SIGCHLD) {
      if (waitpid(keeper, &end.wait_status, WNOHANG | WUNTRACED) != keeper) continue;
      if (!WIFSTOPPED(end.wait_status)) return end;
      kill(keeper, SIGCONT);  // A stopped keeper would lose the lock under a running command.
      continue;
    }
    end.interrupted |= signal.si_signo == SIGINT;
    const Notice notice{.signal = signal.si_signo, .forward = !command_had_it_too(signal)};
    std::ignore = write(notices, &notice, sizeof notice);
    if (is_job_control_stop(signal.si_signo)) suffer(signal.si_signo);
  }
}

}  // namespace

int run_front(const Job& job) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) detail::fail_errno("pipe");
  detail::Descriptor notices(ends[1]);
  const Front front{
      .process = {keeper_kernel(detail::system_platform().random()), static_cast<std::uint32_t>(getpid())},
      .notices = detail::Descriptor(ends[0]),
      .original_mask = detail::block_signals()};
  std::signal(SIGCHLD, SIG_DFL);  // If it came ignored, exit statuses would be thrown away.
  adopt_orphans();
  ProcessTree tree = ProcessTree::of_future_children();

  const pid_t keeper = fork();
  if (keeper < 0) detail::fail_errno("fork");
  if (keeper == 0) {
    notices = detail::Descriptor();
    return run_keeper(job, front);
  }

  const KeeperEnd end = relay_signals(keeper, notices.get());
  if (WIFSIGNALED(end.wait_status)) {
    tree.kill();
    give_up_seat(job, front.process, detail::Cause::exited);
    report_loss(job, "the process that held it was killed");
    return EX_TEMPFAIL;
  }
  // A shell ends its script on Ctrl-C only if the program in the foreground dies of it.
  if (end.interrupted && WEXITSTATUS(end.wait_status) == 128 + SIGINT) suffer(SIGINT);
  return WEXITSTATUS(end.wait_status);
}

}  // namespace fablock::cli
