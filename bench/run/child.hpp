// The benchmark's own processes.
#pragma once

#include <sys/types.h>

#include "run/board.hpp"

namespace fablock::bench {

// Runs `body` in a forked process that dies with its parent. What it throws becomes the board's failure.
pid_t start_child(Board& board, const std::function<void()>& body);
// For a thread of such a process.
void run_or_exit(Board& board, const std::function<void()>& body);
void kill_and_reap(pid_t child);
// Says how a child ended, and why, unless it exited with 0.
void require_clean_exit(const Board& board, std::string_view who, int status);

// The cores that this process may use, split between the harness and the peers if there are enough.
class Cores {
 public:
  explicit Cores(const Plan& plan);

  std::size_t for_peers() const { return peers_.size(); }
  std::size_t for_harness() const { return harness_.size(); }
  std::size_t count() const { return all_.size(); }
  // Each of these moves the calling thread.
  void join_all() const { pin(all_); }
  void join_harness() const { pin(harness_); }
  void join_peers() const { pin(peers_); }
  void pin_worker(std::size_t number) const { pin({&peers_[number % peers_.size()], 1}); }

 private:
  static void pin(std::span<const int> cores);

  std::vector<int> all_;
  std::vector<int> harness_;
  std::vector<int> peers_;
};

}  // namespace fablock::bench
