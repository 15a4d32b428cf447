// The stripes that one process serves. A trunk to the port of any of them reaches them all.
#pragma once

#include <asio/ip/tcp.hpp>
#include <memory>
#include <vector>

#include "server/io/lane.hpp"
#include "server/io/threaded_loop.hpp"

namespace fablock::detail::server {

using Lanes = std::vector<std::shared_ptr<Lane>>;

// Lanes that have news for one stripe.
struct Batch {
  Precedence precedence;
  Lanes lanes{};
  std::shared_ptr<void> hold{};  // Whoever keeps this holds back the answers to the packet's parcels.
};

struct Port {
  std::uint32_t stripe = 0;
  asio::ip::tcp::endpoint address;
  EventLoop* loop;  // Any thread may post to it.
  // Has that stripe's core look at those lanes. Any thread may call it, and one of the stripe's own says so.
  std::function<void(Batch batch, bool on_own_thread)> attend;
};

// It is filled before any of their threads starts, and all of those stop before any stripe is destroyed.
using Switchboard = std::deque<Port>;

}  // namespace fablock::detail::server
