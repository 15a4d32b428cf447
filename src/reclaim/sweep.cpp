#include "reclaim/sweep.hpp"

#include <algorithm>
#include <set>

#include "fabric/access.hpp"
#include "membership/patience.hpp"
#include "membership/seats.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kFirstRetry{1};
constexpr std::chrono::milliseconds kLeftToOthers{100};

// A revoked life can be inside only under the record that stood at its revocation. So a domain whose record
// has moved since the pass is clear of it, however suspect it looks now, as a busy one always may.
bool still_held(const Suspect& before, Seat dead, const Suspects& found) {
  const auto now = std::ranges::lower_bound(found, before.index, {}, &Suspect::index);
  if (now == found.end() || now->index != before.index || now->record != before.record) return false;
  return now->holders.empty() || std::ranges::count(now->holders, dead) > 0;
}

}  // namespace

Sweep::Sweep(LockTable& locks, Part part, const std::atomic<std::uint32_t>& stopping)
    : locks_(locks),
      member_(locks.member()),
      part_(part),
      reclaimer_(locks, stopping),
      cleared_(member_.layout.seats()) {}

Time Sweep::advance() {
  const bool news = note_deaths();
  if (leaves_it_to_others()) return first_death_at_ + kLeftToOthers;
  if (news) {
    retry_after_ = {};
    const std::uint32_t survivors = member_.roster.live_count();
    if (survivors > 1) reclaimer_.reclaim(share(rank(), survivors), Look::quick);
  }
  const bool clear = retry();
  if (needs_a_pass() && baton_.held()) pass_over_all();
  const Time due = clear && leftovers().empty() ? kNever : back_off();
  if (!needs_a_pass()) return due;
  return std::min(due, baton_.next_look());
}

// True if there are new ones.
bool Sweep::note_deaths() {
  const Roster& roster = member_.roster;
  std::erase_if(deaths_, [&](const Death& death) { return roster.known_swept(death.seat, death.life); });
  const std::size_t known = deaths_.size();
  if (known == 0) first_death_at_ = member_.platform.now();
  for (const Seat seat : roster.present_seats()) {
    const SeatState state = roster.state(seat);
    const auto same = [&](const Death& death) { return death.seat == seat && death.life == state.revoked; };
    if (state.needs_sweep() && std::ranges::none_of(deaths_, same)) deaths_.push_back({seat, state.revoked});
  }
  return deaths_.size() > known;
}

// If it stopped in a repair that cannot be fenced apart, it would keep that domain for its long lease.
bool Sweep::leaves_it_to_others() const {
  const Roster& roster = member_.roster;
  return !deaths_.empty() && roster.live_count() > 1 &&
         member_.lease > member_.layout.geometry().dead_after && !has_repair_lives(member_.pool) &&
         member_.platform.now() < first_death_at_ + kLeftToOthers;
}

std::uint32_t Sweep::rank() const {
  std::uint32_t lower = 0;
  for (Seat seat = 0; seat < member_.seat; ++seat) lower += member_.roster.state(seat).live() ? 1 : 0;
  return lower;
}

bool Sweep::needs_a_pass() const {
  return std::ranges::any_of(deaths_, [&](const Death& death) {
    return !death.leftovers && !member_.roster.known_swept(death.seat, death.life);
  });
}

Domains Sweep::share(std::uint32_t number, std::uint32_t shares) const {
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  // If the count is damaged, every domain is tried; those never made then read as damaged, and are skipped.
  const auto catalogue =
      attempt([&] { return read_record(member_.fabric, member_.layout, kCatalogueIndex); });
  const std::uint64_t last =
      catalogue.is(Errc::corrupt) ? member_.layout.geometry().domains : catalogue->cargo.value;
  Domains domains;
  for (DomainIndex index = number * part_.count + part_.number; index <= last; index += shares * part_.count)
    domains.push_back(index);
  return domains;
}

Domains Sweep::leftovers() const {
  Domains domains;
  for (const Death& death : deaths_) {
    if (!death.leftovers) continue;
    for (const Suspect& suspect : *death.leftovers) domains.push_back(suspect.index);
  }
  return domains;
}

void Sweep::pass_over_all() {
  Domains domains = share(0, 1);
  // So that survivors whose turns overlap seldom meet.
  const auto start = static_cast<std::ptrdiff_t>(member_.platform.random() % (domains.size() + 1));
  std::rotate(domains.begin(), domains.begin() + start, domains.end());
  const Suspects found = reclaimer_.reclaim(domains, Look::quick);
  for (Death& death : deaths_) {
    if (!death.leftovers) death.leftovers = found;
  }
  keep_only(found);
}

// False if something is left.
bool Sweep::retry() {
  // A releaser that stalled may have granted to the victim after every sweep had passed.
  Domains domains = locks_.handed_to_the_dead();
  std::erase_if(domains, [&](DomainIndex index) { return index % part_.count != part_.number; });
  std::ranges::copy(leftovers(), std::back_inserter(domains));
  std::ranges::sort(domains);
  domains.erase(std::unique(domains.begin(), domains.end()), domains.end());
  const Suspects found = reclaimer_.reclaim(domains, Look::thorough);
  keep_only(found);
  fence_slow_repairers(found);
  return found.empty();
}

// A peer may go on beating while its repair stands still, as when it is cut off from one stripe. One that
// has run out of repair lives has named its own.
void Sweep::fence_slow_repairers(const Suspects& found) {
  const Time now = member_.platform.now();
  const Duration patience = patience::kSlowRepairer + 10 * member_.pool.costs().access;
  const auto before = std::exchange(in_the_way_since_, {});
  std::set<SeatedLife> slow;
  for (const Suspect& suspect : found) {
    for (const SeatedLife& repairer : suspect.repairers) {
      const std::tuple sighting(suspect.index, suspect.record.epoch, repairer);
      const Time since = before.contains(sighting) ? before.at(sighting) : now;
      in_the_way_since_.emplace(sighting, since);
      if (now - since >= patience && has_repair_lives(member_.pool)) slow.insert(repairer);
    }
  }
  for (const SeatedLife& who : slow) {
    const Revocation revocation{who.life, member_.seat, Cause::silent};
    if (attempt([&] { member_.pool.revoke(who.seat, revocation); }) &&
        member_.roster.ask_revoked(who.seat, who.life))
      ring_roster_bell(member_.platform, member_.fabric);
  }
}

void Sweep::keep_only(const Suspects& found) {
  for (Death& death : deaths_) {
    if (!death.leftovers) continue;
    std::erase_if(*death.leftovers,
                  [&](const Suspect& left) { return !still_held(left, death.seat, found); });
    if (death.leftovers->empty()) cleared_[death.seat] = std::max(cleared(death.seat), death.life);
  }
}

// The random part keeps two sweepers from giving way to each other for ever.
Time Sweep::back_off() {
  const Duration longest = in_the_way_since_.empty() ? kLongestRetry : kLongestRetry / 4;
  retry_after_ = std::clamp<Duration>(2 * retry_after_, kFirstRetry, longest);
  const Duration half = retry_after_ / 2;
  return member_.platform.now() + half + Duration(member_.platform.random() % half.count());
}

}  // namespace fablock::detail
