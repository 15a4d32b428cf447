// Outgoing connections, as the word client sees them. No call blocks. The simulator swaps in its own.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>

#include "platform/signal.hpp"

namespace fablock::detail {

// It belongs to the task that made it, which must also destroy it.
class Socket {
 public:
  virtual ~Socket() = default;

  // Gives how many of the bytes it took. Any thread may call it, if no other call is under way.
  virtual std::size_t send(std::span<const std::byte> bytes) = 0;
  // Some of what has arrived, valid until the next call. Fails with Errc::unavailable once there will be no
  // more.
  virtual std::span<const std::byte> receive() = 0;
  // As owner_of_other_end(), for the server. Some bytes must have arrived.
  virtual std::optional<uid_t> servers_user() { return std::nullopt; }
};

struct HostAndPort {
  std::string host, port;
};

class Network {
 public:
  virtual ~Network() = default;

  // A network that leads only to that server, and that nobody else can reach or hear. It may be null.
  virtual Network* private_way(const std::string& /*address*/) { return nullptr; }

  // Only for tasks. It looks the host up afresh, and `choice` picks among its addresses, round and round.
  // `ready` is raised when a send() that took too little, or a receive() that gave nothing, is worth
  // repeating.
  virtual std::unique_ptr<Socket> connect(const HostAndPort& address, std::size_t choice, Signal& ready) = 0;

  // The same, to this user's relay for that server. Null if this host has none.
  virtual std::unique_ptr<Socket> connect_to_relay(const HostAndPort& /*server*/, Signal& /*ready*/) {
    return nullptr;
  }
};

// TCP, on the loop of the calling task.
Network& system_network();
// The same, for a Unix socket that is connected and does not block. The descriptor stays its caller's.
std::unique_ptr<Socket> adopt_socket(int connected, Signal& ready);

}  // namespace fablock::detail
