// The real Network: TCP, with TLS if there is a secret.
//
// A connection that has yet to send a message is a stranger. Strangers make way for newer ones, so a flood
// cannot keep a real client out, and never costs one its place.
#pragma once

#include <asio/ip/tcp.hpp>
#include <map>
#include <unordered_map>

#include "fabric/word/secret.hpp"
#include "server/io/threaded_loop.hpp"

namespace fablock::detail::server {

using asio::ip::tcp;

// Takes HOST:PORT, and blocks. IPv4 comes first.
tcp::endpoint resolve(const std::string& address);

class Sockets : public Network {
 public:
  static constexpr std::size_t kMaxStrangers = 512;
  static constexpr std::chrono::seconds kStrangerTimeout{5};

  // Called at an incoming connection's first message. It refuses by throwing.
  using Screen = std::function<void(const tcp::socket&)>;

  // Binds the address at once.
  Sockets(ThreadedLoop& loop, const tcp::endpoint& address, const word::Secret& secret, Screen screen);
  ~Sockets() override;

  tcp::endpoint address() const { return acceptor_.local_endpoint(); }

  void listen(Handler& handler) override;
  ConnectionId connect(const std::string& address, Handler& handler) override;
  void hand_over(ConnectionId connection, Handler& handler) override;
  void send(ConnectionId connection, View head, View body = {}) override;
  std::size_t unsent_bytes(ConnectionId connection) override;
  void set_paused(ConnectionId connection, bool paused) override;
  void close(ConnectionId connection) override;

 private:
  struct Connection;
  using Shared = std::shared_ptr<Connection>;

  Connection* find(ConnectionId connection);
  void accept();
  void patrol();
  void drop_strangers(Time arrived_before);
  void begin(const Shared& connection);
  void deliver(const Shared& connection);
  bool take_message(Connection& connection);
  void read(const Shared& connection);
  void flush(const Shared& connection);
  void flush_soon(Connection& connection);
  void refuse(Connection& connection, const Error& error);
  void broke(Connection& connection, const Error& error);

  ThreadedLoop& loop_;
  const word::Secret secret_;
  const Screen screen_;
  tcp::acceptor acceptor_;
  Handler* listener_ = nullptr;
  std::unordered_map<ConnectionId, Shared> connections_;
  std::map<ConnectionId, Time> strangers_;
  std::vector<Shared> unflushed_;
  ConnectionId last_id_ = 0;
};

}  // namespace fablock::detail::server
