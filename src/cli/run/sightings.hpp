// What one try of `fablock run` tells the next about the other peers' beats. It goes to two places, and
// losing either only costs time.
//
// The user's state folder has this machine's own sightings, which nobody else disturbs. The spare words of
// each seat's swept line have the latest from any machine, for tries that keep no folder. A late write there
// is harmless: see post_swept().
#pragma once

#include <filesystem>
#include <map>

#include "membership/member.hpp"

namespace fablock::cli {

struct Sighting {
  detail::Life life = 0;
  std::uint32_t count = 0;
  detail::Time since;  // The beat had that count by then.
  // It was made by another clock. So `since` leaves out the time that has passed after it.
  bool foreign = false;

  bool is_of_same_beat(const Sighting& other) const { return life == other.life && count == other.count; }
};

using Sightings = std::map<detail::Seat, Sighting>;

class Notebook {
 public:
  explicit Notebook(const detail::Member& member);

  // Puts an earlier sighting of the same beat in the place of each that has one.
  void recall(Sightings& sightings) const;
  // Each beat still had its count at `until`.
  void keep(const Sightings& sightings, detail::Time until) const;

 private:
  Sightings read_folder() const;
  void write_folder(const Sightings& sightings) const;
  std::map<detail::Seat, detail::Line> read_lines(const Sightings& sightings) const;

  const detail::Member& member_;
  const std::uint64_t clock_;  // Names the steady clock.
  std::filesystem::path path_;
};

}  // namespace fablock::cli
