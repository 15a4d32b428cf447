#include "table/in_the_way.hpp"

#include <set>

#include "fabric/access.hpp"
#include "lock/census.hpp"
#include "membership/last_look.hpp"
#include "membership/patience.hpp"

namespace fablock::detail {
namespace {

Seats seats_in_the_way(Member& member, const std::map<DomainIndex, Epoch>& refusals) {
  std::vector<DomainIndex> domains;
  domains.reserve(refusals.size());
  for (const auto& [index, epoch] : refusals) domains.push_back(index);
  const Roster& roster = member.roster;
  Survey survey(member.fabric, member.layout, domains, [&](Seat seat) { return roster.state(seat).swept; });
  survey.count([&](const Census& census) {
    if (census.record.holder_epoch() != refusals.at(census.index) && !census.record.shared) return Seats();
    return census.worth_reading_for_readers(roster.present_seats());
  });
  std::set<Seat> seats;
  for (const Census& census : survey.censuses()) {
    for (const SeatedSlot& holder : census.holders) seats.insert(holder.seat);
    for (const SeatedSlot& reader : census.readers) seats.insert(reader.seat);
    for (const SeatedSlot& repairer : census.repairers) seats.insert(repairer.seat);
  }
  return {seats.begin(), seats.end()};
}

// A life that has beaten for well over a peer's lease has watched for long enough.
Seats too_briefly_watched(Member& member, const Seats& seats) {
  constexpr std::chrono::seconds kMargin{5};
  const Duration stay = member.beats.load() * beat_interval(member.lease);
  const std::vector<Beat> beats = read_beats(member.fabric, member.layout, seats);
  Seats left;
  for (std::size_t i = 0; i < seats.size(); ++i) {
    if (stay < std::max(beats[i].lease, beats[i].grace) + kMargin) left.push_back(seats[i]);
  }
  return left;
}

}  // namespace

void look_at_peers_in_the_way(LockTable& locks) {
  Member& member = locks.member();
  const std::map<DomainIndex, Epoch> refusals = locks.refusals();
  if (refusals.empty() || !member.fabric.trouble().empty()) return;
  const Result<Seats> seats = attempt([&] {
    const ScopedDeadline bounded(member.fabric, member.platform.now() + patience::kDeparture);
    return too_briefly_watched(member, seats_in_the_way(member, refusals));
  });
  if (seats && !seats->empty())
    std::ignore = attempt([&] { take_last_look(member, *seats, Notebook(member)); });
}

}  // namespace fablock::detail
