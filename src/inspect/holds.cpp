#include "inspect/holds.hpp"

#include "catalogue/catalogue.hpp"
#include "inspect/seats.hpp"

namespace fablock::inspect {

Holds read_holds(const Region& region) {
  constexpr std::size_t kDomainsAtOnce = 1024;
  std::vector<std::string> faults;
  const std::vector<DomainEntry> entries = list_domains(*region.fabric, region.layout, &faults);
  const std::vector<SeatView> seats = view_seats(region);
  Seats present;
  for (const SeatView& seat : seats) {
    if (seat.state.present()) present.push_back(seat.seat);
  }
  const Swept swept = [&](Seat seat) { return seats.at(seat).state.swept; };
  Holds holds;
  for (std::size_t first = 0; first < entries.size();) {
    const std::size_t count = std::min(kDomainsAtOnce, entries.size() - first);
    std::vector<DomainIndex> indices;
    for (const DomainEntry& entry : std::span(entries).subspan(first, count)) indices.push_back(entry.index);
    for (const Census& census : take_census(*region.fabric, region.layout, indices, present, swept)) {
      const DomainEntry& entry = entries[first++];
      if (!census.holders.empty() && !census.record.delegated())
        holds.emplace(entry.name, census.record.holder_epoch());
    }
  }
  return holds;
}

}  // namespace fablock::inspect
