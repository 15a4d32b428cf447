#include "server/mirror/machine_gauge.hpp"

#include <sched.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <random>
#include <sstream>

#include "platform/threads.hpp"

namespace fablock::detail::server::mirror {
namespace {

using namespace std::chrono_literals;

// Empty if the kernel does not say.
std::optional<MachineTimes> times_of_cores() {
  cpu_set_t allowed;
  const bool knows_its_cores = sched_getaffinity(getpid(), sizeof allowed, &allowed) == 0;
  const Duration unit = Duration(1s) / sysconf(_SC_CLK_TCK);
  std::optional<MachineTimes> times;
  std::ifstream all("/proc/stat");
  std::string line;
  std::getline(all, line);  // The first line has the sums.
  while (std::getline(all, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(std::string_view("cpu").size()));
    unsigned core = 0;
    std::int64_t user = 0, nice = 0, system = 0, idle = 0, disk = 0, hard = 0, soft = 0, stolen = 0;
    fields >> core >> user >> nice >> system >> idle >> disk >> hard >> soft >> stolen;
    if (!fields || (knows_its_cores && !CPU_ISSET(core, &allowed))) continue;
    if (!times) times.emplace();
    times->stolen += unit * stolen;
    times->busy += unit * (user + nice + system + hard + soft);
    times->idle += unit * (idle + disk);
  }
  return times;
}

}  // namespace

MachineGauge::MachineGauge() : thread_(start_system_thread("fablock-gauge", [this] { nap(); })) {}

MachineGauge::~MachineGauge() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  stop_.notify_one();
  thread_.join();
}

MachineTimes MachineGauge::read(std::uint32_t stripe, const MirrorWork& work) {
  const std::optional<MachineTimes> cores = times_of_cores();
  const std::lock_guard lock(mutex_);
  count_stall();
  if (cores) {
    times_.stolen = cores->stolen;
    times_.busy = cores->busy;
    times_.idle = cores->idle;
  }
  const Duration process = Duration(1s) / CLOCKS_PER_SEC * std::clock();
  times_.own = shares_.update(stripe, work, std::chrono::steady_clock::now(), process);
  return times_;
}

// Naps vary, so that they cannot keep step with a quota.
void MachineGauge::nap() {
  std::minstd_rand chance(getpid());
  std::uniform_int_distribution<Duration::rep> length(Duration(4ms).count(), Duration(12ms).count());
  for (std::unique_lock lock(mutex_); !stopping_; count_stall()) {
    due_ += Duration(length(chance));
    stop_.wait_until(lock, Time(due_));
  }
}

void MachineGauge::count_stall() {
  if (const Time now = std::chrono::steady_clock::now(); now > due_)
    times_.stalled += now - std::exchange(due_, now);
}

}  // namespace fablock::detail::server::mirror
