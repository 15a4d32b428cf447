// Which process is each of the three mirrors. A replacement takes over a number, and the process that had it
// may only be paused or cut off. So each start ranks above all earlier ones, and takes part only once both
// others have written it down, after which neither listens to an earlier one.
//
// A mirror makes a start only once both others have told it which they last knew, and tells of it only once
// it is on its own disk. So if they know one that the disk does not, the disk is old or has been replaced.
//
// The holder of its pledge (pledges.hpp) speaks for both, unless the mirror has moved. But the holder may
// have been replaced while it was cut off, and only the pledger is sure to have heard of that. So the
// holder's word is good only to a mirror that has forgotten nothing.
#pragma once

#include "server/mirror/messages.hpp"

namespace fablock::detail::server::mirror {

class Incarnations {
 public:
  Incarnations(Number self, std::uint64_t place, const Starts& saved)
      : self_(self), place_(place), starts_(saved), began_here_(saved[self].place == place) {}

  const Starts& starts() const { return starts_; }
  // Between starts, this is the last.
  const Start& own() const { return starts_[self_]; }

  // Its disk came with a start at this place, so it is no newcomer, even if it was never filled.
  bool began_here() const { return began_here_; }

  bool started() const { return consulted(others(self_)[0]) && consulted(others(self_)[1]); }
  bool consulted(Number other) const { return consulted_[other]; }
  void end_start() { consulted_ = {}; }
  // Another mirror has said what it knows. Whether that has begun the next start.
  bool consult(const Report& report, bool has_forgotten_nothing, std::uint64_t nonce) {
    if (started()) return false;
    consulted_[report.mirror] = true;
    const bool is_holder = report.vouches_for(self_) && report.starts[self_].place == place_ &&
                           report.starts[report.mirror] == starts_[report.mirror];
    if (is_holder && has_forgotten_nothing) consulted_.fill(true);
    if (!started()) return false;
    const Start earlier = own();
    const bool moved = earlier.count != 0 && earlier.place != place_;
    starts_[self_] = {earlier.moves + (moved ? 1 : 0), earlier.count + 1, nonce, place_};
    return true;
  }

  // Whether that is news.
  bool hear(Number mirror, const Start& start) {
    if (start.rank() <= starts_[mirror].rank()) return false;
    starts_[mirror] = start;
    return true;
  }

  // Whether that is another start than the one known here, and no earlier.
  bool disputes(Number mirror, const Start& start) const {
    return start != starts_[mirror] && start.rank() >= starts_[mirror].rank();
  }
  bool replaced_by(const Start& start) const { return start.moves > own().moves && start.place != place_; }

 private:
  Number self_;
  std::uint64_t place_;
  Starts starts_;
  bool began_here_;
  std::array<bool, kMirrors> consulted_{};
};

}  // namespace fablock::detail::server::mirror
