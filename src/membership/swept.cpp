#include "membership/swept.hpp"

#include "membership/seats.hpp"

namespace fablock::detail {

bool mark_swept(Member& member, Seat seat, Life life, const Settled& settled) {
  const Life peer = last_ended(life);
  if (settled && !member.roster.known_swept(seat, peer) && !settled(member, seat, peer)) return false;
  post_swept(member.fabric, member.layout, seat, life);
  member.fabric.fence();
  return true;
}

}  // namespace fablock::detail
