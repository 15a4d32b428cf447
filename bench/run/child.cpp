#include "run/child.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

namespace fablock::bench {
namespace {

constexpr std::size_t kCoresToSpareOne = 8;
constexpr double kCallsCheckedByOneCore = 500'000;
constexpr double kRowsReconciledByOneCore = 3'000'000;

// While the load runs. Rows that are checked by their accounts can wait until it ends, if their columns last.
std::size_t checking_cores(const Plan& plan) {
  const Settings& settings = plan.settings();
  if (!settings.accounted()) return settings.rate > kCallsCheckedByOneCore ? 2 : 1;
  return plan.all_last() ? 1 : static_cast<std::size_t>(std::ceil(settings.rate / kRowsReconciledByOneCore));
}

}  // namespace

pid_t start_child(Board& board, const std::function<void()>& body) {
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) detail::fail_errno("fork");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent) run_or_exit(board, body);
  _exit(0);
}

void run_or_exit(Board& board, const std::function<void()>& body) {
  try {
    body();
  } catch (const std::exception& error) {
    board.signals().failure.set(error.what());
    _exit(1);
  }
}

void kill_and_reap(pid_t child) {
  kill(child, SIGKILL);
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
}

void require_clean_exit(const Board& board, std::string_view who, int status) {
  if (WIFSIGNALED(status)) detail::fail(Errc::system, who, " died: ", strsignal(WTERMSIG(status)));
  if (WEXITSTATUS(status) == 0) return;
  const std::string_view failure = board.signals().failure.get();
  if (failure.empty()) detail::fail(Errc::system, who, " exited with status ", WEXITSTATUS(status));
  detail::fail(Errc::system, failure);
}

Cores::Cores(const Plan& plan) {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) detail::fail_errno("sched_getaffinity");
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) all_.push_back(core);
  }
  harness_ = peers_ = all_;
  if (peers_.size() < kCoresToSpareOne) return;
  const std::size_t spared = std::clamp<std::size_t>(checking_cores(plan), 1, all_.size() / 4);
  harness_.erase(harness_.begin(), harness_.end() - spared);
  peers_.resize(peers_.size() - spared);
}

void Cores::pin(std::span<const int> cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
}

}  // namespace fablock::bench
