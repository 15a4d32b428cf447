// Works out the N of promise 5 for one wait: the seats that were taken at some time during it.
#pragma once

#include <map>

#include "sim/world.hpp"

namespace fablock::sim {

// A peer that has gone counts until every live peer has heard. Each reads the roster bell between any two
// beats, so a peer has heard whatever rang before its last beat but one.
class Attendance {
 public:
  explicit Attendance(World& world) : world_(world) {}

  void note_landing(const Landing& landing);
  void note_end(Seat seat, Life life);

  // Every live peer has heard of the departures that were rung before this time.
  Time heard_until() const;
  // For a wait at whose start heard_until() gave `horizon`.
  std::uint64_t seats_taken_since(Time horizon) const;
  // The latest life to take the seat, or 0.
  Life life_in(Seat seat) const;

 private:
  struct Sitter {
    Life life;
    Time heard_until;
    Time last_beat;
    std::uint64_t beat_word = 0;
    bool gone = false;
    Time rung_at = kNever;  // The first ring after it had gone.
  };

  Sitter& sitter(const Landing& landing);
  std::uint64_t word_at(Address line) const;

  World& world_;
  std::map<Seat, Sitter> sitters_;
};

}  // namespace fablock::sim
