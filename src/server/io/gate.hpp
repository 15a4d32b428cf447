// Lets the threads that outlive one stripe call into it for as long as it runs. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

namespace fablock::detail::server {

class Gate {
 public:
  // Makes the call, unless the gate is closed.
  template <class Call>
  void pass(const Call& call) {
    const Visit visit(*this);
    if (visit.is_let_in) call();
  }

  // Returns once no call is under way, so no call may close its own gate.
  void close() {
    for (std::uint32_t state = state_ |= kClosed; state != kClosed; state = state_) state_.wait(state);
  }

 private:
  static constexpr std::uint32_t kClosed = 1U << 31;

  struct Visit {
    explicit Visit(Gate& visited) : gate(visited), is_let_in(gate.state_++ < kClosed) {}
    Visit(const Visit&) = delete;
    ~Visit() {
      if (--gate.state_ == kClosed) gate.state_.notify_all();
    }

    Gate& gate;
    const bool is_let_in;
  };

  std::atomic<std::uint32_t> state_{0};  // It counts the calls that are under way.
};

}  // namespace fablock::detail::server
