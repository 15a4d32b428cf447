// Looks hosts' names up, each on a thread of its own. Asio's resolver takes them in turn, so that the name of
// a dead machine, which may take seconds to fail, would hold up those of the living.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <functional>
#include <string>
#include <vector>

namespace fablock::detail {

using Endpoints = std::vector<asio::ip::tcp::endpoint>;

// Posts `then` to the context, with no endpoints if the name was not found. IPv4 comes first, since a server
// listens there if it can. Those who ask for one name at
// once share a look-up. Nothing waits for one: it is dropped with the context. Fails with Errc::unavailable
// if no thread can be started.
void look_up(asio::io_context& context, const std::string& host, const std::string& port,
             std::function<void(Endpoints)> then);

}  // namespace fablock::detail
