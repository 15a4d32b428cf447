// Finds out whether anything listens at an address. Nothing is said or heard on its connections, so it can
// call an address that the operator did not give.
#pragma once

#include "server/mirror/messages.hpp"
#include "server/mirror/tuning.hpp"

namespace fablock::detail::server::mirror {

class Probe : private Network::Handler {
 public:
  Probe(Network& network, const Tuning& tuning) : network_(network), tuning_(tuning) {}

  // At each tick. It forgets all about any other address, and calls nobody if this one is empty.
  void tick(const std::string& address) {
    if (address != address_ || (call_ != 0 && ++since_call_ > tuning_.dead_connection)) stop();
    address_ = address;
    if (address_.empty() || call_ != 0 || until_call_-- > 0) return;
    until_call_ = tuning_.redial;
    call_ = network_.connect(address_, *this);
    since_call_ = 0;
  }
  void stop() {
    if (call_ != 0) network_.close(std::exchange(call_, 0));
    refused_ = false;
    until_call_ = 0;
  }
  // At the last call, the machine said that nothing listens there.
  bool is_refused() const { return refused_; }

 private:
  void on_message(ConnectionId /*connection*/, View /*message*/) override {}
  void on_closed(ConnectionId /*connection*/, const Error& why) override {
    call_ = 0;
    refused_ = why.code() == Errc::not_found;
  }

  Network& network_;
  const Tuning& tuning_;
  std::string address_;
  ConnectionId call_ = 0;
  Ticks until_call_ = 0, since_call_ = 0;
  bool refused_ = false;
};

}  // namespace fablock::detail::server::mirror
