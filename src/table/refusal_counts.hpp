// How many rows each column has refused, for operators. Each seat has a line for each column, behind that
// column's annex, and says in its own counts for which columns it may have written one.
#pragma once

#include "catalogue/catalogue.hpp"
#include "region/office_space.hpp"
#include "table/seat_counts.hpp"

namespace fablock::detail {

void add_refusals(Fabric& fabric, const Layout& layout, OfficeSpaces& spaces, Seat seat,
                  const Tally::Refusals& refusals);

// Needs no seat.
class RefusalReader {
 public:
  RefusalReader(Fabric& fabric, const Layout& layout);

  std::vector<std::uint64_t> read(std::span<const DomainEntry> entries);

 private:
  std::vector<Address> lines_of(DomainIndex index);

  Fabric& fabric_;
  const Layout& layout_;
  OfficeSpaces spaces_;
  std::vector<std::pair<Seat, SeatCounts>> refused_;  // The seats that have had a row refused.
};

}  // namespace fablock::detail
