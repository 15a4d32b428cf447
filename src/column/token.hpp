// Tokens, for the layers above. One names a call's rows by the epoch of their hold and the position of the
// first, or else by their offer: see offered.hpp.
#pragma once

#include "column/offered.hpp"

namespace fablock::detail {

// The token of rows that the same hold has at that position.
inline Token token_at(const Token& token, Position position) {
  Token row = hold_in(token);
  row.position = position;
  return row;
}

// settle(), which gives the position of the token's first row if it was committed. For an offer that is the
// parcel's first.
Result<std::optional<Position>> locate(const Table& table, const Token& token, Deadline deadline);
// The same, for a token of this column.
Result<std::optional<Position>> locate_in(const Domain& column, const Token& token, Time deadline);

}  // namespace fablock::detail
