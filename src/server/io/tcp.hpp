// What all of a server's and a relay's TCP connections have in common.
#pragma once

#include <asio/ip/tcp.hpp>

#include "fablock/error.hpp"

namespace fablock::detail::server {

using asio::ip::tcp;

// A connection whose other end has acknowledged no packet for this long is dropped. The kernel of a paused
// process still acknowledges, but only until its buffer is full.
inline constexpr std::chrono::milliseconds kLinkTimeout{3000};

// Has it send at once, and break if the other machine goes silent.
void configure(tcp::socket& socket);

// A context opens descriptors of its own for its first socket. False if there are none for that just now.
bool can_take_sockets(asio::io_context& context);

// For a connection that has ended with that code.
Error broken(const std::error_code& code);

}  // namespace fablock::detail::server
