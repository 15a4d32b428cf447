// Remembers how high restores have raised a table, in a small file beside the region's. It is made with the
// region, so a restore that finds none knows that earlier ones may have been forgotten.
//
// A note names its own inode, so one that came back with a backup is known for a copy. A restore of a copy
// finds the original's note in the same folder or by a link in the user's state folder.
//
// Only an original note is trusted to be complete. So before an epoch is granted, whoever raises the epochs
// must raise each such note too, or outdate it, which leaves it a lower bound.
//
// A copy may be restored where the note cannot be found, and then be moved to it. So a file carries its own
// floors, which pass to the mark beside it when it is used, and a note is read together with both.
#pragma once

#include <filesystem>

#include "platform/file_access.hpp"
#include "platform/state_folder.hpp"
#include "restore/restore.hpp"

namespace fablock::detail {

class NoteFiles {
 public:
  // Whether the notes that it finds and writes may count as complete. For a URL they never do.
  enum class Vouch : std::uint8_t { no, yes };

  // `region` is a path or a URL.
  explicit NoteFiles(const std::string& region, Vouch vouch = Vouch::yes);
  ~NoteFiles();  // Not inline, so that no other file of the upper layers calls std::filesystem.

  Recalled recall(std::uint64_t table_id) const;
  // This and the next fail if a note that a later restore would trust cannot be written.
  void keep(std::uint64_t table_id, const Floors& floors) const;
  // For that table, and for the one that the note beside the file names.
  void outdate(std::uint64_t table_id) const;
  // For a new table, once outdate() has been called for the old.
  void begin(std::uint64_t table_id, const Floors& floors) const;

  // False for a URL or a device, beside which no note can lie.
  bool has_place() const { return !beside_.empty(); }
  // What the note beside the file says, of whichever table.
  std::optional<Floors> left_beside() const;
  // Where the notes lie that it can find, and so where the original of a copy may be.
  std::vector<std::string> folders() const;
  // Lets this user's restores find the note from elsewhere, if there is a state folder.
  void link() const;

 private:
  std::vector<std::filesystem::path> search() const;
  bool may_vouch(const std::filesystem::path& note) const;
  std::vector<std::filesystem::path> originals(std::uint64_t table_id) const;

  std::filesystem::path file_;    // Empty for a URL or a device.
  std::filesystem::path beside_;  // The same.
  FileAccess access_;             // Of the file. Only the notes of those who may write it are believed.
  Vouch vouch_;
};

}  // namespace fablock::detail
