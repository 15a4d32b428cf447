// A consumer's cursors as they are stored: the rows of a column, which docs/consumers.md describes.
//
// A *full* row has the opening and every cursor, and makes all rows before it needless. A row of *moves* has
// only the cursors that one commit changed. So the state is that of the last full row and the moves after it.
#pragma once

#include "column/ring.hpp"
#include "fablock/consumer.hpp"

namespace fablock::detail {

struct StoredCursor : Cursor {
  bool is_followed = true;  // The last opening named it.
};

struct CursorMove {
  std::size_t slot;  // Among the cursors of the last full row.
  std::uint64_t next;
};

std::vector<std::byte> encode_full_row(std::uint64_t opening, std::span<const StoredCursor> cursors);
std::vector<std::byte> encode_moves(std::span<const CursorMove> moves);

// What has been read of that column. Not thread-safe.
struct CursorLog {
  // Takes in a row that is committed from `at` up to `end`, unless it has come that far already. It fails
  // with Errc::corrupt if no consumer wrote the row.
  void apply(Bytes row, Position at, Position end);
  // Applies the rows from `next` up to `end`, which `read` gives. It fails with Errc::corrupt too if there
  // are moves, but no full row.
  void read_up_to(Position end, const std::function<Rows(const Range&)>& read);

  std::string domain;         // Only for messages.
  Position next = 0;          // Where to read on.
  std::uint64_t opening = 0;  // The epoch in which the name was last opened, or 0.
  std::vector<StoredCursor> cursors{};
  Position full_at = 0;
  std::uint64_t full_bytes = 0, bytes_of_moves = 0;  // What that row takes, and all those after it.
};

// All of a consumer's column, with no lock.
CursorLog read_cursor_log(const Ring& ring);

}  // namespace fablock::detail
