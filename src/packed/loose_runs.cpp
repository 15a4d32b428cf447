#include "packed/loose_runs.hpp"

#include <algorithm>

namespace fablock::detail {
namespace {

// Fewer bytes of nulls cost less than another block does.
constexpr std::uint64_t kMostPaddingBytes = 1024;

std::uint64_t least_bytes_of(const Shape& shape, std::span<const std::size_t> added, std::uint64_t rows) {
  std::uint64_t bytes = 0;
  for (const Type& type : std::span(shape.types).first(shape.original())) bytes += type.null_bytes();
  for (const std::size_t column : added) bytes += shape.types[column].null_bytes();
  return rows * bytes;
}

// Joins each run to the one before it, if that adds no more than so many bytes of nulls.
std::vector<LooseRun> joined(const Shape& shape, std::span<const LooseRun> runs, std::uint64_t most_padding) {
  std::vector<LooseRun> result;
  for (const LooseRun& run : runs) {
    if (!result.empty() && result.back().end_row == run.first_row) {
      LooseRun& last = result.back();
      std::vector<std::size_t> added;
      std::ranges::set_union(last.added, run.added, std::back_inserter(added));
      const std::uint64_t bytes = least_bytes_of(shape, added, run.end_row - last.first_row);
      if (bytes <= std::min(kMostRunBytes, last.least_bytes + run.least_bytes + most_padding)) {
        last = {last.frames + run.frames, std::move(added), last.first_row, run.end_row, bytes};
        continue;
      }
    }
    result.push_back(run);
  }
  return result;
}

}  // namespace

std::vector<LooseRun> runs_to_pack(const Shape& shape, const Log& log, std::size_t first) {
  const std::vector<Array*> nowhere(shape.original());
  std::vector<LooseRun> frames;
  for (const LooseFrame& frame : std::span(log.loose).subspan(first)) {
    std::vector<std::size_t> added;
    if (!shape.added_ids.empty()) added = unpack_frame(shape, log.frames[frame.index], nowhere);
    const std::uint64_t bytes = least_bytes_of(shape, added, frame.rows);
    frames.push_back({1, std::move(added), frame.first_row, frame.end_row(), bytes});
  }
  return joined(shape, joined(shape, frames, 0), kMostPaddingBytes);
}

}  // namespace fablock::detail
