// The notes of a region, wherever they lie. Servers keep those beside their own files, since whoever restores
// through them may be on another machine.
#pragma once

#include "restore/notes.hpp"

namespace fablock::detail {

class RegionNotes final : public RestoreNotes {
 public:
  RegionNotes(NoteFiles& here, Pool& pool) : here_(here), pool_(pool) {}

  Recalled recall(std::uint64_t table_id) override;
  void keep(std::uint64_t table_id, const Floors& floors) override;
  // For a new table. `replaced` is 0 if it is not known.
  void begin(std::uint64_t table_id, const Floors& floors, std::uint64_t replaced);

 private:
  NoteFiles& here_;
  Pool& pool_;
};

using NoteKeeper = std::function<std::vector<std::byte>(std::span<const std::byte> request)>;

// What answers RegionNotes in the lone server of a file.
NoteKeeper lone_note_keeper(const std::string& file);
// The same for a mirror. The others can be restored without it, so its note is a lower bound from now on.
NoteKeeper mirror_note_keeper(const std::string& file);

}  // namespace fablock::detail
