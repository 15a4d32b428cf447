#include "offer/life_table.hpp"

#include <algorithm>

#include "fabric/access.hpp"

namespace fablock::detail {
namespace {

bool load_anchor(Fabric& fabric, const MailboxMap& map, Address table) {
  return map.decode_life(map.anchor(table), load_word(fabric, map.anchor(table))).has_value();
}

Lives load_lives(Fabric& fabric, const MailboxMap& map, Address table) {
  std::vector<std::uint64_t> words(map.seats());
  fabric.load(table, std::as_writable_bytes(std::span(words)));
  Lives lives;
  for (Address at = table; const std::uint64_t word : words)
    lives.push_back(map.decode_life(std::exchange(at, at + kWordBytes), word));
  std::ranges::replace(lives, std::optional(kClearedLife), Life{0});
  return lives;
}

}  // namespace

std::optional<std::vector<bool>> read_ever_set(Fabric& fabric, const MailboxMap& map, Address table) {
  std::vector<std::uint64_t> words(map.seats());
  read_words(fabric, table, words);
  std::vector<bool> ever_set;
  for (Address at = table; const std::uint64_t word : words) {
    const std::optional<Life> life = map.decode_life(std::exchange(at, at + kWordBytes), word);
    if (!life) return std::nullopt;
    ever_set.push_back(life != 0);
  }
  return ever_set;
}

std::vector<bool> read_ever_opened_to(Fabric& fabric, const MailboxMap& map, Seat holder) {
  const std::size_t word = holder % Line().size();
  const auto line_of = [&](Seat sender) { return map.openings(sender) + (holder - word) * kWordBytes; };
  for (Seat sender = 0; sender < map.seats(); ++sender)
    request_line(fabric, map.anchor(map.openings(sender)));
  fabric.fence();
  std::vector<bool> opened(map.seats());
  for (Seat sender = 0; sender < map.seats(); ++sender)
    opened[sender] = load_anchor(fabric, map, map.openings(sender));

  for (Seat sender = 0; sender < map.seats(); ++sender) request_line(fabric, line_of(sender));
  fabric.fence();
  for (Seat sender = 0; sender < map.seats(); ++sender) {
    const Address at = line_of(sender);
    if (const auto life = map.decode_life(at + word * kWordBytes, load_line(fabric, at)[word]))
      opened[sender] = life != 0;
  }
  return opened;
}

void count_as_set(Fabric& fabric, const MailboxMap& map, Address table, std::span<const Seat> seats) {
  WordTable words(fabric, table, map.seats(), kLineBytes);
  for (const Seat seat : seats) {
    const Address at = words.address_of(seat);
    if (words.get(seat) == map.encode_life(at, 0)) words.set(seat, map.encode_life(at, kClearedLife));
  }
  words.post();
}

std::vector<Lives> read_life_tables(Fabric& fabric, std::span<const TablePlace> tables) {
  for (const auto& [map, table] : tables) request_line(fabric, map->anchor(table));
  fabric.fence();
  std::vector<bool> anchored;
  for (const auto& [map, table] : tables) anchored.push_back(load_anchor(fabric, *map, table));

  for (const auto& [map, table] : tables) fabric.invalidate(table, map->seats() * kWordBytes);
  fabric.fence();
  std::vector<Lives> all;
  for (std::size_t i = 0; i < tables.size(); ++i) {
    Lives& lives = all.emplace_back(load_lives(fabric, *tables[i].map, tables[i].address));
    if (!anchored[i]) std::ranges::replace(lives, std::optional<Life>(), Life{0});
  }
  return all;
}

}  // namespace fablock::detail
