// Remembers how high restores have raised a table, in a small file beside the region's. It is made with the
// region, so a restore that finds none knows that earlier ones may have been forgotten.
//
// A note names its own inode, so one that came back with a backup is known for a copy. A restore of a copy,
// or through a server, finds the original's note in the same folder or by a link in the user's state folder.
#pragma once

#include <filesystem>

#include "restore/restore.hpp"

namespace fablock::detail {

// $XDG_STATE_HOME/fablock, or ~/.local/state/fablock. Empty if neither variable is set.
std::filesystem::path state_folder();

class NoteFiles final : public RestoreNotes {
 public:
  // `region` is a path or a URL.
  explicit NoteFiles(const std::string& region);
  ~NoteFiles() override;

  Recalled recall(std::uint64_t table_id) override;
  bool keep(std::uint64_t table_id, const Floors& floors) override;

  // What the note beside the file says, of whichever table.
  std::optional<Floors> left_beside() const;
  // For a new table, which takes over the notes of the one that it replaces.
  void begin(std::uint64_t table_id, const Floors& floors, std::optional<std::uint64_t> replaced) const;
  // Lets this user's restores find the note from elsewhere, if there is a state folder.
  void link() const;

 private:
  std::vector<std::filesystem::path> search() const;
  std::vector<std::filesystem::path> originals(std::uint64_t table_id) const;

  std::filesystem::path file_;    // Empty for a URL or a device.
  std::filesystem::path beside_;  // The same.
};

}  // namespace fablock::detail
