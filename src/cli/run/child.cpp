#include "cli/run/child.hpp"

#include <fmt/core.h>
#include <linux/sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sysexits.h>

#include <cstring>

#include "cli/output.hpp"
#include "cli/run/process_tree.hpp"
#include "cli/run/socket_pair.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

[[noreturn]] void execute_when_started(int socket, std::span<char* const> words, const sigset_t& mask) {
  const pid_t keeper = getppid();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  Child::Start start{};
  if (recv(socket, &start, sizeof start, 0) != sizeof start || getppid() != keeper) _exit(EX_SOFTWARE);

  setenv("FABLOCK_EPOCH", std::to_string(start.epoch).c_str(), 1);
  setenv("FABLOCK_DIRTY", std::to_string(start.dirty).c_str(), 1);
  detail::hand_down_job_lock(start.lock);
  const bool locked = start.job.hand_down_descriptor();
  if (locked) execvp(words[0], words.data());

  const int reason = errno;
  send(socket, &reason, sizeof reason, MSG_NOSIGNAL);
  const std::string_view what = locked ? "execute" : "lock a descriptor of /proc/self/ns/pid for";
  complain(fmt::format("cannot {} {}: {}", what, words[0], std::strerror(reason)));
  _exit(reason == ENOMEM || !locked ? EX_OSERR : EX_UNAVAILABLE);
}

}  // namespace

Child::Child(const Job& job, const Front& front) {
  SocketPair ends;
  if (job.pid_namespace) init_.emplace();
  id_ = fork_into(front.cgroup, init_ ? NamespaceInit::clone_flags() : 0);
  if (id_ < 0) detail::fail_errno(init_ ? "cannot make the command's PID namespace" : "fork");
  if (id_ > 0) {
    socket_ = std::move(ends.near);
    if (init_) id_ = init_->await_command(id_);
    return;
  }
  ends.near = detail::Descriptor();
  if (init_) init_->fork_command(ends.far);
  // The keeper could not freeze what had become another user's.
  if (geteuid() != 0 && !job.allow_sudo) prctl(PR_SET_NO_NEW_PRIVS, 1UL, 0UL, 0UL, 0UL);
  execute_when_started(ends.far.get(), job.words, front.original_mask);
}

// A process that is born in its cgroup is never outside it, and takes no lock that stops the machine's forks.
pid_t Child::fork_into(const detail::Cgroup& cgroup, std::uint64_t namespaces) {
  if (cgroup) {
    clone_args how{};
    how.flags = namespaces | CLONE_INTO_CGROUP;
    how.exit_signal = SIGCHLD;
    how.cgroup = cgroup.descriptor();
    const auto child = static_cast<pid_t>(syscall(SYS_clone3, &how, sizeof how));
    has_cgroup_ = child >= 0;
    if (has_cgroup_) return child;
    cgroup.remove();
  }
  return namespaces == 0 ? fork() : static_cast<pid_t>(syscall(SYS_clone, namespaces | SIGCHLD, 0, 0, 0, 0));
}

void Child::start(const Start& start) const { send(socket_.get(), &start, sizeof start, MSG_NOSIGNAL); }

void Child::signal(int signal) const {
  if (!status_) kill(id_, signal);
}

void Child::reap() {
  for (;;) {
    int wait_status = 0;
    const pid_t exited = waitpid(-1, &wait_status, WNOHANG);
    if (exited <= 0) break;
    if (exited == id_ && !init_ && !WIFSTOPPED(wait_status)) status_ = shell_status(wait_status);
  }
  if (init_ && !status_) status_ = init_->status_of_command();
}

bool Child::failed_to_execute() const {
  int reason = 0;
  return recv(socket_.get(), &reason, sizeof reason, MSG_DONTWAIT) > 0;
}

}  // namespace fablock::cli
