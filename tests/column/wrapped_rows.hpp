// A column of one page whose rows wrap round the end of its ring.
#pragma once

#include "tests/column/scene.hpp"

namespace fablock::test::wrapped {

inline const Texts kRows{pattern(1500, 1), pattern(1500, 2)};

// Leaves kRows, and no room for another.
inline void fill(const Column& column) {
  column.append(bytes(pattern(kPage - 400))).value();
  truncate_all(column);
  for (const std::string& row : kRows) column.append(bytes(row)).value();
}

}  // namespace fablock::test::wrapped
