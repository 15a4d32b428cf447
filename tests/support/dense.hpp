// What tests of dense columns share.
#pragma once

#include <random>

#include "column/frame.hpp"

namespace fablock::test {

// Any byte may be in it, so its words claim to start short frames as often as words can.
inline std::string noise(std::size_t size, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string row(size, '\0');
  for (char& letter : row) letter = static_cast<char>(random());
  return row;
}

// The longest short row, for the position `at`. In its midst lies what passes for a short frame there, as any
// contents may by chance. It ends where the row does, so a real frame follows it.
inline std::string row_with_a_false_frame(const detail::FrameHome& home, Position at) {
  constexpr std::size_t kFalseBytes = 32;
  std::string row(detail::kMostShortRowBytes, 'x');
  const Position start = at + home.framing.row_units(row.size()) - home.framing.units_in(kFalseBytes);
  const std::array<std::byte, kFalseBytes - detail::kShortHeaderBytes> contents{};
  encode_frame(home, start, {.epoch = 1}, contents, std::as_writable_bytes(std::span(row)).last(kFalseBytes));
  return row;
}

}  // namespace fablock::test
