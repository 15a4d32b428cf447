// Messages to and from one server. It belongs to the task that made it, as its socket does.
#pragma once

#include "fabric/word/server_users.hpp"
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
  // With `users`, it believes nothing from a server on this machine unless they allow its user.
  Connection(Network& network, const std::string& address, std::size_t choice, const Secret& secret,
             Signal& ready, const ServerUsers* users = nullptr)
      : framing_(Side::client, secret),
        socket_(network.connect(split_address(address), choice, ready)),
        users_(users) {}

  // These two never fail, and any thread may call them, if no other call is under way. A shortage of memory
  // breaks the connection, so that no part of a message is followed by another message.
  void send(View head, View tail = {});
  void flush();
  bool is_broken() const { return failure_.has_value(); }

  // The next reply, valid until the next call. It fails with Errc::unavailable if the connection has broken,
  // and with Errc::refused if the other end is foreign or has another secret.
  std::optional<Reply> receive();
  // Whether any bytes have come since this was last asked.
  bool heard() { return std::exchange(heard_, false); }
  // Empty unless it was given `users`, and has heard a server on this machine.
  std::optional<uid_t> servers_user() const { return servers_user_; }

 private:
  void screen();

  Framing framing_;
  std::unique_ptr<Socket> socket_;
  const ServerUsers* users_;  // Until the server has passed.
  std::optional<uid_t> servers_user_;
  std::optional<Error> failure_;
  bool heard_ = false;
};

}  // namespace fablock::detail::word
