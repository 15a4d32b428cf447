// Messages to and from one server. It belongs to the task that made it, as its socket does.
#pragma once

#include "fabric/word/server_users.hpp"
#include "wire/framing.hpp"
#include "wire/url.hpp"

namespace fablock::detail::word {

// Where a server was reached.
struct Endpoint {
  std::string address;
  std::size_t choice = 0;  // Among the addresses of its host.
};

// What a link's connections may share with those of others.
enum class Route : std::uint8_t {
  direct,   // Its pool's ordinary trunk.
  urgent,   // Its pool's other one.
  relayed,  // Its host's relay, or else as the first.
  alone,    // Nothing. It is a steward's, for which everybody waits.
};

struct Reply {
  Status status;
  std::uint64_t position;
  View rest;

  static Reply from(View message) {
    Reader reply(message);
    return {reply.take<Status>(), reply.take<std::uint64_t>(), reply.rest()};
  }
};

class Connection {
 public:
  virtual ~Connection() = default;

  // These three never fail, and any thread may call them, if no other call is under way. A shortage of memory
  // breaks the connection, so that no part of a message is followed by another message.
  virtual void send(View head, View tail = {}) = 0;
  virtual void flush() = 0;
  virtual bool is_broken() const = 0;

  // The next reply, valid until the next call. It fails with Errc::unavailable if the connection has broken,
  // and with Errc::refused if the other end is foreign or has another secret.
  virtual std::optional<Reply> receive() = 0;
  // Whether any bytes have come since this was last asked.
  virtual bool heard() = 0;
  // Empty unless it was given `users`, and has heard a server on this machine.
  virtual std::optional<uid_t> servers_user() const = 0;
  virtual bool is_relayed() const { return false; }
};

class SocketConnection final : public Connection {
 public:
  // With `users`, it believes nothing from a server on this machine unless they allow its user.
  SocketConnection(Network& network, const std::string& address, std::size_t choice, const Secret& secret,
                   Signal& ready, const ServerUsers* users = nullptr)
      : framing_(Side::client, secret),
        socket_(network.connect(split_address(address), choice, ready)),
        users_(users) {}

  void send(View head, View tail = {}) override;
  void flush() override;
  bool is_broken() const override { return failure_.has_value(); }
  std::optional<Reply> receive() override;
  bool heard() override { return std::exchange(heard_, false); }
  std::optional<uid_t> servers_user() const override { return servers_user_; }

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
