// Many tests fork while the library has threads. See tests/support/asan_fork.cpp.
#include "tests/support/child.hpp"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace fablock::test {
namespace {

void allocate_in_many_sizes() {
  std::vector<std::string> kept;
  for (std::size_t size = 16; size < 4096; size += 13) kept.emplace_back(size, 'x');
}

TEST(Child, CanAllocateThoughItsParentsThreadsWereAllocating) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "That sanitizer's runtime has no function that takes its allocator's locks";
#endif
  const std::jthread busy([](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::thread(allocate_in_many_sizes).join();
  });
  for (int forks = 0; forks < 100; ++forks) {
    Child child([] {
      alarm(60);  // It only turns a hang into a failure.
      allocate_in_many_sizes();
      return 0;
    });
    ASSERT_EQ(child.wait(), 0);
  }
}

}  // namespace
}  // namespace fablock::test
