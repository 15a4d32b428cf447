#include "platform/proc.hpp"

#include <fcntl.h>

#include <array>
#include <charconv>

#include "platform/descriptor.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

// NSpid has a number for each namespace, from that of /proc inward.
bool has_own_proc() {
  return file_contents("/proc/self/status").find("\nNSpid:\t" + std::to_string(getpid()) + "\n") !=
         std::string::npos;
}

void require_own_proc(std::string_view who) {
  if (!has_own_proc()) {
    fail(Errc::system, who,
         " needs the /proc of its own PID namespace: mount that, as `unshare --mount-proc` does");
  }
}

std::string file_contents(const std::string& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string all;
  std::array<char, 1024> piece{};
  for (ssize_t size = 0; file && (size = read(file.get(), piece.data(), piece.size())) > 0;)
    all.append(piece.data(), size);
  return all;
}

// The fields are numbered as in proc_pid_stat(5). The second is the command, which may hold anything.
std::optional<ProcessStat> read_stat(pid_t id) {
  const std::string line = file_contents("/proc/" + std::to_string(id) + "/stat");
  std::size_t at = line.rfind(')');
  if (at == std::string::npos) return std::nullopt;
  ProcessStat stat;
  const char* const end = line.data() + line.size();
  for (int field = 3; (at = line.find(' ', at)) != std::string::npos; ++field) {
    const char* const value = &line[++at];
    if (field == 3) stat.state = *value;
    if (field == 4) std::from_chars(value, end, stat.parent);
    if (field == 22) std::from_chars(value, end, stat.started);
    if (field == 39) std::from_chars(value, end, stat.processor);
  }
  return stat;
}

}  // namespace fablock::detail
