// Tokens, for the layers above. One names a commit by its grant's epoch and the tail before that commit.
#pragma once

#include "column/frame.hpp"

namespace fablock::detail {

// Names an offer to the hold that `hold` names. Its position is a tail from before the offer was made.
Token token_of_offer(Token hold, OfferName name);

inline OfferName offer_name(std::uint64_t checksum) { return (checksum & low_bits(kOfferNameBits)) | 1; }

// settle(), for a token of this column. It gives where the commit's first row lies, if it was committed.
Result<std::optional<Position>> locate_in(const Domain& column, const Token& token, Time deadline);

}  // namespace fablock::detail
