// With no secret, a server on loopback must give a user no more than the region's file would.
#pragma once

#include <asio/ip/tcp.hpp>

#include "fabric/file/medium.hpp"

namespace fablock::detail::server {

// Fails with Errc::refused unless the other end of a connection on this machine belongs to root, to the
// server's own user, or to one whom the file's mode lets read and write it.
void require_local_access(const asio::ip::tcp::socket& socket, const Medium& file);

}  // namespace fablock::detail::server
