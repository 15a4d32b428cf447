#include "offer/drain.hpp"

#include "catalogue/offer_space.hpp"
#include "lock/office/drain.hpp"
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
  std::optional<Life> opened_by;  // Empty if that is damaged.
};

// Those of the seat's unswept lives. A later life's opening may hide an earlier's.
std::vector<OpenMailbox> open_mailboxes(Fabric& fabric, std::span<const MailboxMap> maps, Seat seat,
                                        Life swept) {
  std::vector<TablePlace> tables;
  for (const MailboxMap& map : maps) tables.push_back({&map, map.openings(seat)});
  std::vector<OpenMailbox> open;
  for (const MailboxMap* map = maps.data(); const Lives& openings : read_life_tables(fabric, tables)) {
    for (Seat holder = 0; holder < map->seats(); ++holder) {
      if (openings[holder].value_or(kRetiredLife) > swept) open.push_back({map, holder, openings[holder]});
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

// Adds the mailboxes that it has found drained to `drained`.
std::optional<Seat> find_holder(Pool& pool, Fabric& fabric, const Layout& layout,
                                std::span<const MailboxMap> maps, SeatedLife sender, Life swept,
                                std::vector<OpenMailbox>& drained) {
  const std::vector<OpenMailbox> open = open_mailboxes(fabric, maps, sender.seat, swept);
  std::vector<TablePlace> tables;
  tables.reserve(open.size());
  for (const OpenMailbox& mailbox : open)
    tables.push_back({mailbox.map, mailbox.map->farewells(mailbox.holder)});
  const std::vector<Lives> farewells = read_life_tables(fabric, tables);
  for (std::size_t i = 0; i < open.size(); ++i) {
    const Seat holder = open[i].holder;
    if (may_still_commit(pool, fabric, layout, holder, farewells[i], sender)) return holder;
    drained.push_back(open[i]);
  }
  return std::nullopt;
}

}  // namespace

std::optional<Seat> holder_of_offers(Pool& pool, Fabric& fabric, const Layout& layout, Seat seat, Life swept,
                                     Life life) {
  std::vector<OpenMailbox> drained;
  return find_holder(pool, fabric, layout, mailbox_maps(pool, fabric, layout), {seat, life}, swept, drained);
}

bool has_drained(Member& member, const MailboxMap& map, Seat holder, Life life) {
  if (member.roster.known_swept(member.seat, life)) return true;
  const TablePlace table{&map, map.farewells(holder)};
  return !may_still_commit(member.pool, member.fabric, member.layout, holder,
                           read_life_tables(member.fabric, {&table, 1}).front(), {member.seat, life});
}

// A later life wipes the rings that it has taken over. If it takes one just now, a parcel that this wipes
// goes another way.
bool drain_and_erase(Member& member, Seat seat, Life life) {
  const Life swept = member.roster.state(seat).swept;
  const bool is_leaving = seat == member.seat && life == member.life;
  const EndedLives ended{seat, swept, is_leaving ? swept : life};
  if (!member.office_drain->finish(ended, life)) return false;  // [sweep-drains]
  const std::vector<MailboxMap> maps = mailbox_maps(member.pool, member.fabric, member.layout);
  std::vector<OpenMailbox> drained;
  if (find_holder(member.pool, member.fabric, member.layout, maps, {seat, life}, swept, drained))
    return false;
  for (const auto& [map, holder, opened_by] : drained) {
    if (opened_by <= life) member.fabric.discard(map->ring(holder, seat), map->ring_bytes());
  }
  member.fabric.fence();
  return true;
}

std::vector<std::string> check_mailboxes(const Pool& pool, Fabric& fabric, const Layout& layout) {
  std::vector<std::string> faults;
  for (std::uint32_t stripe = 0; const MailboxMap& map : mailbox_maps(pool, fabric, layout)) {
    std::vector<TablePlace> tables;
    for (Seat seat = 0; seat < map.seats(); ++seat)
      tables.insert(tables.end(), {{&map, map.openings(seat)}, {&map, map.farewells(seat)}});
    for (std::size_t i = 0; const Lives& lives : read_life_tables(fabric, tables)) {
      if (std::ranges::count(lives, std::optional<Life>()) != 0) {
        faults.push_back(text("the ", i % 2 == 0 ? "openings" : "farewells", " of seat ", i / 2,
                              "'s mailboxes on stripe ", stripe, " are damaged"));
      }
      ++i;
    }
    ++stripe;
  }
  return faults;
}

}  // namespace fablock::detail
