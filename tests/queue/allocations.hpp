#pragma once

#include <cstdint>

namespace fablock::test {

struct Allocations {
  std::int64_t made = 0;
  std::int64_t freed = 0;
  std::int64_t bytes_kept = 0;

  std::int64_t kept() const { return made - freed; }
};

// The calling thread's uses of operator new and operator delete so far.
Allocations allocations();

}  // namespace fablock::test
