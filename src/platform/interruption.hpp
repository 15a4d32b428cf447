// Lets a program cut one thread's wait short, as a stop token does, or Python for Ctrl-C. To the library it
// is a timeout like any other, and until then the waiter keeps its place in every queue.
#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "fablock/error.hpp"
#include "platform/platform.hpp"

namespace fablock::detail {

// A deadline that only an interruption ends.
inline constexpr Time kFarOff(std::chrono::years(200));

// Once the innermost has happened, every deadline but kNever has expired for its thread or task.
class Interruption {
 public:
  // A wait is to end within 50 ms, and needs some of them to leave a lock's queue.
  static constexpr Duration kPeriod = std::chrono::milliseconds(40);

  // It happens when `asked`, which is called every so often during waits, returns true. It hides outer ones.
  explicit Interruption(std::function<bool()> asked);
  // It happens when a stop is requested, or the outer one happens. `why` starts the message of the error.
  Interruption(std::stop_token stop, const char* why);
  Interruption(const Interruption&) = delete;
  Interruption& operator=(const Interruption&) = delete;
  ~Interruption();

  // The innermost, or null.
  static Interruption* current();
  // For a switch between fibers.
  static Interruption* exchange_current(Interruption* next);

  bool has_token() const { return !asked_; }
  bool happened() const { return happened_; }
  // Asks if it is time to, and gives happened().
  bool poll(Time now);
  // For a platform that is about to sleep on `word`. A stop will wake it. Gives the time to sleep until.
  Time before_sleep(Platform& platform, const std::atomic<std::uint32_t>& word, Time deadline);

  // Makes Errc::cancelled of a timeout that a stop has brought about.
  static Error explain(Error error);

 private:
  struct Waker {
    void operator()() const;

    std::atomic<Platform*> platform{nullptr};
    std::atomic<const std::atomic<std::uint32_t>*> word{nullptr};
  };

  Duration longest_sleep(Time now);

  std::function<bool()> asked_;
  std::stop_token stop_;
  const char* why_ = nullptr;
  Waker waker_;
  std::stop_callback<std::reference_wrapper<const Waker>> on_stop_{stop_, std::cref(waker_)};
  Interruption* outer_;
  std::optional<Time> first_poll_;
  Time next_poll_{};
  bool just_asked_ = false;
  bool happened_ = false;
};

// Its callbacks may make system calls, which the upper layers leave to this one.
void request_stop(std::stop_source& source);

}  // namespace fablock::detail
