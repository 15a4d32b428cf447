#include "tests/mirror/search/client.hpp"

#include <algorithm>

namespace fablock::detail::server::search {

using namespace std::chrono_literals;
using word::Operation;

Client::Client(World& world, Judge& judge, Machine machine, const std::vector<Machine>& servers)
    : world_(world),
      judge_(judge),
      pace_(world.one_of<Duration>({4ms, 20ms, 100ms})),
      patience_(world.one_of<Duration>({100ms, 100ms, 3s})),
      process_(world.spawn(machine)),
      servers_(servers) {
  process_->post([this] { step(); });
}

void Client::open_stream(word::Role role, Seat seat, Life life) {
  hang_up();
  requests_.clear();
  attach_ = {
      .region = {}, .seen = {}, .stream = world_.below(~0ULL) + 1, .seat = seat, .life = life, .role = role};
}

void Client::request(Bytes message, Answer answer) {
  if (requests_.empty() && welcome_) heard_at_ = world_.now();
  if (welcome_) process_->send(connection_, message);
  requests_.push_back({std::move(message), judge_.past(), std::move(answer)});
}

void Client::step() {
  process_->post_at(world_.now() + world_.up_to(pace_), [this] { step(); });
  if ((!welcome_ || !requests_.empty()) && world_.now() > heard_at_ + patience_) hang_up();
  if (connection_ == 0) {
    if (leader_.empty()) leader_ = World::address_of(servers_[world_.below(servers_.size())]);
    connection_ = process_->connect(std::exchange(leader_, {}), *this);
    process_->send(connection_, word::message(word::Verb::attach, attach_));
    heard_at_ = world_.now();
  }
  act();
}

void Client::hang_up() {
  process_->close(std::exchange(connection_, 0));
  welcome_ = false;
}

void Client::on_closed(ConnectionId /*connection*/, const Error& /*why*/) { hang_up(); }

void Client::on_message(ConnectionId /*connection*/, View message) {
  word::Reader reader(message);
  const auto status = reader.take<word::Status>();
  position_ = reader.take<Index>();
  if (status == word::Status::working) return;
  heard_at_ = world_.now();
  if (status == word::Status::revoked) return on_revoked();
  if (status != word::Status::ok) {
    status == word::Status::redirect ? leader_ = word::Redirect::from(reader).leader
                                     : refusal_ = word::printable(reader.rest());
    return hang_up();
  }
  if (!std::exchange(welcome_, true)) {
    on_welcome(reader.take<word::Welcome>().term);
    for (const Request& request : requests_) process_->send(connection_, request.message);
    return;
  }
  if (requests_.empty()) throw Violation("a server answered what nobody asked");
  const Request request = std::move(requests_.front());
  requests_.pop_front();
  ++answers_;
  request.answer(request.before, reader);
}

Writer::Writer(World& world, Judge& judge, Machine machine, const std::vector<Machine>& servers, Seat seat)
    : Client(world, judge, machine, servers),
      seat_(seat),
      write_percent_(seat == 0 ? 90 : world.one_of({0, 30, 90})) {
  // One writer hurries after each new leader, and one reader goes on asking the old one.
  if (seat == 0) patience_ = 100ms;
  if (seat == kWriters - 1) std::tie(write_percent_, pace_, patience_) = std::tuple(0, 200ms, 3s);
  open_stream(word::Role::peer, seat_, ++life_);
}

void Writer::on_revoked() {
  writes_.reset();
  head_ = {};
  open_stream(word::Role::peer, seat_, ++life_);
}

void Writer::act() {
  if (unanswered() >= (writes_ ? 4 : 1)) return;
  writes_&& world_.percent(write_percent_) ? write() : read();
}

void Writer::write() {
  const Count count{++*writes_, static_cast<std::uint32_t>(life_)};
  const Bytes cell = cell_after(seat_, count.writes);
  const bool discards = cell == Bytes(kCellBytes);
  Bytes run = word::message(word::Verb::run);
  ++head_.number;
  head_.put(run);
  word::AccessWriter accesses;
  accesses.put(run, {Operation::pinned_read, kBoard, sizeof(Board)});
  accesses.put(run, {discards ? Operation::discard : Operation::write,
                     cell_address(seat_, count.writes % kCells), kCellBytes, cell.data()});
  accesses.put(run, {Operation::write, kBoard + seat_ * sizeof count, sizeof count,
                     reinterpret_cast<const std::byte*>(&count)});
  judge_.sending(seat_, count.writes);
  request(std::move(run),
          [this, count, number = head_.number](const Judge::Past& before, word::Reader answer) {
            head_.settled = number;
            Judge::answered(before, seat_, life_);
            judge_.wrote(before, seat_, life_, count.writes, answer.take<Board>());
          });
}

void Writer::read() {
  const auto writer = static_cast<Seat>(world_.below(kWriters));
  const auto cell = static_cast<std::uint32_t>(world_.below(kCells));
  Bytes run = word::message(word::Verb::run);
  head_.put(run);
  word::AccessWriter accesses;
  accesses.put(run, {Operation::read, kBoard, sizeof(Board)});
  accesses.put(run, {Operation::read, cell_address(writer, cell), kCellBytes});
  request(std::move(run), [this, writer, cell](const Judge::Past& before, word::Reader answer) {
    const auto board = answer.take<Board>();
    Judge::answered(before, seat_, life_);
    judge_.read(before, board);
    Judge::read_cell(board, writer, cell, answer.rest());
    if (!writes_) writes_ = board[seat_].writes;
  });
}

RelaxedSender::RelaxedSender(World& world, Judge& judge, Machine machine, const std::vector<Machine>& servers,
                             Seat seat, const Writer& writer)
    : Client(world, judge, machine, servers), seat_(seat), writer_(writer), life_(writer.life()) {
  open_stream(word::Role::peer, seat_, life_);
}

void RelaxedSender::act() {
  if (unanswered() > 0) return;
  const Address own = kBoard + seat_ * sizeof sent_;
  Bytes run = word::message(word::Verb::relaxed_run);
  word::AccessWriter accesses;
  accesses.put(run, {word::kVolatileRead, own, sizeof sent_});
  accesses.put(run, {word::kVolatileWrite, own, sizeof sent_, reinterpret_cast<const std::byte*>(&++sent_)});
  accesses.put(run, {word::kRelaxedRead, kBoard, sizeof(Board)});
  request(std::move(run), [this](const Judge::Past& /*before*/, word::Reader answer) {
    judge_.answered_relaxed(seat_, life_, position_);
    Judge::read_volatile(answer.take<std::uint64_t>(), first_in_term_.at(term_), sent_);
    // It may be old. But it is committed, so every later strict read must show it.
    judge_.read({}, answer.take<Board>());
  });
}

Revoker::Revoker(World& world, Judge& judge, Machine machine, const std::vector<Machine>& servers,
                 const std::deque<Writer>& writers)
    : Client(world, judge, machine, servers), writers_(writers) {
  pace_ = 100ms;
  open_stream(word::Role::control, 0, 0);
}

void Revoker::act() {
  if (unanswered() > 0) return;
  const auto seat = static_cast<Seat>(world_.below(kWriters));
  if (world_.percent(80)) {
    return request(word::message(word::Verb::read_revocations, seat, Seat{1}),
                   [seat](const Judge::Past& before, word::Reader answer) {
                     Judge::read_revocation(before, seat, answer.take<word::Ended>().life);
                   });
  }
  const Life life = writers_[seat].life();
  request(word::message(word::Verb::revoke, seat, word::Ended::from({life, 0, Cause::silent})),
          [this, seat, life](const Judge::Past& /*before*/, word::Reader /*answer*/) {
            judge_.revoked(seat, life, position_);
          });
}

}  // namespace fablock::detail::server::search
