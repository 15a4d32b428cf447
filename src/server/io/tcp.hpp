// What all of a server's and a relay's TCP connections have in common.
#pragma once

#include <asio/ip/tcp.hpp>

#include "fablock/error.hpp"

namespace fablock::detail::server {

using asio::ip::tcp;

// Has it send at once, and break if the other machine goes silent.
void configure(tcp::socket& socket);

// For a connection that has ended with that code.
Error broken(const std::error_code& code);

}  // namespace fablock::detail::server
