#include "platform/job_proof.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <thread>

#include "platform/fail.hpp"
#include "platform/proc.hpp"
#include "platform/run_names.hpp"
#include "platform/state_folder.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days kWordIsKept{90};

std::uint64_t this_kernel() { return system_platform().process().kernel; }

// Zero if it cannot be read.
std::uint64_t name_of_boot() {
  const Result<std::uint64_t> boot = attempt(this_boot);
  return boot ? *boot : 0;
}

// A time namespace shifts what /proc shows, so such a process does not know.
std::uint32_t start_of(pid_t process) {
  const bool shifted =
      file_contents("/proc/self/timens_offsets").find_first_of("123456789") != std::string::npos;
  const std::optional<ProcessStat> stat = shifted ? std::nullopt : read_stat(process);
  return stat ? static_cast<std::uint32_t>(stat->started + 1) : 0;
}

// A container that starts again may get the old one's namespace number, and so look like its kernel.
bool init_has_exited(const JobRecord& record) {
  if (record.init == 0 || !has_own_proc()) return false;
  const auto init = static_cast<pid_t>(record.init);
  const std::uint32_t started = start_of(init);
  return has_exited(init) || (started != 0 && record.init_started != 0 && started != record.init_started);
}

// Only the machine's first PID namespace shows the processes of all the others.
bool init_is_nowhere(const JobRecord& record) {
  constexpr ino_t kFirstNamespace = 0xEFFFFFFC;
  struct stat space {};
  if (stat("/proc/self/ns/pid", &space) != 0 || space.st_ino != kFirstNamespace) return false;
  if (record.init_started == 0 || !has_own_proc() || start_of(1) == 0) return false;
  return std::ranges::none_of(every_process(), [&](pid_t process) {
    const std::optional<ProcessStat> stat = read_stat(process);
    return stat && static_cast<std::uint32_t>(stat->started + 1) == record.init_started &&
           !stat->has_exited() && is_init_of_a_namespace(process);
  });
}

bool has_ended_elsewhere(const JobRecord& record) {
  return record.boot != 0 && record.boot == name_of_boot() && init_is_nowhere(record);
}

// Found as the library is loaded, since a peer's threads must not read the environment, and never destroyed.
// Empty if there is no state folder.
const fs::path& kStateFolder = *new fs::path(state_folder());

fs::path word_of(std::uint64_t kernel, std::uint32_t token) {
  return kStateFolder.empty() ? fs::path() : kStateFolder / "ended-jobs" / text(std::hex, kernel, '-', token);
}

// A reaper has adopted even work that left the cgroup too lately for the keeper to tell of it. It collects
// its dead keeper only once all of that has ended, which usually takes a moment.
bool is_left_to_its_reaper(const JobName& job, Time deadline) {
  constexpr std::chrono::milliseconds kPause{1}, kLongestWait{100};
  deadline = std::min(deadline, Time::clock::now() + kLongestWait);
  for (;; std::this_thread::sleep_for(kPause)) {
    const std::optional<ProcessStat> keeper = read_stat(job.keeper());
    if (!keeper || !keeper->exiting || !has_thread_named(keeper->parent, kReaperName)) return false;
    if (Time::clock::now() >= deadline) return true;
  }
}

// A look that lacked a descriptor has seen nothing.
template <class Look>
bool surely(const Look& look) {
  const unsigned before = looks_that_fell_short();
  return look() && looks_that_fell_short() == before;
}

}  // namespace

JobRecord JobRecord::of(CgroupId cgroup, pid_t init, std::uint32_t token) {
  return {cgroup, static_cast<std::uint32_t>(init), start_of(init), name_of_boot(), token};
}

JobFate end_job(const JobName& job, const std::optional<JobRecord>& record, Time deadline,
                const std::atomic<bool>& stop) {
  if (job.kernel() != this_kernel()) {
    const bool gone =
        record && (surely([&] { return has_ended_elsewhere(*record); }) || has_left_word(job, *record));
    if (gone) return JobFate::gone;
    return record && record->unfreezable ? JobFate::unfrozen : JobFate::unproven;
  }
  const Cgroup::Search found = Cgroup::find(record.value_or(JobRecord{}).cgroup);
  const auto proven = [&] {
    if (job.owns(found.group)) found.group.remove();
    return JobFate::gone;
  };
  const auto namespace_has_ended = [&] { return record && surely([&] { return init_has_exited(*record); }); };
  if (namespace_has_ended()) return proven();

  const JobFate fate = job.kill(found.group, deadline, stop);
  if (namespace_has_ended()) return proven();
  if (fate != JobFate::unproven) return fate;
  if (!job.descriptor_is_free()) return JobFate::out_of_reach;
  if (!record) return JobFate::gone;
  if (record->init > 1)
    return JobFate::unproven;  // The job has a namespace of its own, which is still there.
  if (is_left_to_its_reaper(job, deadline)) return JobFate::unproven;
  const bool emptied = found.removed || found.group.has_ended();
  if (!emptied && job.owns(found.group)) return JobFate::out_of_reach;
  return (emptied && !record->strayed) || has_left_word(job, *record) ? proven() : JobFate::unproven;
}

bool is_vouched_for(const JobName& job) {
  if (job.kernel() != this_kernel() || !has_own_proc()) return false;
  const auto vouches = [](const NamedThread& thread) {
    const ProcessStat& stat = thread.stat;
    return thread.name == kConfirmedName && !stat.exiting && (stat.state == 'S' || stat.state == 'R');
  };
  return std::ranges::any_of(threads_of(job.keeper()), vouches) &&
         !Cgroup::of_process(job.keeper()).is_frozen();
}

void leave_word_of_ended_job(std::uint32_t token) {
  const fs::path word = word_of(this_kernel(), token);
  if (word.empty()) return;
  std::error_code ignored;  // Without the word, an operator must free the lock.
  fs::create_directories(word.parent_path(), ignored);
  for (fs::directory_iterator old(word.parent_path(), ignored), end; old != end; old.increment(ignored)) {
    if (old->last_write_time(ignored) < fs::file_time_type::clock::now() - kWordIsKept)
      fs::remove(*old, ignored);
  }
  std::ofstream(word).close();
}

bool has_left_word(const JobName& job, const JobRecord& record) {
  return access(word_of(job.kernel(), record.token).c_str(), F_OK) == 0;
}

}  // namespace fablock::detail
