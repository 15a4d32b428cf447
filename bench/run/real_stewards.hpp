// A steward beside each of the run's word servers, as `fablock serve` has. Each is a child process. Its own
// process must have one thread.
#pragma once

#include <semaphore.h>

#include "run/child.hpp"

namespace fablock::bench {

class RealStewards {
 public:
  // It comes before the servers' processes, which share its memory.
  RealStewards(Board& board, const Cores& cores);

  void start_all(const std::string& url);
  // From a server's process, as StewardService::set_lead().
  void set_lead(std::uint32_t stripe, std::uint32_t mirror, std::uint64_t term) const;
  // Kills or pauses the steward of the stripe's leader. False if there is none to strike.
  bool strike(std::uint32_t stripe, bool kills);
  // Brings back those whose time has come.
  void tend();

 private:
  struct Lead {
    std::atomic<std::uint64_t> term;
    sem_t changed;
  };
  struct Process {
    pid_t id = 0;
    Time back_at = detail::kNever;
  };

  void start(std::uint32_t number);
  [[noreturn]] void count_rows(std::uint32_t number) const;

  Board& board_;
  const Cores& cores_;
  const std::uint32_t mirrors_;
  std::string url_;
  // Both by stripe, then mirror.
  std::vector<Process> processes_;
  SharedArray<Lead> leads_;
};

}  // namespace fablock::bench
