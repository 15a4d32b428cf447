// What a life says in its beats of a stripe that does not answer it.
#pragma once

#include <cstdint>

namespace fablock::detail {

struct alignas(2) LostStripe {
  std::uint8_t number = 0;  // Beats go to stripe 0, so that means none.
  bool needed = false;      // The life may be keeping a domain there from others.

  bool operator==(const LostStripe&) const = default;
};

}  // namespace fablock::detail
