#include "server/io/lane.hpp"

#include "server/io/trunk.hpp"

namespace fablock::detail::server {

using Kind = word::Piece::Kind;

void Lane::receive(View message) {
  if (message.empty() || uncredited_.fetch_add(message.size()) >= word::kLaneWindow)
    word::Reader::malformed("a lane has broken the trunk's rules");
  push(message);
}

bool Lane::note_drained() {
  if (queued_.exchange(0) == 0) return false;
  set_drained();
  return true;
}

void Lane::begin(ConnectionId id) {
  set_id(id);
  send_piece(Kind::open);
}

std::optional<View> Lane::take_message() {
  const std::optional<View> message = pop(AfterBurst::shrinks);
  if (message) took_a_parcel_ = precedence_of(*message, served_first_) == Precedence::parcels;
  if (message && (taken_ += message->size()) >= word::kLaneWindow / 4) {
    uncredited_ -= taken_;
    send_piece(Kind::credit, word::message(static_cast<std::uint32_t>(std::exchange(taken_, 0))));
    flush();
  }
  return message;
}

void Lane::send_piece(Kind kind, View body) {
  if (const std::shared_ptr<Trunk> trunk = trunk_.lock())
    trunk->send(word::Piece{number_, kind}.head(head_), body);
}

void Lane::send(View head, View body) {
  const std::shared_ptr<Trunk> trunk = trunk_.lock();
  if (!trunk) return;
  word::Piece{number_, Kind::message}.head(head_);
  if (!body.empty()) word::put_bytes(head_, head);
  if (trunk->unsent_bytes() == 0) queued_ = 0;
  // The trunk may drain at any moment, and must then find that this lane has had a backlog.
  queued_ += head.size() + body.size();
  trunk->send(head_, body.empty() ? head : body);
}

// Another lane's backlog must not count as this one's, or a long read would hold up a lock's answers.
std::size_t Lane::unsent_bytes() const {
  const std::shared_ptr<Trunk> trunk = trunk_.lock();
  return trunk ? std::min(queued_.load(), trunk->unsent_bytes()) : 0;
}

void Lane::flush_here() {
  if (const std::shared_ptr<Trunk> trunk = trunk_.lock()) trunk->flush(/*here=*/true, took_a_parcel_);
}

void Lane::flush() {
  if (const std::shared_ptr<Trunk> trunk = trunk_.lock()) trunk->flush(/*here=*/false, took_a_parcel_);
}

void Lane::close() {
  if (const std::shared_ptr<Trunk> trunk = trunk_.lock()) trunk->close_lane(number_);
}

}  // namespace fablock::detail::server
