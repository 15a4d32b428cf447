// How the control planes keep a revocation: in one word, which carries its own check.
//
//   life (32)  check (8)  by (16)  cause (8)
//
// A word with one bad byte fails the check, and so does a word of zeros. Under a label of version 1 the check
// is 0 and is not looked at.
#pragma once

#include <atomic>

#include "fabric/fabric.hpp"

namespace fablock::detail {

using RevocationWord = std::atomic<std::uint64_t>;

// 0 for a word that with_check() made.
constexpr std::uint64_t syndrome(std::uint64_t word) {
  word ^= word >> 32;
  word ^= word >> 16;
  return (word ^ word >> 8 ^ 0xA5) & 0xFF;
}

constexpr std::uint64_t with_check(std::uint64_t word) { return word ^ syndrome(word) << 24; }

constexpr std::uint64_t pack(const Revocation& revocation) {
  const auto by = static_cast<std::uint16_t>(revocation.by_peer() + 1);
  return with_check(std::uint64_t{revocation.life} << 32 | std::uint64_t{by} << 8 |
                    static_cast<unsigned>(revocation.cause));
}

constexpr bool is_sound(std::uint64_t word) {
  constexpr std::uint64_t kNeverSet = 0xF800F0;  // No seat or cause is so high.
  return syndrome(word) == 0 && (word & kNeverSet) == 0;
}

constexpr Revocation unpack_revocation(std::uint64_t word) {
  return {static_cast<Life>(word >> 32), Seat{static_cast<std::uint16_t>(word >> 8)} - 1,
          static_cast<Cause>(word & 0xFF)};
}

// For a word of version 1, or of a new pool.
inline void add_check(RevocationWord& word) {
  for (std::uint64_t seen = word.load();
       !is_sound(seen) && !word.compare_exchange_weak(seen, with_check(seen));)
    continue;
}

// What a restore revokes in a seat that the disk shows as revoked through `revoked`.
constexpr Revocation past_lost_lives(Life revoked) {
  // More lives than a seat can have had since its revocations last reached the disk: 65,536 peers take over
  // two minutes to join one after another. A column's positions run out before so many restores end the
  // seats.
  constexpr Life kLostLives = Life{1} << 20;
  return {std::min(revoked, kRetiredLife - 1 - kLostLives) + kLostLives, kNoSeat, Cause::restored};
}

}  // namespace fablock::detail
