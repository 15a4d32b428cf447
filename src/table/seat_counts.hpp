// What each seat's lives have counted for operators, all together. It lies in the space that stripe 0 sets
// aside.
//
// Only the seat's present life writes it. Each word only grows, so a torn or stale read gives a recent count.
// Nothing but `fablock metrics` acts on it, so the words have no checks.
#pragma once

#include <bitset>

#include "membership/revocation_counts.hpp"
#include "membership/tally.hpp"
#include "region/layout.hpp"

namespace fablock::detail {

struct SeatCounts {
  std::uint64_t mark = 0;  // Tells it from garbage.
  std::uint64_t unused = 0;
  // Those that format 3 counted. The seat's door has the later ones.
  std::array<std::uint64_t, kCountedCauses.size()> revocations{};
  Tally::Counts tally{};
  std::bitset<128>
      refused_by{};  // Columns that may have refused its rows, by their indices modulo this size.
};

// Where the first seat's are. 0 if the region has set nothing aside.
Address find_seat_counts(Fabric& fabric, const Layout& layout);
// Needs no seat.
std::vector<SeatCounts> read_seat_counts(Fabric& fabric, const Layout& layout, Address place,
                                         std::span<const Seat> seats);
void write_seat_counts(Fabric& fabric, const Layout& layout, Address place, Seat seat, SeatCounts counts);

}  // namespace fablock::detail
