// Lets a program cut one thread's wait short, as Python does for Ctrl-C. To the library it is a timeout like
// any other, and until then the waiter keeps its place in every queue.
#pragma once

#include <functional>
#include <optional>

#include "platform/platform.hpp"

namespace fablock::detail {

// While one exists, SystemPlatform calls `asked` every so often during this thread's waits. Once that has
// returned true, every deadline but kNever has expired for the thread.
class Interruption {
 public:
  static constexpr Duration kPeriod = std::chrono::milliseconds(50);

  explicit Interruption(std::function<bool()> asked);
  Interruption(const Interruption&) = delete;
  Interruption& operator=(const Interruption&) = delete;
  ~Interruption();

  // This thread's, or null.
  static Interruption* current();

  bool happened() const { return happened_; }
  // Asks if it is time to, and gives happened().
  bool poll(Time now);

 private:
  std::function<bool()> asked_;
  Interruption* outer_;
  std::optional<Time> next_poll_;
  bool happened_ = false;
};

}  // namespace fablock::detail
