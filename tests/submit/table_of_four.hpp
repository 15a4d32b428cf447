// The table that most simulated tests of submit() use.
#pragma once

#include "fablock/submit.hpp"
#include "submit/pacing.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {

// Its peers are slow to be found silent, so that a test chooses when each is revoked.
inline FormatOptions table_of_four() {
  return {.peers = 4, .domains = 8, .size = 8 << 20, .dead_after = 20ms};
}

}  // namespace fablock::test
