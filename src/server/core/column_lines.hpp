// A part of each stripe that is a hole at first, and of which every column that is created fills so much. It
// tells a server how many columns it has, which only sizes its log.
#pragma once

#include "fabric/file/label.hpp"

namespace fablock::detail::server {

struct ColumnLines {
  AddressRange range;
  std::uint64_t bytes_of_a_column = 0;

  // Where nothing more is known: the table has six lines for each column, and one for each seat.
  static ColumnLines in_table_of(const PoolSpec& spec) {
    return {{0, spec.table_bytes}, (std::uint64_t{spec.seats} + 6) * kLineBytes};
  }
};

}  // namespace fablock::detail::server
