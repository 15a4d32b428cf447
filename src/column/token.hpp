// Tokens, for the layers above. One names a commit by its grant's epoch and the tail before that commit.
#pragma once

#include "column/frame.hpp"

namespace fablock::detail {

// Names an offer to the hold that `hold` names. Its position is a tail from before the offer was made.
Token token_of_offer(Token hold, OfferName name);

// settle(), for a token of this column.
Result<Outcome> settle_in(const Domain& column, const Token& token, Time deadline);

}  // namespace fablock::detail
