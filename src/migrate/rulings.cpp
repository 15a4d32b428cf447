// Format 3 ruled a holder's slots for one back end at a time, and a mailbox that it closed looked as if it
// had never been open. This leaves the evidence that offer/ruling.hpp relies on.
#include "catalogue/offer_space.hpp"
#include "fabric/access.hpp"
#include "migrate/steps.hpp"
#include "offer/life_table.hpp"
#include "offer/ruling.hpp"

namespace fablock::detail {
namespace {

// Of a seat's openings or farewells.
bool has_been_written(Fabric& fabric, const MailboxMap& map, Address table) {
  std::vector<std::uint64_t> words((map.anchor(table) + kLineBytes - table) / kWordBytes);
  fabric.load(table, std::as_writable_bytes(std::span(words)));
  return std::ranges::any_of(words, std::identity());
}

void rule_again(Fabric& fabric, const MailboxMap& map, Seat holder) {
  const Line line = read_line(fabric, map.anchor(map.farewells(holder)));
  const auto was_ruled = [&](const MailboxMap& each) {
    return line[each.for_network() ? 2 : 1] == each.encode_life(each.verdicts(holder), 0);
  };
  const std::vector<bool> opened = read_ever_opened_to(fabric, map, holder);
  std::array<std::vector<std::uint64_t>, 2> heads;
  for (const MailboxMap& each : {map, map.of_other_back_end()}) {
    heads[each.for_network()].resize(std::size_t{map.seats()} * each.granule() / kWordBytes);
    read_words(fabric, each.head(holder, 0), heads[each.for_network()]);
  }
  // A ruling may be missing by damage, and then so may a verdict.
  rule_unused_slots(fabric, map, holder, [&](const MailboxMap& each, Seat sender) {
    return was_ruled(each) || heads[each.for_network()][sender * each.granule() / kWordBytes] != 0 ||
           (opened[sender] && !was_ruled(each.of_other_back_end()));
  });
}

void complete_on(Fabric& fabric, const MailboxMap& map) {
  fabric.invalidate(map.openings(0), map.openings(map.seats()) - map.openings(0));
  fabric.fence();
  std::vector<Seat> senders, holders;
  for (Seat seat = 0; seat < map.seats(); ++seat) {
    if (has_been_written(fabric, map, map.openings(seat))) senders.push_back(seat);
    if (has_been_written(fabric, map, map.farewells(seat))) holders.push_back(seat);
  }
  for (const Seat holder : holders) rule_again(fabric, map, holder);
  for (const Seat sender : senders) count_as_set(fabric, map, map.openings(sender), holders);
}

}  // namespace

void complete_rulings(Fabric& fabric, const Layout& layout) {
  const Result<std::vector<Extent>> spaces = attempt([&] { return offer_spaces(fabric, layout); });
  if (spaces.is(Errc::corrupt)) return;  // The restore that this needs wipes the mailboxes.
  for (const Extent& space : spaces.value())
    complete_on(fabric, {layout, space, {.store_granule = kLineBytes}});
}

}  // namespace fablock::detail
