#include "reclaim/fencer.hpp"

#include "fabric/access.hpp"
#include "membership/patience.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {

void Fencer::look(const Suspects& found) {
  const Duration patience = patience::kSlowRepairer + 10 * member_.pool.costs().access;
  std::vector<SeatedLife> overdue, others;
  for (const auto& [who, length] : note_flags(found))
    (length >= patience || member_.roster.absence(who.seat) == Absence::late ? overdue : others)
        .push_back(who);
  fence(overdue);
  const auto silent = attempt([&] { return silent_among(others); });
  if (!silent) in_the_way_since_.clear();  // No flag becomes overdue while the seats' stripe is out.
  fence(silent.value());
}

std::map<SeatedLife, Duration> Fencer::note_flags(const Suspects& found) {
  const Time now = member_.platform.now();
  const auto before = std::exchange(in_the_way_since_, {});
  std::map<SeatedLife, Duration> lengths;
  for (const Suspect& suspect : found) {
    for (const SeatedLife& who : suspect.repairers) {
      if (who.life == last_ended(who.life)) continue;  // Only its lease ends a peer.
      const std::tuple sighting(suspect.index, suspect.record.epoch, who);
      const Time since = before.contains(sighting) ? before.at(sighting) : now;
      in_the_way_since_.emplace(sighting, since);
      lengths[who] = std::max(lengths[who], now - since);
    }
  }
  return lengths;
}

std::vector<SeatedLife> Fencer::silent_among(std::span<const SeatedLife> repairers) {
  const auto before = std::exchange(pulses_, {});
  if (repairers.empty()) return {};
  std::vector<Seat> seats;
  for (const SeatedLife& who : repairers) seats.push_back(who.seat);
  const Time asked = member_.platform.now();
  const ScopedDeadline bounded(member_.fabric, asked + patience::kSweep);
  const std::vector<Beat> beats = read_beats(member_.fabric, member_.layout, seats);

  std::vector<SeatedLife> silent;
  for (std::size_t i = 0; i < seats.size(); ++i) {
    const bool same = before.contains(seats[i]) && before.at(seats[i]).count == beats[i].count;
    const Time since = same ? before.at(seats[i]).since : member_.platform.now();
    pulses_[seats[i]] = {beats[i].count, since};
    const Duration allowed =
        member_.in_a_crowd() ? Duration(2 * beats[i].interval) : patience::kSilentRepairer;
    if (asked - since >= allowed + member_.pool.costs().access) silent.push_back(repairers[i]);
  }
  return silent;
}

// No revocation completes while a stripe is out. One that had begun would stop a repairer that is only slow,
// and its flag would keep all others out until the outage ended.
void Fencer::fence(std::span<const SeatedLife> repairers) {
  for (std::uint32_t stripe = 0; stripe < member_.layout.geometry().stripes; ++stripe) {
    if (member_.pool.silent_for(stripe, patience::kLostStripe)) return;
  }
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  for (const SeatedLife& who : repairers) {
    member_.platform.mark("sweep.fencing_repairer", who.seat);
    const Revocation revocation{who.life, member_.seat, Cause::silent};
    if (attempt([&] { member_.pool.revoke(who.seat, revocation); }) &&
        member_.roster.ask_revoked(who.seat, who.life))
      ring_roster_bell(member_.platform, member_.fabric);
  }
}

}  // namespace fablock::detail
