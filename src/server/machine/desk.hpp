// Answers for a machine as a whole: it takes the calls of tools and of other machines, and tells whoever
// wants a stripe that is not here where that is.
#pragma once

#include <future>
#include <list>

#include "server/io/sockets.hpp"
#include "server/machine/calls.hpp"

namespace fablock::detail::server::machine {

class Desk : private Network::Handler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    // It must not wait.
    virtual Addresses hint_for(std::uint32_t stripe) = 0;
    // Each call has a thread of its own, and may wait or fail. `request` is what follows the region's id.
    virtual Bytes answer(Call call, word::Reader request) = 0;
  };

  Desk(Reception& reception, const Label& label, Owner& owner);
  // It waits for the calls that are under way.
  ~Desk() override;

 private:
  void on_message(ConnectionId connection, View message) override;
  void on_closed(ConnectionId connection, const Error& /*why*/) override { awaiting_.erase(connection); }
  void take(ConnectionId connection, word::Reader message);
  void begin_call(ConnectionId connection, Call call, Bytes request);
  void keep_saying_working(ConnectionId connection);
  void reply(ConnectionId connection, const Bytes& last_message);

  const Label label_;
  Owner& owner_;
  ThreadedLoop loop_;
  Sockets sockets_;
  std::map<ConnectionId, bool> awaiting_;  // Whether each has made its call.
  std::list<std::future<void>> calls_;
};

}  // namespace fablock::detail::server::machine
