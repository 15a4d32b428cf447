#include "membership/splitter.hpp"

namespace fablock::detail {

bool wins_splitter(Platform& platform, Fabric& fabric, Address claim,
                   const std::function<bool()>& finds_door_open, const std::function<void()>& post_door) {
  if (!finds_door_open()) return false;  // Spares an earlier contender a collision.
  const std::uint64_t me = platform.random() | 1;
  write_word(fabric, claim, me);
  if (!finds_door_open()) return false;
  post_door();
  fabric.fence();
  return read_word(fabric, claim) == me;
}

bool wins_splitter_at_once(Platform& platform, Fabric& fabric, Address claim, Address door,
                           const std::function<bool(const Line&)>& is_open,
                           const std::function<void()>& post_door) {
  const std::uint64_t mine = platform.random() | 1;
  write_word(fabric, claim, mine);
  const LateLine before = fabric.read_later(door);
  post_door();
  fabric.fence();
  const bool claimed_last = read_word(fabric, claim) == mine;
  return claimed_last && is_open(before());  // [door-was-open]
}

}  // namespace fablock::detail
