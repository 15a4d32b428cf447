#include "packed/block_writer.hpp"

#include "packed/block_stamps.hpp"
#include "packed/loose_runs.hpp"

namespace fablock::detail {
namespace {

// A block is put together in the processor's cache.
constexpr std::uint64_t kBlockBytes = 512 << 10;
// Space comes back a block at a time, so a small dataset has smaller ones.
constexpr std::uint64_t kFewestBlocks = 16;

}  // namespace

BlockWriter BlockWriter::rehearsal(const Store& store, RowNumber first_row, const Manifest& manifest) {
  return {store, {.first_row = first_row, .erased = manifest.tail}, manifest, 0, nullptr};
}

void BlockWriter::add(const Log& log) {
  std::size_t first = 0;
  while (first < log.loose.size() && log.loose[first].end_row() <= heads_.first_row) ++first;
  has_left_out_rows_ = first != 0;
  const std::vector<LooseRun> runs = runs_to_pack(store_.shape, log, first);
  std::uint64_t least_bytes = 0;
  for (const LooseRun& run : runs) least_bytes += run.least_bytes;
  require_room(least_bytes / kLineBytes);
  Position stamps_from = log.manifest_at ? *log.manifest_at + 1 : 0;
  for (bool continues = false; const LooseRun& run : runs) {
    std::vector<Array> columns = arrays_for(std::span(store_.shape.types).first(run.columns(store_.shape)));
    log.unpack(store_.shape, first, run.frames, pointers_to(columns));
    const RowNumber first_row = log.loose[first].first_row;
    first += run.frames;
    // As one append, so that a restore never takes the first blocks of a packing that failed for all of it.
    const bool continued =
        first < log.loose.size() && log.loose[first].first_row == log.loose[first - 1].end_row();
    const Position stamps_to = continued ? stamps_from : log.position_of_loose(first);
    add(columns, first_row, std::exchange(continues, continued), continued,
        log.stamps_within({std::exchange(stamps_from, stamps_to), stamps_to}));
  }
  manifest_.next_row = log.end;
}

void BlockWriter::add(const Bulk& bulk, const LastStamps& stamps) {
  const auto require_size = [&](std::uint64_t lines) {
    if (lines <= store_.capacity()) return;
    fail(Errc::invalid_argument, "the rows need at least ", lines * kLineBytes, " bytes, and the dataset '",
         store_.name(), "' has only ", store_.capacity() * kLineBytes,
         " even when it is empty: grow it, or send less at once");
  };
  require_size(bulk.least_bytes / kLineBytes);
  const std::uint64_t part_bytes = std::min(kBlockBytes, store_.capacity() * kLineBytes / kFewestBlocks);
  const std::uint64_t stamp_lines = encode_stamps(store_, manifest_.tail, stamps).size() / kLineBytes;
  require_room(bulk.least_bytes / kLineBytes);
  if (manifest_.next_row + bulk.rows > kMaxPosition)
    fail(Errc::exhausted, "the dataset '", store_.name(), "' has used all its row numbers");
  const Position start = manifest_.tail;
  bool continues = false;
  bulk.for_each_part(part_bytes, [&](std::vector<Array>& columns, bool last) {
    require_size(manifest_.tail - start + lines_for(columns) + stamp_lines);
    add(columns, manifest_.next_row, std::exchange(continues, true), !last, stamps);
  });
}

void BlockWriter::add(std::span<const Array> columns, RowNumber first_row, bool continues, bool continued,
                      const LastStamps& stamps) {
  const auto encoded = continued ? std::vector<std::byte>() : encode_stamps(store_, manifest_.tail, stamps);
  const std::uint64_t lines = lines_for(columns) + encoded.size() / kLineBytes;
  require_room(lines);
  const BlockHeader header{.position = manifest_.tail,
                           .first_row = first_row,
                           .commit = commit_,
                           .continued = continued,
                           .continues = continues,
                           .links = manifest_.links};
  if (announce_) {
    announce_(manifest_.tail + lines);
    extend(manifest_, post_block(store_, header, columns, encoded));
  } else {
    manifest_.tail += lines;
  }
}

void BlockWriter::require_room(std::uint64_t lines) {
  if (manifest_.tail + lines > kMaxPosition)
    fail(Errc::exhausted, "the dataset '", store_.name(), "' has used all its positions");
  const std::uint64_t free = store_.capacity() - std::min(store_.capacity(), manifest_.tail - heads_.erased);
  if (lines <= free) return;
  fail(Errc::column_full, "the dataset '", store_.name(), "' is full: its next rows need ",
       lines * kLineBytes, " bytes, and ", free * kLineBytes, " of its ", store_.log.entry.extent.size,
       " are free");
}

}  // namespace fablock::detail
