#include "membership/watch.hpp"

#include "membership/revocations.hpp"
#include "membership/strain.hpp"

namespace fablock::detail {
namespace {

// A revocation may take more than one call, and nobody hears of it until one finds it complete.
constexpr Duration kWhileRevoking = std::chrono::milliseconds(3);
constexpr Duration kSoon = std::chrono::milliseconds(1);
// The rest of promise 4's time is for the sweep.
constexpr Duration kLongestUnasked = std::chrono::milliseconds(100);

// Asks one question about lives in order of seat, and tells every peer of any revocation, a repair life's
// too.
void spread_revocations(Member& member, const std::vector<SeatedLife>& lives) {
  Roster& roster = member.roster;
  const std::uint64_t before = roster.lives_revoked();
  roster.ask_about(lives.front().seat, lives.back().seat);
  const auto revoked = [&](const SeatedLife& one) { return roster.known_revoked(one.seat, one.life); };
  if (roster.lives_revoked() != before || std::ranges::any_of(lives, revoked))
    ring_roster_bell(member.platform, member.fabric);
}

}  // namespace

std::vector<Seat> SilenceWatch::next_seats() const {
  std::vector<Seat> seats;
  const std::uint32_t count = member_.roster.seats();
  for (std::uint32_t step = 1; step < count && seats.size() < width_; ++step) {
    const Seat seat = (member_.seat + step) % count;
    if (member_.roster.state(seat).live()) seats.push_back(seat);
  }
  return seats;
}

// A seat before them may beat again, but its new life would have to count their silence from nothing.
std::vector<Seat> SilenceWatch::with_the_silent(std::vector<Seat> seats) const {
  for (const auto& [seat, silence] : silences_) {
    const bool silent = (!silence.beating() || silence.obstructs() || silence.may_be_in_the_way()) &&
                        !member_.roster.known_revoked(seat, silence.life());
    if (silent && std::ranges::find(seats, seat) == seats.end()) seats.push_back(seat);
  }
  return seats;
}

// Restful peers are slow to miss the seats after them, so the prompt peer before them looks past them.
void SilenceWatch::add_a_prompt_one(std::vector<Seat>& seats) const {
  constexpr std::size_t kFurthest = 16;
  const auto rests = [&](Seat seat) { return silences_.contains(seat) && silences_.at(seat).resting(); };
  while (!seats.empty() && seats.size() < kFurthest && std::ranges::all_of(seats, rests)) {
    std::optional<Seat> next = member_.roster.next_live(seats.back() + 1);
    if (!next) next = member_.roster.next_live(0);
    if (!next || *next == member_.seat || *next == seats.front()) return;
    seats.push_back(*next);
  }
}

void SilenceWatch::look(Duration grace, bool restful, const ExitWatch& exits) {
  restful_ = restful;
  const std::vector<Seat> next = next_seats();
  std::vector<Seat> seats = next;
  if (!restful && !member_.in_a_crowd()) add_a_prompt_one(seats);
  const auto add = [&](Seat seat) {
    if (member_.roster.state(seat).live() && std::ranges::find(seats, seat) == seats.end())
      seats.push_back(seat);
  };
  for (const Seat seat : exits.seats()) add(seat);
  const Rivals::Holds rivals = member_.rivals.take();
  for (const auto& [seat, holds] : rivals) add(seat);
  seats = with_the_silent(std::move(seats));
  const std::size_t watched = seats.size();
  std::map<Seat, Stripes> obstacles = unmatched_.add_to(member_.obstacles.take(), member_.platform.now());
  for (const auto& [seat, stripes] : obstacles) add(seat);
  for (auto& [seat, silence] : silences_) {
    if (const auto process = exits.process_of({seat, silence.life()})) silence.excuse_if_held_up(*process);
  }
  const std::vector<Beat> beats = read_beats(member_.fabric, member_.layout, seats);
  const Time now = member_.platform.now();

  std::map<Seat, Silence> silences;
  for (std::size_t i = 0; i < seats.size(); ++i) {
    const Life life = member_.roster.state(seats[i]).life;
    const LostStripe lost = beats[i].life == life ? beats[i].lost_stripe : LostStripe{};
    const bool obstructs = (obstacles[seats[i]] & only_stripe(lost.number)) != 0;
    if (lost.number == 0 || obstructs) unmatched_.forget(seats[i]);
    if (i >= watched && !obstructs) continue;
    const auto known = silences_.find(seats[i]);
    Silence silence = known != silences_.end() && known->second.life() == life
                          ? known->second
                          : Silence(life, member_.layout.geometry().dead_after);
    silence.observe(beats[i], now, member_.pool.recovered_at());
    if (rivals.contains(seats[i])) silence.observe_holds(rivals.at(seats[i]));
    const bool answers = lost.number != 0 && member_.pool.answering_for(lost.number) > Duration::zero();
    silence.observe_stripe(lost, answers, obstructs);
    silence.allow(grace);
    if (silence.missing_since(member_.pool.recovered_at()))
      silence.allow(Strain::grace_in_a_crowd(std::chrono::ceil<std::chrono::milliseconds>(silence.lease()),
                                             member_.roster.live_count()));
    silences.emplace(seats[i], silence);
  }
  silences_ = std::move(silences);
  adjust_width(next);
  revoke_the_dead();
  note_absences();
  ask_about_the_late();
  // A caller that has waited for long sleeps until it has news.
  if (std::ranges::any_of(silences_, [](const auto& one) { return one.second.awaits_second_sight(); }))
    member_.roster.changed.raise();
}

bool SilenceWatch::judges_a_rival() const {
  return member_.rivals.any() ||
         std::ranges::any_of(silences_, [](const auto& one) { return one.second.may_be_in_the_way(); });
}

Duration SilenceWatch::next_look() const {
  // A newcomer's silence counts only from the first look at it.
  const auto unseen = [&](Seat seat) {
    return !silences_.contains(seat) || silences_.at(seat).life() != member_.roster.state(seat).life;
  };
  Duration soonest = std::ranges::any_of(next_seats(), unseen) ? kSoon : Duration::max();
  for (const auto& [seat, silence] : silences_) {
    if (restful_ && !silence.late() && !silence.dead()) continue;
    if (silence.late()) soonest = std::min(soonest, silence.interval());
    if (silence.dead() && jobs_.is_in_doubt({seat, silence.life()})) continue;
    soonest = std::min(soonest, silence.dead() ? kWhileRevoking : silence.time_left());
  }
  return soonest;
}

std::vector<Seat> SilenceWatch::late_seats() const {
  std::vector<Seat> seats;
  for (const auto& [seat, silence] : silences_) {
    if (silence.late()) seats.push_back(seat);
  }
  return seats;
}

// Dozens may be dead at once, and this thread must go on beating. So it waits only for the last.
void SilenceWatch::revoke_the_dead() {
  std::vector<SeatedLife> dead;
  for (const auto& [seat, silence] : silences_) {
    if (silence.dead()) dead.push_back({seat, silence.life()});
  }
  dead = jobs_.clear(dead);
  Pool& pool = member_.pool;
  for (const SeatedLife& who : dead) {
    member_.platform.mark("watch.revoking", who.seat);
    const Cause cause = silences_.at(who.seat).cut_off() ? Cause::link_lost : Cause::silent;
    const Revocation revocation{who.life, member_.seat, cause};
    unless_damaged([&] {
      who == dead.back() ? pool.revoke(who.seat, revocation) : pool.post_revocation(who.seat, revocation);
    });
  }
}

// A beat that finds news takes several round trips, and that must not bring a second sweeper.
void SilenceWatch::note_absences() {
  const Duration busy = 4 * member_.pool.costs().access;
  const Duration two_prompt_beats = 2 * beat_interval(Duration::max());
  // Those round trips overlap with the wait for the next beat.
  const Duration longest_gap = std::max(two_prompt_beats + busy / 2, busy + two_prompt_beats / 2);
  for (const auto& [seat, silence] : silences_) {
    Absence absence = Absence::none;
    const bool slow = silence.interval() > two_prompt_beats || silence.length() >= longest_gap;
    if (slow && !member_.in_a_crowd()) absence = Absence::unheeding;  // No death quickens a crowd's beats.
    if (silence.late_by(busy)) absence = Absence::late;
    member_.roster.note_absence({seat, silence.life()}, absence);
  }
}

// Whoever revokes a life may never get to ring, and nor may this peer. The victim's other watchers still find
// it late. Where either of them is restful that would take too long, so they ask sooner.
void SilenceWatch::ask_about_the_late() {
  std::vector<SeatedLife> late;
  for (const auto& [seat, silence] : silences_) {
    const bool asks_sooner = !member_.in_a_crowd() && (restful_ || silence.length() >= kLongestUnasked);
    if (asks_sooner || silence.late() || silence.dead()) late.push_back({seat, silence.life()});
  }
  if (!late.empty()) spread_revocations(member_, late);
}

void SilenceWatch::adjust_width(std::span<const Seat> seats) {
  const auto watches = [&](Seat seat) { return silences_.at(seat).beating() && !silences_.at(seat).blind(); };
  const auto beating = std::ranges::find_if(seats, watches);
  if (beating != seats.end()) {
    width_ = kLeastWidth + static_cast<std::size_t>(beating - seats.begin());
  } else if (seats.size() == width_ &&
             (silences_.at(seats.front()).late() || silences_.at(seats.front()).blind())) {
    member_.platform.mark("watch.widened", member_.seat);
    width_ *= 4;
  }
}

ExitWatch::~ExitWatch() {
  for (const Target& target : targets_) std::ignore = attempt([&] { unsubscribe(target); });
}

std::optional<ProcessId> ExitWatch::process_of(SeatedLife who) const {
  const Neighbour& neighbour = neighbours_[who.seat];
  return neighbour.life == who.life ? neighbour.process : std::nullopt;
}

bool ExitWatch::revoking(const Target& target) const {
  return target.subscription->exited && !member_.roster.known_revoked(target.who.seat, target.who.life);
}

Duration ExitWatch::next_look() const {
  const auto is_due = [&](const Target& target) {
    return revoking(target) && !jobs_.is_in_doubt(target.who);
  };
  return std::ranges::any_of(targets_, is_due) ? kWhileRevoking : Duration::max();
}

std::vector<Seat> ExitWatch::seats() const {
  std::vector<Seat> seats;
  for (const Target& target : targets_) seats.push_back(target.who.seat);
  return seats;
}

void ExitWatch::look(const std::vector<Seat>& late) {
  for (const Target& target : targets_) {
    if (!revoking(target)) continue;
    if (target.runs_a_job && jobs_.clear({&target.who, 1}).empty()) continue;
    member_.platform.mark("watch.saw_exit", target.who.seat);
    member_.platform.mark("watch.revoking", target.who.seat);
    unless_damaged([&] {
      member_.pool.revoke(target.who.seat, {target.who.life, member_.seat, Cause::exited});
    });
    spread_revocations(member_, {target.who});
  }
  const std::uint32_t ticket = member_.roster.changed.ticket();
  if (ticket == roster_ticket_ && late == late_) return;
  choose_targets(late);
  roster_ticket_ = ticket;
  late_ = late;
}

bool ExitWatch::is_stranger(Seat seat) const {
  const SeatState state = member_.roster.state(seat);
  return state.live() && state.life > neighbours_[seat].life;
}

// A batch at a time, since the next neighbour is seldom far.
void ExitWatch::meet_strangers(Seat first) {
  constexpr std::size_t kBatch = 32;
  std::vector<Seat> seats;
  for (Seat seat = first; seat < neighbours_.size() && seats.size() < kBatch; ++seat) {
    if (is_stranger(seat)) seats.push_back(seat);
  }
  const auto occupants = read_occupants(member_.fabric, member_.layout, seats);
  for (std::size_t i = 0; i < seats.size(); ++i) {
    const std::optional<Occupant>& other = occupants[i];
    if (!other) continue;
    neighbours_[seats[i]] = {other->life,
                             other->neighbour_of(me_) ? std::optional(other->process) : std::nullopt,
                             other->lifeline};
  }
}

void ExitWatch::choose_targets(const std::vector<Seat>& late) {
  std::vector<SeatedLife> chosen;
  for (std::size_t step = 1; step < neighbours_.size(); ++step) {
    const auto seat = static_cast<Seat>((member_.seat + step) % neighbours_.size());
    if (is_stranger(seat)) meet_strangers(seat);
    const Neighbour& neighbour = neighbours_[seat];
    if (!neighbour.process || member_.roster.known_revoked(seat, neighbour.life)) continue;
    chosen.push_back({seat, neighbour.life});
    if (std::ranges::find(late, seat) == late.end()) break;
  }
  // One that has exited stays, since a joiner would start afresh at its job.
  targets_.remove_if([&](const Target& target) {
    const bool dropped = std::ranges::find(chosen, target.who) == chosen.end() && !revoking(target);
    if (dropped) unsubscribe(target);
    return dropped;
  });
  for (const SeatedLife& who : chosen) {
    if (std::ranges::find(targets_, who, &Target::who) == targets_.end()) add_target(who);
  }
}

void ExitWatch::add_target(SeatedLife who) {
  const Neighbour& neighbour = neighbours_[who.seat];
  const PeerName name{member_.layout.salt(), *neighbour.process, neighbour.lifeline};
  const auto subscription = std::make_shared<Subscription>();
  assistant_.post([subscription, name, &platform = member_.platform, &wake = wake_] {
    subscription->watching = platform.watch_exit(name, [&exited = subscription->exited, &wake] {
      exited = true;
      wake.raise();
    });
  });
  targets_.push_back({who, JobName::is_shown_by(neighbour.lifeline), subscription});
}

void ExitWatch::unsubscribe(const Target& target) {
  assistant_.post([subscription = target.subscription] { subscription->watching.reset(); });
}

}  // namespace fablock::detail
