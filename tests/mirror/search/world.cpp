#include "tests/mirror/search/world.hpp"

namespace fablock::detail::server::search {

using namespace std::chrono_literals;

void World::run_for(Duration duration) {
  const Time end = now_ + duration;
  while (!events_.empty() && events_.begin()->first <= end) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end;
}

std::shared_ptr<Process> World::spawn(Machine machine) { return std::make_shared<Process>(*this, machine); }

void Process::post_at(Time time, Step step) {
  world_.at(time,
            [self = shared_from_this(), step = std::move(step)]() mutable { self->run(std::move(step)); });
}

void Process::run(Step step) {
  if (!alive_) return;
  now() < paused_until_ || !backlog_.empty() ? backlog_.push_back(std::move(step)) : step();
}

void Process::pause(Duration duration) {
  paused_until_ = now() + duration;
  world_.at(paused_until_, [self = shared_from_this()] { self->resume(); });
}

// A process that wakes reads its sockets in any order.
void Process::resume() {
  if (now() < paused_until_ || backlog_.empty()) return;
  for (const auto& [id, socket] : sockets_) {
    socket->held_until = now() + world_.up_to(1ms);
    post_at(socket->held_until, [this, held = socket] { receive(held); });
  }
  for (Step& step : std::exchange(backlog_, {})) post(std::move(step));
}

void Process::offload(Worker worker, Step job, Step done) {
  std::deque<Job>& jobs = jobs_[static_cast<std::size_t>(worker)];
  jobs.emplace_back(std::move(job), std::move(done));
  if (jobs.size() == 1) post_at(now() + world_.up_to(world_.disk_time), [this, worker] { run_job(worker); });
}

void Process::run_job(Worker worker) {
  const auto again = [this, worker] { run_job(worker); };
  if (now() < disk_stalled_until_) return post_at(std::min(disk_stalled_until_, now() + 10ms), again);
  std::deque<Job>& jobs = jobs_[static_cast<std::size_t>(worker)];
  jobs.front().first();
  post(std::move(jobs.front().second));
  jobs.pop_front();
  if (!jobs.empty()) post_at(now() + world_.up_to(world_.disk_time), again);
}

void Process::run_current_jobs() {
  for (std::deque<Job>& jobs : jobs_) {
    if (!jobs.empty()) jobs.front().first();
  }
}

void Process::end(bool goodbye) {
  while (goodbye && !sockets_.empty()) close(sockets_.begin()->first);
  alive_ = false;
  backlog_.clear();
  jobs_ = {};
}

void Process::listen(Handler& handler) {
  listener_ = &handler;
  world_.listeners_[World::address_of(machine_)] = weak_from_this();
}

ConnectionId Process::connect(const std::string& address, Handler& handler) {
  const auto ours = std::make_shared<Socket>(Socket{
      .owner = weak_from_this(), .machine = machine_, .id = ++world_.connections_, .handler = &handler});
  sockets_[ours->id] = ours;
  const std::shared_ptr<Process> server = world_.listeners_[address].lock();
  if (server && server->alive_ && server->machine_ != world_.refuses_calls) {
    const auto theirs = std::make_shared<Socket>(Socket{.owner = server,
                                                        .machine = server->machine_,
                                                        .id = ++world_.connections_,
                                                        .handler = server->listener_,
                                                        .known = false,
                                                        .other = ours});
    server->sockets_[theirs->id] = theirs;
    ours->other = theirs;
  } else {
    ours->refused = true;
    ours->incoming.emplace_back();
    post_at(now() + world_.up_to(2 * world_.latency), [this, ours] { receive(ours); });
  }
  return ours->id;
}

std::shared_ptr<Process::Socket> Process::find(ConnectionId connection) {
  const auto found = sockets_.find(connection);
  return found == sockets_.end() ? nullptr : found->second;
}

void Process::hand_over(ConnectionId connection, Handler& handler) {
  if (const auto socket = find(connection)) socket->handler = &handler;
}

void Process::send(ConnectionId connection, View head, View body) {
  const auto socket = find(connection);
  if (!socket) return;
  Bytes message(head.begin(), head.end());
  word::put_bytes(message, body);
  if (world_.edit_message) world_.edit_message(machine_, message);
  socket->unsent_bytes += message.size();
  transmit(socket, std::move(message));
}

std::size_t Process::unsent_bytes(ConnectionId connection) {
  const auto socket = find(connection);
  return socket ? socket->unsent_bytes : 0;
}

void Process::set_paused(ConnectionId connection, bool paused) {
  const auto socket = find(connection);
  if (socket && std::exchange(socket->paused, paused) && !paused) post([this, socket] { receive(socket); });
}

void Process::close(ConnectionId connection) {
  const auto socket = find(connection);
  if (!socket) return;
  socket->open = false;
  sockets_.erase(connection);
  transmit(socket, std::nullopt);
}

void Process::reset_connection() {
  if (sockets_.empty()) return;
  const auto socket = std::next(sockets_.begin(), static_cast<long>(world_.below(sockets_.size())))->second;
  for (std::optional<Bytes>& message : socket->outgoing) message.reset();
  transmit(socket, std::nullopt);
  socket->incoming.emplace_front();
  post([this, socket] { receive(socket); });
}

void Process::transmit(const std::shared_ptr<Socket>& socket, std::optional<Bytes> message) {
  socket->outgoing.push_back(std::move(message));
  if (socket->outgoing.size() > 1) return;
  const bool late = world_.below(1000) < world_.late_per_mille;
  world_.at(now() + 10us + world_.up_to(late ? 300ms : world_.latency),
            [&world = world_, socket] { carry(world, socket); });
}

// Takes some of what is waiting to the other end.
void Process::carry(World& world, const std::shared_ptr<Socket>& socket) {
  const std::shared_ptr<Socket> other = socket->other.lock();
  const std::shared_ptr<Process> receiver = other ? other->owner.lock() : nullptr;
  if (!receiver) return;
  const auto again = [&world, socket] { carry(world, socket); };
  if (world.now() < world.cuts_[{socket->machine, other->machine}])
    return world.at(world.now() + 20ms, again);

  for (std::size_t count = 1 + world.below(2 * socket->outgoing.size());
       count > 0 && !socket->outgoing.empty(); --count) {
    if (socket->outgoing.front()) socket->unsent_bytes -= socket->outgoing.front()->size();
    other->incoming.push_back(std::move(socket->outgoing.front()));
    socket->outgoing.pop_front();
  }
  receiver->post([&receiver = *receiver, other] { receiver.receive(other); });
  if (!socket->outgoing.empty()) return world.at(world.now() + world.up_to(world.latency), again);
  if (const std::shared_ptr<Process> sender = socket->owner.lock()) {
    sender->post([socket] {
      if (socket->open && socket->known) socket->handler->on_drained(socket->id);
    });
  }
}

void Process::receive(const std::shared_ptr<Socket>& socket) {
  while (socket->open && !socket->paused && now() >= socket->held_until && !socket->incoming.empty()) {
    const std::optional<Bytes> message = std::move(socket->incoming.front());
    socket->incoming.pop_front();
    if (message) {
      socket->known = true;
      socket->handler->on_message(socket->id, *message);
      continue;
    }
    close(socket->id);
    if (socket->known)
      socket->handler->on_closed(
          socket->id, Error(socket->refused ? Errc::not_found : Errc::unavailable, "the connection ended"));
  }
}

}  // namespace fablock::detail::server::search
