#include "cli/run/process_tree.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "platform/fail.hpp"
#include "platform/proc.hpp"

namespace fablock::cli {
namespace {

using detail::Process;

bool has_children() {
  siginfo_t ignored;
  return waitid(P_ALL, 0, &ignored, WEXITED | WNOHANG | WNOWAIT) == 0;
}

// Parents come before their children.
std::vector<Process> descendants(const std::set<pid_t>& spared) {
  if (!has_children()) return {};
  std::vector<Process> found = detail::family_of({getpid()}, spared);
  std::erase_if(found, [](const Process& process) { return process.id == getpid(); });
  return found;
}

}  // namespace

void adopt_orphans() {
  if (prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) detail::fail_errno("cannot adopt the command's orphans");
}

bool is_stopped(pid_t process) {
  return detail::read_stat(process).value_or(detail::ProcessStat{}).state == 'T';
}

int shell_status(int wait_status) {
  return WIFSIGNALED(wait_status) ? 128 + WTERMSIG(wait_status) : WEXITSTATUS(wait_status);
}

ProcessTree ProcessTree::of_future_children() {
  ProcessTree tree;
  for (const Process& process : descendants({})) tree.spared_.insert(process.id);
  return tree;
}

// Parents stop first and continue last, so that a shell in the tree never sees its jobs stopped.
void ProcessTree::freeze() {
  for (const Process& process : descendants(spared_)) {
    if (process.stat.state != 'T' && ::kill(process.id, SIGSTOP) == 0) frozen_.insert(process.id);
  }
}

void ProcessTree::thaw() {
  if (!frozen()) return;
  std::vector<Process> processes = descendants(spared_);
  std::ranges::reverse(processes);
  for (const Process& process : processes) {
    if (frozen_.contains(process.id)) ::kill(process.id, SIGCONT);
  }
  frozen_.clear();
}

// A scan can miss a process that is being forked, but its ancestor stays in the tree until it is reaped here,
// and by then the newcomer is this process's own child. So an empty scan means an empty tree.
void ProcessTree::kill() {
  for (std::chrono::microseconds pause(100);;
       pause = std::min<decltype(pause)>(2 * pause, std::chrono::milliseconds(50))) {
    const std::vector<Process> processes = descendants(spared_);
    if (processes.empty() && (!spared_.empty() || !has_children())) break;
    for (const Process& process : processes) ::kill(process.id, SIGKILL);
    std::this_thread::sleep_for(pause);
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
  }
  frozen_.clear();
}

}  // namespace fablock::cli
