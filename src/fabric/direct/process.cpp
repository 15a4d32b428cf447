#include "fabric/direct/process.hpp"

#include <poll.h>
#include <sys/auxv.h>
#include <sys/syscall.h>

#include <csignal>

#include "fabric/direct/machine.hpp"
#include "platform/descriptor.hpp"
#include "platform/digest.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

// Revokers are heartbeat threads, which must not fall silent themselves.
constexpr int kExitWaitMs = 2;

std::uint64_t hash_text(const std::string& text) { return hash(std::span(text)); }

bool exits_within(const Descriptor& handle, int milliseconds) {
  pollfd exit{handle.get(), POLLIN, 0};
  return poll(&exit, 1, milliseconds) == 1;
}

// For a line of /proc/PID/maps. A file may show under any name, but anonymous memory is never a region.
bool may_be_a_region(std::string_view line) {
  const auto has = [&](std::string_view word) { return line.find(word) != std::string_view::npos; };
  const std::string_view path = line.substr(std::min(line.find('/'), line.size()));
  const bool is_a_file = !path.empty() && path != "/dev/zero (deleted)" &&
                         !(path.starts_with("/SYSV") && path.ends_with(" (deleted)"));
  return is_a_file && (has(" rw-s ") || has(" rwxs "));
}

// The stack is listed after the mappings, so a list that has it is whole.
bool writes_no_region(pid_t process) {
  std::istringstream maps(file_contents(text("/proc/", process, "/maps")));
  bool is_whole = false;
  for (std::string line; std::getline(maps, line); is_whole |= line.ends_with(" [stack]")) {
    if (may_be_a_region(line)) return false;
  }
  return is_whole;
}

// The handle is opened before the process is looked at, so a signal cannot reach a successor. With no badge
// to look for, it sends none.
ProcessFate examine(const ProcessName& process, const std::string& badge,
                    const std::function<bool()>& is_due) {
  const ProcessName self = this_process();
  if (process.boot != self.boot)
    return this_machine().has_word(process.machine) ? ProcessFate::other_boot : ProcessFate::out_of_reach;
  if (process.kernel != self.kernel) return ProcessFate::out_of_reach;
  const Descriptor handle(static_cast<int>(syscall(SYS_pidfd_open, process.number, 0)));
  if (handle ? exits_within(handle, 0) : errno == ESRCH) return ProcessFate::exited;
  // Format 1 kept no clock.
  if (process.clock != 0 && process.clock != self.clock) return ProcessFate::out_of_reach;
  // The number may have gone to a thread, which has a start time but no handle.
  const auto id = static_cast<pid_t>(process.number);
  const auto stat = read_stat(id);
  if (stat && stat->started != process.started) return ProcessFate::exited;
  if (!handle) return ProcessFate::out_of_reach;
  if (stat && stat->exiting && is_past_running(id)) return ProcessFate::exited;
  const bool wears_it = !badge.empty() && has_thread_named(id, badge);
  if (!badge.empty() && !wears_it && writes_no_region(id)) return ProcessFate::exited;
  const int signal = wears_it && is_due() ? SIGKILL : 0;
  const bool reached =
      stat && (syscall(SYS_pidfd_send_signal, handle.get(), signal, nullptr, 0) == 0 || errno == ESRCH);
  if (exits_within(handle, reached && !badge.empty() ? kExitWaitMs : 0)) return ProcessFate::exited;
  return reached ? ProcessFate::running : ProcessFate::out_of_reach;
}

}  // namespace

ProcessName this_process() {
  require_own_proc("the direct back end");
  const ProcessId id = system_platform().process();
  const auto stat = read_stat(static_cast<pid_t>(id.number));
  const std::string boot = file_contents("/proc/sys/kernel/random/boot_id");
  if (!stat || boot.empty()) fail(Errc::system, "the direct back end needs /proc to identify processes");
  return {Machine{name_of_this_machine()}.word(),
          hash_text(boot),
          id.kernel,
          id.number,
          time_namespace(),
          stat->started};
}

// The kernel gives each program these bytes, which are also the secret of its stack's guard.
std::uint64_t this_program() {
  constexpr std::size_t kRandomBytes = 16;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return digest({reinterpret_cast<const std::byte*>(getauxval(AT_RANDOM)), kRandomBytes});
}

ProcessFate fate_of(const ProcessName& process) { return examine(process, "", {}); }

// A thread's name has room for 15 characters.
std::string badge_for(std::uint64_t medium) {
  constexpr unsigned kDigits = 7;
  constexpr unsigned kBase = 64;
  std::string badge = "fablock:";
  for (unsigned digit = 0; digit < kDigits; ++digit, medium /= kBase)
    badge.push_back(static_cast<char>('0' + medium % kBase));
  return badge;
}

ProcessFate end_process(const ProcessName& process, const std::string& badge,
                        const std::function<bool()>& is_due) {
  return examine(process, badge, is_due);
}

}  // namespace fablock::detail
