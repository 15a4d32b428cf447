// Gives each of a pool's links its connections: lanes of the pool's trunks, or sockets of their own.
//
// A pool has two trunks to each server's process, one for each loop of tasks. So heartbeats and revocations
// wait behind no rows and no long read, and no answer has to change threads. Servers with no secret are on
// this machine and need no handshake, so there each link has its own socket, unless a relay carries it.
#pragma once

#include "fabric/word/relay_trunk.hpp"
#include "fabric/word/trunks.hpp"

namespace fablock::detail::word {

class Dialler {
 public:
  // `first_address` is that of stripe 0's first mirror, by which a host's relay is found.
  Dialler(Platform& platform, Network& network, const Secret& secret, const ServerUsers& users,
          const std::string& first_address);

  // These are for a link's task, which must run on the urgent loop if and only if that is its route.
  std::unique_ptr<Connection> connect(const Endpoint& endpoint, Route route, Signal& ready);
  // A link of that stripe has been welcomed, and will call those mirrors if it loses its server.
  void prepare_for_failover(std::uint32_t stripe, std::vector<std::string> mirrors, Route route);
  bool relay_is_back(const std::string& address, Time now) { return relay_.is_back(address, now); }

 private:
  // Null if that route has sockets.
  Trunks* trunks_of(Route route);

  Platform& platform_;
  Network& network_;
  const Secret secret_;
  const ServerUsers* const users_;  // Null with a secret.
  Machines machines_;
  Trunks urgent_, ordinary_;
  RelayTrunk relay_;
};

}  // namespace fablock::detail::word
