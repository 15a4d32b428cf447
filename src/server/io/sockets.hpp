// The real Network: TCP, with TLS if there is a secret.
//
// A connection or a lane that has yet to send a message is a stranger. Strangers soon make way for newer
// ones, so a flood cannot keep a real client out, and never costs one its place.
#pragma once

#include <asio/steady_timer.hpp>
#include <deque>
#include <map>
#include <unordered_map>

#include "server/io/channel.hpp"
#include "server/io/steward_door.hpp"
#include "server/io/thread_count.hpp"
#include "server/io/threaded_loop.hpp"
#include "server/io/trunk.hpp"

namespace fablock::detail::server {

// Takes HOST:PORT, and blocks. IPv4 comes first.
tcp::endpoint resolve(const std::string& address);

class Sockets : public Network {
 public:
  static constexpr std::size_t kMaxStrangers = 512;
  static constexpr std::chrono::seconds kStrangerTimeout{5};

  // Binds the address at once, and adds it to the switchboard as that stripe's.
  Sockets(ThreadedLoop& loop, const tcp::endpoint& address, const word::Secret& secret,
          Channel::Screen screen, std::uint32_t stripe = 0,
          std::shared_ptr<Switchboard> switchboard = std::make_shared<Switchboard>());
  ~Sockets() override;

  tcp::endpoint address() const { return acceptor_.local_endpoint(); }

  void listen(Handler& handler) override;
  ConnectionId connect(const std::string& address, Handler& handler) override;
  void hand_over(ConnectionId connection, Handler& handler) override;
  void send(ConnectionId connection, View head, View body = {}) override;
  std::size_t unsent_bytes(ConnectionId connection) override;
  void serve_first(ConnectionId connection) override;
  void serve_apart(ConnectionId connection) override;
  void set_paused(ConnectionId connection, bool paused) override;
  void close(ConnectionId connection) override;

  // For a socket that has come through the steward's door, and so is no stranger.
  void adopt(const Descriptor& socket);

  // Moves the clients' connections to so many of the loop's threads. It does that by itself as the load
  // changes.
  void spread_over(unsigned threads);

 private:
  struct Connection {
    std::shared_ptr<Pipe> pipe;
    Handler* handler = nullptr;
    bool paused = false, flush_due = false;
    bool to_mirror = false, apart = false;
    std::shared_ptr<Trunk> trunk{};  // If it is one. Its handler then hears only of its lanes.
  };

  Connection* find(ConnectionId connection);
  // The new connection's id is `last_id_`.
  Channel& add(tcp::socket socket, word::Side side, Handler& handler, std::shared_ptr<OldLane> lane = {});
  asio::io_context& context_for(ConnectionId connection);
  asio::io_context& next_context() { return context_for(last_id_ + 1); }
  void keep_sampling(Time last, Duration worked);
  void accept();
  void take_in_those_waiting();
  void accept_once_there_is_room();
  void take_in(tcp::socket socket, std::shared_ptr<OldLane> lane = {});
  bool has_room_for_a_stranger() const;
  void line_up(const std::shared_ptr<OldLane>& lane);
  void take_in_lanes();
  void patrol();
  void keep_following_keys(std::uint64_t changes);
  void drop_removed_keys();
  void drop_strangers(Time arrived_before);
  void drop_idle_trunks();
  void attend(Batch batch, bool on_own_thread);
  void attend(const std::shared_ptr<Lane>& lane);
  void flush_soon(ConnectionId connection, Connection& found);
  void deliver(ConnectionId connection);
  void flush();
  void broke(ConnectionId connection, const Error& error);

  ThreadedLoop& loop_;
  const word::Secret secret_;
  const Channel::Screen screen_;
  tcp::acceptor acceptor_;
  const std::shared_ptr<Switchboard> switchboard_;
  const Port& port_;
  Handler* listener_ = nullptr;
  std::unordered_map<ConnectionId, Connection> connections_;
  std::map<ConnectionId, Time> strangers_;
  std::deque<std::shared_ptr<OldLane>> waiting_lanes_;
  std::vector<ConnectionId> unflushed_;
  ConnectionId last_id_ = 0;
  unsigned threads_ = 1;

  // Only for the first socket thread.
  ThreadCount thread_count_{loop_.socket_threads()};
  asio::steady_timer sample_timer_{loop_.socket_context(0)};
};

}  // namespace fablock::detail::server
