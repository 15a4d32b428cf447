#include "membership/watch.hpp"

#include "membership/patience.hpp"

namespace fablock::detail {
namespace {

// A revocation may take more than one call, and nobody hears of it until one finds it complete.
constexpr Duration kWhileRevoking = std::chrono::milliseconds(3);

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

// A repair life does not count, or each fence would be the reason for the next.
bool peer_is_unswept(const Roster& roster) {
  return roster.lives_swept() != roster.lives_revoked() &&
         std::ranges::any_of(roster.present_seats(), [&](Seat seat) {
           const SeatState state = roster.state(seat);
           return last_ended(state.revoked) > state.swept;
         });
}

}  // namespace

std::vector<Seat> SilenceWatch::next_seats() const {
  std::vector<Seat> seats;
  const std::uint32_t count = member_.layout.seats();
  for (std::uint32_t step = 1; step < count && seats.size() < width_; ++step) {
    const Seat seat = (member_.seat + step) % count;
    if (member_.roster.state(seat).live()) seats.push_back(seat);
  }
  return seats;
}

// A seat before them may beat again, but its new life would have to count their silence from nothing.
std::vector<Seat> SilenceWatch::with_the_silent(std::vector<Seat> seats) const {
  for (const auto& [seat, silence] : silences_) {
    const bool silent = !silence.beating() && !member_.roster.known_revoked(seat, silence.life());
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

void SilenceWatch::look(Duration grace, bool restful) {
  restful_ = restful;
  const std::vector<Seat> next = next_seats();
  std::vector<Seat> seats = next;
  if (!restful) add_a_prompt_one(seats);
  seats = with_the_silent(std::move(seats));
  const std::vector<Beat> beats = read_beats(member_.fabric, member_.layout, seats);
  const Time now = member_.platform.now();

  std::map<Seat, Silence> silences;
  for (std::size_t i = 0; i < seats.size(); ++i) {
    const Life life = member_.roster.state(seats[i]).life;
    const auto known = silences_.find(seats[i]);
    Silence silence = known != silences_.end() && known->second.life() == life
                          ? known->second
                          : Silence(life, member_.layout.geometry().dead_after);
    silence.observe(beats[i], now, member_.pool.recovered_at());
    silence.allow(grace);
    silences.emplace(seats[i], silence);
  }
  silences_ = std::move(silences);
  adjust_width(next);
  revoke_the_dead();
  // Under strain many are late, and each fence would bring a sweep. Sweepers still fence those in their way.
  if (grace == Duration::zero()) fence_silent_repairers();
  ask_about_the_late();
}

Duration SilenceWatch::next_look() const {
  Duration soonest = Duration::max();
  for (const auto& [seat, silence] : silences_) {
    if (restful_ && !silence.late() && !silence.dead()) continue;
    if (silence.late()) soonest = std::min(soonest, silence.interval());
    soonest = std::min(soonest, silence.dead() ? kWhileRevoking : silence.time_left());
  }
  return soonest;
}

// Dozens may be dead at once, and this thread must go on beating. So it waits only for the last.
void SilenceWatch::revoke_the_dead() {
  std::vector<SeatedLife> dead;
  for (const auto& [seat, silence] : silences_) {
    if (silence.dead()) dead.push_back({seat, silence.life()});
  }
  dead = jobs_.clear(dead);
  for (std::size_t left = dead.size(); const auto& [seat, life] : dead) {
    member_.platform.mark("watch.revoking", seat);
    const Revocation revocation{life, member_.seat, Cause::silent};
    if (--left > 0) {
      member_.pool.post_revocation(seat, revocation);
    } else {
      member_.pool.revoke(seat, revocation);
    }
  }
}

// A peer that is silent while a death is unswept may have stopped in the middle of a repair.
void SilenceWatch::fence_silent_repairers() {
  const Roster& roster = member_.roster;
  std::erase_if(repair_lives_, [&](const auto& known) {
    return !silences_.contains(known.first) || !silences_.at(known.first).late();
  });
  for (const auto& [seat, silence] : silences_) {
    if (!silence.late() || silence.dead()) continue;
    const Life now = repair_life(member_.pool, silence.life(), roster.state(seat).revoked).value_or(0);
    const Life life = repair_lives_.try_emplace(seat, now).first->second;
    const bool overdue =
        silence.length() >= std::min<Duration>(silence.lease() / 2, patience::kSilentRepairer);
    if (!overdue || roster.known_revoked(seat, life) || !peer_is_unswept(roster)) continue;
    member_.platform.mark("watch.fencing_repairer", seat);
    member_.pool.revoke(seat, {life, member_.seat, Cause::silent});
  }
}

// Whoever revokes a life may never get to ring, and nor may this peer. The victim's other watchers still find
// it late. A restful one cannot wait for that, so it asks at the first sign, and on memory at every look.
void SilenceWatch::ask_about_the_late() {
  std::vector<SeatedLife> late;
  for (const auto& [seat, silence] : silences_) {
    const bool suspect = restful_ && (silence.behind() || !member_.pool.costs().network);
    if (silence.late() || suspect) late.push_back({seat, silence.life()});
  }
  if (!late.empty()) spread_revocations(member_, late);
}

void SilenceWatch::adjust_width(std::span<const Seat> seats) {
  const auto beating = std::ranges::find_if(seats, [&](Seat seat) { return silences_.at(seat).beating(); });
  if (beating != seats.end()) {
    width_ = kLeastWidth + static_cast<std::size_t>(beating - seats.begin());
  } else if (seats.size() == width_ && silences_.at(seats.front()).late()) {
    member_.platform.mark("watch.widened", member_.seat);
    width_ *= 4;
  }
}

bool ExitWatch::revoking() const {
  return target_ != kNoSeat && !member_.roster.known_revoked(target_, target_life_) &&
         exited_.ticket() != exits_before_;
}

Duration ExitWatch::next_look() const { return revoking() ? kWhileRevoking : Duration::max(); }

void ExitWatch::look() {
  if (revoking()) {
    member_.platform.mark("watch.saw_exit", target_);
    member_.platform.mark("watch.revoking", target_);
    member_.pool.revoke(target_, {target_life_, member_.seat, Cause::exited});
    spread_revocations(member_, {{target_, target_life_}});
  }
  const std::uint32_t ticket = member_.roster.changed.ticket();
  if (ticket == roster_ticket_) return;
  choose_target();
  roster_ticket_ = ticket;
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

void ExitWatch::choose_target() {
  for (std::size_t step = 1; step < neighbours_.size(); ++step) {
    const auto seat = static_cast<Seat>((member_.seat + step) % neighbours_.size());
    if (is_stranger(seat)) meet_strangers(seat);
    const Neighbour& neighbour = neighbours_[seat];
    if (!neighbour.process || member_.roster.known_revoked(seat, neighbour.life)) continue;
    if (seat == target_ && neighbour.life == target_life_) return;
    watching_.reset();
    target_ = seat;
    target_life_ = neighbour.life;
    exits_before_ = exited_.ticket();
    watching_ = member_.platform.watch_exit(*neighbour.process, neighbour.lifeline, [this] {
      exited_.raise();
      wake_.raise();
    });
    return;
  }
}

}  // namespace fablock::detail
