#include "platform/fiber.hpp"

#include <cxxabi.h>
#include <sanitizer/asan_interface.h>
#include <sanitizer/tsan_interface.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "platform/fail.hpp"
#include "platform/interruption.hpp"

namespace fablock::detail {
namespace {

namespace context = boost::context;

constexpr std::size_t kStackBytes = std::size_t{512} * 1024;
constexpr std::size_t kMostSpareStacks = 4096;

#ifdef FABLOCK_THREAD_SANITIZER
// That sanitizer keeps a call stack of its own, and with one for all fibers it grows without bound. This file
// is not instrumented, so a finished fiber's is empty and can be used again.
struct CallStacks : std::vector<void*> {
  ~CallStacks() {
    for (void* const spare : *this) __tsan_destroy_fiber(spare);
  }
};
thread_local CallStacks spare_call_stacks;

void switch_call_stack(void*& from, void*& to, bool for_ever) {
  from = __tsan_get_current_fiber();
  if (to == nullptr) {
    if (spare_call_stacks.empty()) spare_call_stacks.push_back(__tsan_create_fiber(0));
    to = spare_call_stacks.back();
    spare_call_stacks.pop_back();
  }
  if (for_ever) spare_call_stacks.push_back(from);
  __tsan_switch_to_fiber(to, 0);
}
#endif

// A guard made by mprotect() is a mapping of its own, and a process may have only 65,530. Linux 6.13 and
// later can do without, which the simulator needs for its largest runs.
context::stack_context map_stack() {
  constexpr int kInstallGuard = 102;  // MADV_GUARD_INSTALL
  const auto guard_bytes = static_cast<std::size_t>(getpagesize());
  const std::size_t size = kStackBytes + guard_bytes;
  void* const base =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (base != MAP_FAILED) {
    if (madvise(base, guard_bytes, kInstallGuard) == 0 || mprotect(base, guard_bytes, PROT_NONE) == 0)
      return {.size = size, .sp = static_cast<char*>(base) + size};
    munmap(base, size);
  }
  fail(Errc::system, "there is no memory for another task's stack");
}

void unmap(const context::stack_context& stack) {
  munmap(static_cast<char*>(stack.sp) - stack.size, stack.size);
}

}  // namespace

Stacks::~Stacks() {
  for (auto& stack : spare_) unmap(stack);
}

context::stack_context Stacks::take() {
  const std::lock_guard lock(mutex_);
  if (spare_.empty()) return map_stack();
  const context::stack_context stack = spare_.back();
  spare_.pop_back();
  return stack;
}

void Stacks::give(context::stack_context stack) {
  ASAN_UNPOISON_MEMORY_REGION(static_cast<char*>(stack.sp) - kStackBytes, kStackBytes);
  const std::lock_guard lock(mutex_);
  if (spare_.size() < kMostSpareStacks) return spare_.push_back(stack);
  unmap(stack);
}

struct Fiber::StackSource {
  Stacks* stacks;
  context::stack_context stack;

  context::stack_context allocate() const { return stack; }
  void deallocate(const context::stack_context& used) const { stacks->give(used); }
};

Fiber::Fiber() : running_exceptions_(abi::__cxa_get_globals()) {}

void Fiber::switch_to(Fiber& next) {
  depart(next, false);
  arrive(std::move(next.context_).resume());
}

void Fiber::create() {
  running_exceptions_ = abi::__cxa_get_globals();
  if (stack_.sp == nullptr) reserve_stack();
  stack_bottom_ = static_cast<char*>(stack_.sp) - kStackBytes;
  stack_bytes_ = kStackBytes;
  context_ = context::fiber(std::allocator_arg, StackSource{stacks_, stack_}, [this](context::fiber&& left) {
    arrive(std::move(left));
    Fiber& next = body_();
    depart(next, true);
    return std::move(next.context_);
  });
}

void Fiber::depart(Fiber& next, [[maybe_unused]] bool for_ever) {
  if (next.running_exceptions_ == nullptr) next.create();
  next.previous_ = this;
  interruption_ = Interruption::exchange_current(next.interruption_);
  std::memcpy(&exceptions_, running_exceptions_, sizeof exceptions_);
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_start_switch_fiber(for_ever ? nullptr : &sanitizer_state_, next.stack_bottom_,
                                 next.stack_bytes_);
#elif defined(FABLOCK_THREAD_SANITIZER)
  switch_call_stack(sanitizer_state_, next.sanitizer_state_, for_ever);
#endif
}

void Fiber::arrive(context::fiber&& left) {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(sanitizer_state_, &previous_->stack_bottom_, &previous_->stack_bytes_);
#endif
  previous_->context_ = std::move(left);
  std::memcpy(running_exceptions_, &exceptions_, sizeof exceptions_);
}

}  // namespace fablock::detail
