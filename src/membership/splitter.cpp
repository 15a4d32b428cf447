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

}  // namespace fablock::detail
