// Keeps a restore's floors in small files: one in the user's state folder, and one beside the region if that
// has a path. Either is enough.
#pragma once

#include <filesystem>

#include "restore/restore.hpp"

namespace fablock::detail {

// $XDG_STATE_HOME/fablock, or ~/.local/state/fablock. Empty if neither variable is set.
std::filesystem::path state_folder();

class NoteFiles final : public RestoreNotes {
 public:
  explicit NoteFiles(std::optional<std::string> region_path) : region_path_(std::move(region_path)) {}

  // Fails with Errc::corrupt if a note is damaged.
  Floors recall(std::uint64_t table_id) override;
  bool keep(std::uint64_t table_id, const Floors& floors) override;

 private:
  std::vector<std::filesystem::path> places(std::uint64_t table_id) const;

  std::optional<std::string> region_path_;
};

}  // namespace fablock::detail
