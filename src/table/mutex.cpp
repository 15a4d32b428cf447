#include "fablock/mutex.hpp"

#include <list>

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

// The shared guards of its threads. Each thread has its own, so none can read through another's.
class Mutex::Readers {
 public:
  using Held = std::list<std::pair<const void*, Guard>>;

  void add(detail::Platform& platform, Guard guard) {
    const std::lock_guard lock(mutex_);
    held_.emplace_front(&platform.locals(), std::move(guard));
  }
  Guard* find(detail::Platform& platform) {
    const std::lock_guard lock(mutex_);
    const auto found = own(platform);
    return found != held_.end() ? &found->second : nullptr;
  }
  // The result unlocks it, outside the mutex.
  Held take(detail::Platform& platform) {
    Held taken;
    const std::lock_guard lock(mutex_);
    if (const auto found = own(platform); found != held_.end()) taken.splice(taken.end(), held_, found);
    return taken;
  }

 private:
  Held::iterator own(detail::Platform& platform) {
    return std::ranges::find(held_, static_cast<const void*>(&platform.locals()), &Held::value_type::first);
  }

  std::mutex mutex_;
  Held held_;
};

Mutex::Mutex(Domain domain, Recover recover)
    : domain_(std::move(domain)),
      recover_(std::move(recover)),
      gate_(std::make_unique<detail::Gate>()),
      readers_(std::make_unique<Readers>()) {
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

void Mutex::lock_shared() {
  back_off.before_lock(this, platform_of(domain_));
  if (!share_by(Deadline::never())) detail::fail(Errc::timeout, "gave up waiting for ", domain_.name());
}

bool Mutex::try_lock_shared() {
  const detail::Time start = platform_of(domain_).now();
  if (share_by(detail::Duration())) return true;
  back_off.refused(this, platform_of(domain_).now() - start);
  return false;
}

void Mutex::unlock_shared() noexcept {
  readers_->take(platform_of(domain_));
  back_off.unlocked();
}

Guard& Mutex::shared_guard() {
  Guard* const guard = readers_->find(platform_of(domain_));
  if (guard == nullptr) detail::fail(Errc::not_held, "this thread has no shared hold of ", domain_.name());
  return *guard;
}

// Another reader may recover the domain first and then stay for long, so each wait to own it is short. If the
// function has chosen to leave the domain dirty, the reader enters it as it is.
bool Mutex::share_by(Deadline deadline) {
  constexpr std::chrono::milliseconds kWaitToRecover{100};
  detail::Platform& platform = platform_of(domain_);
  const detail::Time until = deadline.from(platform.now());
  for (bool stays_dirty = readers_->find(platform) != nullptr;;) {
    Result<Guard> locked = until <= platform.now() ? domain_.try_lock_shared() : domain_.lock_shared(until);
    const bool held_by_this_thread = locked.is(Errc::invalid_argument) && until < detail::kFarOff;
    if (held_by_this_thread || locked.is(Errc::busy) || locked.is(Errc::timeout)) return false;
    if (!locked->dirty() || stays_dirty) {
      readers_->add(platform, *std::move(locked));
      return true;
    }
    locked->unlock().value();
    if (lock_by(std::min(until, platform.now() + kWaitToRecover))) {
      stays_dirty = guard_.dirty();
      unlock();
    } else if (platform.expired(until)) {
      return false;
    }
  }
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
