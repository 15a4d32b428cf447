// Cuts off another host, through the operator's command, when it does not revoke its own seat.
#pragma once

#include <map>
#include <mutex>

#include "fabric/direct/host_board.hpp"

namespace fablock::detail {

class HostFence {
 public:
  // How long the host has to act by itself, and the pause after a command that failed.
  static constexpr std::chrono::milliseconds kGrace{100};
  static constexpr std::chrono::milliseconds kRetry{1000};

  // With an empty command it does nothing. Destroying it waits for any command that is running.
  HostFence(const HostBoard& board, std::string command);

  // Says that this revocation is still waiting for the seat's host. It never blocks.
  void press(Seat seat, const Revocation& revocation);
  // What this process has tried, for an operator.
  std::string progress(Host host);

 private:
  struct Attempt {
    Seat seat = kNoSeat;  // The revocation that started the clock.
    Life life = 0;
    Time due;
    bool running = false;
    std::string failure;
    std::unique_ptr<Activity> thread;
  };

  void run(Host host, const Revocation& revocation, Attempt& attempt);
  // Gives why it failed, or nothing.
  std::string fence(Host host, const Revocation& revocation);

  const HostBoard& board_;
  const std::string command_;
  std::mutex mutex_;
  std::map<Host, Attempt> attempts_;
};

}  // namespace fablock::detail
