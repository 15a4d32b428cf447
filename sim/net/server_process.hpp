// The loop and the network of one run of a word server, in virtual time. It has one core.
#pragma once

#include "server/core/entry.hpp"
#include "sim/net/wires.hpp"
#include "wire/framing.hpp"

namespace fablock::sim {

class ServerProcess final : public detail::server::EventLoop,
                            public detail::server::Network,
                            public std::enable_shared_from_this<ServerProcess> {
 public:
  using Step = detail::server::Step;
  using ConnectionId = detail::server::ConnectionId;

  ServerProcess(Core& core, Wires& wires, Machine machine, std::string address);
  // Nothing of it runs any more, and its connections close.
  void end();
  // Begins the job that each worker has next, as a crash would find it.
  void run_current_jobs();

  void pause_for(Duration duration);
  void stall_disk_for(Duration duration) { disk_stalled_until_ = now() + duration; }

  Time now() override { return core_.scheduler.now(); }
  void post(Step step) override;
  void post_at(Time time, Step step) override;
  void offload(detail::server::Worker worker, Step job, Step done) override;

  void listen(Handler& handler) override;
  ConnectionId connect(const std::string& address, Handler& handler) override;
  void hand_over(ConnectionId connection, Handler& handler) override;
  void send(ConnectionId connection, View head, View body) override;
  std::size_t unsent_bytes(ConnectionId connection) override;
  void set_paused(ConnectionId connection, bool paused) override;
  void close(ConnectionId connection) override;

 private:
  struct Connection {
    std::shared_ptr<End> end;
    detail::word::Framing framing;
    Handler* handler;
    bool paused = false, posted = false, backed_up = false;
  };

  // Runs the step at that time or, if the process is paused, once it has resumed.
  void unless_ended(Time time, Step step);
  void run_next_step();
  ConnectionId add(std::shared_ptr<End> end, detail::word::Side side, Handler& handler);
  Connection* find(ConnectionId connection);
  void look_soon(ConnectionId connection);
  void look(ConnectionId connection);

  Core& core_;
  Wires& wires_;
  const Machine machine_;
  const std::string address_;
  bool ended_ = false;
  std::deque<Step> steps_;
  Time busy_until_{}, paused_until_{}, disk_stalled_until_{};
  std::array<Time, detail::server::kWorkers> worker_busy_until_{};
  std::array<std::deque<Step>, detail::server::kWorkers> jobs_;
  std::map<ConnectionId, Connection> connections_;
  ConnectionId last_connection_ = 0;
};

}  // namespace fablock::sim
