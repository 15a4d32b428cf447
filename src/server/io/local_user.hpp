// With no secret, a server on loopback must give a user no more than the region's file would.
#pragma once

#include <asio/ip/tcp.hpp>

#include "fabric/file/medium.hpp"
#include "wire/messages.hpp"

namespace fablock::detail::server {

// What the user at the other end of a connection on this machine may do: anything for root and the server's
// own user, and else what the file's mode and access list say. Fails with Errc::refused if that is nothing.
Intent local_access(asio::ip::tcp::socket& socket, const Medium& file);

// A message from a user who may only read, as the core must see it. Fails with Errc::refused if it is a
// mirror's, or would change a machine.
word::Bytes as_readers(word::View message);

// Who may use the file, for a client or another mirror on this machine.
word::Bytes describe_access(const Medium& file);
// Gives a file the same, unless somebody has chosen its mode.
void take_access(const Medium& file, word::View described);

}  // namespace fablock::detail::server
