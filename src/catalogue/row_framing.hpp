// How a column's rows are framed, and so what its positions count. It is fixed when the column is made.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

// These are the parts of a long frame. See column/frame.hpp.
inline constexpr std::size_t kHeaderBytes = 24;
inline constexpr std::size_t kTrailerBytes = 8;
inline constexpr std::size_t kLinkBytes = 8;

// These are a short frame's. See short_frame.hpp.
inline constexpr std::size_t kShortHeaderBytes = 16;
inline constexpr std::size_t kMostShortRowBytes = 240;
inline constexpr std::size_t kMostShortFrameBytes = kShortHeaderBytes + kMostShortRowBytes;

// A position counts units. In a dense column a unit is a word, and a short row has a short frame. In any
// other a unit is a line, and every frame is long.
struct RowFraming {
  bool dense = false;

  constexpr std::uint64_t bytes(std::uint64_t units) const { return units << shift(); }
  // It rounds down.
  constexpr std::uint64_t units_in(std::uint64_t bytes) const { return bytes >> shift(); }
  // It rounds up.
  constexpr std::uint64_t units_for(std::uint64_t bytes) const {
    return bytes == 0 ? 0 : units_in(bytes - 1) + 1;
  }

  // These two are for a row that involves no other domain. Any other row has a long frame.
  constexpr bool is_short(std::uint64_t size) const { return dense && size <= kMostShortRowBytes; }
  constexpr std::uint64_t row_units(std::uint64_t size) const {
    return is_short(size) ? units_for(kShortHeaderBytes + size) : long_units(size);
  }
  constexpr std::uint64_t long_units(std::uint64_t size) const {
    return units_for(kHeaderBytes + size + kTrailerBytes);
  }

  // So many units from a frame's start are enough to verify its header. A short frame is verified whole.
  constexpr std::uint64_t start_units() const { return dense ? units_in(kMostShortFrameBytes) : 1; }

  bool operator==(const RowFraming&) const = default;

 private:
  constexpr unsigned shift() const { return dense ? 3 : 6; }
};

static_assert(RowFraming{}.bytes(1) == kLineBytes);

}  // namespace fablock::detail
