// A slice of the table, which one thread of each peer sweeps.
#pragma once

#include "region/layout.hpp"

namespace fablock::detail {

// The domains whose index leaves `number` when divided by `count`.
struct Part {
  std::uint32_t number = 0;
  std::uint32_t count = 1;

  bool has(DomainIndex index) const { return index % count == number; }
  // One of so many equal slices of this one.
  Part share(std::uint32_t rank, std::uint32_t shares) const {
    return {rank * count + number, shares * count};
  }
};

}  // namespace fablock::detail
