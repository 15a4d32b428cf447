#include "reclaim/sweep.hpp"

#include <algorithm>

#include "lock/tuning.hpp"
#include "membership/patience.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kLeftToOthers{100};
constexpr std::chrono::milliseconds kBetweenQuestions{10};

}  // namespace

Sweep::Sweep(LockTable& locks, Duties& duties, const std::atomic<std::uint32_t>& stopping,
             std::function<void()> before_pass)
    : locks_(locks),
      member_(locks.member()),
      duties_(duties),
      reclaimer_(locks, stopping),
      clearance_(locks, duties, stopping, std::move(before_pass)) {}

Time Sweep::advance() {
  const Time due = see_to_deaths();
  return std::min(due, flag_watch_.look());
}

Time Sweep::see_to_deaths() {
  ask_for_news();
  const bool news = note_deaths();
  if (news) witness_.start();
  if (const Time until = left_to_others_until(); member_.platform.now() < until)
    return std::min(until, witness_.look());
  if (news) sweep_share();
  clearance_.add(duties_.take_own());
  Time due = take_over();
  due = std::min(due, clearance_.advance(handed_to_the_dead()));
  return deaths_.empty() ? due : std::min(due, witness_.look());
}

// True if there are new ones.
bool Sweep::note_deaths() {
  const Roster& roster = member_.roster;
  std::erase_if(deaths_,
                [&](const Death& death) { return roster.known_swept(death.who.seat, death.who.life); });
  const std::size_t known = deaths_.size();
  if (known == 0) first_death_at_ = member_.platform.now();
  const Time overdue_at = member_.platform.now() + Tuning(member_.pool.costs()).sweepers_turn();
  for (const Seat seat : dead_seats(roster)) {
    const SeatedLife who{seat, roster.state(seat).revoked};
    if (std::exchange(noted_[seat], who.life) != who.life) deaths_.push_back({who, overdue_at});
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
  const Domains share = begin_pass(member_, duties_.part.share(rank, survivors), dead_seats(roster));
  reclaimer_.reclaim(share, dead_seats(roster), Look::quick, [](const Suspect&) { return true; });
}

// Takes the deaths that are overdue, if this peer has the baton. Says when to ask again.
Time Sweep::take_over() {
  const Time now = member_.platform.now();
  const bool crowd = duties_.in_a_crowd();
  const bool leads = now < leading_until_;
  Time due = leads ? now + kBetweenQuestions : kNever;
  std::vector<SeatedLife> overdue;
  bool may_be_swept = false;
  for (const Death& death : deaths_) {
    if (duties_.taken(death.who)) continue;
    may_be_swept |= now >= death.overdue_at;
    if (now >= death.overdue_at || leads || is_for_the_first_to_hear(member_, death.who.seat) ||
        (crowd && sweeper_of(member_, death.who.seat) == member_.seat)) {
      overdue.push_back(death.who);
    } else {
      due = std::min(due, death.overdue_at);
    }
  }
  if (overdue.empty()) return due;
  if (crowd && now < baton_due_) return std::min(due, baton_due_);
  if (may_be_swept && member_.in_a_crowd() && learn_of_sweeps(overdue)) return now;
  if (!baton_.held()) return std::min(due, baton_due_ = baton_.next_look());
  clearance_.add(duties_.take(crowd ? lead() : std::move(overdue)));
  return crowd ? now : due;
}

// A quiet peer would hear of them only with its next beat. True if any of those has been swept.
bool Sweep::learn_of_sweeps(std::span<const SeatedLife> deaths) {
  std::vector<Seat> seats;
  for (const SeatedLife& who : deaths) seats.push_back(who.seat);
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  const std::vector<std::optional<Life>> marks = read_swept(member_.fabric, member_.layout, seats);
  bool any = false;
  for (std::size_t i = 0; i < deaths.size(); ++i) {
    const auto [seat, life] = deaths[i];
    if (marks[i] < life) continue;
    member_.roster.update(seat, {life, life, life});
    any = true;
  }
  return any;
}

// News travels slowly in a crowd, so its sweeper asks who else has died, and who has been swept already.
std::vector<SeatedLife> Sweep::lead() {
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  member_.read_roster();
  note_deaths();
  asked_at_ = member_.platform.now();
  leading_until_ = asked_at_ + 2 * Tuning(member_.pool.costs()).sweepers_turn();
  std::vector<SeatedLife> all;
  all.reserve(deaths_.size());
  for (const Death& death : deaths_) all.push_back(death.who);
  return all;
}

void Sweep::ask_for_news() {
  const Time now = member_.platform.now();
  if (now >= leading_until_ || now < asked_at_ + kBetweenQuestions) return;
  asked_at_ = now;
  const ScopedDeadline bounded(member_.fabric, now + patience::kSweep);
  member_.roster.ask_about(0, member_.roster.seats() - 1);
}

// A releaser that stalled may have granted to the victim after every sweep had passed.
Domains Sweep::handed_to_the_dead() const {
  Domains domains = locks_.handed_to_the_dead();
  std::erase_if(domains, [&](DomainIndex index) { return !duties_.part.has(index); });
  return domains;
}

}  // namespace fablock::detail
