// Which process is each of the three mirrors. A replacement takes over a number, and the process that had it
// may only be paused or cut off. So each start ranks above all earlier ones, and takes part only once both
// others have written it down, after which neither listens to an earlier one.
#pragma once

#include "server/mirror/messages.hpp"

namespace fablock::detail::server::mirror {

class Roster {
 public:
  Roster(Number self, std::uint64_t place, const Starts& saved)
      : self_(self), place_(place), starts_(saved) {}

  const Starts& starts() const { return starts_; }
  const Start& own() const { return starts_[self_]; }

  void start_after(Start earlier, std::uint64_t nonce) {
    const bool moved = earlier.count != 0 && earlier.place != place_;
    starts_[self_] = {earlier.moves + (moved ? 1 : 0), earlier.count + 1, nonce, place_};
  }

  // Whether that is news.
  bool hear(Number mirror, const Start& start) {
    if (start <= starts_[mirror]) return false;
    starts_[mirror] = start;
    return true;
  }

 private:
  Number self_;
  std::uint64_t place_;
  Starts starts_;
};

}  // namespace fablock::detail::server::mirror
