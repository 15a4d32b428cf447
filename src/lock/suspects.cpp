#include "lock/suspects.hpp"

#include <algorithm>

#include "lock/census.hpp"
#include "lock/footprint.hpp"
#include "lock/tuning.hpp"

namespace fablock::detail {
namespace {

bool live(const Roster& roster, const SeatedSlot& at) { return !roster.known_revoked(at.seat, at.slot.life); }

bool whole(const Census& census) { return !census.torn && census.damage.empty(); }

Seats dead_holders(const Roster& roster, const Census& census) {
  Seats seats;
  for (const SeatedSlot& holder : census.holders) {
    if (holder.slot.reports_death(census.record) || !live(roster, holder)) seats.push_back(holder.seat);
  }
  return seats;
}

// The office never dies, and no seat is inside while it has a column.
bool abandoned(const Roster& roster, const Census& census) {
  if (census.record.delegated()) return false;  // [sweep-delegated]
  const bool grant_untaken = census.record.owned && census.holders.empty();
  return !whole(census) || grant_untaken || !dead_holders(roster, census).empty();
}

std::vector<SeatedLife> repairers(const Roster& roster, const Census& census) {
  std::vector<SeatedLife> lives;
  for (const auto& [seat, slot] : census.repairers) {
    const Life life = slot.repairer().value_or(0);
    if (!roster.known_revoked(seat, life)) lives.push_back({seat, life});
  }
  return lives;
}

bool attended(const Roster& roster, const Census& census) {
  const auto holds = [&](const SeatedSlot& at) {
    return live(roster, at) && !at.slot.repairing && at.slot.may_hold(at.seat, census.record);
  };
  return !repairers(roster, census).empty() || std::ranges::any_of(census.holders, holds);
}

// It is owned in the name of a seat that awaits another's sweep.
bool left_to_another(const Roster& roster, const Census& census, std::span<const Seat> dead) {
  const Seat owner = census.record.seat;
  return whole(census) && census.record.owned && !dead_holders(roster, census).empty() &&
         std::ranges::count(dead, owner) == 0 && roster.state(owner).needs_sweep();
}

// The last peer to claim or repair the domain as it stands. It is a hint, and may be garbage.
Seats with_signer(Seats seats, const Census& census, const Layout& layout) {
  const Sign sign = census.sign;
  if (sign.epoch() == census.record.holder_epoch() && sign.seat() < layout.seats())
    seats.push_back(sign.seat());
  return seats;
}

Suspect describe(const Roster& roster, const Census& census, Look look) {
  Suspect suspect{census.index, census.record, attended(roster, census),
                  {},           census.sign,   repairers(roster, census)};
  if (!whole(census)) return suspect;  // Whoever tore the record need not be among its holders.
  suspect.dead = dead_holders(roster, census);
  // A busy domain is often caught changing hands, since its slots are read after its record.
  if (look == Look::quick && suspect.dead.empty()) suspect.attended = true;
  if (look == Look::thorough || census.record.owned) {
    for (const SeatedSlot& holder : census.holders) suspect.holders.push_back(holder.seat);
  }
  return suspect;
}

}  // namespace

std::vector<Suspect> find_suspects(Member& member, std::span<const DomainIndex> domains,
                                   std::span<const Seat> dead, Look look) {
  const Roster& roster = member.roster;
  Survey survey(member.fabric, member.layout, domains, [&](Seat seat) { return roster.state(seat).swept; });

  // Where each line costs, the record and the sign most often name a dead holder and spare the other slots.
  const bool hints_first =
      look == Look::quick && (!member.pool.costs().network || dead.size() > Tuning::kFewDead);
  survey.count([&](const Census& census) {
    const bool named = hints_first || census.record.owned;
    return with_signer(census.worth_reading(named ? Seats() : dead), census, member.layout);
  });
  const std::size_t unnamed = std::ranges::count_if(survey.censuses(), [&](const Census& census) {
    return !census.record.owned && !census.idle() && !abandoned(roster, census);
  });
  Footprints footprints;
  if (hints_first && worth_reading_footprints(member, dead.size(), unnamed * dead.size()))
    footprints = {member, member.layout.stripe_of(domains.front()), dead};
  const auto dead_in = [&](const Census& census) {
    Seats seats;
    if (census.idle()) return seats;
    const SeatSet there = footprints.seats_in(census.index);
    std::ranges::copy_if(dead, std::back_inserter(seats), [&](Seat seat) { return there[seat]; });
    return seats;
  };
  survey.count([&](const Census& census) {
    if (!abandoned(roster, census))
      return census.record.owned ? Seats() : census.worth_reading(dead_in(census));  // [every-dead]
    const bool in_doubt =
        look == Look::thorough && !attended(roster, census) && !left_to_another(roster, census, dead);
    return in_doubt ? census.worth_reading(roster.present_seats()) : Seats();
  });

  std::vector<Suspect> suspects;
  for (const Census& census : survey.censuses()) {
    // The swept mark must not outlast a neighbour's repair that only this host has seen (I4).
    member.fabric.secure(member.layout.domain(census.index).record());
    if (abandoned(roster, census)) suspects.push_back(describe(roster, census, look));
  }
  return suspects;
}

}  // namespace fablock::detail
