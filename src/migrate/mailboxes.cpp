// What becomes of the mailboxes between pairs of peers, which formats 2 to 5 had.
#include "catalogue/offer_space.hpp"
#include "migrate/steps.hpp"
#include "offer/mailbox_map.hpp"

namespace fablock::detail {

// Version 2's verdicts would look like damaged ones, and no token can ask for them.
void clear_mailboxes(Fabric& fabric, const Layout& layout) {
  const Result<std::vector<Extent>> spaces = attempt([&] { return offer_spaces(fabric, layout); });
  if (spaces.is(Errc::corrupt)) return;  // The restore that this needs clears them too.
  for (const Extent& space : spaces.value()) fabric.discard(space.address, space.size);
}

// No sweep wipes a dead sender's rows out of its mailboxes any more, and they must not outlast an erasure. A
// seat's ring to itself has verdicts, which stay.
void wipe_offered_rows(Fabric& fabric, const Layout& layout) {
  const Result<std::vector<Extent>> spaces = attempt([&] { return offer_spaces(fabric, layout); });
  if (spaces.is(Errc::corrupt)) return;
  for (const Extent& space : spaces.value()) {
    const MailboxMap map(layout, space, {});
    for (Seat seat = 0; seat + 1 < map.seats(); ++seat) {
      const Address after = map.ring(seat, seat) + map.ring_bytes();
      fabric.discard(after, map.ring(seat + 1, seat + 1) - after);
    }
  }
}

}  // namespace fablock::detail
