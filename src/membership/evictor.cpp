#include "membership/evictor.hpp"

#include "membership/strain.hpp"

namespace fablock::detail {
namespace {

// A silent peer may delay a joiner by 250 ms.
constexpr std::chrono::milliseconds kLongestGrace{200};

// Joiners that collide leave a life that nobody won, which is nothing for an operator to see. On `direct`
// they cannot collide.
bool never_began(const Pool& pool, SeatedLife who, const Beat& beat) {
  return !beat.damaged && beat.life != who.life && pool.spec().backend != Backend::direct;
}

}  // namespace

std::vector<Evictor::Sighting> Evictor::look(std::span<const SeatedLife> lives) {
  std::vector<Seat> seats;
  for (const SeatedLife& who : lives) {
    seats.push_back(who.seat);
    if (Suspect& watched = suspect(who); watched.neighbour)
      watched.silence.excuse_if_held_up(*watched.neighbour);
  }
  const std::vector<Beat> beats = read_beats(observer_, layout_, seats);
  const std::vector<std::optional<Life>> swept = read_swept(observer_, layout_, seats);
  const Time now = platform_.now();

  interval_ = beat_interval(layout_.geometry().dead_after);
  // A joiner that has not made its first beat could not ask for any.
  const auto dead_after = std::chrono::ceil<std::chrono::milliseconds>(layout_.geometry().dead_after);
  const Duration grace =
      std::min(Strain::grace_in_a_crowd(dead_after, static_cast<double>(lives.size())), kLongestGrace);
  std::vector<Sighting> beating;
  for (std::size_t i = 0; i < lives.size(); ++i) {
    const SeatedLife who = lives[i];
    if (swept[i] >= who.life) {  // It has left, and its own revocation was lost.
      pool_.revoke(who.seat, {who.life, who.seat, Cause::left});
      continue;
    }
    Suspect& watched = suspect(who);
    Silence& silence = watched.silence;
    silence.observe(beats[i], now, pool_.recovered_at());
    silence.allow(grace);
    interval_ = std::min(interval_, silence.interval());
    if (silence.beating()) beating.push_back({who, beats[i]});
    if (silence.length() > Duration::zero() && !silence.beating() && !watched.exit_watch)
      watch_exit(who, watched);
    // Such a life holds nothing and has asked for no lease, so it gets only the time that a join may take.
    const bool unborn = never_began(pool_, who, beats[i]);
    const bool dead = silence.dead() || (unborn && silence.length() >= patience::kJoin);
    if ((watched.exited || dead) && !jobs_.clear({&who, 1}).empty()) {
      platform_.mark("join.evicting", who.seat);
      const Cause cause_of_silence = unborn ? Cause::left : Cause::silent;
      pool_.revoke(who.seat, {who.life, kNoSeat, watched.exited ? Cause::exited : cause_of_silence});
    }
  }
  return beating;
}

Evictor::Suspect& Evictor::suspect(SeatedLife who) {
  std::unique_ptr<Suspect>& known = suspects_[who.seat];
  if (!known || known->silence.life() != who.life)
    known = std::make_unique<Suspect>(Silence(who.life, layout_.geometry().dead_after));
  return *known;
}

void Evictor::watch_exit(SeatedLife who, Suspect& suspect) {
  const std::optional<Occupant> occupant =
      read_occupants(observer_, layout_, std::span(&who.seat, 1)).front();
  if (!occupant || occupant->life != who.life || !occupant->neighbour_of(me_)) return;
  suspect.neighbour = occupant->process;
  suspect.exit_watch =
      platform_.watch_exit(occupant->name_in(layout_), [&suspect] { suspect.exited = true; });
}

}  // namespace fablock::detail
