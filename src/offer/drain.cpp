#include "offer/drain.hpp"

#include "catalogue/offer_space.hpp"
#include "offer/word_table.hpp"

namespace fablock::detail {
namespace {

// Of one stripe: the holders to which an unswept life has an open mailbox. A later life's may hide an
// earlier's.
std::vector<Seat> open_mailboxes(Fabric& fabric, const MailboxMap& map, Seat seat, Life swept) {
  std::vector<std::uint64_t> openings(map.seats());
  read_words(fabric, map.openings(seat), openings);
  std::vector<Seat> holders;
  for (Seat holder = 0; holder < map.seats(); ++holder) {
    if (map.decode_life(map.openings(seat) + holder * kWordBytes, openings[holder]) > swept) {
      holders.push_back(holder);
    }
  }
  return holders;
}

Life load_farewell(Fabric& fabric, const MailboxMap& map, Seat holder, Seat sender) {
  const Address at = map.farewells(holder) + sender * kWordBytes;
  std::uint64_t word = 0;
  fabric.load(at, std::as_writable_bytes(std::span(&word, 1)));
  return map.decode_life(at, word);
}

}  // namespace

std::optional<Seat> holder_of_offers(Pool& pool, Fabric& fabric, const Layout& layout, Seat seat, Life swept,
                                     Life life) {
  std::vector<Revocation> revocations;
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    const Extent space = offer_space(fabric, layout, stripe);
    if (space.size == 0) continue;
    const MailboxMap map(layout, space, pool.costs());
    const std::vector<Seat> holders = open_mailboxes(fabric, map, seat, swept);
    for (const Seat holder : holders) fabric.invalidate(map.farewells(holder), map.seats() * kWordBytes);
    fabric.fence();
    for (const Seat holder : holders) {
      const Life serving = load_farewell(fabric, map, holder, holder);
      if (serving == 0 || load_farewell(fabric, map, holder, seat) >= life) continue;
      if (revocations.empty()) {
        revocations.resize(map.seats());
        pool.read_revocations(0, revocations);
      }
      if (revocations[holder].life < serving) return holder;
    }
  }
  return std::nullopt;
}

}  // namespace fablock::detail
