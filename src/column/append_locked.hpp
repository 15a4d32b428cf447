// Appending to several columns under locks that the call takes itself. It knows nothing of submissions.
#pragma once

#include "fablock/column.hpp"
#include "platform/platform.hpp"

namespace fablock::detail {

Receipt append_locked(std::span<const Column> columns, std::span<const Bytes> rows, Time deadline);
Receipt append_locked(std::span<const Column> columns, Bytes row, Time deadline);

}  // namespace fablock::detail
