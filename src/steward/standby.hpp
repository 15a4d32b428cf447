// A steward that is no peer. It watches one office, and holds it for as long as anybody uses it.
//
// The sign of use is an open term: a sender has begun to serve, or a steward was cut short. Until then it
// writes nothing, so a region that nobody sends to is the same as without it.
#pragma once

#include <stop_token>

#include "lock/office/term_lines.hpp"
#include "steward/gathering.hpp"

namespace fablock::detail {

struct Standby {
  Platform& platform;
  Pool& pool;  // It is only observed.
  OfficeMap map;
  Rank rank = Rank::standalone;
  // Runs its argument, which takes the office and serves, with a pool that can be written.
  std::function<void(const std::function<void(Pool&)>&)> with_pool;
  // False once its rank is no longer true.
  std::function<bool()> is_entitled = [] { return true; };
  MachineStewards* machine = nullptr;  // If it is beside a server.

  // Returns when it is stopped, or no longer entitled. If it still is, it lets go of its columns first.
  // It outlasts outages and its own revocation. It fails if the region must be opened again.
  void run(const std::stop_token& stop) const;
};

}  // namespace fablock::detail
