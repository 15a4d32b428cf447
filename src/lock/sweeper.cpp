#include "lock/sweeper.hpp"

#include <algorithm>

#include "fabric/access.hpp"
#include "membership/patience.hpp"
#include "membership/seats.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kTurnLength{20};
constexpr milliseconds kFirstRetry{1};
constexpr milliseconds kLongestRetry{64};

// A batch costs a few round trips whatever its size, but keeps its domains' waiters out for as long as it
// takes.
std::size_t batch_size(const Member& member) {
  const bool remote = member.pool.latency().over_network();
  return remote ? std::max<std::size_t>(64, (1U << 16) / (member.roster.live_count() + 8)) : 1;
}

}  // namespace

Sweeper::Sweeper(LockTable& locks)
    : locks_(locks),
      member_(locks.member()),
      thread_(member_.platform.start_thread("fablock-sweep", [this] { run(); })) {}

Sweeper::~Sweeper() {
  stopping_ = 1;
  member_.roster.changed.raise();
}

void Sweeper::run() {
  for (;;) {
    const std::uint32_t ticket = member_.roster.changed.ticket();
    if (stopping_ != 0) return;
    const Result<Time> next = attempt([&] {
      locks_.release_owed();
      return member_.or_end([&] { return work(); }, {Errc::timeout, Errc::corrupt});
    });
    if (member_.over) return;
    Time due = next ? *next : kNever;
    if (!next || locks_.owes_releases()) due = std::min(due, member_.platform.now() + kLongestRetry);
    member_.roster.changed.wait(ticket, due);
  }
}

Time Sweeper::work() {
  const std::vector<Death> deaths = unswept();
  const auto is_new = [&](const Death& death) { return std::ranges::find(deaths_, death) == deaths_.end(); };
  const bool fresh = std::ranges::any_of(deaths, is_new);
  deaths_ = deaths;
  if (fresh) {
    my_turn_ = member_.platform.now() + rank() * kTurnLength;
    retry_after_ = kFirstRetry;
    remaining_.reset();
    const std::uint32_t survivors = member_.roster.live_count();
    if (survivors > 1) sweep(share(rank(), survivors));
  }

  // A releaser that stalled may have granted to the victim after every sweep had passed.
  bool clear = sweep(locks_.handed_to_the_dead()).empty();
  if (!deaths_.empty() && member_.platform.now() >= my_turn_) {
    remaining_ = sweep(remaining_ ? *remaining_ : share(0, 1));
    if (remaining_->empty()) {
      record_swept();
    } else {
      clear = false;
    }
  }
  if (clear) return deaths_.empty() ? kNever : my_turn_;

  // The random part keeps two sweepers from giving way to each other for ever.
  retry_after_ = std::clamp<Duration>(2 * retry_after_, kFirstRetry, kLongestRetry);
  const Duration half = retry_after_ / 2;
  return member_.platform.now() + half + Duration(member_.platform.random() % half.count());
}

std::vector<Sweeper::Death> Sweeper::unswept() const {
  std::vector<Death> deaths;
  for (const Seat seat : member_.roster.present_seats()) {
    const SeatState state = member_.roster.state(seat);
    if (state.needs_sweep()) deaths.push_back({seat, state.revoked});
  }
  return deaths;
}

std::uint32_t Sweeper::rank() const {
  std::uint32_t lower = 0;
  for (Seat seat = 0; seat < member_.seat; ++seat) lower += member_.roster.state(seat).live() ? 1 : 0;
  return lower;
}

Sweeper::Domains Sweeper::share(std::uint32_t number, std::uint32_t shares) {
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  // If the count is damaged, every domain is tried; those never made then read as damaged, and are skipped.
  const auto catalogue =
      attempt([&] { return read_record(member_.fabric, member_.layout, kCatalogueIndex); });
  const std::uint64_t last =
      catalogue.is(Errc::corrupt) ? member_.layout.geometry().domains : catalogue->cargo.value;
  Domains domains;
  for (DomainIndex index = number; index <= last; index += shares) domains.push_back(index);
  // Going from one stripe to another costs a round trip.
  std::ranges::stable_sort(domains, {}, [&](DomainIndex index) { return member_.layout.stripe_of(index); });
  return domains;
}

Sweeper::Domains Sweeper::sweep(std::span<const DomainIndex> domains) {
  Domains remaining;
  while (!domains.empty() && stopping_ == 0) {
    const auto batch = domains.first(std::min(domains.size(), batch_size(member_)));
    std::ranges::copy(sweep_batch(batch), std::back_inserter(remaining));
    domains = domains.subspan(batch.size());
  }
  std::ranges::copy(domains, std::back_inserter(remaining));
  return remaining;
}

Sweeper::Domains Sweeper::sweep_batch(std::span<const DomainIndex> domains) try {
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  std::vector<Seat> dead_seats;
  for (const Death& death : deaths_) dead_seats.push_back(death.seat);
  const Domains abandoned = locks_.protocol().find_abandoned(member_, domains, dead_seats);
  if (abandoned.empty()) return {};

  // Where one of this peer's own threads is inside, that thread does the repair.
  std::vector<Passage> passages;
  std::vector<DomainLock*> idle;
  for (LocalLock* local : locks_.open(abandoned)) {
    if (!local->gate.try_enter()) continue;
    passages.emplace_back(local->gate, member_.platform);
    idle.push_back(local->lock.get());
  }
  return locks_.protocol().reclaim(idle) == abandoned.size() ? Domains{} : abandoned;
} catch (const Error& error) {
  if (error.code() != Errc::corrupt) throw;
  // Nobody can repair a damaged domain, and it must not hold up the others.
  member_.platform.mark("sweep.met_damage", domains.front());
  if (domains.size() == 1) {
    // But a slot mends when it is next written, and a repair after that must still find the dead seat (I4).
    const auto record = attempt([&] { return read_record(member_.fabric, member_.layout, domains.front()); });
    return record.is(Errc::corrupt) ? Domains{} : Domains{domains.front()};
  }
  Domains remaining = sweep_batch(domains.first(domains.size() / 2));
  std::ranges::copy(sweep_batch(domains.subspan(domains.size() / 2)), std::back_inserter(remaining));
  return remaining;
}

void Sweeper::record_swept() {
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  for (const auto& [seat, life] : deaths_) {
    write_swept(member_.fabric, member_.layout, seat, life);
    member_.roster.update(seat, {life, life, life});
    member_.platform.mark("sweep.finished", seat);
  }
  deaths_.clear();
  ring_roster_bell(member_.platform, member_.fabric);
}

}  // namespace fablock::detail
