#include <algorithm>

#include "fabric/access.hpp"
#include "platform/interruption.hpp"
#include "table/open_domain.hpp"

namespace fablock {

using detail::Address;
using detail::Fabric;
using detail::Holding;
using detail::kLineBytes;

namespace {

Error not_held() { return {Errc::not_held, "the guard holds no lock"}; }

constexpr std::chrono::milliseconds kPatience{2000};

// Runs `body`, which must not outwait a silent server. A slow one that keeps answering is waited for.
template <class Body>
void patiently(Holding& holding, Body&& body) {
  if (!holding.tenure().member->pool.costs().network) return body();
  // An interrupt ends the wait only while a server is silent.
  std::optional<detail::Interruption> held_off;
  if (detail::Interruption* const interruption = detail::Interruption::current()) {
    held_off.emplace([&holding, interruption] {
      return interruption->poll(holding.peer().platform().now()) && !holding.fabric().trouble().empty();
    });
  }
  const detail::ScopedDeadline bounded(holding.fabric(), holding.peer().platform().now() + kPatience);
  const Result<> done = detail::attempt(body);
  if (done.is(Errc::timeout)) detail::fail(Errc::unavailable, done.error().what());
  done.value();
}

template <class Body>
Result<> use(Holding& holding, detail::GuardCount& count, Body&& body) {
  Result<> done = holding.call([&] { patiently(holding, body); });
  if (!done.is(Errc::revoked)) return done;
  count.told = true;
  return Error(Errc::revoked, done.error().what(), false);
}

Address locate(const Holding& holding, std::uint64_t offset, std::size_t size) {
  require_no_dataset(holding.entry());
  const detail::Extent& extent = holding.entry().extent;
  if (offset > extent.size || size > extent.size - offset) {
    detail::fail(Errc::out_of_range, size, " bytes at offset ", offset, " do not fit in domain '",
                 holding.entry().name, "' of ", extent.size, " bytes");
  }
  return extent.address + offset;
}

std::uint64_t row_bytes(Holding& holding) {
  return (tail_of(holding.hold().grant().cargo) - holding.entry().origin) * kLineBytes;
}

// How many of those bytes come before the part that nobody has written.
std::size_t in_use(Holding& holding, std::uint64_t offset, std::size_t size) {
  const std::uint64_t end = offset + size;
  const std::uint64_t rows = row_bytes(holding);
  return std::max(rows != 0 ? std::min(rows, end) : holding.blank().in_use(end), offset) - offset;
}

}  // namespace

// A forked child must not even destroy a hold, which would release it, so there the hold is kept for good.
std::shared_ptr<Holding> detail::Access::take(Guard& guard) {
  if (guard.holding_->peer().forked()) {
    std::ignore = new std::shared_ptr<Holding>(guard.holding_);
  } else {
    guard.holding_->end_guard();
  }
  --std::exchange(guard.count_, nullptr)->held;
  if (guard.pin_) std::exchange(guard.pin_, nullptr)->held = false;
  return std::exchange(guard.holding_, nullptr);
}

Guard detail::Access::guard(std::shared_ptr<Holding> holding) {
  Guard guard;
  guard.epoch_ = holding->hold().grant().epoch;
  guard.dirty_ = holding->hold().grant().dirty;
  guard.exceptions_at_lock_ = std::uncaught_exceptions();
  if (guard.exceptions_at_lock_ != 0) holding->locked_by = std::this_thread::get_id();
  guard.count_ =
      ThreadGuards::mine(holding->peer().platform()).add(holding->peer(), *holding->tenure().member);
  guard.holding_ = std::move(holding);
  return guard;
}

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

Guard::Guard(Guard&& other) noexcept = default;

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
  // Each thread counts its own exceptions.
  const bool comparable = exceptions_at_lock_ != 0 && holding_->locked_by == std::this_thread::get_id();
  if (std::uncaught_exceptions() > (comparable ? exceptions_at_lock_ : 0)) mark_dirty();
  detail::Access::release_unheard(*this);
}

void Guard::pin() {
  if (!holding_ || pin_) return;
  pin_ = detail::ThreadGuards::mine(holding_->peer().platform()).pin(holding_->peer(), holding_->entry());
}

Result<> Guard::read(std::uint64_t offset, std::span<std::byte> into) {
  if (!holding_) return not_held();
  return use(*holding_, *count_, [&] {
    const Address address = locate(*holding_, offset, into.size());
    if (into.empty()) return;
    Fabric& fabric = holding_->fabric();
    const std::size_t size = in_use(*holding_, offset, into.size());
    if (size != 0) {
      fabric.invalidate(address, size);
      fabric.fence();
      fabric.load(address, into.first(size));
    }
    std::ranges::fill(into.subspan(size), std::byte{0});
    fabric.complete();  // A read that a revocation overtook may have seen the next owner's writes.
  });
}

Result<> Guard::write(std::uint64_t offset, std::span<const std::byte> bytes) {
  if (!holding_) return not_held();
  return use(*holding_, *count_, [&] {
    const Address address = locate(*holding_, offset, bytes.size());
    if (bytes.empty()) return;
    if (row_bytes(*holding_) != 0) {
      holding_->fabric().complete();  // A revoked guard says that first.
      detail::fail(Errc::invalid_argument, "domain '", holding_->entry().name,
                   "' is a column, and a plain write would damage its rows");
    }
    const bool was_dirty = std::exchange(dirty_, true);  // It stays so if the write fails.
    Fabric& fabric = holding_->fabric();
    const bool reaches_blank = in_use(*holding_, offset, bytes.size()) < bytes.size();
    const std::uint64_t cleared =
        reaches_blank ? holding_->blank().clear_around(offset, offset + bytes.size()) : 0;
    // The rest of a partly written line is written back with it, so it must not be stale.
    const Address end = address + bytes.size();
    if (address % kLineBytes != 0) fabric.invalidate(address, 1);
    if (end % kLineBytes != 0) fabric.invalidate(end - 1, 1);
    fabric.fence();
    fabric.store(address, bytes);
    fabric.flush(address, bytes.size());
    if (reaches_blank) holding_->blank().shrink_to(cleared);
    fabric.complete();
    dirty_ = was_dirty;
  });
}

Result<> Guard::check() {
  if (!holding_) return not_held();
  return use(*holding_, *count_, [&] { holding_->fabric().complete(); });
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
  if (!holding_) return not_held();
  const std::shared_ptr<detail::GuardCount> count = count_;
  const std::shared_ptr<Holding> holding = detail::Access::take(*this);
  return use(*holding, *count, [&] { holding->release({epoch_, dirty_, holding->hold().grant().cargo}); });
}

}  // namespace fablock
