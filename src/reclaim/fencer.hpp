// Revokes the repair lives whose flags stand in the way for too long. It never ends a peer's own life.
#pragma once

#include <map>

#include "reclaim/reclaimer.hpp"

namespace fablock::detail {

// A flag is fenced at once if its peer is known to be absent, and soon if that peer's beat stands still. A
// peer may also go on beating while its repair stands still, as when it is cut off from one stripe.
class Fencer {
 public:
  explicit Fencer(Member& member) : member_(member) {}

  // `found` has all the domains that its user still waits for.
  void look(const Suspects& found);
  bool waiting() const { return !in_the_way_since_.empty(); }

 private:
  struct Pulse {
    std::uint32_t count;
    Time since;
  };

  // How long each has been in the way of one domain.
  std::map<SeatedLife, Duration> note_flags(const Suspects& found);
  std::vector<SeatedLife> silent_among(std::span<const SeatedLife> repairers);
  void fence(std::span<const SeatedLife> repairers);

  Member& member_;
  std::map<std::tuple<DomainIndex, Epoch, SeatedLife>, Time> in_the_way_since_;
  std::map<Seat, Pulse> pulses_;
};

}  // namespace fablock::detail
