// Where a host's programs find the relay that carries their connections to one server.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <asio/local/stream_protocol.hpp>

#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/network.hpp"

namespace fablock::detail {

// A relay sends one byte to each caller that it takes, and this ahead of the server's first bytes.
struct RelayNews {
  std::uint32_t is_local;
  uid_t user;

  static RelayNews of(std::optional<uid_t> servers_user) {
    return {servers_user.has_value(), servers_user.value_or(0)};
  }
  std::optional<uid_t> servers_user() const { return is_local != 0 ? std::optional(user) : std::nullopt; }
};

// An abstract name, which goes when its relay does. A relay that sends no RelayNews has another.
inline asio::local::stream_protocol::endpoint relay_socket_for(const HostAndPort& server) {
  const std::string address = text(server.host, ":", server.port);
  return '\0' + text("fablock-relay-v2-", geteuid(), "-", hash(std::span(address)));
}

// Anybody may take or call such a name, and a server with no secret trusts whoever owns a connection.
inline bool leads_to_own_user(int descriptor) {
  ucred other{};
  socklen_t size = sizeof other;
  return getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &other, &size) == 0 && other.uid == geteuid();
}

}  // namespace fablock::detail
