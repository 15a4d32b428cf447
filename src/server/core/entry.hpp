// The one type of log entry.
#pragma once

#include <memory>

#include "server/core/environment.hpp"

namespace fablock::detail::server {

using Index = std::uint64_t;
using Term = std::uint64_t;

struct Position {
  Index index = 0;
  Term term = 0;

  bool operator==(const Position&) const = default;
};

// Where a stripe stands when its file is first served.
inline constexpr Position kFirstPosition{1, 1};

inline constexpr std::size_t kMaxPayloadBytes = 512 << 10;

struct Entry {
  static constexpr std::uint8_t kCommands = 0;
  static constexpr std::uint8_t kOpening = 1;  // A term's first. Its payload is the term's name: see Lineage.
  static constexpr std::uint8_t kMove = 2;     // It moves a mirror, and means nothing to the state machine.

  Position position;
  std::uint8_t kind = kCommands;
  // One whole group commit, as commands.hpp encodes it. Never null, and it may be empty.
  std::shared_ptr<const Bytes> payload;

  bool has_commands() const { return kind == kCommands && !payload->empty(); }
};

}  // namespace fablock::detail::server
