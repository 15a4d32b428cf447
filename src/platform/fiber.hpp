// A stack to run on, with the state that the C++ runtime and the sanitizers keep for each real thread.
#pragma once

#include <boost/context/fiber.hpp>
#include <functional>
#include <mutex>
#include <vector>

namespace fablock::detail {

class Interruption;

// Stacks with a guard page. Mapping one costs far more than most fibers run for, so they are used again.
class Stacks {
 public:
  Stacks() = default;
  Stacks(const Stacks&) = delete;
  ~Stacks();

  // Fails with Errc::system if there is no memory for another.
  boost::context::stack_context take();
  void give(boost::context::stack_context stack);

 private:
  std::mutex mutex_;
  std::vector<boost::context::stack_context> spare_;
};

// A fiber stays on the thread that first runs it.
class Fiber {
 public:
  // The calling thread's own stack.
  Fiber();
  // `body` starts at the first switch to this fiber. It must not throw, and returns the fiber to run next.
  Fiber(Stacks& stacks, std::function<Fiber&()> body) : stacks_(&stacks), body_(std::move(body)) {}
  Fiber(const Fiber&) = delete;

  // Takes the stack now, and not at the first switch, which must then follow.
  void reserve_stack() { stack_ = stacks_->take(); }
  // Suspends this fiber, which must be the running one, until something switches back to it.
  void switch_to(Fiber& next);

 private:
  // The Itanium ABI's __cxa_eh_globals. Fibers switch inside catch blocks and while unwinding.
  struct Exceptions {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };
  struct StackSource;

  void create();
  void depart(Fiber& next, bool for_ever);
  void arrive(boost::context::fiber&& left);

  boost::context::fiber context_;
  Fiber* previous_ = nullptr;
  Exceptions exceptions_;
  void* running_exceptions_ = nullptr;  // The runtime's copy.
  Interruption* interruption_ = nullptr;
  Stacks* stacks_ = nullptr;
  std::function<Fiber&()> body_;
  boost::context::stack_context stack_;

  const void* stack_bottom_ = nullptr;
  std::size_t stack_bytes_ = 0;
  [[maybe_unused]] void* sanitizer_state_ = nullptr;
};

}  // namespace fablock::detail
