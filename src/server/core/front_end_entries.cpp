// How a front end gathers the requests that it has taken into entries and rounds.
#include "server/core/front_end.hpp"

#include <utility>

namespace fablock::detail::server {

using word::Verb;

// An urgent read is a look at heartbeats. If it passed those that wait for the disk, they would seem to stop.
bool FrontEnd::needs_turn(const word::Attach& client, const Request& request) {
  return request.control || !request.recorded.empty() || (request.verb == Verb::run && client.urgent != 0);
}

// Plain reads need no judging, so they never wait for room in the log.
void FrontEnd::line_up(Client& client) {
  while (client.judged < client.pending.size() &&
         !needs_turn(*client.attach, client.pending[client.judged].request)) {
    ++client.judged;
  }
  if (client.judged == client.pending.size() || client.failed || std::exchange(client.in_line, true)) return;
  (client.attach->urgent != 0 ? urgent_line_ : ordinary_line_).push_back(client.id);
}

// All that arrives in one turn of the loop shares an entry and a round.
void FrontEnd::turn_soon() {
  if (std::exchange(turn_posted_, true)) return;
  loop_.post([this] {
    turn_posted_ = false;
    tell_of_changes();
    turn();
  });
}

void FrontEnd::turn() {
  if (stripe_ == nullptr) {
    for (const ConnectionId connection : std::exchange(awaiting_round_, {})) answer_ready(connection);
    for (std::deque<ConnectionId>* line : {&urgent_line_, &ordinary_line_}) fill_entry(*line);
    return;
  }
  for (const ConnectionId connection : std::exchange(awaiting_offer_, {})) answer_ready(connection);
  for (; !awaiting_space_.empty(); awaiting_space_.pop_back())
    ordinary_line_.push_front(awaiting_space_.back());
  if (const std::optional<Error> full = pipeline_->lack_of_space()) refuse_for_space(*full);
  if (awaits_next_pass()) return;
  while (pipeline_->wants_entry()) {
    fill_entry(urgent_line_);
    if (!pipeline_->crowded()) fill_entry(ordinary_line_);
    Bytes payload = proposer_->take_payload(upgraded_);
    if (payload.empty()) break;
    pipeline_->propose(std::move(payload));
  }
  confirm();
}

// An entry or a round costs all mirrors some packets and wake-ups, however little it carries. So while a
// steward makes one large pass after another, heartbeats and routine questions ride with the next.
bool FrontEnd::awaits_next_pass() {
  const auto is_routine = [this](ConnectionId id) {
    const Client* const client = find(id);
    return client == nullptr || (client->welcomed && client->attach->urgent != 0 &&
                                 std::ranges::none_of(client->pending, [](const Pending& its) {
                                   return its.request.control.has_value();
                                 }));
  };
  const Time now = loop_.now();
  if (now >= last_large_pass_ + kLongestRide || !ordinary_line_.empty()) return false;
  if (urgent_line_.empty() && awaiting_round_.empty()) return false;
  if (!std::ranges::all_of(urgent_line_, is_routine) || !std::ranges::all_of(awaiting_round_, is_routine))
    return false;
  if (!std::exchange(ride_ends_posted_, true)) {
    loop_.post_at(last_large_pass_ + kLongestRide, [this] {
      ride_ends_posted_ = false;
      turn();
    });
  }
  return true;
}

// Each client in the line has one request judged, and goes to the back if it has more.
void FrontEnd::fill_entry(std::deque<ConnectionId>& line) {
  while (!line.empty()) {
    Client* const client = find(line.front());
    const bool waits = client != nullptr && client->in_line;
    if (waits && proposer_ && !proposer_->has_room(client->pending[client->judged].request)) return;
    line.pop_front();
    if (!waits) continue;
    const Pending& next = client->pending[client->judged];
    if (proposer_ && &line == &ordinary_line_ &&
        proposer_->should_await_space(next.request, loop_.now() - next.arrived)) {
      awaiting_space_.push_back(client->id);
      pipeline_->hurry_checkpoint();
      continue;
    }
    next.request.verb == Verb::begin_restore && !next.prepared ? prepare_restore(*client) : judge(*client);
  }
}

void FrontEnd::judge(Client& client) {
  Pending& pending = client.pending[client.judged++];
  pending.verdict = proposer_->judge(*client.attach, pending.request);
  client.failed = pending.verdict.refusal.has_value();
  if (pending.verdict.logged) {
    authors_.push_back(client.id);
    if (is_steward(*client.attach) && pending.request.recorded.size() >= kLargePassBytes)
      last_large_pass_ = loop_.now();
  } else {
    pending.round = asked_ + 1;
    awaiting_round_.push_back(client.id);
  }
  client.in_line = false;
  line_up(client);
}

// The client stays out of the line meanwhile.
void FrontEnd::prepare_restore(Client& client) {
  consensus_.prepare_restore([this, connection = client.id] {
    Client* const ready = find(connection);
    if (ready == nullptr || !ready->in_line) return;
    ready->pending[ready->judged].prepared = true;
    urgent_line_.push_back(connection);
    turn_soon();
  });
}

void FrontEnd::refuse_for_space(const Error& error) {
  for (std::deque<ConnectionId>* line : {&urgent_line_, &ordinary_line_}) {
    for (const ConnectionId connection : std::exchange(*line, {})) {
      if (Client* const client = find(connection)) refuse(*client, error);
    }
  }
}

void FrontEnd::confirm() {
  if (awaiting_round_.empty()) return;
  consensus_.confirm(
      [this, round = ++asked_, deposed = depositions_, waiting = std::exchange(awaiting_round_, {})] {
        if (deposed != depositions_) return;
        confirmed_ = round;
        for (const ConnectionId connection : waiting) answer_ready(connection);
        if (std::exchange(readers_weight_, 0) != 0) drop_readers_that_lag();
        if (!readers_line_.empty()) loop_.post([this] { take_from_readers(); });
      });
}

// The run's plain reads are made here, before the next client's writes.
void FrontEnd::after_command() {
  proposer_->note_applied();
  const ConnectionId author = authors_.front();
  authors_.pop_front();
  answer_ready(author);
}

}  // namespace fablock::detail::server
