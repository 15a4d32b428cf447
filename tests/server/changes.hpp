// Lets a test step in before each write, resize or sync that the library makes to a file.
#pragma once

#include <functional>

namespace fablock::test {

// One at a time. No change may be under way when it is made or destroyed.
class BeforeEachChange {
 public:
  // It gets the descriptor, and gives the errno with which the change fails, or 0.
  explicit BeforeEachChange(std::function<int(int)> hook);
  BeforeEachChange(const BeforeEachChange&) = delete;
  ~BeforeEachChange();
};

}  // namespace fablock::test
