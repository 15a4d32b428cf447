// Where one user's clients keep how far they have seen the servers of one stripe go. A file has a line for
// each of 64 writers, so none needs a lock, and a line that is torn or damaged counts as empty.
//
// There are two copies. That in the machine's memory is written at each reply, and outlasts a kill. That in
// the state folder outlasts the machine's restart. No call fails: a copy that cannot be had is left out.
#pragma once

#include <filesystem>

#include "platform/fault_watch.hpp"
#include "wire/messages.hpp"

namespace fablock::detail::word {

struct SavedPosition {
  RegionId region;
  Seen seen;
  std::array<std::uint64_t, 3> replaced{};  // Restore numbers that were seen before `region`'s.
  std::uint64_t checksum = 0;

  SavedPosition with_checksum() const;
};

// What a user keeps of stripes at other addresses makes way for new ones, the oldest first.
inline constexpr std::size_t kMaxPositionFiles = 1024;

// The two copies' paths. Each is empty if there is nowhere to keep it.
struct PositionPaths {
  // `names` say what the file is about, in any order.
  static PositionPaths of(const std::filesystem::path& state_folder, std::vector<std::string> names);

  std::filesystem::path in_memory, on_disk;
};

std::vector<SavedPosition> read_positions(const std::filesystem::path& file);

// One line of the copy in memory. Not thread-safe.
class MappedPosition {
 public:
  MappedPosition(const std::filesystem::path& file, std::uint64_t writer);
  MappedPosition(const MappedPosition&) = delete;
  ~MappedPosition();

  // It makes no system call.
  void write(const SavedPosition& position);

 private:
  void* page_ = nullptr;
  std::uint64_t* line_ = nullptr;
  std::optional<FaultWatch> fault_watch_;
};

struct PositionToSave {
  std::filesystem::path file;
  SavedPosition position;
};

// Writes one line of each copy on disk, with no sync. It waits for as long as that disk stalls.
void save_positions(std::span<const PositionToSave> positions, std::uint64_t writer);

}  // namespace fablock::detail::word
