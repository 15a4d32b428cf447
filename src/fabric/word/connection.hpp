// Messages to and from one server. It belongs to the task that made it, as its socket does.
#pragma once

#include "wire/framing.hpp"
#include "wire/url.hpp"

namespace fablock::detail::word {

struct Reply {
  Status status;
  std::uint64_t position;
  View rest;
};

class Connection {
 public:
  Connection(Network& network, const std::string& address, std::size_t choice, const Secret& secret,
             Signal& ready)
      : framing_(Side::client, secret), socket_(network.connect(split_address(address), choice, ready)) {}

  // These two never fail, and any thread may call them, if no other call is under way.
  void send(View head, View tail = {}) { framing_.send(head, tail); }
  void flush();

  // The next reply, valid until the next call. It fails with Errc::unavailable if the connection has broken,
  // and with Errc::refused if the other end is foreign or has another secret.
  std::optional<Reply> receive();
  // Whether any bytes have come since this was last asked.
  bool heard() { return std::exchange(heard_, false); }

 private:
  Framing framing_;
  std::unique_ptr<Socket> socket_;
  std::optional<Error> failure_;
  bool heard_ = false;
};

}  // namespace fablock::detail::word
