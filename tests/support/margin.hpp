// For tests of the epochs that follow a restore.
#pragma once

#include <cstdint>

namespace fablock::test {

// The clock's floor alone would pass the few epochs that a test can lose. Only a restore's margin passes
// this.
inline constexpr std::uint64_t kBeyondTheClock = std::uint64_t{1} << 32;

}  // namespace fablock::test
