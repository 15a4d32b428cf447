#include "reclaim/sweep.hpp"

#include <algorithm>
#include <set>

#include "fabric/access.hpp"
#include "lock/tuning.hpp"
#include "membership/patience.hpp"
#include "platform/fail.hpp"
#include "reclaim/duty.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kFirstRetry{1};
constexpr std::chrono::milliseconds kLeftToOthers{100};

// A revoked life can be inside only under the record that stood at its revocation. So a domain whose record
// has moved since the pass is clear of it, however suspect it looks now, as a busy one always may.
//
// It may also have granted the domain to another dead life, after that one's pass.
bool still_held(const Suspect& before, Seat dead, const Suspects& found) {
  const auto now = std::ranges::lower_bound(found, before.index, {}, &Suspect::index);
  if (now == found.end() || now->index != before.index || now->record != before.record) return false;
  const bool granted_to_the_dead = now->record.owned && !now->dead.empty();
  return granted_to_the_dead || now->holders.empty() || std::ranges::count(now->holders, dead) > 0;
}

std::vector<Seat> dead_seats(const Roster& roster) {
  std::vector<Seat> seats = roster.present_seats();
  std::erase_if(seats, [&](Seat seat) { return !roster.state(seat).needs_sweep(); });
  return seats;
}

}  // namespace

Sweep::Sweep(LockTable& locks, Part part, const std::atomic<std::uint32_t>& stopping)
    : locks_(locks),
      member_(locks.member()),
      part_(part),
      reclaimer_(locks, stopping),
      cleared_(member_.layout.seats()) {}

Time Sweep::advance() {
  const Time due = see_to_deaths();
  return std::min(due, flag_watch_.look());
}

Time Sweep::see_to_deaths() {
  const bool news = note_deaths();
  if (news) witness_.start();
  if (const Time until = left_to_others_until(); member_.platform.now() < until)
    return std::min(until, witness_.look());
  if (news) {
    retry_after_ = {};
    sweep_share();
  }
  take_duties();
  Time due = take_over();
  if (std::ranges::any_of(deaths_, &Death::needs_a_pass)) {
    pass_over_all();
    // Deaths that came meanwhile go before its leftovers, but only once.
    if (!std::exchange(retry_put_off_, true)) return member_.platform.now();
  }
  retry_put_off_ = false;
  if (!retry() || !leftovers().empty()) due = std::min(due, back_off());
  return deaths_.empty() ? due : std::min(due, witness_.look());
}

// True if there are new ones.
bool Sweep::note_deaths() {
  const Roster& roster = member_.roster;
  std::erase_if(deaths_, [&](const Death& death) { return roster.known_swept(death.seat, death.life); });
  const std::size_t known = deaths_.size();
  if (known == 0) first_death_at_ = member_.platform.now();
  const Time overdue_at = member_.platform.now() + Tuning(member_.pool.costs()).sweepers_turn();
  for (const Seat seat : roster.present_seats()) {
    const SeatState state = roster.state(seat);
    const auto same = [&](const Death& death) { return death.seat == seat && death.life == state.revoked; };
    if (state.needs_sweep() && std::ranges::none_of(deaths_, same))
      deaths_.push_back({seat, state.revoked, overdue_at});
  }
  return deaths_.size() > known;
}

// If it stopped in a repair that cannot be fenced apart, it would keep that domain for its lease, or on
// `direct` be killed within it.
Time Sweep::left_to_others_until() const {
  if (deaths_.empty() || member_.roster.live_count() == 1) return Time::min();
  if (out_of_repair_lives(member_, member_.seat) && sweeper_of(member_, member_.seat) != kNoSeat)
    return first_death_at_ + patience::kLeftToTheFit;
  const bool lingers =
      member_.pool.spec().backend == Backend::direct && member_.lease > member_.layout.geometry().dead_after;
  return lingers ? first_death_at_ + kLeftToOthers : Time::min();
}

void Sweep::sweep_share() {
  const Roster& roster = member_.roster;
  const std::uint32_t survivors = roster.live_count();
  if (survivors <= 1 || !Tuning(member_.pool.costs()).shares_sweeps()) return;
  std::uint32_t rank = 0;
  for (Seat seat = 0; seat < member_.seat; ++seat) rank += roster.state(seat).live() ? 1 : 0;
  reclaimer_.reclaim(share(rank, survivors), dead_seats(roster), Look::quick,
                     [](const Suspect&) { return true; });
}

void Sweep::take_duties() {
  for (Death& death : deaths_) death.mine = death.mine || sweeper_of(member_, death.seat) == member_.seat;
}

// Takes the deaths that are overdue, if this peer has the baton. Says when to ask again.
Time Sweep::take_over() {
  const Time now = member_.platform.now();
  const auto overdue = [&](const Death& death) { return !death.mine && now >= death.overdue_at; };
  if (std::ranges::any_of(deaths_, overdue) && baton_.held()) {
    for (Death& death : deaths_) death.mine = death.mine || overdue(death);
  }
  Time due = kNever;
  for (const Death& death : deaths_) {
    if (!death.mine) due = std::min(due, overdue(death) ? baton_.next_look() : death.overdue_at);
  }
  return due;
}

bool Sweep::sweeps(Seat seat) const {
  return std::ranges::any_of(deaths_, [&](const Death& death) { return death.seat == seat && death.mine; });
}

// Not if all who may have died in it are another sweeper's concern.
bool Sweep::is_mine(const Suspect& suspect) const {
  const auto mine = [&](Seat seat) { return !member_.roster.state(seat).needs_sweep() || sweeps(seat); };
  return suspect.dead.empty() || std::ranges::any_of(suspect.dead, mine);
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
  member_.repair_lives.prepare(member_.layout.domain(part_.number).record());
  Domains domains = share(0, 1);
  // So that survivors whose turns overlap seldom meet.
  const auto start = static_cast<std::ptrdiff_t>(member_.platform.random() % (domains.size() + 1));
  std::rotate(domains.begin(), domains.begin() + start, domains.end());
  // After a mass death, the slots of all the dead would be most of what each sweeper reads.
  std::vector<Seat> dead = dead_seats(member_.roster);
  std::erase_if(dead, [&](Seat seat) { return !sweeps(seat); });
  const Suspects found = reclaimer_.reclaim(domains, dead, Look::quick,
                                            [&](const Suspect& suspect) { return is_mine(suspect); });
  for (Death& death : deaths_) {
    if (death.needs_a_pass()) death.leftovers = found;
  }
  keep_only(found);
  fencer_.look(found);
}

// False if something is left.
bool Sweep::retry() {
  // A releaser that stalled may have granted to the victim after every sweep had passed.
  Domains domains = locks_.handed_to_the_dead();
  std::erase_if(domains, [&](DomainIndex index) { return !part_.has(index); });
  const std::set<DomainIndex> handed(domains.begin(), domains.end());
  std::ranges::copy(leftovers(), std::back_inserter(domains));
  std::ranges::sort(domains);
  domains.erase(std::unique(domains.begin(), domains.end()), domains.end());
  const Suspects found = reclaimer_.reclaim(
      domains, dead_seats(member_.roster), Look::thorough,
      [&](const Suspect& suspect) { return handed.contains(suspect.index) || is_mine(suspect); });
  keep_only(found);
  fencer_.look(found);
  return found.empty();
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
  const Duration longest = fencer_.waiting() ? kLongestRetry / 4 : kLongestRetry;
  retry_after_ = std::clamp<Duration>(2 * retry_after_, kFirstRetry, longest);
  const Duration half = retry_after_ / 2;
  return member_.platform.now() + half + Duration(member_.platform.random() % half.count());
}

}  // namespace fablock::detail
