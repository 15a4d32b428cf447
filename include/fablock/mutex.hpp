// A Domain as a standard shared timed mutex, for std::unique_lock, std::shared_lock, std::scoped_lock and
// std::lock.
//
// Those wrappers have no way to report a dirty domain, so a Mutex is made with a function that hears of it.
// The Mutex itself never marks a domain clean.
//
//   fablock::Mutex mutex(domain, [](fablock::Guard& guard) { rebuild(guard); guard.mark_clean(); });
//   std::scoped_lock lock(mutex);
//   mutex.guard().write(0, bytes).value();
#pragma once

#include <chrono>
#include <functional>
#include <memory>

#include "fablock/table.hpp"

namespace fablock {

namespace detail {
class Gate;
}  // namespace detail

// Any number of threads may share one. The lock calls throw Error for every failure but a busy domain or a
// passed deadline, and hold nothing then. A thread that holds it already is refused at once: lock() throws.
class Mutex {
 public:
  // Runs with the lock held, before any lock call on a dirty domain succeeds. The domain stays dirty unless
  // it calls mark_clean(). If it throws, the domain is released dirty and the lock call throws too.
  using Recover = std::function<void(Guard&)>;

  // Throws Errc::invalid_argument if `recover` is empty.
  Mutex(Domain domain, Recover recover);
  ~Mutex();

  void lock();
  [[nodiscard]] bool try_lock();

  template <class Rep, class Period>
  [[nodiscard]] bool try_lock_for(std::chrono::duration<Rep, Period> timeout) {
    return lock_by(timeout);
  }

  template <class Clock, class Duration>
  [[nodiscard]] bool try_lock_until(std::chrono::time_point<Clock, Duration> time) {
    return lock_by(time_left(time));
  }

  // It ends the guard as its destructor does, and so leaves the domain dirty while any exception is in
  // flight.
  void unlock() noexcept;

  // For the thread that holds the lock: reads, writes, appends and the epoch go through it.
  Guard& guard() noexcept { return guard_; }

  // On a dirty domain these first take the lock alone, to run the function that recovers it.
  void lock_shared();
  [[nodiscard]] bool try_lock_shared();

  template <class Rep, class Period>
  [[nodiscard]] bool try_lock_shared_for(std::chrono::duration<Rep, Period> timeout) {
    return share_by(timeout);
  }

  template <class Clock, class Duration>
  [[nodiscard]] bool try_lock_shared_until(std::chrono::time_point<Clock, Duration> time) {
    return share_by(time_left(time));
  }

  void unlock_shared() noexcept;

  // The calling thread's shared guard, for its reads. Throws Errc::not_held if it has none.
  Guard& shared_guard();

 private:
  class Readers;

  template <class Clock, class Duration>
  static std::chrono::duration<double> time_left(std::chrono::time_point<Clock, Duration> time) {
    using Seconds = std::chrono::duration<double>;  // time_point::max() must not overflow.
    return Seconds(time.time_since_epoch()) - Seconds(Clock::now().time_since_epoch());
  }

  bool share_by(Deadline deadline);
  bool lock_by(Deadline deadline);
  bool adopt(Result<Guard> locked, Deadline::Clock::time_point deadline);

  Domain domain_;
  Recover recover_;
  // After a revocation the domain can go to a second thread while the first is still in its section. The
  // gate holds the second back, or the first would write through the second's guard.
  std::unique_ptr<detail::Gate> gate_;
  Guard guard_;
  std::unique_ptr<Readers> readers_;
};

}  // namespace fablock
