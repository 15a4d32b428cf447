#include "server/io/tcp.hpp"

#include <fcntl.h>
#include <netinet/tcp.h>

namespace fablock::detail::server {

void configure(tcp::socket& socket) {
  const auto set = [&](int level, int option, int value) {
    setsockopt(socket.native_handle(), level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(kLinkTimeout.count()));
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 10);  // A crowd has thousands of idle connections.
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
}

bool can_take_sockets(asio::io_context& context) try {
  const tcp::socket first(context);
  return true;
} catch (const std::system_error&) {
  return false;
}

// Asio's own messages cannot be had while the process exits.
Error broken(const std::error_code& code) {
  return {
      code == asio::error::connection_refused ? Errc::not_found : Errc::unavailable,
      code == asio::error::eof ? "the connection was closed" : std::system_category().message(code.value())};
}

}  // namespace fablock::detail::server
