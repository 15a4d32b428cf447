#include "platform/job.hpp"

#include <fcntl.h>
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

// Every process of the namespace can open this, and gets the same file.
constexpr auto kLockedFile = "/proc/self/ns/pid";
// Scripts redirect the lower ones.
constexpr int kLeastDescriptor = 10;

constexpr auto kLocksVariable = "FABLOCK_HELD";

bool set_mark(pid_t process, std::uint64_t mark) {
  rlimit limit{};
  getrlimit(RLIMIT_LOCKS, &limit);
  limit.rlim_cur = mark;
  return prlimit(process, RLIMIT_LOCKS, &limit, nullptr) == 0;
}

struct flock lock_on_byte(short type, std::uint64_t byte) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(byte), .l_len = 1, .l_pid = 0};
}

// A program may be started with an empty environment. So the innermost lock is also in a soft RLIMIT_RSS,
// which Linux ignores: this tag, then the low bits of the table's id, then the domain.
constexpr rlim_t kLockTag = rlim_t{1} << 61;
constexpr std::uint64_t kTableMask = (1U << 29) - 1;

rlim_t limit_for(const JobLock& lock) { return kLockTag | (lock.table & kTableMask) << 32 | lock.domain; }

std::optional<JobLock> lock_in_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_RSS, &limit);
  const JobLock lock{limit.rlim_cur >> 32 & kTableMask, limit.rlim_cur & 0xFFFF'FFFF};
  return limit_for(lock) == limit.rlim_cur ? std::optional(lock) : std::nullopt;
}

std::string listed_locks() {
  const char* list = secure_getenv(kLocksVariable);
  return list == nullptr ? "" : list;
}

}  // namespace

// The mark is even, and no shell shows it as negative.
JobName::JobName(const PeerName& peer) : kernel_(peer.process.kernel), lifeline_(peer.lifeline) {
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

void JobName::enlist(pid_t process) const {
  if (!set_mark(process, mark_) && errno != ESRCH)
    fail_errno("cannot mark the command's processes, for which `ulimit -Hx` must be unlimited");
}

bool JobName::hand_down_descriptor() const {
  const Descriptor file(open(kLockedFile, O_RDONLY | O_CLOEXEC));
  struct flock lock = lock_on_byte(F_RDLCK, mark_);
  return file && fcntl(file.get(), F_OFD_SETLK, &lock) == 0 &&
         fcntl(file.get(), F_DUPFD, kLeastDescriptor) >= 0;
}

bool JobName::descriptor_is_free() const {
  const Descriptor file(open(kLockedFile, O_RDONLY | O_CLOEXEC));
  struct flock lock = lock_on_byte(F_WRLCK, mark_);
  return file && fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK;
}

bool JobName::has_descriptor(pid_t process) const { return locks_byte_of_pid_namespace(process, mark_); }

bool JobName::includes_this_process() const {
  pid_t process = getpid();
  while (process > 0 && !is_mark(soft_limit_of_locks(process)) && !has_descriptor(process))
    process = read_stat(process).value_or(ProcessStat{}).parent;
  return process > 0 || Cgroup::of_this_process().is_within_label(mark_);
}

JobFate JobName::kill(const Cgroup& group, Time deadline, const std::atomic<bool>& stop) const {
  for (;; std::this_thread::sleep_for(kLongestPause)) {
    const unsigned before = looks_that_fell_short();
    const JobFate fate = kill_what_shows(group, deadline, stop);
    if (looks_that_fell_short() == before) return fate;
    if (stop || Time::clock::now() >= deadline) return JobFate::lingers;
  }
}

// A scan can miss a process that is being forked, so it takes two in a row that find nobody.
//
// Several of the job's own processes may be ending it. Two that stopped each other would stay so, and two
// that killed each other would leave the rest. So each changes its mark first, and those are never stopped,
// and killed last.
JobFate JobName::kill_what_shows(const Cgroup& group, Time deadline, const std::atomic<bool>& stop) const {
  const bool may_search = has_own_proc();
  if (is_mark(soft_limit_of_locks(getpid())) || has_descriptor(getpid())) set_mark(getpid(), enders_mark());
  bool by_descriptor = false;
  bool inside = false;
  bool out_of_reach = false;
  auto pause = kFirstPause;
  int empty_scans = 0;
  for (bool overdue = false; empty_scans < 2 && !stop;) {
    // Reading every process's descriptors is slow, so it is left for what nothing else has found.
    by_descriptor |= empty_scans != 0 && !descriptor_is_free();
    const Scan found = may_search ? scan(by_descriptor, stop) : Scan{};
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
      if (::kill(id, SIGKILL) == 0) {
        empty_scans = 0;
      } else {
        out_of_reach |= errno == EPERM;
      }
    }
    // After the scan, which needs the ancestors of any process that has left the group.
    if (owns(group) && !group.has_ended() && group.kill()) empty_scans = 0;
    if (empty_scans != 0) continue;
    // One scan may take longer than the caller has, so the next has the last word.
    if (std::exchange(overdue, Time::clock::now() >= deadline)) break;
    std::this_thread::sleep_for(pause);
    pause = std::min(2 * pause, kLongestPause);
  }
  if (inside) raise(SIGKILL);
  if (empty_scans < 2) return JobFate::lingers;
  return out_of_reach ? JobFate::out_of_reach : JobFate::unproven;
}

// A script that starts itself again and exits has a new number every millisecond, and so would be in no
// listing. The scan goes on through the numbers given out since it began, until it has caught up. It stops
// what it finds at once, and kills nothing yet, which would hide the descendants.
JobName::Scan JobName::scan(bool by_descriptor, const std::atomic<bool>& stop) const {
  Scan found;
  const auto look_at = [&](pid_t process) {
    if (stop && found.marked.empty()) return void(found.whole = false);  // It has left nobody stopped.
    const std::optional<std::uint64_t> limit = soft_limit_of_locks(process);
    if (!is_mark(limit) && !(by_descriptor && has_descriptor(process))) return;
    found.marked.push_back(process);
    if (limit == enders_mark()) return found.enders.push_back(process);
    if (tgkill(getpid(), process, 0) == 0) return;
    const std::optional<ProcessStat> stat = read_stat(process);
    if (!stat || (!stat->has_exited() && ::kill(process, SIGSTOP) == 0)) found.whole = false;
  };
  pid_t reached = newest_process();
  std::ranges::for_each(every_process(), look_at);
  for (pid_t newest = 0; (newest = newest_process()) != reached;) {
    if (newest < reached) return {found.marked, found.enders, false};  // The numbers have wrapped.
    while (reached < newest) look_at(++reached);
  }
  return found;
}

std::vector<JobLock> inherited_job_locks() {
  std::istringstream list(listed_locks());
  list.imbue(std::locale::classic());
  std::vector<JobLock> locks;
  for (JobLock lock; list >> lock.table >> lock.domain >> lock.epoch;) locks.push_back(lock);
  if (const std::optional<JobLock> lock = locks.empty() ? lock_in_limit() : std::nullopt)
    locks.push_back(*lock);
  return locks;
}

bool may_be_of_table(const JobLock& lock, std::uint64_t table) {
  return (lock.table & kTableMask) == (table & kTableMask);
}

void hand_down_job_lock(const JobLock& lock) {
  setenv(kLocksVariable, text(listed_locks(), ' ', lock.table, ' ', lock.domain, ' ', lock.epoch).c_str(), 1);
  if (rlimit limit{}; getrlimit(RLIMIT_RSS, &limit) == 0 && limit.rlim_cur >= kLockTag) {
    limit.rlim_cur = limit_for(lock);
    setrlimit(RLIMIT_RSS, &limit);
  }
}

}  // namespace fablock::detail
