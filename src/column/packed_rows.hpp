// The form in which rows wait in a peer's queue, and travel to a steward.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>

namespace fablock::detail {

// Rows end to end, each behind its size in four bytes.
using PackedRows = std::span<const std::byte>;
using RowSize = std::uint32_t;

template <class Visit>
void for_each_row(PackedRows rows, Visit&& visit) {
  while (rows.size() >= sizeof(RowSize)) {
    RowSize size = 0;
    std::memcpy(&size, rows.data(), sizeof size);
    rows = rows.subspan(sizeof size);
    const auto row = rows.first(std::min<std::size_t>(size, rows.size()));
    visit(row);
    rows = rows.subspan(row.size());
  }
}

}  // namespace fablock::detail
