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

// The seats whose slots matter. Whoever enters without a grant shuts the door, unless the record is biased.
std::vector<Seat> load_record_and_door(Fabric& fabric, const Layout& layout, Census& census,
                                       std::span<const Seat> seats, Depth depth) {
  const DomainLines lines = layout.domain(census.index);
  noting_damage(census, kNoSeat, [&] {
    Cell cell(lines.record(), layout.salt());
    census.record = unpack<Record>(cell.load(fabric));
    census.torn = cell.torn();
  });
  const Record& record = census.record;
  const bool named = record.owned || record.biased;
  std::vector<Seat> wanted;
  if (depth == Depth::every_slot || record.owned ||
      Sign(load_word(fabric, lines.door())) != Sign::open_door(record)) {
    wanted.assign(seats.begin(), seats.end());
  }
  if (named && std::ranges::find(wanted, record.seat) == wanted.end()) wanted.push_back(record.seat);
  return wanted;
}

// One range is much cheaper for a word server than its lines one by one.
void request_slots(Fabric& fabric, const DomainLines& lines, std::span<const Seat> seats) {
  if (seats.size() == lines.seats) return fabric.invalidate(lines.slot(0), seats.size() * kLineBytes);
  for (const Seat seat : seats) request_line(fabric, lines.slot(seat));
}

void load_slots(Fabric& fabric, const Layout& layout, Census& census, std::span<const Seat> seats,
                const Swept& swept) {
  for (const Seat seat : seats) {
    noting_damage(census, seat, [&] {
      const Slot slot = load_slot(fabric, layout, census.index, seat, swept(seat));
      const bool may_hold = slot.may_hold(seat, census.record);
      if (may_hold || slot.reports_death(census.record)) census.holders.push_back({seat, slot});
      if (slot.waiting && !may_hold) census.waiters.push_back({seat, slot});
    });
  }
}

}  // namespace

std::vector<Census> take_census(Fabric& fabric, const Layout& layout, std::span<const DomainIndex> domains,
                                std::span<const Seat> seats, const Swept& swept, Depth depth) {
  for (const DomainIndex index : domains) {
    request_line(fabric, layout.domain(index).record());
    request_line(fabric, layout.domain(index).door());
  }
  fabric.fence();
  std::vector<Census> censuses;
  std::vector<std::vector<Seat>> wanted;
  for (const DomainIndex index : domains) {
    censuses.push_back({.index = index});
    wanted.push_back(load_record_and_door(fabric, layout, censuses.back(), seats, depth));
  }

  for (std::size_t i = 0; i < domains.size(); ++i)
    request_slots(fabric, layout.domain(domains[i]), wanted[i]);
  fabric.fence();
  for (std::size_t i = 0; i < domains.size(); ++i) load_slots(fabric, layout, censuses[i], wanted[i], swept);
  return censuses;
}

}  // namespace fablock::detail
