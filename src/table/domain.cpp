#include <algorithm>
#include <bit>
#include <numeric>

#include "fabric/trying.hpp"
#include "table/open_domain.hpp"
#include "table/silent_stripes.hpp"

namespace fablock {

using detail::Access;
using detail::OpenDomain;
using detail::Time;

namespace {

// A caller with a dead guard hears of the revocation itself, even if another has been told.
std::shared_ptr<detail::Holding> acquire(OpenDomain& domain, Time deadline, bool waits) {
  detail::Peer& peer = domain.peer();
  if (waits) detail::require_not_pinned(peer, domain.entry());
  const std::shared_ptr<detail::GuardCount> earliest = detail::earliest_guards(peer);
  if (earliest == nullptr || earliest->told) return domain.acquire(deadline);
  auto holding = detail::attempt([&] { return domain.acquire(deadline); });
  if (holding.is(Errc::revoked)) earliest->told = true;
  if (holding && *holding && !earliest->is_of(*(*holding)->tenure().member)) {
    (*holding)->give_back(deadline);
    earliest->told = true;
    detail::fail(Errc::revoked, "this peer was revoked and has lost its locks; it carries on as a new life");
  }
  return std::move(holding).value();
}

// A call with no time is a poll, which must stay cheap, and which no operator wants counted.
Result<Guard> lock_by(OpenDomain& domain, Deadline deadline, Errc if_taken) {
  const Time began = domain.peer().platform().now();
  const Time until = deadline.from(began);
  const bool waits = if_taken != Errc::busy;
  auto holding = domain.peer().call([&] {
    std::shared_ptr<detail::Holding> granted = acquire(domain, until, waits);
    const detail::Duration more = granted || waits ? detail::Duration() : domain.time_to_make_way();
    return more == more.zero() ? granted : acquire(domain, domain.peer().platform().now() + more, waits);
  });
  if (holding && *holding) return Access::guard(*std::move(holding));
  if (!holding && !holding.is(Errc::timeout)) return holding.error();
  const std::string cause = holding ? domain.not_granted() : holding.error().what();
  return until > began ? domain.timed_out(cause) : Error(if_taken, cause);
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

}  // namespace

Time detail::no_deadline() {
  const Interruption* const interruption = Interruption::current();
  return interruption != nullptr && interruption->has_token() ? kFarOff : kNever;
}

const std::string& Domain::name() const noexcept { return open_->entry().name; }

std::uint64_t Domain::size() const noexcept { return open_->latest().get()->extent.size; }

Result<Guard> Domain::lock(Deadline deadline) const { return lock_by(*open_, deadline, Errc::timeout); }

Result<Guard> Domain::lock(std::stop_token stop, Deadline deadline) const {
  const StopScope scope(std::move(stop));
  return lock(deadline);
}

Result<Guard> Domain::try_lock() const {
  const detail::Trying trying(open_->peer().platform());
  return lock_by(*open_, detail::Duration(), Errc::busy);
}

Result<std::vector<Guard>> lock_all(std::span<const Domain> domains, Deadline deadline) {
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
    Result<Guard> guard = domains[i].lock(until);
    if (!guard) {
      for (Guard& taken : guards) {
        if (taken.held()) Access::give_back(taken, until);
      }
      return guard.error();
    }
    guards[i] = *std::move(guard);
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
