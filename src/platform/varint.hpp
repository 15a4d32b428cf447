// Stored numbers that take seven bits of each byte, the lowest first.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

namespace fablock::detail {

// A difference that is small either way becomes a small number.
constexpr std::uint64_t folded_difference(std::uint64_t from, std::uint64_t to) {
  return to >= from ? (to - from) << 1 : ((from - to) << 1) - 1;
}

constexpr std::uint64_t with_folded_difference(std::uint64_t from, std::uint64_t folded) {
  return (folded & 1) == 0 ? from + (folded >> 1) : from - (folded >> 1) - 1;
}

// It counts the bytes that a VarintWriter would take.
struct VarintCounter {
  std::size_t size = 0;

  void put(std::uint64_t number) { size += (std::bit_width(number | 1) + 6) / 7; }
  void put_bytes(std::span<const std::byte> bytes) { size += bytes.size(); }
};

// The caller has made room.
struct VarintWriter {
  std::byte* next;

  void put(std::uint64_t number) {
    for (; number >= 0x80; number >>= 7) *next++ = static_cast<std::byte>(number | 0x80);
    *next++ = static_cast<std::byte>(number);
  }
  void put_bytes(std::span<const std::byte> bytes) { next = std::ranges::copy(bytes, next).out; }
};

// It may be given garbage. Once it has run out of bytes, or met a number that is too long, it is not sound.
struct VarintReader {
  std::span<const std::byte> rest;
  bool sound = true;

  std::uint64_t take() {
    std::uint64_t number = 0;
    for (unsigned shift = 0; shift < 64 && !rest.empty(); shift += 7) {
      const auto byte = static_cast<std::uint64_t>(rest.front());
      rest = rest.subspan(1);
      number |= (byte & 0x7f) << shift;
      if (byte < 0x80) return number;
    }
    sound = false;
    return 0;
  }
  void take_bytes(std::span<std::byte> into) {
    sound = sound && into.size() <= rest.size();
    if (!sound) return;
    std::ranges::copy(rest.first(into.size()), into.begin());
    rest = rest.subspan(into.size());
  }
};

}  // namespace fablock::detail
