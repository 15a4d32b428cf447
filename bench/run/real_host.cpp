#include "run/real_host.hpp"

#include <sys/prctl.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "fabric/file/file_pool.hpp"
#include "fabric/locate.hpp"
#include "fabric/word/client.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"
#include "run/machine.hpp"
#include "run/probe.hpp"
#include "table/assemble.hpp"
#include "table/open_domain.hpp"

namespace fablock::bench {
namespace {

constexpr std::uint64_t kWarmAtOnce = 256 << 10;
constexpr std::uint64_t kWarmBesideLoad = 32 << 10;
constexpr Duration kWarmingTurn = std::chrono::microseconds(500);
constexpr std::size_t kMostSpinnersOnACore = 8;
// A sleeper may wake this late, so the end of a long wait is spun too.
constexpr Duration kLongestSpin = std::chrono::milliseconds(3);

thread_local Announcements* thread_announcements = nullptr;

// A waiter reads the clock between any two looks at its lock, so a gap is time off its core, or a sleep.
class Attendance {
 public:
  Time look() {
    const Time now = std::chrono::steady_clock::now();
    longest_gap_ = std::max(longest_gap_, now - std::exchange(last_, now));
    return now;
  }
  Duration take_longest_gap() { return std::exchange(longest_gap_, {}); }

 private:
  Time last_{};
  Duration longest_gap_{};
};
thread_local constinit Attendance attendance;

// The processor time of the library's own threads.
std::uint64_t background_nanoseconds() {
  std::uint64_t total = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::uint64_t nanoseconds = 0;
    std::ifstream(task.path() / "comm") >> name;
    std::ifstream(task.path() / "schedstat") >> nanoseconds;
    if (name.starts_with("fablock")) total += nanoseconds;
  }
  return total;
}

class MarkedPlatform final : public detail::SystemPlatform {
 public:
  explicit MarkedPlatform(Witness& witness) : witness_(witness) {}
  Time now() override { return attendance.look(); }
  void mark(std::string_view branch, std::uint64_t subject) override { witness_.on_mark(branch, subject); }

 private:
  Witness& witness_;
};

class RealHost final : public Host {
 public:
  RealHost(Board& board, const detail::Protocol& protocol, const Cores& cores, std::uint32_t peer)
      : witness(board, *this, peer),
        board_(board),
        settings_(board.settings),
        protocol_(protocol),
        cores_(cores),
        peer_(peer),
        spins_(!settings_.networked() &&
               settings_.peers * settings_.workers <= kMostSpinnersOnACore * cores.for_peers()),
        tick_(settings_, settings_.networked()
                             ? settings_.peers / std::max(settings_.parts, 1U) / cores.for_peers()
                             : settings_.peers / cores.for_peers() / 2),
        platform_(witness) {}

  Result<Table> open() override {
    const OpenOptions options{.host = host_of(settings_, peer_)};
    return detail::attempt([&] {
      const auto pool = detail::open_pool(std::string(board_.signals().region.get()), options);
      layout_ = detail::read_layout(*pool->observe(), pool->spec());
      pool_ = std::make_shared<ProbedPool>(pool, witness);
      mapped_ = dynamic_cast<const detail::FilePool*>(pool.get());
      return detail::open_table(platform_, pool_, protocol_, options);
    });
  }
  void spawn(std::function<void()> body) override {
    threads_.emplace_back([this, body = std::move(body)] { run_or_exit(board_, body); });
  }
  void join() { threads_.clear(); }

  Time now() override { return attendance.look(); }
  void sleep_until(Time time) override { std::this_thread::sleep_until(time); }
  void wait_until(Time time) override {
    sleep_until(spins_ ? time - kLongestSpin : time);
    while (now() < time) std::this_thread::yield();
  }
  Time wake_for(Time due) override { return spins_ ? due : tick_.wake_for(due); }
  Duration processor_time() override { return own_processor_time(); }

  void warm(const Domain& domain) override {
    if (mapped_ == nullptr || settings_.atomic()) return;
    const detail::DomainEntry& entry = detail::Access::open(domain)->entry();
    const detail::DomainLines lines = layout_->domain(entry.index);
    populate(lines.base, lines.spare(layout_->geometry().spare_lines) - lines.base);
    // A restarted peer does this beside the others' load, and must not keep a core from them for long.
    const std::uint64_t step = board_.loading() ? kWarmBesideLoad : kWarmAtOnce;
    const std::uint64_t steps = (entry.extent.size + step - 1) / step;
    // Peers that fault on the same page wait for each other, so each starts at a place of its own.
    for (std::uint64_t done = 0; done < steps; ++done) {
      const std::uint64_t at = (done + steps * peer_ / settings_.peers) % steps * step;
      populate(entry.extent.address + at, std::min(step, entry.extent.size - at));
      if (board_.loading()) end_long_turn();
    }
  }

  void begin_load(std::uint32_t worker) override {
    if (spins_) cores_.pin_worker(std::size_t{peer_} * settings_.workers + worker);
    board_.logs_of(peer_)[worker].warm();
    if (worker == 0) before_load_ = {now(), background_nanoseconds()};
  }
  void end_load(std::uint32_t worker) override {
    if (worker != 0) return;
    const Duration loaded = now() - before_load_.first;
    // Reading /proc takes long enough to delay the last calls of a peer on the same core.
    cores_.join_harness();
    PeerStatus& status = board_.status(peer_);
    status.private_bytes = own_private_bytes();
    // A life that ended took its threads' times with it.
    if (const std::uint64_t background = background_nanoseconds(); background > before_load_.second) {
      status.counters.add("loaded_ns", loaded.count());
      status.counters.add("background_ns", background - before_load_.second);
    }
  }

  Announcements* announcements() override { return thread_announcements; }
  void keep_announcements_in(Announcements* announcements) override { thread_announcements = announcements; }
  Cost spent() override { return {ProbedPool::accesses(), detail::word::round_trips()}; }
  Duration longest_absence() override { return attendance.take_longest_gap(); }
  void stop_after(std::uint32_t accesses, std::function<void()> before) override {
    ProbedPool::after_accesses(accesses, [before = std::move(before)] { before(), raise(SIGSTOP); });
  }
  std::uint32_t revoked_through(std::uint32_t seat) override { return pool_->last_seen_revoked(seat); }
  void make_room(Log& /*log*/) override {
    board_.status(peer_).counters.add("harness.waited_for_collector");
    sleep_until(now() + std::chrono::microseconds(200));
  }

  Witness witness;

 private:
  // Beside a busy program, a yield after each of thousands of steps would cost a time slice each.
  void end_long_turn() {
    thread_local constinit Time turn_began{};
    if (now() - turn_began < kWarmingTurn) return;
    platform_.step_aside();
    turn_began = now();
  }

  void populate(detail::Address address, std::size_t size) const {
    mapped_->file().region(address, size, detail::Intent::write);
  }

  Board& board_;
  const Settings& settings_;
  const detail::Protocol& protocol_;
  const Cores& cores_;
  const std::uint32_t peer_;
  const bool spins_;
  const WorkerTick tick_;
  MarkedPlatform platform_;
  std::shared_ptr<ProbedPool> pool_;
  const detail::FilePool* mapped_ = nullptr;
  std::optional<detail::Layout> layout_;
  std::pair<Time, std::uint64_t> before_load_;
  std::vector<std::jthread> threads_;
};

}  // namespace

void run_real_peer(Board& board, const detail::Protocol& protocol, const Cores& cores, std::uint32_t peer,
                   std::uint32_t start, Job job) {
  prctl(PR_SET_NAME, "bench-peer");
  prctl(PR_SET_TIMERSLACK, 1);
  cores.join_peers();
  RealHost host(board, protocol, cores, peer);
  Peer::run(board, host, host.witness, peer, start, job);
  host.join();
}

}  // namespace fablock::bench
