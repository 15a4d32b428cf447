#include "sim/net/server_process.hpp"

namespace fablock::sim {
namespace {

using namespace std::chrono_literals;
using detail::server::Worker;
using detail::word::Side;

// What its core spends.
constexpr Duration kStepTime = 200ns, kByteTime = 2ns;
constexpr Duration kUnsyncedWriteTime = 10us;
constexpr int kSyncsInACheckpoint = 5;
// What a connection takes without pushing back.
constexpr std::size_t kWindowBytes = 2 << 20;

}  // namespace

ServerProcess::ServerProcess(Core& core, Wires& wires, Machine machine, std::string address)
    : core_(core), wires_(wires), machine_(machine), address_(std::move(address)) {}

void ServerProcess::end() {
  ended_ = true;
  steps_.clear();
  jobs_ = {};
  wires_.listen(address_, machine_, nullptr);
  for (auto& [number, connection] : std::exchange(connections_, {})) connection.end->close();
}

void ServerProcess::run_current_jobs() {
  for (const std::deque<Step>& jobs : jobs_) {
    if (!jobs.empty()) jobs.front()();
  }
}

void ServerProcess::pause_for(Duration duration) { paused_until_ = now() + duration; }

void ServerProcess::unless_ended(Time time, Step step) {
  wires_.at(time, [self = shared_from_this(), step = std::move(step)]() mutable {
    if (self->ended_) return;
    self->now() < self->paused_until_ ? self->unless_ended(self->paused_until_, std::move(step)) : step();
  });
}

void ServerProcess::post(Step step) {
  steps_.push_back(std::move(step));
  if (steps_.size() == 1) unless_ended(busy_until_, [this] { run_next_step(); });
}

void ServerProcess::run_next_step() {
  busy_until_ = now() + kStepTime;
  std::exchange(steps_.front(), nullptr)();
  if (ended_) return;
  steps_.pop_front();
  if (!steps_.empty()) unless_ended(busy_until_, [this] { run_next_step(); });
}

void ServerProcess::post_at(Time time, Step step) {
  unless_ended(time, [this, step = std::move(step)]() mutable { post(std::move(step)); });
}

// A job takes effect at its end.
void ServerProcess::offload(Worker worker, Step job, Step done) {
  const ServerOptions& options = *core_.options.servers;
  const Duration usual = worker == Worker::checkpoint ? kSyncsInACheckpoint * options.sync_time
                         : options.memory             ? kUnsyncedWriteTime
                                                      : options.sync_time;
  Time& busy_until = worker_busy_until_.at(static_cast<std::size_t>(worker));
  busy_until =
      std::max({busy_until, now(), disk_stalled_until_}) + core_.chance.between(usual / 2, usual * 3 / 2);
  std::deque<Step>& jobs = jobs_.at(static_cast<std::size_t>(worker));
  jobs.push_back([this, job = std::move(job), done = std::move(done)]() mutable {
    job();
    post(std::move(done));
  });
  unless_ended(busy_until, [&jobs] {
    jobs.front()();
    jobs.pop_front();
  });
}

void ServerProcess::listen(Handler& handler) {
  wires_.listen(address_, machine_, [this, &handler](std::shared_ptr<End> end) {
    if (const Duration cost = core_.options.servers->handshake_time; cost > 0ns)
      post([this, cost] { busy_until_ += cost; });
    add(std::move(end), Side::server, handler);
  });
}

ServerProcess::ConnectionId ServerProcess::connect(const std::string& address, Handler& handler) {
  return add(wires_.connect(machine_, address), Side::client, handler);
}

void ServerProcess::hand_over(ConnectionId connection, Handler& handler) {
  if (Connection* const found = find(connection)) found->handler = &handler;
}

void ServerProcess::send(ConnectionId connection, View head, View body) {
  Connection* const found = find(connection);
  if (found == nullptr) return;
  found->framing.send(head, body);
  const View output = found->framing.output();
  busy_until_ += core_.options.servers->message_time + kByteTime * static_cast<Duration::rep>(output.size());
  found->end->send(output);
  found->framing.sent(output.size());
  found->backed_up |= unsent_bytes(connection) > 0;
}

std::size_t ServerProcess::unsent_bytes(ConnectionId connection) {
  const Connection* const found = find(connection);
  return found == nullptr ? 0 : std::max(found->end->bytes_under_way(), kWindowBytes) - kWindowBytes;
}

void ServerProcess::set_paused(ConnectionId connection, bool paused) {
  Connection* const found = find(connection);
  if (found != nullptr && std::exchange(found->paused, paused) && !paused) look_soon(connection);
}

void ServerProcess::close(ConnectionId connection) {
  if (auto closing = connections_.extract(connection)) {
    closing.mapped().end->close();
    // A handler may still be reading its message.
    post([kept = std::make_shared<decltype(closing)>(std::move(closing))] {});
  }
}

ServerProcess::ConnectionId ServerProcess::add(std::shared_ptr<End> end, Side side, Handler& handler) {
  const ConnectionId number = ++last_connection_;
  end->on_change = [this, number] { look_soon(number); };
  connections_.emplace(
      number, Connection{std::move(end), {side, {}, 2 * detail::server::kMaxPayloadBytes}, &handler});
  look_soon(number);
  return number;
}

ServerProcess::Connection* ServerProcess::find(ConnectionId connection) {
  const auto found = connections_.find(connection);
  return found == connections_.end() ? nullptr : &found->second;
}

void ServerProcess::look_soon(ConnectionId connection) {
  if (!std::exchange(find(connection)->posted, true)) post([this, connection] { look(connection); });
}

void ServerProcess::look(ConnectionId connection) {
  Connection* found = find(connection);
  if (found == nullptr) return;
  found->posted = false;
  found->framing.receive(found->end->take_arrived());
  if (unsent_bytes(connection) == 0 && std::exchange(found->backed_up, false))
    found->handler->on_drained(connection);
  while ((found = find(connection)) != nullptr && !found->paused) {
    if (const std::optional<View> message = found->framing.take_message()) {
      busy_until_ +=
          core_.options.servers->message_time + kByteTime * static_cast<Duration::rep>(message->size());
      found->handler->on_message(connection, *message);
      continue;
    }
    if (!found->end->broken()) return;
    Handler& handler = *found->handler;
    close(connection);
    return handler.on_closed(connection, {Errc::unavailable, "the connection was closed"});
  }
}

}  // namespace fablock::sim
