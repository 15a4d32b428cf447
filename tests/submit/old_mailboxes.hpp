// Writes what the peers of format 5 left in their mailboxes.
#pragma once

#include "fabric/access.hpp"
#include "offer/kept_verdicts.hpp"
#include "offer/life_table.hpp"
#include "platform/hash.hpp"
#include "region/checked_word.hpp"

namespace fablock::test {

inline void overwrite_word(detail::Fabric& memory, detail::Address at, std::uint64_t word) {
  const detail::Address start = at - at % detail::kLineBytes;
  detail::Line line = detail::read_line(memory, start);
  line[(at - start) / detail::kWordBytes] = word;
  detail::write_line(memory, start, line);
}

inline void set_life(detail::Fabric& memory, const detail::MailboxMap& map, detail::Address table,
                     detail::Seat seat, detail::Life life) {
  const detail::Address at = table + seat * detail::kWordBytes;
  overwrite_word(memory, at, map.encode_life(at, life));
}

// A seat's openings or farewells, before any was set.
inline void write_life_table(detail::Fabric& memory, const detail::MailboxMap& map, detail::Address table) {
  for (detail::Seat seat = 0; seat < map.seats(); ++seat) set_life(memory, map, table, seat, 0);
  set_life(memory, map, map.anchor(table), 0, 0);
}

// Makes a sender's log of kept verdicts end at that count.
inline void write_kept_count(detail::Fabric& memory, const detail::MailboxMap& map,
                             const detail::Trail& end) {
  const detail::Address start = map.ring(end.sender, end.sender);
  overwrite_word(memory, start,
                 detail::CheckedWord(start, 0, detail::Trail::kCountBits, map.salt()).encode(end.count));
}

// Adds a line to a log that ends at that count.
inline void keep_verdict(detail::Fabric& memory, const detail::MailboxMap& map, const detail::Trail& end,
                         const detail::VerdictWords& verdict) {
  const detail::Address start = map.ring(end.sender, end.sender);
  detail::Line line{verdict[0], verdict[1], 0, 0, 0, 0, end.count};
  line.back() = detail::hash(std::as_bytes(std::span(line).first(7)), map.salt() + start);
  const std::uint64_t capacity = map.ring_bytes() / detail::kLineBytes - 1;
  detail::write_line(memory, start + (1 + end.count % capacity) * detail::kLineBytes, line);
  write_kept_count(memory, map, {end.sender, end.count + 1});
}

}  // namespace fablock::test
