// What a peer that stays only briefly tells the next about the other peers' beats. Losing it only costs time.
#pragma once

#include <map>

#include "membership/member.hpp"

namespace fablock::detail {

struct Sighting {
  Life life = 0;
  std::uint32_t count = 0;
  Time since;  // The beat had that count by then.
  // It was made by another clock. So `since` leaves out the time that has passed after it.
  bool foreign = false;

  bool is_of_same_beat(const Sighting& other) const { return life == other.life && count == other.count; }
};

using Sightings = std::map<Seat, Sighting>;

// Keeps the latest sighting of each seat in the spare words of its swept line. A late write there is
// harmless: see post_swept().
class Notebook {
 public:
  explicit Notebook(const Member& member);
  virtual ~Notebook() = default;

  // Puts an earlier sighting of the same beat in the place of each that has one.
  virtual void recall(Sightings& sightings) const;
  // Each beat still had its count at `until`.
  virtual void keep(const Sightings& sightings, Time until) const;

 protected:
  std::uint64_t clock() const { return clock_; }

 private:
  std::map<Seat, Line> read_lines(const Sightings& sightings) const;

  const Member& member_;
  const std::uint64_t clock_;  // Names the steady clock.
};

}  // namespace fablock::detail
