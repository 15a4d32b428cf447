// What /proc says of processes.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace fablock::detail {

// Whether /proc numbers processes as this one does.
bool has_own_proc();
// Fails with Errc::system if not. `who` is what needs it.
void require_own_proc(std::string_view who);

// Empty if it cannot be read.
std::string file_contents(const std::string& path);

struct ProcessStat {
  char state = 0;  // As ps(1) shows it.
  pid_t parent = 0;
  std::uint64_t started = 0;  // Clock ticks after the boot, as the reader's time namespace counts them.
  unsigned processor = 0;     // Where it last ran.
  unsigned threads = 0;

  // Its first thread can be a zombie while others run on.
  bool has_exited() const { return (state == 'Z' && threads <= 1) || state == 'X'; }
};

// Of a process or a thread. Empty if there is none, or it is hidden.
std::optional<ProcessStat> read_stat(pid_t id);

struct Process {
  pid_t id = 0;
  ProcessStat stat;
};

std::vector<pid_t> every_process();
// The `roots` and their descendants, the descendants after their parents. The `spared` and their own are left
// out.
std::vector<Process> family_of(const std::vector<pid_t>& roots, const std::set<pid_t>& spared = {});

}  // namespace fablock::detail
