#include "fabric/word/trunk.hpp"

namespace fablock::detail::word {
namespace {

// A shortage of memory breaks the trunk, so that no part of a piece is followed by another piece.
Result<> attempt_with_memory(auto&& body) try { return attempt(body); } catch (const std::bad_alloc&) {
  return Error(Errc::unavailable, "out of memory");
}

}  // namespace

Trunk::Trunk(Platform& platform, const StartTask& start_task, Setup setup)
    : platform_(platform),
      setup_(std::move(setup)),
      signal_(platform),
      unanswered_since_(platform.now()),
      socket_(setup_.connect(signal_)),
      framing_(Side::client, setup_.secret, kMaxPieceBytes) {
  framing_.send(trunk_hello());
  task_ = start_task([this] { run(); });
}

void Trunk::stop() {
  retire();
  task_.reset();
}

void Trunk::retire() {
  stopping_ = true;
  signal_.raise();
}

bool Trunk::answers(Time now, Duration patience) const {
  return is_ready() && unanswered_since_.load() > now - patience;
}

LaneNumber Trunk::add(Rider& rider) {
  riders_[++last_lane_] = &rider;
  return last_lane_;
}

void Trunk::remove(LaneNumber lane) {
  riders_.erase(lane);
  send(lane, Piece::Kind::close);
  flush_soon();
}

void Trunk::send(LaneNumber lane, Piece::Kind kind, View head, View tail) {
  const std::lock_guard lock(mutex_);
  if (failure_ || !socket_) return;
  const Result<> queued = attempt_with_memory([&] {
    Piece{lane, kind}.head(head_);
    put(queued_, static_cast<Framing::Length>(head_.size() + head.size() + tail.size()));
    for (const View part : {View(head_), head, tail}) put_bytes(queued_, part);
  });
  if (!queued) failure_ = queued.error();
  // A lane that the other end has closed already gets no answer to its own close.
  if (kind != Piece::Kind::close && unanswered_since_.load() == kNever) unanswered_since_ = platform_.now();
}

void Trunk::write() {
  const View output = framing_.output();
  if (!output.empty()) framing_.sent(socket_->send(output));
}

void Trunk::flush() {
  const std::lock_guard lock(mutex_);
  if (!socket_) return;
  const Result<> sent = attempt_with_memory([&] {
    if (failure_) throw Error(*failure_);
    framing_.send_framed(queued_);
    queued_.clear();
    write();
  });
  if (sent) return;
  failure_ = sent.error();
  signal_.raise();
}

void Trunk::flush_soon() {
  if (!flush_due_.exchange(true)) signal_.raise();
}

void Trunk::run() {
  const Time give_up = platform_.now() + setup_.patience;
  const Result<> outcome = attempt_with_memory([&] {
    for (std::uint32_t ticket = signal_.ticket(); !stopping_; ticket = signal_.ticket()) {
      if (flush_due_.exchange(false)) flush();
      receive();
      if (!ready_ && platform_.now() >= give_up) fail(Errc::unavailable, "it does not answer");
      signal_.wait(ticket, ready_ ? kNever : give_up);
    }
    flush();
    fail(Errc::unavailable, "the connection was closed");
  });
  {
    const std::lock_guard lock(mutex_);
    socket_.reset();
  }
  end_ = outcome.error();
  std::ignore = attempt_with_memory([&] {
    if (!stopping_) setup_.on_change(*this);
  });
  for (auto next = riders_.begin(); next != riders_.end();) next++->second->on_end(*end_);
}

void Trunk::receive() {
  for (View bytes; !(bytes = socket_->receive()).empty();) {
    unanswered_since_ = kNever;
    {
      const std::lock_guard lock(mutex_);
      framing_.receive(bytes);
    }
    bool has_piece = false;
    while (const std::optional<View> message = framing_.take_message()) {
      if (!ready_) {
        take_welcome(*message);
        continue;
      }
      has_piece = true;
      const Piece piece = Piece::from(*message);
      if (const auto found = riders_.find(piece.lane); found != riders_.end()) found->second->on_piece(piece);
    }
    if (!has_piece || framing_.untaken_bytes() != 0) tell_of_progress();
  }
  // The handshake may have something to say, or the socket have room again.
  const std::lock_guard lock(mutex_);
  if (failure_) throw Error(*failure_);
  write();
  framing_.shrink();
  shrink_after_burst(queued_);
}

// A long read comes in many parts, and each would wake every link.
void Trunk::tell_of_progress() {
  constexpr std::chrono::milliseconds kLeastPause{10};
  const Time now = platform_.now();
  if (now < told_of_progress_ + kLeastPause) return;
  told_of_progress_ = now;
  for (const auto& [lane, rider] : riders_) rider->on_progress();
}

void Trunk::take_welcome(View message) {
  Reader welcome(message);
  was_refused_ = welcome.take<Status>() != Status::ok;
  if (was_refused_) fail(Errc::unavailable, "it takes no trunk");
  welcome.take<std::uint64_t>();
  while (!welcome.rest().empty()) ports_.push_back(welcome.take<std::uint16_t>());
  if (!setup_.secret) servers_user_ = socket_->servers_user();
  ready_ = true;
  setup_.on_change(*this);
}

}  // namespace fablock::detail::word
