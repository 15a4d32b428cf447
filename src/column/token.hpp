// Tokens, for the layers above. One names a call's rows by the epoch of their hold and the position of the
// first, or else by their parcel: see offered.hpp and sent.hpp.
#pragma once

#include "column/offered.hpp"

namespace fablock::detail {

class Owner;
class Peer;

// The token of rows that the same hold has at that position.
inline Token token_at(const Token& token, Position position) {
  Token row = hold_in(token);
  row.position = position;
  return row;
}

// Fails unless the token is from this table, and its column is still there.
Domain domain_of(Peer& peer, const Token& token, Time deadline);

// What settling learns of rows that were committed.
struct Located {
  Token row;           // It names the first of them by its own epoch and position.
  bool dirty = false;  // The notice in a steward's verdict, or else the one that the column has now.
};

// For a token that names a hold. For an offer it finds the parcel's first row. steward/settle.hpp takes every
// kind of token.
Result<std::optional<Located>> locate_by_hold(const Domain& column, const Token& token, Time deadline);

// Searches under the column's lock, for a row's own token.
using OwnersSearch = std::function<std::optional<Token>(const Owner&)>;
Result<std::optional<Located>> search_as_owner(const Domain& column, Time deadline,
                                               const OwnersSearch& search);
[[noreturn]] void fail_dropped(const Ring& ring);

}  // namespace fablock::detail
