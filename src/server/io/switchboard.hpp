// The stripes that one process serves for now, and which of them a connection or a lane is for. Thread-safe.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "server/io/threaded_loop.hpp"

namespace fablock::detail::server {

class Sockets;

// The way to one stripe's connections, for any thread. It leads nowhere once that stripe's loop has stopped.
class Port {
 public:
  using Visit = std::function<void(Sockets&)>;

  Port(ThreadedLoop& loop, Sockets& sockets) : gate_(loop.gate()), loop_(loop), sockets_(sockets) {}

  // Both make the visit a step of the stripe's core, as the loop's calls of the same names do.
  void post(Visit visit, Precedence precedence = Precedence::first) const;
  void dispatch(Visit visit, Precedence precedence = Precedence::first) const;

 private:
  const std::shared_ptr<Gate> gate_;
  ThreadedLoop& loop_;
  Sockets& sockets_;
};

using PortHandle = std::shared_ptr<const Port>;

class Switchboard {
 public:
  // In place of a stripe, for what answers for the machine as a whole. Only mirrors' processes have that.
  static constexpr std::uint32_t kDesk = word::kMaxStripes;

  void add(std::uint32_t stripe, PortHandle port);
  void remove(std::uint32_t stripe);

  // These give null if there is none.
  PortHandle find(std::uint32_t stripe) const;
  // For a caller that names no stripe: the one that has the address to itself, or else the lowest, or else
  // the desk.
  PortHandle find_any(std::optional<std::uint32_t> stripe_of_address) const;

  void post_to_all(const Port::Visit& visit) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::uint32_t, PortHandle> ports_;
};

}  // namespace fablock::detail::server
