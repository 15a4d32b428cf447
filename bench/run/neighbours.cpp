#include "run/neighbours.hpp"

#include <sched.h>

#include <cmath>
#include <thread>

#include "load/random.hpp"

namespace fablock::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kStolenPiece{2};

void await_load(Board& board) {
  while (board.signals().start.load() == Duration{})
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

// It has a real-time priority, so whatever runs on its core stops at once, as when a host takes the core
// away.
void steal(Board& board, std::size_t core) {
  Random random{board.settings.seed, core, 0};
  const std::chrono::duration<double> mean_gap = kStolenPiece * (100 / board.settings.steal_percent - 1);
  for (await_load(board); board.loading();) {
    std::this_thread::sleep_for(mean_gap * -std::log1p(-random.fraction()));
    for (const Time end = Clock::now() + kStolenPiece; Clock::now() < end;) continue;
  }
}

}  // namespace

Neighbours::Neighbours(Board& board, const Cores& cores) {
  while (programs_.size() < board.settings.busy) {
    programs_.push_back(start_child(board, [&] {
      cores.join_peers();
      for (await_load(board); board.loading();) continue;
    }));
  }
  for (std::size_t core = 0; board.settings.steal_percent != 0 && core < cores.for_peers(); ++core) {
    programs_.push_back(start_child(board, [&] { cores.pin_worker(core), steal(board, core); }));
    const sched_param lowest{.sched_priority = 1};
    if (sched_setscheduler(programs_.back(), SCHED_FIFO, &lowest) != 0)
      detail::fail_errno("--steal needs the right to a real-time priority, as from `ulimit -r 1`");
  }
}

Neighbours::~Neighbours() {
  for (const pid_t program : programs_) kill_and_reap(program);
}

}  // namespace fablock::bench
