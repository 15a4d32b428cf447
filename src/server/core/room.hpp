// How many more pages a stripe's disk can take. Pages reach the file only at a checkpoint, which cannot
// refuse any, so what the stripe and its neighbours have yet to write counts as taken.
#pragma once

#include "server/core/area.hpp"
#include "server/core/entry.hpp"

namespace fablock::detail::server {

struct Room {
  // With so many, no writes that are under way can use them up, and nobody counts those.
  static constexpr std::uint64_t kPlenty = 1 << 20;
  // Less than the longest run of whole pages needs.
  static constexpr std::uint64_t kFew = word::kMaxRunBytes / kPageBytes + 2;

  std::uint64_t pages = kPlenty;
  Index after = 0;  // The entries up to this one have had theirs.
};

class RoomGauge {
 public:
  explicit RoomGauge(Disk& disk) : disk_(disk) {}

  // Tells the other stripes by how many pages this one is going to grow. Gives those that are free, less
  // theirs and a spare.
  std::uint64_t free_pages(Time now, std::uint64_t growth);
  // Some of those have been written.
  void expire() { due_ = others_due_ = {}; }
  bool has_neighbours() const { return has_neighbours_; }

 private:
  Disk& disk_;
  bool has_neighbours_ = false;
  std::uint64_t free_pages_ = 0;  // Less what the others owe.
  std::uint64_t told_ = 0;        // What they take this one to owe.
  std::uint64_t owed_ = 0;        // By all of them.
  Time due_{}, others_due_{};
};

}  // namespace fablock::detail::server
