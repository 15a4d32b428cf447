// What the lines of an office's own lock hold. Reading them needs no seat.
#pragma once

#include "lock/office/map.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {

// A steward takes the office from one of a lower rank.
enum class Rank : std::uint8_t {
  passer_by,  // It serves nobody, and closes its term as soon as it has had a column let go, or a redo done.
  sender,
  standalone,
  beside_leader
};

std::string_view name(Rank rank);

struct TermLine {
  bool open = false;
  std::uint64_t id = 0;      // Random, and never 0 once anybody has held the office. It has no order.
  std::uint64_t number = 0;  // Counts the terms, for people. Damage sets it back.
  SeatedLife holder{};
  Rank rank = Rank::passer_by;
  bool takes_fenced_rows = false;
  std::uint32_t shards = 0;  // As the holder's back end has them. 0 if that is unknown.

  bool is_sound() const { return !open || id != 0; }
};

void post_term(Fabric& fabric, const OfficeMap& map, const TermLine& term);
// After request_line() and a fence. A torn or damaged line gives an open term with no holder.
TermLine load_term(Fabric& fabric, const OfficeMap& map);
// The same for a line that a batch has read. A closed term proves nothing if the read was a relaxed one.
TermLine decode_term(const OfficeMap& map, const Line& line);

// The first word of the nominee's line, once a sender wants a term to follow the one with that id.
inline std::uint64_t nomination_after(std::uint64_t term_id) { return ~term_id; }

// `seat` may be the office's own. A life of 0 lowers the flag.
Address flag_line(const OfficeMap& map, Seat seat);
void post_flag(Fabric& fabric, const OfficeMap& map, Seat seat, Life life);
// The life that has raised it, or 0. Empty if the whole line is damaged.
std::optional<Life> load_flag(Fabric& fabric, const OfficeMap& map, Seat seat);

// Of a steward with a life of its own. It has the life, the count, the lease and the grace.
Line encode_heartbeat(const OfficeMap& map, const Beat& beat);
Beat decode_heartbeat(const OfficeMap& map, const Line& line);

// Starts the writes that make garbage into a lock that nobody has held.
void post_new_office_lock(Fabric& fabric, const OfficeMap& map);

}  // namespace fablock::detail
