#include "fabric/word/lane.hpp"

namespace fablock::detail::word {

Lane::Lane(Platform& platform, Trunk& trunk, Signal& ready, Setup setup)
    : platform_(platform),
      trunk_(trunk),
      ready_(ready),
      setup_(std::move(setup)),
      number_(trunk.add(*this)),
      heard_(trunk.is_shaking_hands() && !setup_.is_relayed) {}

Lane::~Lane() {
  trunk_.remove(number_);
  try {
    setup_.on_gone(*this);
  } catch (const std::bad_alloc&) {  // It only tidies up.
  }
}

void Lane::pass_on(View head, View tail) {
  uncredited_ += head.size() + tail.size();
  has_sent_ = true;
  if (std::exchange(is_opened_, true)) return trunk_.send(number_, Piece::Kind::message, head, tail);
  Bytes opening;
  put_text(opening, setup_.address);
  put_bytes(opening, head);
  trunk_.send(number_, Piece::Kind::open, opening, tail);
}

void Lane::send(View head, View tail) try {
  if (is_short_of_memory_) return;
  held_.bytes() == 0 && uncredited_ < kLaneWindow ? pass_on(head, tail) : held_.push(head, tail);
} catch (const std::bad_alloc&) {
  is_short_of_memory_ = true;
}

void Lane::flush() {
  if (is_short_of_memory_) return;
  if (held_.bytes() != 0) {
    while (held_.bytes() != 0 && uncredited_ < kLaneWindow) pass_on(*held_.pop(), {});
    held_.shrink();
  }
  if (std::exchange(has_sent_, false)) platform_.in_task() ? trunk_.flush_soon() : trunk_.flush();
}

std::optional<Reply> Lane::receive() {
  if (is_short_of_memory_) fail(Errc::unavailable, "out of memory");
  if (taking_.bytes() == 0) {
    taking_.refill_from(inbox_);
    inbox_.shrink();
  }
  if (const std::optional<View> message = taking_.pop()) return Reply::from(*message);
  if (end_) throw Error(*end_);
  return std::nullopt;
}

void Lane::take_opening(View news) {
  if (!news.empty()) servers_user_ = Reader(news).take<uid_t>();
  was_taken_ = true;
  setup_.on_taken();
  if (!servers_user_ || setup_.users == nullptr) return;
  if (const Result<> allowed = attempt([&] { setup_.users->require_allowed(*servers_user_); }); !allowed)
    end_ = allowed.error();
}

void Lane::on_piece(const Piece& piece) {
  if (end_) return;
  if (piece.kind == Piece::Kind::close) {
    end_.emplace(Errc::unavailable, piece.body.empty() ? "the connection was closed" : printable(piece.body));
  } else if (was_taken_ == (piece.kind == Piece::Kind::open)) {
    fail(Errc::unavailable, "the other end has broken the trunk's rules");
  } else if (piece.kind == Piece::Kind::open) {
    take_opening(piece.body);
  } else if (piece.kind == Piece::Kind::credit) {
    uncredited_ -= Reader(piece.body).take<std::uint32_t>();
  } else {
    inbox_.push(piece.body);
  }
  heard_ = true;
  ready_.raise();
}

// That a relay answers says nothing of the server.
void Lane::on_progress() {
  if (setup_.is_relayed && !was_taken_) return;
  heard_ = true;
  ready_.raise();
}

// Nor does a relay's refusal.
void Lane::on_end(const Error& why) {
  if (!end_) end_ = setup_.is_relayed ? Error(Errc::unavailable, why.what()) : why;
  ready_.raise();
}

}  // namespace fablock::detail::word
