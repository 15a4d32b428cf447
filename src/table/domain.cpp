#include <algorithm>
#include <bit>
#include <numeric>

#include "fabric/trying.hpp"
#include "table/open_domain.hpp"
#include "table/silent_stripes.hpp"
#include "table/unheard.hpp"

namespace fablock {

using detail::Access;
using detail::OpenDomain;
using detail::Time;

namespace {

// Gives a lock call's guards to its caller. One that has locked a dead guard of this peer hears of the
// revocation itself, even if another has been told. So does one whose guard a watcher has dropped.
template <class Guards>
Result<Guards> hand_over(detail::Peer& peer, Result<Guards> locked, Deadline deadline) {
  if (!locked && !locked.is(Errc::revoked)) return locked;
  std::span<Guard> guards;
  if constexpr (std::is_same_v<Guards, Guard>) {
    if (locked) guards = {&*locked, 1};
  } else if (locked) {
    guards = *locked;
  }
  const detail::LifeGuards* const present =
      locked ? Access::holding(guards.front())->tenure().guards.get() : nullptr;
  const std::optional<std::string> dropped = detail::take_unheard(peer, guards);
  std::optional<std::string> dead;
  if (!locked || peer.process_guards()->has_several_lives()) {
    for (const auto& life : peer.process_guards()->lives_with_guards()) {
      const bool ended = life->peer == peer.serial && life.get() != present && life->has_ended();
      if (ended && tell_caller(peer.platform(), *life) && !dead)
        dead = life->locked_by(detail::Caller::current(peer.platform())->serial);
    }
  }
  if (!locked) return locked;
  if (dead || dropped) {
    for (Guard& guard : guards) Access::give_back(guard, deadline.from(peer.platform().now()));
    if (!dead) {
      return Error(Errc::revoked, detail::text("the lock of domain '", *dropped,
                                               "' was lost, and another thread has dropped its guard"));
    }
    return Error(Errc::revoked,
                 detail::text("this peer was revoked and has lost its locks, such as domain '", *dead,
                              "', whose guard is still open; it rejoins as a new life if it can"));
  }
  for (Guard& guard : guards) Access::count_as_open(guard);
  return locked;
}

std::shared_ptr<detail::Holding> own(OpenDomain& domain, Time deadline, bool waits, detail::Purpose purpose) {
  if (waits) detail::require_not_pinned(domain.peer(), domain.entry());
  return domain.acquire(deadline, purpose);
}

// A reader may have the lock for a moment, and that must not fail another reader's try.
std::shared_ptr<detail::Holding> share_unless_a_writer_is_in_the_way(OpenDomain& domain, Time until,
                                                                     detail::Holding::Finisher finish) {
  constexpr std::chrono::microseconds kLongestPause{500};
  detail::Platform& platform = domain.peer().platform();
  for (;;) {
    if (auto holding = domain.share(platform.now(), finish)) return holding;
    if (platform.expired(until) || domain.has_a_writer()) return nullptr;
    platform.sleep_until(platform.now() +
                         detail::Duration(platform.random() % detail::Duration(kLongestPause).count()));
  }
}

// A thread that reads already would wait for a writer that waits for that very thread.
std::shared_ptr<detail::Holding> share(OpenDomain& domain, Time deadline, bool waits,
                                       detail::Holding::Finisher finish) {
  constexpr std::chrono::milliseconds kWaitAmongReaders{250};
  const Time now = domain.peer().platform().now();
  const detail::Pin* const pin = waits ? detail::own_pin(domain.peer(), domain.entry()) : nullptr;
  if (pin != nullptr && !pin->is_shared) detail::require_not_pinned(domain.peer(), domain.entry());
  if (pin == nullptr && deadline > now) return domain.share(deadline, finish);
  auto holding =
      share_unless_a_writer_is_in_the_way(domain, std::max(deadline, now + kWaitAmongReaders), finish);
  if (holding || deadline <= now || domain.peer().platform().expired(deadline)) return holding;
  if (const auto heard = domain.peer().present_tenure(); !heard || !heard->member->fabric.trouble().empty())
    return domain.share(deadline, finish);
  detail::fail(Errc::invalid_argument, "this thread has a shared hold of domain '", domain.entry().name,
               "' already, and a writer waits for it, so a second would wait for itself");
}

// A call with no time is a poll, which must stay cheap, and which no operator wants counted.
template <class Acquire>
Result<Guard> take_by(OpenDomain& domain, Deadline deadline, Errc if_taken, Acquire&& acquire) {
  const Time began = domain.peer().platform().now();
  const Time until = deadline.from(began);
  const bool waits = if_taken != Errc::busy;
  auto holding = domain.peer().call([&] {
    std::shared_ptr<detail::Holding> granted = acquire(until, waits);
    const detail::Duration more = granted || waits ? detail::Duration() : domain.time_to_make_way();
    return more == more.zero() ? granted : acquire(domain.peer().platform().now() + more, waits);
  });
  if (holding && *holding) return Access::guard(*std::move(holding));
  if (!holding && !holding.is(Errc::timeout)) return holding.error();
  const std::string cause = holding ? domain.not_granted() : holding.error().what();
  return until > began ? domain.timed_out(cause) : Error(if_taken, cause);
}

Result<Guard> lock_by(OpenDomain& domain, Deadline deadline, Errc if_taken,
                      detail::Purpose purpose = detail::Purpose::write) {
  return take_by(domain, deadline, if_taken,
                 [&](Time until, bool waits) { return own(domain, until, waits, purpose); });
}

// Everyone locks in order of index, so nobody waits in a circle.
std::vector<std::size_t> locking_order(std::span<const Domain> domains) {
  const auto index = [&](std::size_t i) { return Access::open(domains[i])->entry().index; };
  std::vector<std::size_t> order(domains.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, index);
  for (std::size_t i = 1; i < order.size(); ++i) {
    const OpenDomain& one = *Access::open(domains[order[i - 1]]);
    const OpenDomain& next = *Access::open(domains[order[i]]);
    if (&one.peer() != &next.peer()) {
      detail::fail(Errc::invalid_argument, "domains '", one.entry().name, "' and '", next.entry().name,
                   "' come from different Table::open calls");
    }
    if (one.entry().index != next.entry().index) continue;
    if (one.entry().generation == next.entry().generation) {
      detail::fail(Errc::invalid_argument, "domain '", one.entry().name, "' is named twice");
    }
    const OpenDomain& older = one.entry().generation < next.entry().generation ? one : next;
    detail::fail(Errc::deleted, "domain '", older.entry().name, "' was deleted");
  }
  return order;
}

detail::Stripes stripes_of(std::span<const Domain> domains) {
  detail::Stripes stripes = 0;
  for (const Domain& domain : domains) {
    const OpenDomain& open = *Access::open(domain);
    stripes |= detail::only_stripe(open.peer().layout().stripe_of(open.entry().index));
  }
  return stripes;
}

// Lives for as long as a program's own lock call, and chooses whether its holds begin narrow: see
// lock/reach.hpp.
class Locker {
 public:
  explicit Locker(std::span<const Domain> domains) {
    const detail::Peer& peer = Access::open(domains.front())->peer();
    detail::Platform& platform = peer.platform();
    detail::ProcessGuards& process = *peer.process_guards();
    process.strays.note_own_work(*detail::Caller::current(platform)->worker);
    if (peer.layout().geometry().stripes == 1 || !peer.pool().costs().network || peer.forked()) return;
    const std::shared_ptr<detail::Tenure> tenure = process.any_open() ? peer.present_tenure() : nullptr;
    // Guards on several stripes bind each other's writes, which must not fail for one stripe's later outage.
    if (!std::has_single_bit(stripes_of(domains) | (tenure ? tenure->guards->stripes_of_guards() : 0))) {
      if (tenure) tenure->locks.reach().try_to_widen(tenure->guards->stripes_of_narrow_guards());
    } else if (!process.expects_bound_changes(platform.now())) {
      narrow_.emplace(platform);
    }
  }

 private:
  std::optional<detail::MayBeNarrow> narrow_;
};

}  // namespace

Time detail::no_deadline() {
  const Interruption* const interruption = Interruption::current();
  return interruption != nullptr && interruption->has_token() ? kFarOff : kNever;
}

const std::string& Domain::name() const noexcept { return open_->entry().name; }

std::uint64_t Domain::size() const noexcept { return open_->latest().get()->extent.size; }

Result<Guard> Access::lock_for_call(const Domain& domain, Deadline deadline, Purpose purpose) {
  return lock_by(*domain.open_, deadline, Errc::timeout, purpose);
}

Result<Guard> Access::lock_shared(const Domain& domain, Deadline deadline, bool waits,
                                  Holding::Finisher finish) {
  OpenDomain& open = *domain.open_;
  const Locker locker({&domain, 1});
  const auto acquire = [&](Time until, bool may_wait) { return share(open, until, may_wait, finish); };
  return hand_over(open.peer(), take_by(open, deadline, waits ? Errc::timeout : Errc::busy, acquire),
                   deadline);
}

Result<Guard> Domain::lock(Deadline deadline) const {
  const Locker locker({this, 1});
  return hand_over(open_->peer(), lock_by(*open_, deadline, Errc::timeout), deadline);
}

Result<Guard> Domain::lock(std::stop_token stop, Deadline deadline) const {
  const StopScope scope(std::move(stop));
  return lock(deadline);
}

Result<Guard> Domain::try_lock() const {
  const Locker locker({this, 1});
  const detail::Trying trying(open_->peer().platform());
  return hand_over(open_->peer(), lock_by(*open_, detail::Duration(), Errc::busy), detail::Duration());
}

Result<std::vector<Guard>> lock_all(std::span<const Domain> domains, Deadline deadline) {
  if (domains.empty()) return std::vector<Guard>();
  const Locker locker(domains);
  return hand_over(Access::open(domains.front())->peer(), Access::lock_all_for_call(domains, deadline),
                   deadline);
}

Result<std::vector<Guard>> Access::lock_all_for_call(std::span<const Domain> domains, Deadline deadline,
                                                     std::size_t* taken, Purpose purpose) {
  std::vector<Guard> guards(domains.size());
  if (domains.empty()) return guards;
  const auto order = detail::attempt([&] { return locking_order(domains); });
  if (!order) return order.error();

  detail::Peer& peer = Access::open(domains.front())->peer();
  const Time until = deadline.from(peer.platform().now());
  const detail::Stripes stripes = stripes_of(domains);
  if (!std::has_single_bit(stripes)) {
    const Result<> waited = peer.call([&] { detail::outwait_silent_stripes(peer, stripes, until); });
    if (!waited) return waited.error();
  }
  const Guard& first = guards[order->front()];
  for (const std::size_t i : *order) {
    Result<Guard> guard = lock_for_call(domains[i], until, purpose);
    if (!guard) {
      for (Guard& earlier : guards) {
        if (earlier.held()) Access::give_back(earlier, until);
      }
      return guard.error();
    }
    guards[i] = *std::move(guard);
    if (taken != nullptr) ++*taken;
    Access::holding(first)->hold().kept_for(stripes);
    // Another thread may have been the one told of a revocation, and this one gone on in the next life.
    if (&Access::holding(guards[i])->tenure() != &Access::holding(first)->tenure()) {
      return Error(Errc::revoked, "this peer was revoked while it took the locks");
    }
  }
  Access::holding(first)->hold().kept_for(0);
  return guards;
}

}  // namespace fablock
