// The commit of a transaction. column/redo.hpp has the argument.
#pragma once

#include "column/owner.hpp"

namespace fablock::detail {

// What a transaction asks of one domain. It may be nothing but that the guard is held.
struct Share {
  Guard* guard = nullptr;
  std::vector<Write> writes{};
  std::vector<Bytes> rows{};
  std::optional<Position> head{};
  bool ties = false;  // Transaction::under() has named it, so no other guard of the process counts.
};

// There is one share for each guard. The receipt is about the first that has rows.
Receipt commit_shares(std::span<Share> shares);

}  // namespace fablock::detail
