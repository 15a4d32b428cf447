// A mirror's connections to the other two. Either end may dial, so a mirror that has moved is found as soon
// as it calls. A connection lasts no longer than a start at either end, so nothing that is said on it reaches
// a later one.
#pragma once

#include <map>
#include <optional>

#include "server/mirror/messages.hpp"
#include "server/mirror/tuning.hpp"

namespace fablock::detail::server::mirror {

using Addresses = std::array<std::string, kMirrors>;

class Links : private Network::Handler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // From a connection of any kind. It may call identify().
    virtual void on_report(ConnectionId connection, const Report& report, View address) = 0;
    // From a mirror's current start. It may throw if the message is malformed.
    virtual void on_message(Number from, Kind kind, word::Reader rest) = 0;
    // What was sent to that mirror may have been lost, and it may be out of reach.
    virtual void on_route(Number mirror) = 0;
    virtual void on_drained() = 0;
    // The caller is a listener, and the message is its first. The connection is no link any more.
    virtual void on_listener(ConnectionId connection, View message) = 0;
  };

  Links(Network& network, Number self, Addresses addresses, const Tuning& tuning, Listener& listener);

  // The first message each way must be a report, so broadcast() one after accept(), and if tick() has
  // dialled.
  void accept(ConnectionId connection);
  // With `dials_both`, it calls even a mirror that has called it.
  bool tick(bool dials_both);
  void close_all();
  // A leader talks on connections that it has dialled, and the others answer on the same. So TCP's
  // acknowledgements travel with the messages, and the leader's clients do not share those sockets' thread.
  void set_leading(bool leading);

  // That mirror is called at this address from now on.
  void readdress(Number mirror, const std::string& address);
  const std::string& address(Number mirror) const { return addresses_[mirror]; }

  void identify(ConnectionId connection, Number mirror, std::uint64_t nonce);
  // Only this start of that mirror is heard from now on.
  void admit(Number mirror, std::uint64_t nonce);

  // Only reports and pledges pass to and from that mirror, which then has no route. It may be kNobody.
  void shun(Number mirror);

  // Whether any start of that mirror has reported on a connection that is still open.
  bool is_connected(Number mirror) const;
  bool was_dialled(ConnectionId connection, Number mirror) const {
    return others_[mirror].dialled == connection;
  }
  // Whether that mirror has answered a call from this one, on a connection that is still open.
  bool has_answered_call(Number mirror) const;
  Ticks called_in_vain_for(Number mirror) const { return others_[mirror].called_in_vain; }
  // At the last call, its machine said that nothing listens there.
  bool is_refused_by(Number mirror) const { return others_[mirror].refused; }
  bool reaches(Number mirror) const { return route(mirror) != 0; }
  // Zero if there is none.
  ConnectionId route(Number mirror) const { return others_[mirror].route; }
  // Why the last attempt to connect came to nothing, unless that mirror has connected since.
  const std::string& trouble(Number mirror) const { return others_[mirror].trouble; }
  bool has_room_on(ConnectionId connection) {
    return network_.unsent_bytes(connection) < tuning_.unsent_bytes;
  }

  template <class Message>
  void send(Number to, const Message& message, View body = {}) {
    send_on(route(to), message, body);
  }
  template <class Message>
  void send_on(ConnectionId connection, const Message& message, View body = {}) {
    if (connection == 0) return;
    head_.clear();
    word::put(head_, Message::kKind, message);
    network_.send(connection, head_, body);
  }
  void broadcast(const Report& report, View address);
  void send_pledge(Number to, const Pledge& pledge);

 private:
  struct Link {
    Number mirror = kNobody;
    std::uint64_t nonce = 0;  // Zero until it has reported.
    Ticks silent = 0;
  };
  struct Other {
    std::uint64_t nonce = 0;
    ConnectionId route = 0;
    ConnectionId dialled = 0;
    Ticks until_dial = 0, called_in_vain = 0;
    std::string trouble;
    bool refused = false;
  };

  void on_message(ConnectionId connection, View message) override;
  void on_drained(ConnectionId /*connection*/) override { listener_.on_drained(); }
  void on_closed(ConnectionId connection, const Error& why) override;

  bool current(const Link& link) const;
  void choose_routes();
  void close(ConnectionId connection, const Error& why);

  Network& network_;
  Number self_;
  Addresses addresses_;
  const Tuning& tuning_;
  Listener& listener_;
  std::map<ConnectionId, Link> links_;
  std::array<Other, kMirrors> others_;
  Number shunned_ = kNobody;
  bool leading_ = false;
  Bytes head_;
};

}  // namespace fablock::detail::server::mirror
