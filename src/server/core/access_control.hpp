// Who may use a stripe.
#pragma once

#include <optional>

#include "server/core/commands.hpp"

namespace fablock::detail::server {

struct AccessControl {
  std::vector<word::Ended> ended;  // The newest revocation of each peer's seat.
  std::uint64_t restore = 0;
  bool restoring = false;
  // The same for the stripe's offices. It is empty until one of them has had a revocation.
  std::vector<word::Ended> offices{};

  word::Ended newest(Seat seat) const;

  // A run changes nothing here, and neither does a command that is repeated.
  void apply(const Command& command);
  // Why a client that attached like this may not go on.
  std::optional<Error> objection(const word::Attach& client) const;
};

}  // namespace fablock::detail::server
