// Guard::read() and the writes are in raw/, since they first finish what a crashed transaction left.
#include "platform/unwinding.hpp"
#include "table/guard_call.hpp"

namespace fablock {

using detail::Holding;
using detail::not_held;

namespace {

// A forked child counts nothing, since it may find any mutex taken.
bool is_anothers(const detail::GuardCount& count, const detail::Peer& peer) {
  return count.caller != detail::Caller::current(peer.platform())->serial && !peer.forked();
}

// Counts one more guard in each, for as long as it lives.
class Fence {
 public:
  explicit Fence(std::vector<std::shared_ptr<detail::GuardCount>> counts) : counts_(std::move(counts)) {
    for (const auto& count : counts_) ++count->held;
  }
  Fence(const Fence&) = delete;
  ~Fence() {
    for (const auto& count : counts_) --count->held;
  }

 private:
  const std::vector<std::shared_ptr<detail::GuardCount>> counts_;
};

// Those that were under way at the lock. Each thread counts its own.
int unwindings_to_ignore(int at_lock, const Holding& holding) {
  return at_lock != 0 && holding.locked_by == std::this_thread::get_id() ? at_lock : 0;
}

void stay_behind_leftovers(Holding& holding, detail::GuardCount& lockers) try {
  const std::uint64_t locked_at = holding.leftovers_at_lock;
  if (detail::Leftovers::noted == locked_at) return;
  lockers.leftovers.keep_ahead_of(holding, locked_at);
  for (const auto& count : holding.borrowers.all()) count->leftovers.keep_ahead_of(holding, locked_at);
} catch (const std::bad_alloc&) {
  end_life(*holding.tenure().member);
}

}  // namespace

// A forked child must not even destroy a hold, which would release it, so there the hold is kept for good.
std::shared_ptr<Holding> detail::Access::take(Guard& guard) {
  // Emptied first, since end_guard() waits for a callback, which may try to unlock it too.
  std::shared_ptr<Holding> holding = std::move(guard.holding_);
  const std::shared_ptr<GuardCount> count = std::move(guard.count_);
  const std::shared_ptr<Pin> pin = std::move(guard.pin_);
  if (holding->peer().forked()) {
    std::ignore = new std::shared_ptr<Holding>(holding);
  } else {
    stay_behind_leftovers(*holding, *count);
    holding->end_guard();
    holding->borrowers.clear();
  }
  --count->held;
  if (pin) pin->held = false;
  return holding;
}

void detail::Access::keep_as_a_fence(Guard& guard) {
  guard.count_->told = true;
  if (guard.pin_) guard.pin_->held = false;
}

// The fences go up after the last release, since a caller with a guard goes on waiting for a silent stripe.
void detail::Access::release_under_caller(std::span<Guard* const> guards) {
  std::vector<std::pair<Guard*, std::vector<std::shared_ptr<GuardCount>>>> emptied;
  for (Guard* guard : guards) {
    if (!guard->held()) continue;
    emptied.emplace_back(guard, use(*guard)->borrowers.all()).second.push_back(guard->count_);
    release_unheard(*guard);
  }
  for (const auto& [guard, counts] : emptied)
    guard->count_ = std::shared_ptr<GuardCount>(std::make_shared<Fence>(counts), counts.back().get());
}

Guard detail::Access::guard(std::shared_ptr<Holding> holding) {
  Guard guard;
  guard.epoch_ = holding->hold().grant().epoch;
  guard.dirty_ = holding->hold().grant().dirty;
  guard.exceptions_at_lock_ = unwindings();
  if (guard.exceptions_at_lock_ != 0) holding->locked_by = std::this_thread::get_id();
  guard.count_ = count_guard(holding->peer(), holding->tenure());
  holding->leftovers_at_lock = Leftovers::noted;
  guard.holding_ = std::move(holding);
  return guard;
}

Holding* detail::Access::use(const Guard& guard) {
  Holding* const holding = guard.holding_.get();
  if (holding == nullptr) return nullptr;
  if (is_anothers(*guard.count_, holding->peer()))
    holding->borrowers.add_present_caller(holding->peer(), holding->tenure());
  // It has outlived an exception that was in flight at its lock, so a later one is not that one.
  const int ignored = unwindings_to_ignore(guard.exceptions_at_lock_, *holding);
  if (ignored != 0 && unwindings() < ignored) holding->locked_by = {};
  return holding;
}

void detail::rely_on(const Guard& guard) noexcept { Access::use(guard); }

Result<> detail::Access::release(Guard& guard, Cargo cargo) {
  if (!guard.holding_) return not_held();
  const std::shared_ptr<Holding> holding = take(guard);
  return holding->call([&] { holding->release({guard.epoch_, guard.dirty_, cargo}); });
}

bool detail::Access::release_unheard(Guard& guard, std::optional<Cargo> cargo) {
  const std::shared_ptr<Holding> holding = take(guard);
  return bool(holding->peer().call([&] {
    patiently(*holding, [&] {
      holding->release({guard.epoch_, guard.dirty_, cargo.value_or(holding->hold().grant().cargo)});
    });
  }));
}

bool detail::Access::post_release(Guard& guard, Cargo cargo) {
  const std::shared_ptr<Holding> holding = take(guard);
  return bool(holding->peer().call([&] { holding->post_release({guard.epoch_, guard.dirty_, cargo}); }));
}

void detail::Access::give_back(Guard& guard, Time deadline) {
  const std::shared_ptr<Holding> holding = take(guard);
  std::ignore = holding->peer().call([&] { holding->give_back(deadline); });
}

Guard::Guard(Guard&& other) noexcept
    : holding_(std::move(other.holding_)),
      count_(std::move(other.count_)),
      pin_(std::move(other.pin_)),
      epoch_(other.epoch_),
      dirty_(other.dirty_),
      exceptions_at_lock_(other.exceptions_at_lock_) {
  detail::Access::use(*this);
}

Guard& Guard::operator=(Guard&& other) noexcept {
  Guard old(std::move(other));
  std::swap(holding_, old.holding_);
  std::swap(count_, old.count_);
  std::swap(pin_, old.pin_);
  std::swap(epoch_, old.epoch_);
  std::swap(dirty_, old.dirty_);
  std::swap(exceptions_at_lock_, old.exceptions_at_lock_);
  return *this;
}

Guard::~Guard() {
  if (!holding_) return;
  if (detail::unwindings(this) > unwindings_to_ignore(exceptions_at_lock_, *holding_)) dirty_ = true;
  detail::Access::release_unheard(*this);
}

void Guard::mark_clean() noexcept {
  detail::Access::use(*this);
  dirty_ = false;
}

void Guard::mark_dirty() noexcept {
  detail::Access::use(*this);
  dirty_ = true;
}

void Guard::pin() {
  if (!holding_ || pin_) return;
  detail::Access::use(*this);
  pin_ = detail::add_pin(holding_->peer(), holding_->entry());
}

Result<> Guard::check() {
  return detail::as_guard_call(*this, [](Holding& holding) {
    // The thread's last stripe would be asked otherwise, and that may be out while this one is well.
    const detail::Member& member = *holding.tenure().member;
    if (member.pool.costs().network)
      detail::request_line(member.fabric, member.layout.domain(holding.entry().index).record());
    holding.fabric().complete();
    holding.tenure().losses.retract();
  });
}

Result<> Guard::on_loss(std::function<void(const Error&)> callback) {
  if (detail::Access::use(*this) == nullptr) return not_held();
  if (!callback) return Error(Errc::invalid_argument, "the callback is empty");
  const std::shared_ptr<Holding> holding = holding_;  // The callback may run at once, and unlock.
  return holding->peer().call([&] { holding->loss_notice().listen(std::move(callback)); });
}

Result<int> Guard::loss_descriptor() {
  if (detail::Access::use(*this) == nullptr) return not_held();
  return holding_->peer().call([&] { return holding_->loss_notice().descriptor(); });
}

Result<> Guard::unlock() {
  if (!holding_) {
    count_.reset();  // See Access::release_under_caller().
    return not_held();
  }
  const std::shared_ptr<detail::GuardCount> count = count_;
  const std::shared_ptr<Holding> holding = detail::Access::take(*this);
  return use_holding(*holding, *count, [&] {
    holding->release({epoch_, dirty_, holding->hold().grant().cargo});
  });
}

}  // namespace fablock
