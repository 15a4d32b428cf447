#include "lock/census.hpp"

#include <algorithm>

#include "lock/signs.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// `seat` is the slot's, or kNoSeat for the record.
template <class Read>
void noting_damage(Census& census, Seat seat, Read&& read) {
  const Result<> result = attempt(read);
  if (!result.is(Errc::corrupt)) return result.value();
  const std::string line = seat == kNoSeat ? "its record" : text("the slot of seat ", seat);
  census.damage.push_back(text(line, " cannot be read: ", result.error().what()));
}

// The slots that matter.
struct Wanted {
  std::vector<Seat> seats;
  Seat likeliest = kNoSeat;
};

// Whoever enters without a grant shuts the door, unless the record is biased.
Wanted load_record_and_door(Fabric& fabric, const Layout& layout, Census& census, std::span<const Seat> seats,
                            Depth depth) {
  const DomainLines lines = layout.domain(census.index);
  noting_damage(census, kNoSeat, [&] {
    Cell cell(lines.record(), layout.salt());
    census.record = unpack<Record>(cell.load(fabric));
    census.torn = cell.torn();
  });
  const Record& record = census.record;
  Wanted wanted{.likeliest = record.seat};
  const Sign door = record.owned ? Sign::blank() : Sign(load_word(fabric, lines.door()));
  if (depth == Depth::every_slot || record.owned || door != Sign::open_door(record)) {
    wanted.seats.assign(seats.begin(), seats.end());
  }
  if (!record.owned && !record.biased) {
    wanted.likeliest = door.seat();
  } else if (std::ranges::find(wanted.seats, record.seat) == wanted.seats.end()) {
    wanted.seats.push_back(record.seat);
  }
  return wanted;
}

void load_slots(Fabric& fabric, const Layout& layout, Census& census, Wanted wanted, const Swept& swept,
                const Enough& enough) {
  const auto likeliest = std::ranges::find(wanted.seats, wanted.likeliest);
  if (enough && likeliest != wanted.seats.end()) std::iter_swap(wanted.seats.begin(), likeliest);
  for (const Seat seat : wanted.seats) {
    noting_damage(census, seat, [&] {
      const Slot slot = load_slot(fabric, layout, census.index, seat, swept(seat));
      const bool may_hold = slot.may_hold(seat, census.record);
      if (may_hold || slot.reports_death(census.record)) census.holders.push_back({seat, slot});
      if (slot.waiting && !may_hold) census.waiters.push_back({seat, slot});
      if (slot.repairing) census.repairers.push_back({seat, slot});
    });
    if (enough && enough(census)) return;
  }
}

}  // namespace

std::vector<Census> take_census(Fabric& fabric, const Layout& layout, std::span<const DomainIndex> domains,
                                std::span<const Seat> seats, const Swept& swept, Depth depth,
                                const Enough& enough) {
  for (const DomainIndex index : domains) {
    request_line(fabric, layout.domain(index).record());
    request_line(fabric, layout.domain(index).door());
  }
  fabric.fence();
  std::vector<Census> censuses;
  std::vector<Wanted> wanted;
  for (const DomainIndex index : domains) {
    censuses.push_back({.index = index});
    wanted.push_back(load_record_and_door(fabric, layout, censuses.back(), seats, depth));
  }

  for (std::size_t i = 0; i < domains.size(); ++i)
    request_slots(fabric, layout.domain(domains[i]), wanted[i].seats);
  fabric.fence();
  for (std::size_t i = 0; i < domains.size(); ++i)
    load_slots(fabric, layout, censuses[i], std::move(wanted[i]), swept, enough);
  return censuses;
}

}  // namespace fablock::detail
