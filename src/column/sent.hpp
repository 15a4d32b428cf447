// The token of rows that were sent to a steward. It names no hold, since any of the office's holders may
// commit them. It names their run of a parcel instead, and for a position it has a tail from before that was
// sent, or 0.
#pragma once

#include "column/offered.hpp"
#include "lock/office/seal.hpp"

namespace fablock::detail {

struct SentRun {
  std::uint32_t shard = 0;
  Seat sender = 0;
  ParcelId parcel{};
  std::uint32_t run = 0;
  std::uint32_t lines_before = 0;  // Other calls' rows take so many, at the start of the run.

  // A token has no room for more, and then gives this, which says only that there are some.
  static constexpr std::uint32_t kManyLines = (1 << 13) - 1;

  bool operator==(const SentRun&) const = default;
};

// `column` has the table, the domain, the generation and the position.
Token token_of_sent(Token column, const SentRun& sent);
// Empty for any other token.
std::optional<SentRun> sent_in(const Token& token);

}  // namespace fablock::detail
