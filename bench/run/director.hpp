// Runs the peers of one machine from start to finish, and strikes them with faults.
#pragma once

#include "run/mirrors.hpp"
#include "run/peer.hpp"

namespace fablock::bench {

// The peers' processes, simulated or real.
class Cluster {
 public:
  // A peer is fenced if the direct back end has killed it. It stays so until kill().
  enum class State : std::uint8_t { gone, running, stopped, fenced };

  virtual ~Cluster() = default;

  virtual Time now() = 0;
  // Lets the peers run. Fails if one of them has.
  virtual void wait_until(Time time) = 0;
  // As of the last wait or order.
  virtual State state(std::uint32_t peer) = 0;

  virtual void start(std::uint32_t peer, std::uint32_t start, Job job) = 0;
  // Both return once the peers are gone or stopping. Those killed together die before any can notice.
  virtual void kill(std::span<const std::uint32_t> peers) = 0;
  virtual void stop(std::uint32_t peer) = 0;
  virtual void resume(std::uint32_t peer) = 0;
  // Kills or pauses the one beside the stripe's leader, which comes back by itself. False if there is none.
  virtual bool strike_steward(std::uint32_t /*stripe*/, bool /*kills*/) { return false; }
};

class Director {
 public:
  // `mirrors` is null unless the run has started some.
  Director(Board& board, Cluster& cluster, Mirrors* mirrors);

  // Runs one peer until it has done that.
  void run_alone(Job job);
  void run_load();
  // Creates, loads and closes.
  void run_all();

 private:
  struct Charge {
    std::uint32_t starts = 0;
    std::uint32_t fencings = 0;
    Duration resume_at{};
    std::optional<Duration> restart_at{};
  };

  Duration now() const { return cluster_.now() - board_.origin; }
  void end_phase(std::string_view name, Duration began);
  void tick(Duration latest = Duration::max());
  void start(std::uint32_t peer, Job job);
  void tend(std::uint32_t peer);
  void strike_as_traced(const TimedFault& fault);
  void aim_a_fault();
  void strike_by_turn(std::uint32_t peer, Aim aim);
  void strike(std::span<const std::uint32_t> peers, Fault fault, Duration pause);
  void record(std::uint32_t peer, Op op, Duration time);
  void bury(std::uint32_t peer, Duration restart_at);
  void replace_fenced(std::uint32_t peer);
  bool server_has_turn();
  void strike_a_server();
  void strike_a_steward();
  void await_whole_stripes();
  bool all(const std::function<bool(std::uint32_t)>& test) const;

  Board& board_;
  const Settings& settings_;
  Cluster& cluster_;
  Mirrors* mirrors_;
  Random random_;
  std::vector<std::uint32_t> peers_;  // Those on this machine.
  std::vector<Charge> charges_;
  std::size_t turn_ = 0;
  bool server_fault_due_ = false;
  std::size_t server_faults_ = 0;
  std::size_t steward_faults_ = 0;
  bool aiming_ = false;
  Duration calm_at_{};  // When the last fault should have been dealt with.
};

}  // namespace fablock::bench
