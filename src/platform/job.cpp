#include "platform/job.hpp"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <thread>
#include <utility>

#include "platform/digest.hpp"
#include "platform/fail.hpp"
#include "platform/proc.hpp"

namespace fablock::detail {
namespace {

// A job's lifeline is this bit, which no segment's number has, then some of the keeper's start time, then the
// keeper's number.
constexpr std::uint32_t kJobBit = 1U << 31;
constexpr unsigned kNumberBits = 22;

constexpr std::chrono::microseconds kFirstPause{100};
constexpr std::chrono::microseconds kLongestPause{20'000};

class JobEnding : public Activity {
 public:
  JobEnding(Platform& platform, JobName job, std::function<void()> on_ended)
      : thread_(platform.start_thread("fablock-job", [this, job, on_ended = std::move(on_ended)] {
          job.end(kNever, stopping_);
          searching_ = false;
          if (!stopping_) on_ended();
        })) {}
  ~JobEnding() override { stopping_ = true; }
  bool wind_down() override {
    stopping_ = true;
    return !searching_;
  }

 private:
  std::atomic<bool> stopping_{false};
  std::atomic<bool> searching_{true};
  const std::unique_ptr<Activity> thread_;
};

bool set_mark(pid_t process, std::uint64_t mark, decltype(RLIMIT_LOCKS) resource = RLIMIT_LOCKS) {
  rlimit limit{};
  getrlimit(resource, &limit);
  limit.rlim_cur = mark;
  return prlimit(process, resource, &limit, nullptr) == 0;
}

// Of any job. Nobody means such a limit.
bool looks_like_a_mark(std::optional<std::uint64_t> limit) { return limit.value_or(0) >> 32 != 0; }

// A job's tag is what its timer slack has over a multiple of the step, such as the default of 50 µs.
constexpr std::uint64_t kSlackStepNs = 5000;
constexpr std::uint64_t kLeastTag = 1001;

std::uint64_t tag_of(std::uint64_t mark) { return kLeastTag + mark % (kSlackStepNs - kLeastTag); }

// What a process can only have from the one that forked it.
struct Heritage {
  std::optional<std::uint64_t> limit;
  std::uint64_t slack_ns = 0;  // Zero also if it cannot be read.

  bool is_of_a_job() const { return looks_like_a_mark(limit) || slack_ns % kSlackStepNs >= kLeastTag; }
  bool is_of_no_job() const { return !is_of_a_job() && slack_ns != 0 && slack_ns % kSlackStepNs == 0; }
  bool is_of(std::uint64_t mark) const {
    return looks_like_a_mark(limit) ? limit == mark || limit == mark + 1
                                    : slack_ns % kSlackStepNs == tag_of(mark);
  }
};

// An environment has one for each job that it was made in, the innermost last.
struct Listed {
  std::uint64_t mark = 0;
  pid_t group = 0;
};

std::vector<Listed> parse_jobs(const std::string& words) {
  std::istringstream list(words);
  list.imbue(std::locale::classic());
  std::vector<Listed> jobs;
  for (Listed job; list >> job.mark >> job.group;) jobs.push_back(job);
  return jobs;
}

constexpr auto kLocksVariable = "FABLOCK_HELD";
constexpr auto kMarksVariable = "FABLOCK_JOBS";

std::string listed_in(const char* variable) {
  const char* list = secure_getenv(variable);
  return list == nullptr ? "" : list;
}

void add_to_list(const char* variable, std::initializer_list<std::uint64_t> numbers) {
  std::string list = listed_in(variable);
  for (const std::uint64_t number : numbers) list.append(" ").append(std::to_string(number));
  setenv(variable, list.c_str(), 1);
}

}  // namespace

// The mark is even, and no shell shows it as negative.
JobName::JobName(const PeerName& peer) : lifeline_(peer.lifeline) {
  const std::array<std::uint64_t, 3> name{peer.table, peer.process.kernel, peer.lifeline};
  mark_ = digest(std::as_bytes(std::span(name))) >> 2 << 1;
}

std::uint32_t JobName::lifeline_for(pid_t keeper, std::uint64_t keeper_started) {
  return kJobBit | static_cast<std::uint32_t>(keeper_started << kNumberBits | keeper);
}

bool JobName::is_shown_by(std::uint32_t lifeline) { return (lifeline & kJobBit) != 0; }

std::optional<JobName> JobName::of_peer(const PeerName& peer) {
  return is_shown_by(peer.lifeline) ? std::optional(JobName(peer)) : std::nullopt;
}

JobName JobName::of_keeper(std::uint64_t table, ProcessId keeper, std::uint64_t keeper_started) {
  return JobName({table, keeper, lifeline_for(static_cast<pid_t>(keeper.number), keeper_started)});
}

pid_t JobName::keeper() const { return static_cast<pid_t>(lifeline_ % (1U << kNumberBits)); }

// A migration meets the seats of format 2, whose jobs bear a process's number above the lifeline.
bool JobName::is_mark(std::optional<std::uint64_t> limit) const {
  const std::uint64_t above = limit.value_or(0) >> 32;
  const bool of_format_2 = above != 0 && above >> kNumberBits == 0 && limit == (above << 32 | lifeline_);
  return limit == mark_ || limit == enders_mark() || of_format_2;
}

bool JobName::includes(pid_t process, std::optional<std::uint64_t> limit) const {
  if (is_mark(limit)) return true;
  if (looks_like_a_mark(limit) && is_mark(soft_limit_of_resident_set(process))) return true;
  const Heritage heritage{limit, timer_slack_ns(process).value_or(0)};
  if (heritage.is_of_no_job()) return false;
  if (!heritage.is_of_a_job()) return includes_by_its_group(process);
  const std::vector<Listed> jobs = parse_jobs(variable_of(process, kMarksVariable));
  return std::ranges::count(jobs, mark_, &Listed::mark) != 0 && heritage.is_of(jobs.back().mark);
}

// With no heritage to go by, a list counts only in the process group that it was made for, and not under a
// parent there which is no part of the job. The group is older than the job, so its leader is none either.
bool JobName::includes_by_its_group(pid_t process) const {
  const pid_t group = getpgid(process);
  if (group <= 0 || group == process) return false;
  const pid_t parent = read_stat(process).value_or(ProcessStat{}).parent;
  if (parent <= 0 || (getpgid(parent) == group && !includes(parent, soft_limit_of_locks(parent))))
    return false;
  return std::ranges::any_of(parse_jobs(variable_of(process, kMarksVariable)),
                             [&](const Listed& job) { return job.mark == mark_ && job.group == group; });
}

// The parent still has the limit that this process was born with.
void JobName::hand_down() const {
  const auto slack_ns = static_cast<std::uint64_t>(std::max(prctl(PR_GET_TIMERSLACK), 0));
  const std::vector<Listed> outer = parse_jobs(listed_in(kMarksVariable));
  const Heritage heritage{soft_limit_of_locks(getppid()), slack_ns};
  const auto is_in = [&](const Listed& job) {
    return heritage.is_of_a_job() ? heritage.is_of(job.mark)
                                  : !heritage.is_of_no_job() && job.group == getpgrp();
  };
  if (outer.empty() || !is_in(outer.back())) unsetenv(kMarksVariable);
  add_to_list(kMarksVariable, {mark_, static_cast<std::uint64_t>(getpgrp())});
  prctl(PR_SET_TIMERSLACK, slack_ns - slack_ns % kSlackStepNs + tag_of(mark_));
}

void JobName::enlist(pid_t process) const {
  if (const auto outer = soft_limit_of_locks(getpid()); looks_like_a_mark(outer))
    set_mark(process, outer.value_or(0), RLIMIT_RSS);
  if (!set_mark(process, mark_) && errno != ESRCH)
    fail_errno("cannot mark the command's processes, for which `ulimit -Hx` must be unlimited");
}

bool JobName::includes_this_process() const {
  pid_t process = getpid();
  while (process > 0 && !includes(process, soft_limit_of_locks(process)))
    process = read_stat(process).value_or(ProcessStat{}).parent;
  return process > 0;
}

JobFate JobName::end(Time deadline, const std::atomic<bool>& stop) const {
  for (;; std::this_thread::sleep_for(kLongestPause)) {
    const unsigned before = looks_that_fell_short();
    const JobFate fate = end_what_shows(deadline, stop);
    if (looks_that_fell_short() == before) return fate;
    if (stop || Time::clock::now() >= deadline) return JobFate::lingers;
  }
}

// A scan can miss a process that is being forked, so it takes two in a row that find nobody.
//
// Several of the job's own processes may be ending it. Two that stopped each other would stay so, and two
// that killed each other would leave the rest. So each changes its mark first, and those are never stopped,
// and killed last.
JobFate JobName::end_what_shows(Time deadline, const std::atomic<bool>& stop) const {
  if (!has_own_proc()) return JobFate::unknown;
  if (includes(getpid(), soft_limit_of_locks(getpid()))) set_mark(getpid(), enders_mark());
  bool inside = false;
  bool out_of_reach = false;
  auto pause = kFirstPause;
  int empty_scans = 0;
  for (bool overdue = false; empty_scans < 2 && !stop;) {
    const Scan found = scan(stop);
    empty_scans = found.whole ? empty_scans + 1 : 0;
    out_of_reach = false;
    // Descendants count too, since they may have lost every mark.
    std::vector<Process> family = family_of(found.marked);
    std::stable_partition(family.begin(), family.end(), [&](const Process& process) {
      return std::ranges::count(found.enders, process.id) == 0;
    });
    for (const auto& [id, stat] : family) {
      inside |= id == getpid();
      if (id == getpid() || stat.has_exited()) continue;
      if (kill(id, SIGKILL) == 0) {
        empty_scans = 0;
      } else {
        out_of_reach |= errno == EPERM;
      }
    }
    if (empty_scans != 0) continue;
    // One scan may take longer than the caller has, so the next has the last word.
    if (std::exchange(overdue, Time::clock::now() >= deadline)) break;
    std::this_thread::sleep_for(pause);
    pause = std::min(2 * pause, kLongestPause);
  }
  if (inside) raise(SIGKILL);
  if (empty_scans < 2) return JobFate::lingers;
  return !out_of_reach && sees_every_process() ? JobFate::gone : JobFate::unknown;
}

// A script that starts itself again and exits has a new number every millisecond, and so would be in no
// listing. The scan goes on through the numbers given out since it began, until it has caught up. It stops
// what it finds at once, and kills nothing yet, which would hide the descendants.
JobName::Scan JobName::scan(const std::atomic<bool>& stop) const {
  Scan found;
  const auto look_at = [&](pid_t process) {
    if (stop && found.marked.empty()) return void(found.whole = false);  // It has left nobody stopped.
    const std::optional<std::uint64_t> limit = soft_limit_of_locks(process);
    if (!includes(process, limit)) return;
    found.marked.push_back(process);
    if (limit == enders_mark()) return found.enders.push_back(process);
    if (tgkill(getpid(), process, 0) == 0) return;
    const std::optional<ProcessStat> stat = read_stat(process);
    if (!stat || (!stat->has_exited() && kill(process, SIGSTOP) == 0)) found.whole = false;
  };
  pid_t reached = newest_process();
  std::ranges::for_each(every_process(), look_at);
  for (pid_t newest = 0; (newest = newest_process()) != reached;) {
    if (newest < reached) return {found.marked, found.enders, false};  // The numbers have wrapped.
    while (reached < newest) look_at(++reached);
  }
  return found;
}

std::unique_ptr<Activity> start_ending_job(Platform& platform, const PeerName& peer,
                                           const std::function<void()>& on_ended) {
  const std::optional<JobName> job = JobName::of_peer(peer);
  if (!job || peer.process.kernel != platform.process().kernel) return nullptr;
  auto ending = attempt([&] { return std::make_unique<JobEnding>(platform, *job, on_ended); });
  if (ending) return *std::move(ending);
  job->end();  // With no thread to spare.
  return nullptr;
}

std::vector<JobLock> inherited_job_locks() {
  std::istringstream list(listed_in(kLocksVariable));
  list.imbue(std::locale::classic());
  std::vector<JobLock> locks;
  for (JobLock lock; list >> lock.table >> lock.domain >> lock.epoch;) locks.push_back(lock);
  return locks;
}

void hand_down_job_lock(const JobLock& lock) {
  add_to_list(kLocksVariable, {lock.table, lock.domain, lock.epoch});
}

}  // namespace fablock::detail
