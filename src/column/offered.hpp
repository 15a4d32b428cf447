// The token of an offer. It names the hold to which rows were offered, and for a position it has a tail from
// before the offer. The rest goes in the bits that a token's fields have to spare.
#pragma once

#include "column/cuts.hpp"
#include "column/frame.hpp"
#include "offer/kept_verdicts.hpp"

namespace fablock::detail {

struct Offered {
  OfferName name = 0;
  std::optional<Trail> trail{};  // Without one, only the rows themselves can tell.
  bool follows = false;          // Another call's rows come first in the parcel.
};

Token token_of_offer(Token hold, const Offered& offer);
// Empty for any other token.
std::optional<Offered> offer_in(const Token& token);
// The token without its parcel.
Token hold_in(const Token& token);

// Gives headers at rising positions before `end`. Its user holds the lock, so it reads many rows at a time.
class HeaderScan {
 public:
  HeaderScan(const Ring& ring, Position end) : ring_(ring), end_(end) {}

  std::optional<FrameHeader> at(Position position);

 private:
  const Ring& ring_;
  const Position end_;
  std::vector<std::byte> window_;
  Position window_at_ = 0;
  std::uint64_t window_units_ = 0;  // A header that starts in these can be decoded.
};

[[noreturn]] void fail_no_row(const Ring& ring, Position at);

// Where the offer's first row lies, if it is among those from the hold's position to `end`, which must all be
// kept.
std::optional<Position> search_rows(const Ring& ring, const Bounds& bounds, const Token& hold, OfferName name,
                                    const HoldsEnd& end);
// The same from the mailboxes. See find_verdict().
Verdict search_verdicts(const Ring& ring, const Costs& costs, const Token& hold, const Offered& offer,
                        Position end);

}  // namespace fablock::detail
