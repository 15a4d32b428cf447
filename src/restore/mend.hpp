// What every part of a restore needs.
#pragma once

#include "fabric/durable.hpp"

namespace fablock::detail {

// False if `read` fails with Errc::corrupt.
template <class Read>
bool is_intact(Read&& read) {
  const auto result = attempt(read);
  if (!result.is(Errc::corrupt)) result.value();
  return bool(result);
}

// What `decode` makes of the line, or else of the line with one bit put right. `decode` gives an optional, or
// fails, if the line is not intact.
template <class Decode>
auto decode_mended(Line line, Decode&& decode) -> std::invoke_result_t<Decode, const Line&> {
  const auto tried = [&] {
    auto found = attempt([&] { return decode(line); });
    return found ? *std::move(found) : std::nullopt;
  };
  if (auto found = tried()) return found;
  for (std::uint64_t& word : line) {
    for (std::uint64_t bit = 1; bit != 0; bit <<= 1) {
      word ^= bit;
      if (auto found = tried()) return found;
      word ^= bit;
    }
  }
  return {};
}

}  // namespace fablock::detail
