// A small file beside a region's, which remembers how far that file has come. A copy that is put in the
// file's place, even into the same inode, is behind the mark.
//
// The region's file keeps a count that only grows. Raise that count first and write the mark second, and
// read them in the reverse order. Then a count below the mark's means an older copy, and never a race.
#pragma once

#include <optional>

#include "fabric/file/medium.hpp"

namespace fablock::detail {

struct Mark {
  std::uint64_t count = 0;
  std::uint64_t epoch_floor = 0;  // Where the last restore left the epochs, or 0.

  bool operator==(const Mark&) const = default;
};

class MarkFile {
 public:
  enum class Sync : std::uint8_t { no, yes };

  // The file's real path, then ".fablock-mark", then `suffix`: counts that grow apart need a mark each.
  // The medium must outlive it.
  MarkFile(const Medium& medium, std::uint64_t pool_id, std::string_view suffix = "");

  const std::string& path() const { return path_; }

  // Empty if there is none, it is another pool's, or this process may not read it. A damaged one fails with
  // Errc::bad_region.
  std::optional<Mark> read() const;
  // Makes the file if need be, with the region's owner and mode. False if this process may not write there.
  bool write(const Mark& mark, Sync sync) const;
  // For a count that grows all the time. The file must be there: it is kept open, and is not synced.
  void rewrite(const Mark& mark);

 private:
  const Medium& medium_;
  std::uint64_t pool_id_;
  std::string path_;
  Descriptor kept_;
};

}  // namespace fablock::detail
