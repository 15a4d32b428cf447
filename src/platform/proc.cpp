#include "platform/proc.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <map>

#include "platform/descriptor.hpp"
#include "platform/fail.hpp"
#include "platform/folder.hpp"
#include "platform/hash.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

thread_local unsigned shortages = 0;

void note_if_shortage(int error) {
  if (error == EMFILE || error == ENFILE || error == ENOMEM) ++shortages;
}

// The entries of a folder that are numbers.
std::vector<pid_t> numbers_in(const std::string& folder) {
  std::vector<pid_t> all;
  const std::vector<std::filesystem::path> entries = files_in(folder);
  note_if_shortage(errno);
  for (const std::filesystem::path& entry : entries) {
    const std::string name = entry.filename();
    if (pid_t id = 0; std::from_chars(name.data(), name.data() + name.size(), id).ec == std::errc())
      all.push_back(id);
  }
  return all;
}

// The number that follows `at` and any spaces.
template <class Number>
std::optional<Number> number_at(std::string_view line, std::size_t at) {
  line.remove_prefix(std::min(line.find_first_not_of(' ', at), line.size()));
  Number number = 0;
  const bool found = std::from_chars(line.data(), line.data() + line.size(), number).ec == std::errc();
  return found ? std::optional(number) : std::nullopt;
}

// The fields are numbered as in proc_pid_stat(5). The second is the command, which may hold anything.
std::optional<ProcessStat> parse_stat(const std::string& line) {
  constexpr unsigned kExiting = 4;  // PF_EXITING
  std::size_t at = line.rfind(')');
  if (at == std::string::npos) return std::nullopt;
  ProcessStat stat;
  unsigned flags = 0;
  const char* const end = line.data() + line.size();
  for (int field = 3; (at = line.find(' ', at)) != std::string::npos; ++field) {
    const char* const value = &line[++at];
    if (field == 3) stat.state = *value;
    if (field == 4) std::from_chars(value, end, stat.parent);
    if (field == 9) std::from_chars(value, end, flags);
    if (field == 20) std::from_chars(value, end, stat.threads);
    if (field == 22) std::from_chars(value, end, stat.started);
    if (field == 33) std::from_chars(value, end, stat.ignored);
    if (field == 39) std::from_chars(value, end, stat.processor);
  }
  stat.exiting = (flags & kExiting) != 0;
  return stat;
}

std::vector<pid_t> children_in(const std::string& tasks, const std::vector<pid_t>& threads) {
  std::vector<pid_t> children;
  for (const pid_t thread : threads) {
    const std::string list = file_contents(text(tasks, '/', thread, "/children"));
    for (std::size_t at = 0; const auto child = number_at<pid_t>(list, at); at = list.find(' ', at + 1))
      children.push_back(*child);
  }
  return children;
}

}  // namespace

unsigned looks_that_fell_short() { return shortages; }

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
  if (!file) note_if_shortage(errno);
  std::string all;
  std::array<char, 1024> piece{};
  for (ssize_t size = 0; file && (size = read(file.get(), piece.data(), piece.size())) > 0;)
    all.append(piece.data(), size);
  return all;
}

std::uint32_t time_namespace() {
  struct stat space {};
  stat("/proc/thread-self/ns/time", &space);
  return static_cast<std::uint32_t>(space.st_ino);
}

// A namespace's number goes to the next one as soon as it has ended, whatever that one's offset.
std::uint64_t steady_clock_name() {
  const std::string offsets = file_contents("/proc/self/timens_offsets");
  return hash(std::span(offsets), this_boot() ^ time_namespace());
}

std::optional<ProcessStat> read_stat(pid_t id) {
  return parse_stat(file_contents(text("/proc/", id, "/stat")));
}

bool has_exited(pid_t process) {
  if (kill(process, 0) != 0 && errno == ESRCH) return true;
  return has_own_proc() && read_stat(process).value_or(ProcessStat{}).has_exited();
}

// A listing may miss a thread. But those that are exiting both before and after the count were among it.
bool is_past_running(pid_t process) {
  const std::string folder = text("/proc/", process, "/task/");
  const auto stat_of = [&](pid_t thread) { return parse_stat(file_contents(text(folder, thread, "/stat"))); };
  const auto is_exiting = [&](pid_t thread) { return stat_of(thread).value_or(ProcessStat{}).exiting; };
  if (!is_exiting(process)) return false;
  const std::vector<pid_t> listed = numbers_in(folder);
  std::set<pid_t> exiting;
  std::ranges::copy_if(listed, std::inserter(exiting, exiting.end()), is_exiting);
  const unsigned count = stat_of(process).value_or(ProcessStat{}).threads;
  return count != 0 && std::ranges::count_if(exiting, is_exiting) >= count;
}

std::vector<NamedThread> threads_of(pid_t process) {
  const std::string folder = text("/proc/", process, "/task/");
  std::vector<NamedThread> threads;
  for (const pid_t thread : numbers_in(folder)) {
    const std::string line = file_contents(text(folder, thread, "/stat"));
    const std::size_t name = line.find('(') + 1;
    if (const auto stat = parse_stat(line))
      threads.push_back({line.substr(name, line.rfind(')') - name), *stat});
  }
  return threads;
}

std::vector<pid_t> thread_numbers_of(pid_t process) { return numbers_in(text("/proc/", process, "/task")); }

bool has_thread_named(pid_t process, const std::string& name) {
  const std::string threads = text("/proc/", process, "/task/");
  return std::ranges::any_of(numbers_in(threads), [&](pid_t thread) {
    return file_contents(text(threads, thread, "/comm")) == name + '\n';
  });
}

// The call is far quicker than the file, but needs the same user and group.
std::optional<std::uint64_t> soft_limit_of_locks(pid_t process) {
  constexpr std::string_view kHeading = "Max file locks";
  if (rlimit limit{}; prlimit(process, RLIMIT_LOCKS, nullptr, &limit) == 0)
    return limit.rlim_cur == RLIM_INFINITY ? std::nullopt : std::optional(limit.rlim_cur);
  if (errno == ESRCH) return std::nullopt;
  const std::string limits = file_contents(text("/proc/", process, "/limits"));
  const std::size_t line = limits.find(kHeading);
  return line == std::string::npos ? std::nullopt : number_at<std::uint64_t>(limits, line + kHeading.size());
}

bool locks_byte_of_pid_namespace(pid_t process, std::uint64_t byte) {
  const std::string folder = text("/proc/", process), range = text(' ', byte, ' ', byte, '\n');
  return std::ranges::any_of(numbers_in(folder + "/fd"), [&](int descriptor) {
    const std::string number = std::to_string(descriptor);
    std::error_code ignored;
    return std::filesystem::read_symlink(folder + "/fd/" + number, ignored).native().starts_with("pid:[") &&
           file_contents(folder + "/fdinfo/" + number).find(range) != std::string::npos;
  });
}

bool is_init_of_a_namespace(pid_t process) {
  const std::string status = file_contents(text("/proc/", process, "/status"));
  const std::size_t line = status.find("\nNSpid:");
  return line != std::string::npos && status.substr(0, status.find('\n', line + 1)).ends_with("\t1");
}

std::vector<pid_t> every_process() { return numbers_in("/proc"); }

pid_t newest_process() {
  const std::string load = file_contents("/proc/loadavg");
  return number_at<pid_t>(load, load.rfind(' ')).value_or(0);
}

// A listing can pass over the thread after one that ends. It is whole if as many of its threads outlast a
// count.
std::optional<std::vector<Process>> own_threads() {
  constexpr int kMostTries = 4;
  for (int tries = 0; tries < kMostTries; ++tries) {
    const std::vector<pid_t> listed = numbers_in("/proc/self/task");
    const unsigned count = read_stat(getpid()).value_or(ProcessStat{}).threads;
    std::vector<Process> threads;
    for (const pid_t id : listed) {
      if (const auto stat = parse_stat(file_contents(text("/proc/self/task/", id, "/stat"))))
        threads.push_back({id, *stat});
    }
    if (count != 0 && threads.size() >= count) return threads;
  }
  return std::nullopt;
}

std::uint64_t present_tick() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  const std::int64_t per_second = sysconf(_SC_CLK_TCK);
  return now.tv_sec * per_second + now.tv_nsec * per_second / std::nano::den;
}

std::vector<pid_t> own_children() { return children_in("/proc/self/task", numbers_in("/proc/self/task")); }

std::vector<pid_t> children_of(pid_t process) {
  const std::string tasks = text("/proc/", process, "/task");
  return children_in(tasks, numbers_in(tasks));
}

std::vector<pid_t> children_of_later_threads() {
  std::vector<pid_t> threads = numbers_in("/proc/self/task");
  std::erase(threads, getpid());
  return children_in("/proc/self/task", threads);
}

std::vector<Process> family_of(const std::vector<pid_t>& roots) {
  if (roots.empty()) return {};
  std::vector<Process> found;
  std::map<pid_t, std::vector<Process>> children;
  for (const pid_t id : every_process()) {
    const auto stat = read_stat(id);
    if (stat) (std::ranges::count(roots, id) != 0 ? found : children[stat->parent]).push_back({id, *stat});
  }
  for (std::size_t next = 0; next < found.size(); ++next)
    std::ranges::copy(std::exchange(children[found[next].id], {}), std::back_inserter(found));
  return found;
}

}  // namespace fablock::detail
