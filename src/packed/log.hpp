// What a dataset's log holds: manifests, and frames of loose rows.
//
// A frame of rows has their count (16 bits), and then for each a bit for each column that is null, and the
// other columns' values. A value that varies follows its size (32 bits). A manifest has a count of all ones.
#pragma once

#include "column/frame.hpp"
#include "packed/block.hpp"

namespace fablock::detail {

using RowCount = std::uint16_t;
inline constexpr std::uint64_t kManifestLines = frame_lines(sizeof(RowCount) + sizeof(Manifest));

// The largest frame of rows that a log always has room for once it has been packed.
inline std::uint64_t most_loose_lines(const DomainEntry& entry) {
  return entry.ring_bytes() / kLineBytes / 4 - kManifestLines;
}

// Builds a frame, a value at a time. Each is given as ArrayView::at() does.
class LooseWriter {
 public:
  LooseWriter(const Shape& shape, RowCount rows);

  void add(std::optional<Bytes> value);
  std::vector<std::byte> finish() && { return std::move(frame_); }

 private:
  const Shape& shape_;
  std::vector<std::byte> frame_;
  std::size_t column_ = 0;
  std::size_t nulls_at_ = 0;
};

std::vector<std::byte> encode_manifest(const Manifest& manifest);

// What is known of a log once it has been read up to `next`.
struct LogCursor {
  Position next = 0;
  RowNumber end = 0;  // Of the rows so far.
  std::optional<Position> manifest_at{};
  Manifest manifest{};
};

struct LooseFrame {
  RowNumber first_row = 0;
  RowCount rows = 0;
  std::size_t index = 0;  // In Log::frames.

  RowNumber end_row() const { return first_row + rows; }
};

struct Log : LogCursor {
  // Takes in `frames[index]`.
  void note(const DomainEntry& entry, std::size_t index);
  // How many of `loose`, from that one on, have no gap in their numbers.
  std::size_t run_from(std::size_t first) const;
  // Adds the rows of those frames to an array for each column, or passes over a column whose array is null.
  void unpack(const Shape& shape, std::size_t first, std::size_t count, std::span<Array* const> into) const;

  Rows frames{};
  std::vector<LooseFrame> loose{};  // Those that were read, and come after the last manifest.
};

// A restore makes the log's positions jump past a multiple of kGapGrid that is above every row's number. Rows
// from there on are numbered from that multiple, so no number is used twice. This gives it, or 0.
RowNumber lowest_row_at(const DomainEntry& entry, Position at);

// Reads on from `known` if the log still has that position, or else from its head. It fails with
// Errc::corrupt if a frame is damaged, or if there is no manifest.
Log read_log(const Ring& log, const Bounds& bounds, const LogCursor& known = {});

}  // namespace fablock::detail
