// How a seat's lives are numbered.
//
// A peer's life is a multiple of kLifeStep. The numbers just below it are its repair lives: revoking a life
// ends every lower one, so one of those can be revoked while the peer itself goes on.
#pragma once

#include <optional>

#include "fabric/life_step.hpp"

namespace fablock::detail {

struct SeatedLife {
  Seat seat = 0;
  Life life = 0;

  bool operator==(const SeatedLife&) const = default;
  bool operator<(const SeatedLife& other) const {
    return seat != other.seat ? seat < other.seat : life < other.life;
  }
};

// The life of the first peer that `revoked` has not ended. Empty once the seat has run out of numbers.
inline std::optional<Life> next_life(Life revoked) {
  const Life next = (revoked / kLifeStep + 1) * kLifeStep;
  return next == 0 ? std::nullopt : std::optional(next);
}

// The life of the last peer that `revoked` has ended.
inline Life last_ended(Life revoked) { return revoked / kLifeStep * kLifeStep; }

}  // namespace fablock::detail
