// The expected failure for a known issue that is a time.
#pragma once

#include <gtest/gtest-spi.h>

#include <chrono>

namespace fablock::test {

using Milliseconds = std::chrono::duration<double, std::milli>;

// It fails once the promise is kept, and also if the delay grows to the ceiling.
inline void expect_late(Milliseconds took, Milliseconds promised, Milliseconds ceiling) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(took.count(), promised.count()), "promised");
  EXPECT_LT(took.count(), ceiling.count()) << "a known issue has become worse";
}

}  // namespace fablock::test
