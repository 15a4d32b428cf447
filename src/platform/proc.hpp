// What /proc says of processes.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace fablock::detail {

// How often this thread has lacked a descriptor or memory for a look at /proc, and so found nothing there.
unsigned looks_that_fell_short();

// Whether /proc numbers processes as this one does.
bool has_own_proc();
// Fails with Errc::system unless it has its own. `who` is what needs it.
void require_own_proc(std::string_view who);

// The calling thread's. Each one shows other start times, and another steady clock.
std::uint32_t time_namespace();
// Processes for which it is the same can compare their steady clocks.
std::uint64_t steady_clock_name();

// Empty if it cannot be read.
std::string file_contents(const std::string& path);

struct ProcessStat {
  char state = 0;  // As ps(1) shows it.
  pid_t parent = 0;
  std::uint64_t started = 0;  // Clock ticks after the boot, as the reader's time namespace counts them.
  unsigned processor = 0;     // Where it last ran.
  unsigned threads = 0;
  std::uint64_t ignored = 0;  // A bit for each of the signals 1 to 31.
  bool exiting = false;       // The thread will never leave the kernel again.

  // Its first thread can be a zombie while others run on.
  bool has_exited() const { return (state == 'Z' && threads <= 1) || state == 'X'; }
};

// Of a process or a thread. Empty if there is none, or it is hidden.
std::optional<ProcessStat> read_stat(pid_t id);

struct Process {
  pid_t id = 0;
  ProcessStat stat;
};

struct NamedThread {
  std::string name;
  ProcessStat stat;
};

std::vector<NamedThread> threads_of(pid_t process);
// Empty if some may be missing, since threads began or ended during each of several tries.
std::optional<std::vector<Process>> own_threads();
// ProcessStat::started for a thread that starts now.
std::uint64_t present_tick();
std::vector<pid_t> thread_numbers_of(pid_t process);

// False if that is unknown, or its number has gone to another.
bool has_exited(pid_t process);
// Whether none of its threads can run its code again. The kernel reports the exit later: once it has freed
// the memory, and a debugger has collected the threads.
bool is_past_running(pid_t process);
bool has_thread_named(pid_t process, const std::string& name);
// Any user may read it. Empty if there is no such process, or it has no limit.
std::optional<std::uint64_t> soft_limit_of_locks(pid_t process);
// Whether one of its descriptors has a lock on just that byte of a PID namespace's file. Only its own user
// and root can tell.
bool locks_byte_of_pid_namespace(pid_t process, std::uint64_t byte);
bool is_init_of_a_namespace(pid_t process);

std::vector<pid_t> every_process();
// The number that the kernel last gave to a process or thread.
pid_t newest_process();
// Those of this process, hidden or not. It may miss one that is being adopted.
std::vector<pid_t> own_children();
// The same, of a process that is not hidden.
std::vector<pid_t> children_of(pid_t process);
// Those of this process that another thread than the first has started. Orphans go to the first.
std::vector<pid_t> children_of_later_threads();
// The `roots` and their descendants, the descendants after their parents.
std::vector<Process> family_of(const std::vector<pid_t>& roots);

}  // namespace fablock::detail
