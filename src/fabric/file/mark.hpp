// One mark: a small file that remembers how far a region's file has come. latest.hpp says what marks are for.
#pragma once

#include <compare>
#include <optional>

#include "fabric/file/medium.hpp"

namespace fablock::detail {

struct CopyRank {
  static constexpr std::uint64_t kCondemned = ~std::uint64_t{0};  // A count that no file reaches.

  std::uint64_t restore = 0;  // The restore number. It is 0 in what format 2 left.
  std::uint64_t count = 0;

  auto operator<=>(const CopyRank&) const =
      default;  // NOLINT(modernize-use-nullptr): it takes the 0 for a pointer.
};

// Where a restore left a table's epochs and positions. At this layer they are only carried.
struct RestoredTo {
  std::uint64_t epoch = 0;
  std::uint64_t position = 0;

  RestoredTo raised_to(const RestoredTo& other) const {
    return {std::max(epoch, other.epoch), std::max(position, other.position)};
  }
};

struct LastWrite {
  std::uint64_t stint = 0;  // Its name, or 0 if there is none to tell of.
  std::uint64_t count = 0;  // That it took the file to.
};

struct Mark {
  std::uint64_t pool_id = 0;
  CopyRank rank{};
  RestoredTo floors{};  // The highest of the files that have been used here.
  LastWrite written{};
  bool staged = false;    // A copy was restored here, and nothing has been used here yet.
  bool renewed = true;    // Its server keeps `written` among the stints that the file remembers.
  bool format_2 = false;  // It was read from a mark of that format. It is never written so.
};

// The first line of the file is the record. The rest of its page is for write_counts.hpp.
inline constexpr std::size_t kMarkBytes = 4096;

// `region` is the access to the file that the mark is for. See FileAccess::open_companion().

// Empty if there is none. Fails with Errc::corrupt if it is damaged.
std::optional<Mark> read_mark(const std::string& path, const FileAccess& region);
std::optional<Mark> read_mark(const Descriptor& file, const std::string& path);
// Makes the file if need be, with room for a whole mark.
Descriptor open_mark(const std::string& path, const FileAccess& region);
// The same, and clears the rest of its page unless that is about the same file as `next`.
Descriptor open_mark_for(const Mark& next, const std::string& path, const FileAccess& region);
// False, with errno set, if it fails.
bool put_mark(const Descriptor& file, const Mark& mark);

}  // namespace fablock::detail
