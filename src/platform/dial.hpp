// Makes the connections that clients, relays and mirrors open.
//
// The kernel picks a port for this end, and may pick that of a server of this machine that is down. That must
// not keep the server from starting again, nor pass for a connection to it.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "platform/names.hpp"

namespace fablock::detail {

// Closes what the socket had before.
template <class AsioSocket>
std::error_code open_afresh(AsioSocket& socket, const typename AsioSocket::protocol_type& protocol) {
  std::error_code code;
  socket.close(code);
  const int descriptor = ::socket(protocol.family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  if (descriptor < 0) return {errno, std::system_category()};
  if (socket.assign(protocol, descriptor, code)) ::close(descriptor);
  return code;
}

// Tries the addresses in turn, until the socket is connected or closed, and then calls `then` with the last
// one's outcome. That may be before it returns. `then` must keep the socket alive.
template <class AsioSocket, class Then>
void dial(AsioSocket& socket, Endpoints addresses, Then then,
          std::error_code failure = asio::error::host_not_found) {
  while (!addresses.empty()) {
    const asio::ip::tcp::endpoint address = addresses.front();
    addresses.erase(addresses.begin());
    failure = open_afresh(socket, address.protocol());
    if (failure || socket.set_option(asio::socket_base::reuse_address(true), failure)) continue;
    return socket.async_connect(address, [&socket, address, addresses, then](std::error_code code) {
      if (!socket.is_open()) return then(asio::error::operation_aborted);
      if (!code && socket.local_endpoint(code) == address) {
        socket.set_option(asio::socket_base::linger(true, 0), code);
        code = asio::error::connection_refused;
      }
      code ? dial(socket, addresses, then, code) : then(code);
    });
  }
  then(failure);
}

}  // namespace fablock::detail
