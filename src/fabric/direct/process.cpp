#include "fabric/direct/process.hpp"

#include <poll.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <optional>

#include "platform/descriptor.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

// Revokers are heartbeat threads, which must not fall silent themselves.
constexpr int kExitWaitMs = 2;

std::string contents(const std::string& path) {
  std::string all;
  std::ifstream file(path);
  std::getline(file, all, '\0');
  return all;
}

std::uint64_t hash_text(const std::string& text) { return hash(std::span(text)); }

// Field 22 of proc_pid_stat(5). The command before it may hold spaces and brackets.
std::optional<std::uint64_t> start_time(std::uint64_t number) {
  const std::string stat = contents("/proc/" + std::to_string(number) + "/stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int field = 3; field < 22; ++field) fields >> skipped;
  std::uint64_t ticks = 0;
  return fields >> ticks ? std::optional(ticks) : std::nullopt;
}

bool exits_within(const Descriptor& handle, int milliseconds) {
  pollfd exit{handle.get(), POLLIN, 0};
  return poll(&exit, 1, milliseconds) == 1;
}

// The handle is opened before the start time is compared, so a signal cannot reach a successor.
ProcessFate examine(const ProcessName& process, bool kill) {
  const ProcessName self = this_process();
  if (process.boot != self.boot)
    return process.machine == self.machine ? ProcessFate::exited : ProcessFate::out_of_reach;
  if (process.kernel != self.kernel) return ProcessFate::out_of_reach;
  const Descriptor handle(static_cast<int>(syscall(SYS_pidfd_open, process.number, 0)));
  if (!handle && errno == ESRCH) return ProcessFate::exited;
  // The number may have gone to a thread, which has a start time but no handle.
  const auto started = start_time(process.number);
  if (started && started != process.started) return ProcessFate::exited;
  if (!handle) return ProcessFate::out_of_reach;
  if (exits_within(handle, 0)) return ProcessFate::exited;
  if (!started) return ProcessFate::out_of_reach;
  if (!kill) return ProcessFate::running;
  if (syscall(SYS_pidfd_send_signal, handle.get(), SIGKILL, nullptr, 0) != 0 && errno != ESRCH) {
    return ProcessFate::out_of_reach;
  }
  return exits_within(handle, kExitWaitMs) ? ProcessFate::exited : ProcessFate::running;
}

}  // namespace

ProcessName this_process() {
  const ProcessId id = system_platform().process();
  const auto started = start_time(id.number);
  const std::string boot = contents("/proc/sys/kernel/random/boot_id");
  if (!started || boot.empty()) fail(Errc::system, "the direct back end needs /proc to identify processes");
  return {hash_text(contents("/etc/machine-id") + system_platform().host_name()), hash_text(boot), id.kernel,
          id.number, *started};
}

ProcessFate fate_of(const ProcessName& process) { return examine(process, false); }

ProcessFate end_process(const ProcessName& process) { return examine(process, true); }

}  // namespace fablock::detail
