// A peer that is a part of a command of `fablock run` says so in its seat as it joins. Its rows may still be
// with a steward or another holder when the command is killed, and the next command under that lock must not
// start while one of them can land.
#pragma once

#include <set>

#include "membership/member.hpp"

namespace fablock::detail {

// It speaks for all of a seat's lives that have yet to be swept, and so outlasts a change of occupant.
struct Lineage {
  Seat seat = 0;
  SeatState state;
  Life life = 0;                 // The last life of the seat that was a part of a command.
  std::set<std::uint32_t> keys;  // Of the command's locks. It is empty if there were more than two.

  bool may_be_under(DomainIndex domain) const;
};

// Starts the write, if this process runs under a lock of the member's table.
void post_lineage(const Member& member);
// Gives those of the seats that have one. `seats` has the state of every seat.
std::vector<Lineage> read_lineages(Fabric& fabric, std::span<const SeatState> seats);

}  // namespace fablock::detail
