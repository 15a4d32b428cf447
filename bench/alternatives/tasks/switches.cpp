// What it costs to suspend and resume one of many callers that waits four calls deep, as a lock does for its
// server: with a stack of its own, as nested coroutines, or as explicit steps.
//
//   g++ -std=c++20 -O2 switches.cpp -lboost_context && ./a.out
#include <array>
#include <boost/context/fiber.hpp>
#include <chrono>
#include <coroutine>
#include <cstdio>
#include <utility>
#include <vector>

namespace {

namespace context = boost::context;

constexpr int kCallers = 512, kWaits = 2000, kDepth = 4;
volatile long work = 0;

template <class Caller, class Resume>
void time(const char* name, std::vector<Caller>& callers, Resume resume) {
  const auto start = std::chrono::steady_clock::now();
  for (int wait = 0; wait < kWaits; ++wait) {
    for (Caller& caller : callers) resume(caller);
  }
  const std::chrono::duration<double, std::nano> taken = std::chrono::steady_clock::now() - start;
  std::printf("%s: %.0f ns a wait\n", name, taken.count() / (kCallers * kWaits));
}

[[gnu::noinline]] void block(context::fiber& loop, int depth) {
  depth == 0 ? void(loop = std::move(loop).resume()) : block(loop, depth - 1);
  work = work + 1;
}

// A coroutine that runs when it is awaited, and then resumes its caller.
class Call {
 public:
  struct promise_type {  // NOLINT(readability-identifier-naming): the language names it.
    struct Return : std::suspend_always {
      static std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> done) noexcept {
        return done.promise().caller;
      }
    };
    Call get_return_object() { return Call(std::coroutine_handle<promise_type>::from_promise(*this)); }
    static std::suspend_always initial_suspend() { return {}; }
    static Return final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() {}
    std::coroutine_handle<> caller = std::noop_coroutine();
  };

  explicit Call(std::coroutine_handle<promise_type> handle) : handle_(handle) {}
  Call(Call&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Call() {
    if (handle_) handle_.destroy();
  }

  static bool await_ready() { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) const {
    handle_.promise().caller = caller;
    return handle_;
  }
  void await_resume() {}

 private:
  std::coroutine_handle<promise_type> handle_;
};

struct Park : std::suspend_always {
  std::coroutine_handle<>& parked;
  void await_suspend(std::coroutine_handle<> waiter) const { parked = waiter; }
};

Call await(std::coroutine_handle<>& parked, int depth) {
  if (depth == 0) {
    co_await Park{{}, parked};
  } else {
    co_await await(parked, depth - 1);
  }
  work = work + 1;
}

Call keep_awaiting(std::coroutine_handle<>& parked) {
  for (;;) co_await await(parked, kDepth - 1);
}

using Steps = std::array<int, kDepth>;

[[gnu::noinline]] void step(Steps& states, int depth) {
  if (depth > 0) step(states, depth - 1);
  work = work + (states.at(depth) ^= 1);
}

}  // namespace

int main() {
  std::vector<context::fiber> fibers(kCallers);
  for (context::fiber& fiber : fibers) {
    fiber = context::fiber([](context::fiber&& loop) {
      for (;;) block(loop, kDepth - 1);
      return std::move(loop);
    });
  }
  time("stacks", fibers, [](context::fiber& fiber) { fiber = std::move(fiber).resume(); });

  std::vector<std::coroutine_handle<>> parked(kCallers);
  std::vector<Call> calls;
  for (std::coroutine_handle<>& caller : parked) {
    caller = calls.emplace_back(keep_awaiting(caller)).await_suspend(std::noop_coroutine());
  }
  time("coroutines", parked, [](std::coroutine_handle<> caller) { caller.resume(); });

  std::vector<Steps> machines(kCallers);
  time("explicit steps", machines, [](Steps& states) { step(states, kDepth - 1); });
}
