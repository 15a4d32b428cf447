// Appending to several columns under locks that the call takes itself. It knows nothing of submissions.
#pragma once

#include "column/tied_call.hpp"

namespace fablock::detail {

// `call` has begun on those columns, of which there is at least one.
Receipt append_locked(TiedCall& call, std::span<const Column> columns, std::span<const Bytes> rows,
                      Time deadline);
Receipt append_locked(TiedCall& call, std::span<const Column> columns, Bytes row, Time deadline);

}  // namespace fablock::detail
