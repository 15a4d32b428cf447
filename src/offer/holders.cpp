#include "offer/holders.hpp"

#include "catalogue/offer_space.hpp"
#include "membership/seats.hpp"
#include "offer/life_table.hpp"

namespace fablock::detail {
namespace {

// One for each stripe, unless the region has no offers.
std::vector<MailboxMap> mailbox_maps(const Pool& pool, Fabric& fabric, const Layout& layout) {
  std::vector<MailboxMap> maps;
  for (const Extent space : offer_spaces(fabric, layout)) maps.emplace_back(layout, space, pool.costs());
  return maps;
}

struct OpenMailbox {
  const MailboxMap* map;
  Seat holder;
};

// Those of the seat's unswept lives. A later life's opening may hide an earlier's.
std::vector<OpenMailbox> open_mailboxes(Fabric& fabric, std::span<const MailboxMap> maps, Seat seat,
                                        Life swept) {
  std::vector<TablePlace> tables;
  for (const MailboxMap& map : maps) tables.push_back({&map, map.openings(seat)});
  std::vector<OpenMailbox> open;
  for (const MailboxMap* map = maps.data(); const Lives& openings : read_life_tables(fabric, tables)) {
    for (Seat holder = 0; holder < map->seats(); ++holder) {
      if (openings[holder].value_or(kRetiredLife) > swept) open.push_back({map, holder});
    }
    ++map;
  }
  return open;
}

// Where its own word is damaged, whoever sits there may be serving.
bool may_be_serving(Pool& pool, Fabric& fabric, const Layout& layout, Seat holder,
                    std::optional<Life> serving) {
  if (!serving) serving = read_newest_lives(fabric, layout, std::span(&holder, 1)).front();
  return serving != 0 && pool.revoked_through(holder) < serving;
}

bool may_still_commit(Pool& pool, Fabric& fabric, const Layout& layout, Seat holder, const Lives& farewells,
                      SeatedLife sender) {
  const bool dismissed = farewells[sender.seat].value_or(0) >= sender.life;
  return holder != sender.seat && !dismissed &&
         may_be_serving(pool, fabric, layout, holder, farewells[holder]);
}

}  // namespace

std::optional<Seat> holder_of_offers(Pool& pool, Fabric& fabric, const Layout& layout, Seat seat, Life swept,
                                     Life life) {
  const std::vector<MailboxMap> maps = mailbox_maps(pool, fabric, layout);
  const std::vector<OpenMailbox> open = open_mailboxes(fabric, maps, seat, swept);
  std::vector<TablePlace> tables;
  tables.reserve(open.size());
  for (const OpenMailbox& mailbox : open)
    tables.push_back({mailbox.map, mailbox.map->farewells(mailbox.holder)});
  const std::vector<Lives> farewells = read_life_tables(fabric, tables);
  for (std::size_t i = 0; i < open.size(); ++i) {
    const Seat holder = open[i].holder;
    if (may_still_commit(pool, fabric, layout, holder, farewells[i], {seat, life})) return holder;
  }
  return std::nullopt;
}

}  // namespace fablock::detail
