// Carries what a client has seen of each stripe over to this user's next clients, so that they too stop a
// server that has gone back. journal/clients-remember.md has the design.
//
// Each stripe has two records. One goes by its addresses in the URL, whichever file is served there. The
// other goes by the served file or the mirrors' founding, at whichever address. A move changes neither.
//
// Only a thread of its own touches the state folder, so a disk that stalls costs the opening and the closing
// a bounded wait, and nothing else.
#pragma once

#include <deque>
#include <thread>

#include "fabric/word/position_file.hpp"
#include "wire/url.hpp"

namespace fablock::detail::word {

class SavedPositions {
 public:
  // Whether it also writes the records by the file. It reads both kinds anyway.
  enum class ByTheFile : bool { no, yes };

  SavedPositions(std::filesystem::path state_folder, std::string_view url, ByTheFile saves = ByTheFile::yes);
  SavedPositions(const SavedPositions&) = delete;
  ~SavedPositions();

  struct Recalled {
    RegionId region;         // With a later restore number, if a client has seen that replace the served one.
    std::vector<Seen> here;  // For each stripe, at these addresses.
    std::vector<Seen> anywhere;  // The same at any address. It is of the served restore number.
  };
  // Call it once, with the answer of stripe 0's server.
  Recalled recall(const Welcome& welcome, std::size_t stripes);

  // For a position that a server has given after it was shown to have the recalled one. It never waits.
  // Calls for one stripe must not overlap.
  void note(std::uint32_t stripe, const Seen& seen);

 private:
  class Saver;

  // In the order of `paths_`. It starts the thread.
  std::vector<std::vector<SavedPosition>> read_records();

  const std::filesystem::path state_folder_;
  const StripeAddresses url_;
  std::vector<PositionPaths> paths_;  // Each stripe's by its addresses, and then each one's by the file.
  std::size_t stripes_ = 0;
  const std::uint64_t writer_;
  const ByTheFile saves_;
  SavedPosition latest_;  // What all of this client's lines have in common.
  std::deque<MappedPosition> mapped_;
  std::shared_ptr<Saver> saver_;
  std::thread thread_;  // It is left behind if its disk stalls.
};

}  // namespace fablock::detail::word
