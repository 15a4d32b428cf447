// settle() for a token of any kind, which says where its first row is if that was committed.
#pragma once

#include "column/sent.hpp"
#include "column/token.hpp"

namespace fablock::detail {

Result<std::optional<Located>> locate(const Table& table, const Token& token, Deadline deadline);
// The same, for a token of this column.
Result<std::optional<Located>> locate_in(const Domain& column, const Token& token, Time deadline);

// False if they give the position of an earlier call's rows, which travelled with the token's.
bool is_located_exactly(const Token& token);

}  // namespace fablock::detail
