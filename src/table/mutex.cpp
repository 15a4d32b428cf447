#include "fablock/mutex.hpp"

#include "platform/fail.hpp"
#include "platform/gate.hpp"
#include "table/open_domain.hpp"

namespace fablock {
namespace {

detail::Platform& platform_of(const Domain& domain) {
  return detail::Access::open(domain)->peer().platform();
}

// std::lock gives back what it holds when a try_lock() fails, and waits for the mutex that refused it. Here
// an unlock hands the domain straight to a waiter, so such threads can pass domains round without one of them
// ever having all that it needs. A random pause, while the thread holds nothing, breaks the circle.
class BackOff {
 public:
  void refused(const Mutex* by, detail::Duration cost) {
    refused_by_ = by;
    cost_ = cost;
    gave_way_ = false;
  }

  void unlocked() { gave_way_ = true; }

  void before_lock(const Mutex* mutex, detail::Platform& platform) {
    const bool again = std::exchange(refused_by_, nullptr) == mutex && gave_way_;
    rounds_ = again ? std::min(rounds_ + 1, kMostRounds) : 0;
    if (rounds_ < 2) return;
    const detail::Duration window = std::min(cost_ * (1 << rounds_), kLongestPause);
    platform.sleep_until(platform.now() + detail::Duration(platform.random() % (window.count() + 1)));
  }

 private:
  static constexpr int kMostRounds = 12;
  static constexpr detail::Duration kLongestPause = std::chrono::milliseconds(250);

  const Mutex* refused_by_ = nullptr;
  detail::Duration cost_{};  // Of the failed try, which scales the pause to the fabric.
  bool gave_way_ = false;
  int rounds_ = 0;
};

thread_local BackOff back_off;

}  // namespace

Mutex::Mutex(Domain domain, Recover recover)
    : domain_(std::move(domain)), recover_(std::move(recover)), gate_(std::make_unique<detail::Gate>()) {
  if (!recover_) detail::fail(Errc::invalid_argument, "a Mutex needs a function to call when it is dirty");
}

// One that is still locked, as a static is at exit(), has had its section cut short.
Mutex::~Mutex() { guard_.mark_dirty(); }

void Mutex::lock() {
  back_off.before_lock(this, platform_of(domain_));
  if (!lock_by(Deadline::never())) detail::fail(Errc::timeout, "gave up waiting for ", domain_.name());
}

bool Mutex::try_lock() {
  const detail::Time start = platform_of(domain_).now();
  if (adopt(domain_.try_lock(), start)) return true;
  back_off.refused(this, platform_of(domain_).now() - start);
  return false;
}

void Mutex::unlock() noexcept {
  Guard released = std::move(guard_);  // Its destructor, unlike Guard::unlock(), sees an exception.
  // While a dead one is open, it would refuse the changes of the thread that waits at the gate.
  const detail::GuardId* const open = detail::Access::open_guard(released);
  if (open != nullptr && open->life->has_ended()) released = {};
  gate_->leave(platform_of(domain_));
  back_off.unlocked();
}

bool Mutex::lock_by(Deadline deadline) {
  const detail::Time until = deadline.from(platform_of(domain_).now());
  Result<Guard> locked = domain_.lock(until);
  const bool held_by_this_thread = locked.is(Errc::invalid_argument) && until < detail::kFarOff;
  return !held_by_this_thread && adopt(std::move(locked), until);
}

bool Mutex::adopt(Result<Guard> locked, detail::Time deadline) {
  if (locked.is(Errc::busy) || locked.is(Errc::timeout)) return false;
  Guard guard = std::move(locked).value();
  if (!gate_->enter(platform_of(domain_), deadline)) return false;
  guard_ = std::move(guard);
  guard_.pin();
  try {
    if (guard_.dirty()) recover_(guard_);
  } catch (...) {
    guard_.mark_dirty();
    unlock();
    throw;
  }
  return true;
}

}  // namespace fablock
