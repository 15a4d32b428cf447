#include "platform/job.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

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
          job.end(stopping_);
          if (!stopping_) on_ended();
        })) {}
  ~JobEnding() override { stopping_ = true; }

 private:
  std::atomic<bool> stopping_{false};
  const std::unique_ptr<Activity> thread_;
};

constexpr auto kLocksVariable = "FABLOCK_HELD";

std::string listed_locks() {
  const char* list = secure_getenv(kLocksVariable);
  return list == nullptr ? "" : list;
}

}  // namespace

JobName::JobName(pid_t front, pid_t keeper, std::uint64_t keeper_started)
    : front_(front),
      lifeline_(kJobBit | static_cast<std::uint32_t>(keeper_started << kNumberBits | keeper)) {}

std::optional<JobName> JobName::of_peer(ProcessId process, std::uint32_t lifeline) {
  return (lifeline & kJobBit) == 0 ? std::nullopt : std::optional(JobName(process.number, lifeline));
}

pid_t JobName::keeper() const { return static_cast<pid_t>(lifeline_ % (1U << kNumberBits)); }

void JobName::enlist(pid_t process) const {
  rlimit limit{};
  getrlimit(RLIMIT_LOCKS, &limit);
  limit.rlim_cur = std::uint64_t{front_} << 32 | lifeline_;
  if (prlimit(process, RLIMIT_LOCKS, &limit, nullptr) != 0 && errno != ESRCH)
    fail_errno("cannot mark the command's processes, for which `ulimit -Hx` must be unlimited");
}

bool JobName::includes_this_process() const {
  pid_t process = getpid();
  while (process > 0 && !marks(process)) process = read_stat(process).value_or(ProcessStat{}).parent;
  return process > 0;
}

// A scan can miss a process that is being forked, so it takes two in a row that find nobody.
bool JobName::end(const std::atomic<bool>& stop) const {
  if (!has_own_proc()) return false;
  bool inside = false;
  bool out_of_reach = false;
  auto pause = kFirstPause;
  for (int empty_scans = 0; empty_scans < 2 && !stop;) {
    const Scan found = scan();
    empty_scans = found.whole ? empty_scans + 1 : 0;
    out_of_reach = false;
    // Descendants count too, since a job inside this one has a mark of its own.
    for (const auto& [id, stat] : family_of(found.marked)) {
      inside |= id == getpid();
      if (id == getpid() || stat.has_exited()) continue;
      if (kill(id, SIGKILL) == 0) {
        empty_scans = 0;
      } else {
        out_of_reach |= errno == EPERM;
      }
    }
    if (empty_scans != 0) continue;
    std::this_thread::sleep_for(pause);
    pause = std::min(2 * pause, kLongestPause);
  }
  if (inside) raise(SIGKILL);
  return !stop && !out_of_reach && sees_every_process();
}

// No ordinary limit has the job's bit beneath a process's number, so no seat can name a process of no job.
bool JobName::marks(pid_t process) const {
  const std::uint64_t limit = soft_limit_of_locks(process).value_or(0);
  const std::uint64_t front = limit >> 32;
  return static_cast<std::uint32_t>(limit) == lifeline_ && front != 0 && front >> kNumberBits == 0 &&
         (front_ == 0 || front == front_);
}

// A script that starts itself again and exits has a new number every millisecond, and so would be in no
// listing. The scan goes on through the numbers given out since it began, until it has caught up. It stops
// what it finds at once, and kills nothing yet, which would hide the descendants.
JobName::Scan JobName::scan() const {
  Scan found;
  const auto look_at = [&](pid_t process) {
    if (!marks(process)) return;
    found.marked.push_back(process);
    if (tgkill(getpid(), process, 0) == 0) return;
    const std::optional<ProcessStat> stat = read_stat(process);
    if (!stat || (!stat->has_exited() && kill(process, SIGSTOP) == 0)) found.whole = false;
  };
  pid_t reached = newest_process();
  std::ranges::for_each(every_process(), look_at);
  for (pid_t newest = 0; (newest = newest_process()) != reached;) {
    if (newest < reached) return {found.marked, false};  // The numbers have wrapped.
    while (reached < newest) look_at(++reached);
  }
  return found;
}

std::unique_ptr<Activity> start_ending_job(Platform& platform, ProcessId process, std::uint32_t lifeline,
                                           const std::function<void()>& on_ended) {
  const std::optional<JobName> job = JobName::of_peer(process, lifeline);
  if (!job || process.kernel != platform.process().kernel) return nullptr;
  auto ending = attempt([&] { return std::make_unique<JobEnding>(platform, *job, on_ended); });
  if (ending) return *std::move(ending);
  job->end();  // With no thread to spare.
  return nullptr;
}

std::vector<JobLock> inherited_job_locks() {
  std::istringstream list(listed_locks());
  list.imbue(std::locale::classic());
  std::vector<JobLock> locks;
  for (JobLock lock; list >> lock.table >> lock.domain >> lock.epoch;) locks.push_back(lock);
  return locks;
}

void hand_down_job_lock(const JobLock& lock) {
  std::string list = listed_locks();
  for (const std::uint64_t number : {lock.table, lock.domain, lock.epoch})
    list.append(" ").append(std::to_string(number));
  setenv(kLocksVariable, list.c_str(), 1);
}

}  // namespace fablock::detail
