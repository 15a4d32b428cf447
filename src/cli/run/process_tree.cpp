#include "cli/run/process_tree.hpp"

#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <utility>

#include "platform/fail.hpp"
#include "platform/job_proof.hpp"
#include "platform/run_names.hpp"

namespace fablock::cli {
namespace {

using detail::Process;

constexpr std::chrono::seconds kImitation{5};
constexpr std::chrono::milliseconds kLongestDeparture{100};
constexpr std::chrono::microseconds kPauseForAStop{200};

// In waitpid(), or on its way out of it. A parent that vfork() holds is not.
bool may_be_waiting(pid_t process) {
  const char state = detail::read_stat(process).value_or(detail::ProcessStat{}).state;
  return state == 'R' || state == 'S';
}

// A soft RLIMIT_RSS, which Linux ignores and children inherit. RLIMIT_LOCKS may have an enclosing job's mark.
struct KeepersMark {
  static constexpr rlim_t kTag = rlim_t{1} << 62;
  static constexpr unsigned kNumberBits = 22;

  pid_t keeper = 0;  // Zero for no mark.
  std::uint32_t token = 0;

  rlim_t limit() const { return kTag | rlim_t{token} << kNumberBits | keeper; }

  static KeepersMark of(pid_t process) {
    rlimit limit{};
    prlimit(process, RLIMIT_RSS, nullptr, &limit);
    const KeepersMark mark{static_cast<pid_t>(limit.rlim_cur % (1U << kNumberBits)),
                           static_cast<std::uint32_t>(limit.rlim_cur >> kNumberBits)};
    return mark.limit() == limit.rlim_cur ? mark : KeepersMark{};
  }
};

bool has_helpers_mark(pid_t process) { return KeepersMark::of(process).keeper == getpid(); }

std::set<pid_t> helpers() {
  std::set<pid_t> found;
  for (const pid_t helper : detail::children_of_later_threads()) found.insert(helper);
  std::ranges::copy_if(detail::own_children(), std::inserter(found, found.end()), has_helpers_mark);
  return found;
}

// Far quicker than a scan, and it has those that /proc hides.
std::vector<pid_t> children() {
  std::vector<pid_t> found = detail::own_children();
  std::erase_if(found, [others = helpers()](pid_t child) { return others.contains(child); });
  return found;
}

// Parents come before their children. A helper may start during the scan.
std::vector<Process> descendants() {
  if (!has_children()) return {};
  std::vector<Process> found = detail::family_of({getpid()});
  std::set<pid_t> others = helpers();
  for (const Process& process : found) {
    if (others.contains(process.stat.parent)) others.insert(process.id);
  }
  std::erase_if(
      found, [&](const Process& process) { return process.id == getpid() || others.contains(process.id); });
  return found;
}

// Zero if there is none. It is left to be collected.
pid_t exited_child(idtype_t which, pid_t id = 0) {
  siginfo_t child{};
  waitid(which, id, &child, WEXITED | WNOHANG | WNOWAIT);
  return child.si_pid;
}

void collect(pid_t child) { waitpid(child, nullptr, WNOHANG); }

bool is_keeper(pid_t process) { return KeepersMark::of(process).keeper == process; }

// The job of a keeper in the tree has ended once all of the tree has. That keeper is collected only after
// word of this is left. So if this process is killed too, whoever adopts the keeper can still read its token.
void collect_children() {
  pid_t first = 0;
  while ((first = exited_child(P_ALL)) != 0 && !is_keeper(first)) collect(first);
  if (first == 0) return;
  std::vector<pid_t> keepers;
  for (const pid_t child : children()) {
    if (exited_child(P_PID, child) == 0) continue;
    is_keeper(child) ? keepers.push_back(child) : collect(child);
  }
  if (keepers.empty()) return collect(first);  // This kernel has no lists of children.
  if (children() != keepers) return;
  for (const pid_t keeper : keepers) {
    detail::leave_word_of_ended_job(KeepersMark::of(keeper).token);
    collect(keeper);
  }
}

}  // namespace

void adopt_orphans() {
  if (prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) detail::fail_errno("cannot adopt the command's orphans");
}

void mark_later_children(std::uint32_t token) {
  const rlimit limit{KeepersMark{getpid(), token}.limit(), RLIM_INFINITY};
  if (rlimit before{}; getrlimit(RLIMIT_RSS, &before) == 0 && before.rlim_max == RLIM_INFINITY)
    setrlimit(RLIMIT_RSS, &limit);
}

bool has_children() {
  siginfo_t ignored;
  return waitid(P_ALL, 0, &ignored, WEXITED | WNOHANG | WNOWAIT) == 0;
}

bool is_stopped(pid_t process) {
  return detail::read_stat(process).value_or(detail::ProcessStat{}).state == 'T';
}

bool is_in_a_frozen_tree(pid_t process) {
  while ((process = detail::read_stat(process).value_or(detail::ProcessStat{}).parent) != 0) {
    if (detail::has_thread_named(process, detail::kFreezingName)) return true;
  }
  return false;
}

int shell_status(int wait_status) {
  return WIFSIGNALED(wait_status) ? 128 + WTERMSIG(wait_status) : WEXITSTATUS(wait_status);
}

// Without the kernel's lists of children, it is empty only once there is no child of any kind.
bool ProcessTree::empty() const { return !has_children() || (children().empty() && !helpers().empty()); }

// A process that keeps replacing itself leaves new zombies, which count as stopped, so there are more rounds
// until it is caught.
void ProcessTree::freeze(std::chrono::nanoseconds patience) {
  constexpr int kMostRounds = 100;
  // A process that is held still cannot act on a signal, so there is nothing to wait for.
  const Clock::time_point deadline = frozen() ? Clock::now() : Clock::now() + patience;
  frozen_.merge(imitators());  // They would pass for somebody else's.
  thawed_parents_.clear();
  pthread_setname_np(pthread_self(), detail::kFreezingName);
  for (int round = 0; round < kMostRounds; ++round) {
    const std::size_t before = frozen_.size();
    stop_new_children();
    for (const pid_t child : children()) stop(child);
    stop_after_their_parents(descendants(), deadline);
    if (frozen_.size() == before) break;
  }
  hold_still(deadline);
}

// Each process first gets the time to act on its SIGSTOP, so that `ps` shows the job as stopped.
void ProcessTree::hold_still(Clock::time_point deadline) {
  while (Clock::now() < deadline && std::ranges::any_of(frozen_, may_be_waiting))
    std::this_thread::sleep_for(kPauseForAStop);
  cgroup_frozen_ |= cgroup_.freeze(true);
  std::vector<pid_t> others;
  for (const auto& [id, stat] : descendants()) {
    if (!stat.has_exited() && !(cgroup_frozen_ && cgroup_.includes(id).value_or(false))) others.push_back(id);
  }
  tracer_.hold(others);
}

// It reads only the tree's own files, since it is asked all through the job.
ProcessTree::Escapes ProcessTree::find_escapes(const detail::Cgroup& watched) const {
  const auto is_refused = [](pid_t process) { return ::kill(process, 0) != 0 && errno == EPERM; };
  Escapes found;
  for (std::vector<pid_t> waiting = children(); !waiting.empty();) {
    const pid_t process = waiting.back();
    waiting.pop_back();
    const std::optional<bool> inside = watched.includes(process);
    // A process that does not show has just been collected, unless /proc hides it as another user's.
    const bool refused = is_refused(process);
    found.strayed |= !inside.value_or(!refused);
    found.unfreezable |= refused && !(&watched == &cgroup_ && inside.value_or(false));
    std::ranges::copy(detail::children_of(process), std::back_inserter(waiting));
  }
  return found;
}

// The newest goes first, and each only once. A pass over the zombies would take longer than such a process
// lives, and the next pass would have more of them.
void ProcessTree::stop_new_children() {
  constexpr int kMostLooks = 100;
  for (int look = 0; look < kMostLooks; ++look) {
    const std::size_t before = frozen_.size();
    std::vector<pid_t> fresh = detail::own_children();
    std::erase_if(fresh, [&](pid_t child) { return frozen_.contains(child); });
    for (const pid_t helper : detail::children_of_later_threads()) std::erase(fresh, helper);
    std::ranges::reverse(fresh);
    for (const pid_t child : fresh) {
      if (!has_helpers_mark(child)) stop(child);
    }
    if (frozen_.size() == before) return;
  }
}

void ProcessTree::stop(pid_t process) {
  if (!is_stopped(process) && !tracer_.holds(process) && ::kill(process, SIGSTOP) == 0)
    frozen_.insert(process);
}

// A parent that has its signal, and has yet to act on it, can still see its child stop. A shell would take
// that job for stopped, and su(1) would stop itself after the thaw. For the same reason parents continue
// last.
void ProcessTree::stop_after_their_parents(std::vector<Process> waiting, Clock::time_point deadline) {
  while (!waiting.empty()) {
    const bool late = Clock::now() >= deadline;
    std::set<pid_t> passed_over;
    std::erase_if(waiting, [&](const Process& process) {
      const pid_t parent = process.stat.parent;
      if (!late && (passed_over.contains(parent) || (frozen_.contains(parent) && may_be_waiting(parent)))) {
        passed_over.insert(process.id);
        return false;
      }
      stop(process.id);
      return true;
    });
    if (!waiting.empty()) std::this_thread::sleep_for(kPauseForAStop);
  }
}

void ProcessTree::thaw() {
  pthread_setname_np(pthread_self(), detail::kConfirmedName);
  if (!frozen()) return;
  const auto resume = [&](pid_t process) {
    if (frozen_.erase(process) != 0) ::kill(process, SIGCONT);
  };
  std::vector<Process> processes = descendants();
  std::ranges::reverse(processes);
  std::set<pid_t> parents;
  for (const Process& process : processes) {
    if (!frozen_.contains(process.id)) continue;
    if (parents.contains(process.id)) thawed_parents_.push_back(process);
    parents.insert(process.stat.parent);
  }
  thawed_at_ = Clock::now();
  std::ranges::for_each(processes, resume, &Process::id);
  std::ranges::for_each(children(), resume);
  frozen_.clear();
  // Last, so that no `fablock run` in there finds its front still stopped.
  if (cgroup_frozen_ && cgroup_.freeze(false)) cgroup_frozen_ = false;
  tracer_.release();
}

// A `fablock run` inside this one names its thread before it stops anything.
std::set<pid_t> ProcessTree::imitators() const {
  std::set<pid_t> found;
  for (const auto& [id, thawed] : thawed_parents_) {
    const std::optional<detail::ProcessStat> stat = detail::read_stat(id);
    if (stat && stat->state == 'T' && stat->started == thawed.started && !is_in_a_frozen_tree(id))
      found.insert(id);
  }
  return found;
}

void ProcessTree::continue_imitators() {
  for (const pid_t process : imitators()) ::kill(process, SIGCONT);
  if (Clock::now() - thawed_at_ > kImitation) thawed_parents_.clear();
}

// A process that keeps replacing itself is in no scan, and nor is a hidden one. But each becomes this
// process's own child once its ancestors have gone, so the tree is empty when no child is left.
void ProcessTree::kill() {
  cgroup_.kill();
  if (tracer_.holds_any()) {
    for (const Process& process : descendants()) ::kill(process.id, SIGKILL);
    tracer_.release();
  }
  std::vector<pid_t> earlier;
  for (std::chrono::microseconds pause(100);;) {
    const std::vector<pid_t> present = children();
    for (const pid_t child : present) ::kill(child, SIGKILL);
    // The slow way is for what lies beneath a child that lingers, or that may not be signalled.
    if (std::exchange(earlier, present) == present) {
      const std::vector<Process> processes = descendants();
      if (processes.empty() && empty()) break;
      for (const Process& process : processes) ::kill(process.id, SIGKILL);
      std::this_thread::sleep_for(pause);
      pause = std::min<decltype(pause)>(2 * pause, std::chrono::milliseconds(50));
    }
    collect_children();
  }
  frozen_.clear();
  cgroup_frozen_ = false;
  // The kernel may count a process for a moment after it has been collected.
  const Clock::time_point deadline = Clock::now() + kLongestDeparture;
  while (cgroup_ && !cgroup_.has_ended() && Clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::microseconds(50));
  cgroup_.remove();
}

}  // namespace fablock::cli
