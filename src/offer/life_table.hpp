// A seat's openings or its farewells: a checked life for each seat, and then a line with the *anchor*.
//
// Mailboxes are not formatted, so a word that fails its check may never have been written. The anchor is
// written after all the others, and from then on such a word is damage. Damage to the anchor harms no word.
#pragma once

#include <optional>

#include "offer/word_table.hpp"

namespace fablock::detail {

// A word that was set to 0 holds this, so that it differs from one that never was. No sender has that life.
inline constexpr Life kClearedLife = kRetiredLife - 1;

// For each seat. A life is empty where its word is damaged.
using Lives = std::vector<std::optional<Life>>;

struct TablePlace {
  const MailboxMap* map;
  Address address;
};

// Reads several tables, of any stripes, in two batches.
std::vector<Lives> read_life_tables(Fabric& fabric, std::span<const TablePlace> tables);
// For each seat, whether its word has ever been set. Empty if any word is blank or damaged.
std::optional<std::vector<bool>> read_ever_set(Fabric& fabric, const MailboxMap& map, Address table);
// For each sender, whether its mailbox to that holder may ever have been open.
std::vector<bool> read_ever_opened_to(Fabric& fabric, const MailboxMap& map, Seat holder);
// For a migration. Of those seats' words, each that has never been set is set to 0.
void count_as_set(Fabric& fabric, const MailboxMap& map, Address table, std::span<const Seat> seats);

}  // namespace fablock::detail
