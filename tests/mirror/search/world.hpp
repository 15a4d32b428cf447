// Machines, processes and TCP connections on one thread, with a clock of their own. A seed decides
// everything.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <random>

#include "server/core/environment.hpp"

namespace fablock::detail::server::search {

using Machine = std::size_t;
class Process;

class World {
 public:
  explicit World(std::uint64_t seed) : chance_(seed) {}

  std::uint64_t below(std::uint64_t limit) { return chance_() % limit; }
  bool percent(std::uint64_t share) { return below(100) < share; }
  Duration up_to(Duration limit) { return Duration(below(limit.count() + 1)); }
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  Time now() const { return now_; }
  void at(Time time, Step step) { events_.emplace(std::max(time, now_), std::move(step)); }
  void run_for(Duration duration);

  // A process listens at its machine's address.
  static std::string address_of(Machine machine) { return text("machine", machine, ":1"); }
  std::shared_ptr<Process> spawn(Machine machine);

  // Holds back what goes one way, as TCP does with packets that are lost.
  void cut(Machine from, Machine to, Duration duration) { cuts_[{from, to}] = now_ + duration; }
  void heal() { cuts_.clear(); }

  Duration latency = std::chrono::microseconds(500);
  Duration disk_time = std::chrono::milliseconds(1);
  std::uint64_t late_per_mille = 0;      // Of messages, which then hold up those behind them.
  std::optional<Machine> refuses_calls;  // It can still call others.
  std::function<void(Machine from, Bytes& message)> edit_message;

 private:
  friend class Process;

  std::mt19937_64 chance_;
  Time now_ = Time{} + std::chrono::hours(1);
  std::multimap<Time, Step> events_;
  std::map<std::string, std::weak_ptr<Process>> listeners_;
  std::map<std::pair<Machine, Machine>, Time> cuts_;
  ConnectionId connections_ = 0;
};

class Process : public EventLoop, public Network, public std::enable_shared_from_this<Process> {
 public:
  Process(World& world, Machine machine) : world_(world), machine_(machine) {}

  Time now() override { return world_.now(); }
  void post(Step step) override { post_at(now(), std::move(step)); }
  void post_at(Time time, Step step) override;
  void offload(Worker worker, Step job, Step done) override;

  void listen(Handler& handler) override;
  ConnectionId connect(const std::string& address, Handler& handler) override;
  void hand_over(ConnectionId connection, Handler& handler) override;
  void send(ConnectionId connection, View head, View body = {}) override;
  std::size_t unsent_bytes(ConnectionId connection) override;
  void set_paused(ConnectionId connection, bool paused) override;
  void close(ConnectionId connection) override;

  void pause(Duration duration);
  void stall_disk(Duration duration) { disk_stalled_until_ = now() + duration; }
  // Breaks one connection, with whatever is on its way.
  void reset_connection();
  // Runs the disk jobs that are under way, for a caller that has arranged for them to be torn.
  void run_current_jobs();
  // With no goodbye, the other ends hear nothing more, as after a power loss.
  void end(bool goodbye);

 private:
  // One end of a connection.
  struct Socket {
    std::weak_ptr<Process> owner;
    Machine machine = 0;
    ConnectionId id = 0;
    Handler* handler = nullptr;
    bool open = true, paused = false, known = true, refused = false;
    std::weak_ptr<Socket> other{};
    std::deque<std::optional<Bytes>> outgoing{}, incoming{};  // Nothing stands for the end.
    std::size_t unsent_bytes = 0;
    Time held_until{};
  };
  using Job = std::pair<Step, Step>;

  void run(Step step);
  void resume();
  void run_job(Worker worker);
  std::shared_ptr<Socket> find(ConnectionId connection);
  void transmit(const std::shared_ptr<Socket>& socket, std::optional<Bytes> message);
  static void carry(World& world, const std::shared_ptr<Socket>& socket);
  void receive(const std::shared_ptr<Socket>& socket);

  World& world_;
  Machine machine_;
  bool alive_ = true;
  Time paused_until_{}, disk_stalled_until_{};
  std::deque<Step> backlog_;
  std::array<std::deque<Job>, detail::server::kWorkers> jobs_;
  Handler* listener_ = nullptr;
  std::map<ConnectionId, std::shared_ptr<Socket>> sockets_;
};

}  // namespace fablock::detail::server::search
