// Who may use a stripe.
#pragma once

#include <optional>

#include "server/core/commands.hpp"

namespace fablock::detail::server {

struct AccessControl {
  std::vector<word::Ended> ended;  // Each seat's newest revocation.
  std::uint64_t restore = 0;
  bool restoring = false;

  // A run changes nothing here, and neither does a command that is repeated.
  void apply(const Command& command);
  // Why a client that attached like this may not go on.
  std::optional<Error> objection(const word::Attach& client) const;
};

}  // namespace fablock::detail::server
