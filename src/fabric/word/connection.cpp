#include "fabric/word/connection.hpp"

namespace fablock::detail::word {

void Connection::flush() try {
  const View output = framing_.output();
  if (!output.empty()) framing_.sent(socket_->send(output));
} catch (const Error& error) {
  failure_ = error;
}

std::optional<Reply> Connection::receive() {
  if (failure_) throw Error(*failure_);
  for (;;) {
    if (const std::optional<View> message = framing_.take_message()) {
      Reader reply(*message);
      return Reply{reply.take<Status>(), reply.take<std::uint64_t>(), reply.rest()};
    }
    const View bytes = socket_->receive();
    if (bytes.empty()) return std::nullopt;
    heard_ = true;
    framing_.receive(bytes);
  }
}

}  // namespace fablock::detail::word
