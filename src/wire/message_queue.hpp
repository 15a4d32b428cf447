// Messages end to end in one buffer. Two threads swap a pair of these, and so allocate nothing.
#pragma once

#include <optional>
#include <utility>

#include "wire/framing.hpp"

namespace fablock::detail::word {

class MessageQueue {
 public:
  void push(View head, View body = {}) {
    put(buffer_, static_cast<Length>(head.size() + body.size()));
    put_bytes(buffer_, head);
    put_bytes(buffer_, body);
  }

  // Valid until the next call of any kind.
  std::optional<View> pop() {
    if (bytes() == 0) return std::nullopt;
    Reader rest(View(buffer_).subspan(popped_));
    const View message = rest.take_bytes(rest.take<Length>());
    popped_ += sizeof(Length) + message.size();
    return message;
  }

  // All of them at once, as Framing::send_framed() takes them.
  View pop_all() { return View(buffer_).subspan(std::exchange(popped_, buffer_.size())); }

  std::size_t bytes() const { return buffer_.size() - popped_; }

  // Drops its own messages, and takes all of the other's.
  void refill_from(MessageQueue& other) {
    buffer_.clear();
    popped_ = 0;
    std::swap(*this, other);
  }
  void shrink() {
    if (bytes() == 0) buffer_.clear(), popped_ = 0;
    shrink_after_burst(buffer_);
  }

 private:
  using Length = Framing::Length;

  Bytes buffer_;
  std::size_t popped_ = 0;
};

}  // namespace fablock::detail::word
