// What becomes of the mailboxes between pairs of peers, which formats 2 to 5 had.
#include "catalogue/offer_space.hpp"
#include "migrate/steps.hpp"
#include "offer/life_table.hpp"

namespace fablock::detail {

// Version 2's verdicts would look like damaged ones, and no token can ask for them.
void clear_mailboxes(Fabric& fabric, const Layout& layout) {
  const Result<std::vector<Extent>> spaces = attempt([&] { return offer_spaces(fabric, layout); });
  if (spaces.is(Errc::corrupt)) return;  // The restore that this needs clears them too.
  for (const Extent& space : spaces.value()) fabric.discard(space.address, space.size);
}

// No sweep wipes a dead sender's rows out of its mailboxes any more, and they must not outlast an erasure. A
// mailbox that is closed has been wiped already, and a seat's ring to itself has verdicts, which stay.
void wipe_offered_rows(Fabric& fabric, const Layout& layout) {
  const Result<std::vector<Extent>> spaces = attempt([&] { return offer_spaces(fabric, layout); });
  if (spaces.is(Errc::corrupt)) return;
  for (const Extent& space : spaces.value()) {
    const MailboxMap map(layout, space, {});
    std::vector<TablePlace> tables;
    for (Seat sender = 0; sender < map.seats(); ++sender) tables.push_back({&map, map.openings(sender)});
    for (Seat sender = 0; const Lives& openings : read_life_tables(fabric, tables)) {
      for (Seat holder = 0; holder < map.seats(); ++holder) {
        if (holder != sender && openings[holder] != Life{0})
          fabric.discard(map.ring(holder, sender), map.ring_bytes());
      }
      ++sender;
    }
  }
}

}  // namespace fablock::detail
