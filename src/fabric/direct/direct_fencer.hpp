// What a direct pool shares with its fencer, the thread that carries out what other hosts ask of this one.
#pragma once

#include "fabric/direct/host_board.hpp"
#include "fabric/life_step.hpp"

namespace fablock::detail {

inline constexpr std::chrono::milliseconds kFencerPeriod{20};

inline bool is_repair_life(Life life, const Attacher& of) {
  return !of.detached && life % kLifeStep != 0 && of.life == (life / kLifeStep + 1) * kLifeStep;
}

}  // namespace fablock::detail
