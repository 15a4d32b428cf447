#include "fabric/rseq/switch_out.hpp"

#include <linux/magic.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/vfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include "fabric/file/revocation_word.hpp"
#include "platform/fail.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kThreadBits = 0xFFFFFF;

// Nothing runs on a processor that is offline, or that belongs to a machine from which the file was copied.
bool is_absent(unsigned processor) {
  return static_cast<int>(processor) >= get_nprocs_conf() ||
         file_contents("/sys/devices/system/cpu/cpu" + std::to_string(processor) + "/online")
             .starts_with('0');
}

// Where there is a filter of system calls, a child tries first.
bool may_move(const cpu_set_t& present) {
  static constinit std::atomic<bool> forbidden{false};
  if (!calls_are_filtered()) return true;
  if (forbidden) return false;
  constexpr rlimit kNoCoreDump{1, 1};
  volatile bool survived = false;  // The program may take the child's status.
  // NOLINTBEGIN(clang-analyzer-*): fork() would stall a large process, and the child only makes system calls.
  const pid_t child = vfork();
  if (child == 0) {
    prlimit(0, RLIMIT_CORE, &kNoCoreDump, nullptr);
    sched_setaffinity(0, sizeof present, &present);
    survived = true;
    _exit(0);
  }
  // NOLINTEND(clang-analyzer-*)
  if (child < 0) return false;
  int status = -1;
  waitpid(child, &status, 0);
  forbidden = !survived && status != 0;
  return !forbidden;
}

}  // namespace

// The kernel (32), the check (8), the thread's number (24).
std::uint64_t this_thread_word() {
  static thread_local std::pair<ProcessId, std::uint64_t> known;
  const ProcessId process = system_platform().process();
  if (known.first != process) known = {process, with_check(process.kernel << 32 | gettid())};
  return known.second;
}

bool has_ended(pid_t thread) { return kill(thread, 0) != 0 && errno == ESRCH; }

bool has_left(std::uint64_t thread_word, unsigned processor) {
  if (syndrome(thread_word) != 0 || thread_word >> 32 != this_thread_word() >> 32) return false;
  return thread_has_left(static_cast<pid_t>(thread_word & kThreadBits), processor);
}

// A state of "stopped" is shown a moment before the switch, which may then never come. A wait channel is not.
bool thread_has_left(pid_t thread, unsigned processor) {
  if (has_ended(thread)) return true;
  const auto stat = has_own_proc() ? read_stat(thread) : std::nullopt;
  if (!stat) return false;
  if (stat->state == 'Z' || stat->processor != processor) return true;
  const std::string channel = file_contents("/proc/" + std::to_string(thread) + "/wchan");
  return stat->state != 'R' && !channel.empty() && channel != "0";
}

// A container may be shown figures of somebody's making, from another file system.
std::optional<std::uint64_t> idle_count(unsigned processor) {
  constexpr auto kFile = "/proc/stat";
  struct statfs system {};
  if (statfs(kFile, &system) != 0 || system.f_type != PROC_SUPER_MAGIC) return std::nullopt;
  const std::string all = file_contents(kFile);
  const std::size_t at = all.find(text("\ncpu", processor, " "));
  if (at == std::string::npos) return std::nullopt;
  std::istringstream line(all.substr(at));
  line.imbue(std::locale::classic());
  std::string other;
  std::uint64_t idle = 0;
  // The next field shows that the number is whole.
  return line >> other >> other >> other >> other >> idle >> other ? std::optional(idle) : std::nullopt;
}

bool visit(unsigned processor, const std::function<void()>& there) {
  cpu_set_t before;
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(processor, &only);
  if (sched_getaffinity(0, sizeof before, &before) != 0) return false;
  if (!may_move(before) || sched_setaffinity(0, sizeof only, &only) != 0) return is_absent(processor);
  const bool arrived = sched_getcpu() == static_cast<int>(processor);
  there();
  sched_setaffinity(0, sizeof before, &before);
  return arrived;
}

}  // namespace fablock::detail
