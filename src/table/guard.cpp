// Guard::read(), the writes and Domain::lock_shared() are in raw/, since they first finish what a crashed
// transaction left.
#include "platform/unwinding.hpp"
#include "table/guard_call.hpp"

namespace fablock {

using detail::Holding;
using detail::not_held;

namespace {

void stay_behind_leftovers(Holding& holding, const detail::OpenGuard& open) try {
  if (detail::Leftovers::noted != open.leftovers_at_lock)
    open.id.life->leftovers.keep_ahead_of(holding, open.leftovers_at_lock);
} catch (const std::bad_alloc&) {
  end_life(*holding.tenure().member);
}

// F5 of fence.hpp. A release that has been sent may land even if the unlock then fails.
void hold_back_bound_rows(Holding& holding, detail::OpenGuard& open) try {
  if (!open.id.life->over_network) return;
  open.id.life->begin_unlock(open);
  open.id.life->leftovers.keep_bound_rows_ahead_of(holding, open.id.number);
} catch (const std::bad_alloc&) {
  end_life(*holding.tenure().member);
}

// A revocation that it meets is left for the peer's next call to tell.
Result<> release_quietly(Holding& holding, const Guard& guard, std::optional<detail::Cargo> cargo) {
  return holding.peer().call([&] {
    patiently(holding, [&] {
      holding.release({guard.epoch(), guard.dirty(), cargo.value_or(holding.hold().grant().cargo)});
    });
  });
}

// Whether a callback of on_loss(), or the like, is about to unlock a guard that another caller has locked.
bool is_watchers_unlock(const Holding& holding, const detail::OpenGuard& open) try {
  return holding.has_loss_notice() && !holding.peer().forked() &&
         detail::Caller::current(holding.peer().platform())->serial != open.locker;
} catch (const std::bad_alloc&) {
  return true;  // The locker has its record already.
}

void tell_of_release(detail::Notice& notice) try {
  notice.give_for_good({Errc::unavailable, "a call that was left in doubt has released the lock", false});
} catch (const std::bad_alloc&) {
  // That call's own error still tells of it.
}

}  // namespace

// A forked child must not even destroy a hold, which would release it, so there the hold is kept for good.
template <class Step>
std::shared_ptr<Holding> detail::Access::take(Guard& guard, const OpenGuard* open, Step&& before_tie) {
  // Emptied first, since end_loss_notice() waits for a callback, which may try to unlock it too.
  std::shared_ptr<Holding> holding = std::move(guard.holding_);
  const std::shared_ptr<Pin> pin = std::move(guard.pin_);
  if (holding->peer().forked()) {
    std::ignore = new std::shared_ptr<Holding>(holding);
  } else {
    before_tie(*holding, holding->end_loss_notice());
    if (open != nullptr) stay_behind_leftovers(*holding, *open);
    holding->end_tie();
  }
  if (open != nullptr) open->id.life->note_release();
  if (pin) pin->held = false;
  return holding;
}

std::shared_ptr<Holding> detail::Access::take(Guard& guard) {
  const OpenGuardPointer open = std::move(guard.open_);
  return take(guard, open.get(), [](Holding&, bool) {});
}

// The guard closes before the holding goes, which may be what keeps the table open.
template <class Release>
Result<> detail::Access::end(Guard& guard, Release&& release) {
  std::shared_ptr<Holding> holding;
  const OpenGuardPointer open = std::move(guard.open_);
  if (open && is_watchers_unlock(*guard.holding_, *open)) {
    open->watched = true;
    guard.open_ = open->id.life->make_stub(open->id.number);
  }
  // A watcher that answers a notice takes the lock from under a locker that may still be at work.
  bool deposes = false;
  holding = take(guard, open.get(), [&](Holding& taken, bool had_notice) {
    if (!open) return;
    deposes = open->watched && had_notice;
    hold_back_bound_rows(taken, *open);  // No earlier, or the callback's own rows would wait for this unlock.
  });
  Result<> released = release(*holding);
  if (open) open->unlocked = released && !deposes;
  return released;
}

void detail::Access::keep_as_a_fence(Guard& guard) {
  tell_caller(guard.holding_->peer().platform(), *guard.holding_->tenure().guards);
  if (guard.pin_) guard.pin_->held = false;
}

void detail::Access::release_under_caller(std::span<Guard* const> guards) {
  for (Guard* guard : guards) {
    if (!guard->held()) continue;
    guard->mark_dirty();  // Its holder may be halfway, and will have no way to say so.
    OpenGuardPointer open = std::move(guard->open_);
    if (open) open->id.life->lose(*open);
    if (open) open->id.life->leftovers.note_sent_rows();  // [lost-guard-waits]
    if (open) open->notice = guard->holding_->take_loss_notice();
    const std::shared_ptr<Holding> holding = take(*guard, open.get(), [](Holding&, bool) {});
    std::ignore = release_quietly(*holding, *guard, {});
    guard->open_ = std::move(open);
  }
  for (Guard* guard : guards) {  // Last, since a callback may unlock.
    if (const auto notice = guard->open_ ? guard->open_->notice : nullptr) tell_of_release(*notice);
  }
}

Guard detail::Access::guard(std::shared_ptr<Holding> holding) {
  Guard guard;
  guard.epoch_ = holding->hold().grant().epoch;
  guard.dirty_ = holding->hold().grant().dirty;
  guard.shared_ = holding->hold().is_shared();
  guard.exit_at_lock_ = present_exit();
  guard.holding_ = std::move(holding);
  return guard;
}

void detail::Access::count_as_open(Guard& guard) {
  const Holding& holding = *guard.holding_;
  guard.open_ = holding.tenure().guards->open(holding.entry(), Caller::current(holding.peer().platform()));
  if (guard.shared_) pin_to_caller(guard);
}

Result<> detail::Access::release(Guard& guard, Cargo cargo) {
  if (!guard.holding_) return not_held();
  return end(guard, [&](Holding& holding) {
    return holding.call([&] { holding.release({guard.epoch_, guard.dirty_, cargo}); });
  });
}

bool detail::Access::release_unheard(Guard& guard, std::optional<Cargo> cargo) {
  return bool(end(guard, [&](Holding& holding) { return release_quietly(holding, guard, cargo); }));
}

bool detail::Access::post_release(Guard& guard, Cargo cargo) {
  return bool(end(guard, [&](Holding& holding) {
    return holding.peer().call([&] { holding.post_release({guard.epoch_, guard.dirty_, cargo}); });
  }));
}

void detail::Access::give_back(Guard& guard, Time deadline) {
  std::ignore =
      end(guard, [&](Holding& holding) { return holding.peer().call([&] { holding.give_back(deadline); }); });
}

Guard::Guard(Guard&& other) noexcept = default;

Guard& Guard::operator=(Guard&& other) noexcept {
  Guard old(std::move(other));
  std::swap(holding_, old.holding_);
  std::swap(open_, old.open_);
  std::swap(pin_, old.pin_);
  std::swap(epoch_, old.epoch_);
  std::swap(dirty_, old.dirty_);
  std::swap(needs_unlock_, old.needs_unlock_);
  std::swap(shared_, old.shared_);
  std::swap(exit_at_lock_, old.exit_at_lock_);
  return *this;
}

// An exception that was in flight at the lock looks just like a later one, and a false alarm is harmless.
Guard::~Guard() {
  if (!holding_) {
    open_.reset();  // Emptied first, as in take().
    return;
  }
  const void* const exit = detail::present_exit(this);
  if (needs_unlock_ || std::uncaught_exceptions() != 0 || (exit != nullptr && exit != exit_at_lock_))
    dirty_ = true;
  detail::Access::release_unheard(*this);
}

void Guard::mark_clean() noexcept { dirty_ &= shared_; }

void Guard::mark_dirty() noexcept { dirty_ |= !shared_; }

void Guard::pin() {
  if (!holding_ || (pin_ && !shared_)) return;
  if (pin_) pin_->held = false;
  pin_ = detail::add_pin(holding_->peer(), holding_->entry(), detail::Waiter::thread, shared_);
}

Result<> Guard::check() {
  return detail::as_guard_call(*this, [](Holding& holding) {
    detail::ask_for_access(*holding.tenure().member, holding.entry().index);
    holding.tenure().losses.retract();
  });
}

Result<> Guard::on_loss(std::function<void(const Error&)> callback) {
  if (!holding_) return not_held();
  if (!callback) return Error(Errc::invalid_argument, "the callback is empty");
  const std::shared_ptr<Holding> holding = holding_;  // The callback may run at once, and unlock.
  return holding->peer().call([&] { holding->loss_notice().listen(std::move(callback)); });
}

Result<int> Guard::loss_descriptor() {
  if (!holding_) return not_held();
  return holding_->peer().call([&] { return holding_->loss_notice().descriptor(); });
}

Result<> Guard::unlock() {
  if (!holding_) {
    open_.reset();  // See Access::release_under_caller().
    return not_held();
  }
  return detail::Access::end(*this, [&](Holding& holding) {
    return use_holding(holding, [&] { holding.release({epoch_, dirty_, holding.hold().grant().cargo}); });
  });
}

}  // namespace fablock
