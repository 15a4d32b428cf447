// One end of a connection, for a test that speaks the protocol by hand. Its calls block.
#pragma once

#include <asio/write.hpp>

#include "server/io/sockets.hpp"
#include "wire/framing.hpp"

namespace fablock::test {

class RawChannel {
 public:
  using Bytes = detail::word::Bytes;
  using View = detail::word::View;
  using Socket = asio::ip::tcp::socket;

  RawChannel(Socket socket, detail::word::Side side)
      : socket_(std::move(socket)), framing_(side, std::nullopt) {
    socket_.set_option(asio::ip::tcp::no_delay(true));
  }
  // Connects to HOST:PORT.
  explicit RawChannel(const std::string& address)
      : RawChannel(connect(address), detail::word::Side::client) {}

  // Both are false once the other end has dropped the connection.
  bool write(View bytes) {
    std::error_code code;
    asio::write(socket_, asio::buffer(bytes.data(), bytes.size()), code);
    return !code;
  }
  bool send(View message) {
    framing_.send(message);
    const bool written = write(framing_.output());
    framing_.sent(framing_.output().size());
    return written;
  }

  // Throws at the end of the stream.
  Bytes receive() {
    for (std::array<std::byte, 16384> arrived;;) {
      if (const std::optional<View> message = framing_.take_message())
        return {message->begin(), message->end()};
      framing_.receive(View(arrived).first(socket_.read_some(asio::buffer(arrived))));
    }
  }

  Bytes ask(View request) {
    send(request);
    for (;;) {
      Bytes reply = receive();
      if (static_cast<detail::word::Status>(reply.at(0)) != detail::word::Status::working) return reply;
    }
  }

  void await_end() {
    while (detail::attempt([this] { receive(); })) continue;
  }

  // From any thread.
  void shut() { ::shutdown(socket_.native_handle(), SHUT_RDWR); }

  static inline asio::io_context context;

 private:
  static Socket connect(const std::string& address) {
    Socket socket(context);
    socket.connect(detail::server::resolve(address));
    return socket;
  }

  Socket socket_;
  detail::word::Framing framing_;
};

}  // namespace fablock::test
