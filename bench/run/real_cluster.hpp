// Peers as child processes, struck with SIGKILL and SIGSTOP. Its own process must have one thread.
#pragma once

#include "locks.hpp"
#include "run/director.hpp"
#include "run/real_host.hpp"
#include "run/real_mirrors.hpp"

namespace fablock::bench {

class RealCluster final : public Cluster {
 public:
  RealCluster(Board& board, const Locks& locks, const Cores& cores, RealMirrors* mirrors,
              RealStewards& stewards)
      : board_(board),
        locks_(locks),
        cores_(cores),
        mirrors_(mirrors),
        stewards_(stewards),
        children_(board.settings.peers) {}

  Time now() override { return std::chrono::steady_clock::now(); }
  void wait_until(Time time) override;
  State state(std::uint32_t peer) override { return children_[peer].state; }

  void start(std::uint32_t peer, std::uint32_t start, Job job) override;
  void kill(std::span<const std::uint32_t> peers) override;
  void stop(std::uint32_t peer) override;
  void resume(std::uint32_t peer) override;
  bool strike_steward(std::uint32_t stripe, bool kills) override { return stewards_.strike(stripe, kills); }

 private:
  struct Child {
    pid_t id = 0;
    State state = State::gone;
  };

  void signal(std::uint32_t peer, int number) const;

  Board& board_;
  const Locks& locks_;
  const Cores& cores_;
  RealMirrors* mirrors_;
  RealStewards& stewards_;
  std::vector<Child> children_;
};

}  // namespace fablock::bench
