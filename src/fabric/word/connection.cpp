#include "fabric/word/connection.hpp"

namespace fablock::detail::word {

void SocketConnection::send(View head, View tail) try {
  if (!failure_) framing_.send(head, tail);
} catch (const std::bad_alloc&) {
  failure_.emplace(Errc::unavailable, "out of memory");
}

void SocketConnection::flush() try {
  if (failure_) return;
  const View output = framing_.output();
  if (!output.empty()) framing_.sent(socket_->send(output));
} catch (const Error& error) {
  failure_ = error;
} catch (const std::bad_alloc&) {
  failure_.emplace(Errc::unavailable, "out of memory");
}

// A socket has no owner until it is accepted, so this waits for the server's first bytes.
void SocketConnection::screen() {
  servers_user_ = socket_->servers_user();
  if (servers_user_) users_->require_allowed(*servers_user_);
  users_ = nullptr;
}

std::optional<Reply> SocketConnection::receive() {
  if (failure_) throw Error(*failure_);
  for (;;) {
    if (const std::optional<View> message = framing_.take_message()) return Reply::from(*message);
    const View bytes = socket_->receive();
    if (bytes.empty()) return std::nullopt;
    if (users_ != nullptr) screen();
    heard_ = true;
    framing_.receive(bytes);
  }
}

}  // namespace fablock::detail::word
