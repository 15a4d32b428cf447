// The real Network of one stripe: TCP, with TLS if there is a secret. Its process's Reception hands it the
// connections and lanes that come in.
#pragma once

#include <unordered_map>

#include "server/io/reception.hpp"
#include "server/io/steward_door.hpp"

namespace fablock::detail::server {

class Sockets : public Network {
 public:
  static constexpr std::size_t kMaxMirrorMessageBytes = 8 << 20;

  // `stripe` may be Switchboard::kDesk.
  Sockets(ThreadedLoop& loop, Reception& reception, std::uint32_t stripe = 0);
  // Its loop must have stopped.
  ~Sockets() override;

  // This adds it to the switchboard.
  void listen(Handler& handler) override;
  ConnectionId connect(const std::string& address, Handler& handler) override;
  void hand_over(ConnectionId connection, Handler& handler) override;
  void send(ConnectionId connection, View head, View body = {}) override;
  std::size_t unsent_bytes(ConnectionId connection) override;
  void serve_first(ConnectionId connection) override;
  void serve_apart(ConnectionId connection) override;
  void set_paused(ConnectionId connection, bool paused) override;
  void close(ConnectionId connection) override;

  // For a socket that has come through the steward's door.
  void adopt(const StewardDoor::Call& call);

  // These are for the reception and its trunks. `messages` have been taken from the channel already.
  void take_over(const std::shared_ptr<Channel>& channel, const std::vector<Bytes>& messages);
  void attend(const std::shared_ptr<Lane>& lane);
  void attend(const std::shared_ptr<BundledLink>& link);
  void spread_over(unsigned threads);
  void note_shortage() { listener_->on_shortage(); }
  void drop_removed_keys();

 private:
  struct Connection {
    std::shared_ptr<Pipe> pipe;
    Handler* handler = nullptr;
    bool paused = false, flush_due = false;
    bool to_mirror = false, apart = false;
  };

  Connection* find(ConnectionId connection);
  Channel::Events events_of(ConnectionId connection) const;
  void flush_soon(ConnectionId connection, Connection& found);
  void deliver(ConnectionId connection);
  void drained(ConnectionId connection);
  void flush();
  void broke(ConnectionId connection, const Error& error);

  ThreadedLoop& loop_;
  Reception& reception_;
  const std::uint32_t stripe_;
  asio::io_context& mirrors_context_ = reception_.threads().next_for_mirrors();
  const PortHandle port_ = std::make_shared<Port>(loop_, *this);
  Handler* listener_ = nullptr;
  std::unordered_map<ConnectionId, Connection> connections_;
  std::vector<ConnectionId> unflushed_;
  ConnectionId last_id_ = 0;
};

}  // namespace fablock::detail::server
