// What the tests of the C interface share.
#pragma once

#include "region_test.hpp"

namespace fablock::test {

inline constexpr std::int64_t kLong = std::chrono::nanoseconds(kPatience).count();

}  // namespace fablock::test

#define ASSERT_OK(call) ASSERT_EQ(call, 0) << fablock_error_message()
