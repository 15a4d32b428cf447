// Carries what a client has seen of each stripe over to this user's next clients, so that they too stop a
// server that has gone back. journal/clients-remember.md has the design.
//
// Only a thread of its own touches the state folder, so a disk that stalls costs the opening and the closing
// a bounded wait, and nothing else.
#pragma once

#include <deque>
#include <thread>

#include "fabric/word/position_file.hpp"

namespace fablock::detail::word {

class SavedPositions {
 public:
  // Starts to read what earlier clients of that URL have saved.
  SavedPositions(const std::filesystem::path& state_folder, std::string_view url);
  SavedPositions(const SavedPositions&) = delete;
  ~SavedPositions();

  struct Recalled {
    RegionId region;         // With a later restore number, if a client has seen that replace the served one.
    std::vector<Seen> seen;  // For each stripe.
  };
  // Call it once, with the region that stripe 0's server has named.
  Recalled recall(const RegionId& served);

  // For a position that a server has given after it was shown to have the recalled one. It never waits.
  // Calls for one stripe must not overlap.
  void note(std::uint32_t stripe, const Seen& seen);

 private:
  class Saver;

  std::vector<PositionPaths> paths_;
  std::vector<std::vector<SavedPosition>> earlier_;  // By stripe.
  const std::uint64_t writer_;
  SavedPosition latest_;  // What all of this client's lines have in common.
  std::deque<MappedPosition> mapped_;
  const std::shared_ptr<Saver> saver_;
  std::thread thread_;  // It is left behind if its disk stalls.
};

}  // namespace fablock::detail::word
