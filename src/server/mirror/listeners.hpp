// What a mirror does for listeners (listening.hpp). It tells them how the stripe stands, feeds those that
// have chosen it, and keeps the entries that they lack, since it may be the leader when one becomes a mirror.
#pragma once

#include "server/mirror/feed.hpp"

namespace fablock::detail::server::mirror {

class Listeners : private Network::Handler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    virtual Outline outline() const = 0;
    virtual std::span<const std::string> mirrors() const = 0;
    virtual void on_progress() = 0;
  };

  Listeners(Network& network, Replica& replica, Links& links, const Tuning& tuning, Owner& owner)
      : network_(network), replica_(replica), links_(links), tuning_(tuning), owner_(owner) {}

  // The message is the connection's first Listen.
  void accept(ConnectionId connection, View message);
  void tick();
  // It is true if it would send more at once.
  bool send(Term term);
  void close_all();
  // The listener at that place has become a mirror, or has called again.
  void forget(std::uint64_t place);

  // No listener needs an entry up to this one.
  Index passed() const;
  // A listener that asks for the place of a mirror that is as `starts` say, and is close behind this one.
  struct Candidate {
    Listen listen;
    std::string address;
  };
  std::optional<Candidate> candidate(const Starts& starts) const;

 private:
  struct Caller : Candidate {
    std::optional<Feed> feed{};
    Ticks silent = 0;
    bool is_connected = true;
  };

  void on_message(ConnectionId connection, View message) override;
  void on_drained(ConnectionId /*connection*/) override { owner_.on_progress(); }
  void on_closed(ConnectionId connection, const Error& /*why*/) override { close(connection); }

  void take(ConnectionId connection, word::Reader message);
  void close(ConnectionId connection);

  Network& network_;
  Replica& replica_;
  Links& links_;
  const Tuning& tuning_;
  Owner& owner_;
  std::map<ConnectionId, Caller> callers_;
  Ticks ticks_ = 0;
};

}  // namespace fablock::detail::server::mirror
