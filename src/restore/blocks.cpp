#include "restore/blocks.hpp"

#include <numeric>

#include "catalogue/erase.hpp"
#include "packed/upkeep.hpp"
#include "restore/mend.hpp"

namespace fablock::detail {
namespace {

std::vector<std::byte> read_lines(const Store& store, Position at, std::uint64_t lines) {
  std::vector<std::byte> bytes(lines * kLineBytes);
  store.request(at * kLineBytes, bytes.size());
  store.log.fabric.fence();
  store.load(at * kLineBytes, bytes);
  return bytes;
}

}  // namespace

FoundBlocks find_blocks(Pool& pool, const Store& store) {
  FoundBlocks found;
  constexpr std::uint64_t kBytesPerRead = 1 << 20;
  const AddressRange ring = store.ranges(0, store.capacity()).front();
  std::vector<std::byte> lines;
  for (AddressRange left = ring; left.begin < left.end;) {
    const AddressRange written = next_written(pool, store.log.fabric, left);
    if (written.begin == written.end) break;
    const std::uint64_t place = (written.begin - ring.begin) / kLineBytes * kLineBytes;
    lines.resize(std::min(kBytesPerRead, written.end - ring.begin - place));
    store.request(place, lines.size());
    store.log.fabric.fence();
    store.load(place, lines);
    for (std::uint64_t offset = 0; offset < lines.size(); offset += kLineBytes) {
      const auto header = load_as<BlockHeader>(&lines[offset]);
      const bool plausible = header.rows != 0 && header.position <= kMaxPosition &&
                             header.position % store.capacity() == (place + offset) / kLineBytes;
      if (!plausible) continue;
      Block block = read_unverified(store, header.position);
      (block.checksum == seal_of(store, block) ? found.sealed : found.unsealed).push_back(std::move(block));
    }
    left.begin = ring.begin + place + lines.size();
  }
  std::ranges::sort(found.sealed, {}, &Block::position);
  std::ranges::sort(found.unsealed, {}, &Block::position);
  return found;
}

bool has_intact_chunks(const Store& store, const Block& block) {
  std::vector<std::size_t> columns(store.shape.size());
  std::iota(columns.begin(), columns.end(), 0);
  return block.lines <= store.capacity() &&
         bytes_of_chunks(store.shape, block, columns) <= block.lines * kLineBytes &&
         is_intact([&] { verify_block(store, block); });
}

std::vector<Block> whole_appends(const Store& store, std::vector<Block> blocks) {
  std::vector<Block> kept;
  std::size_t whole = 0;
  for (Block& block : blocks) {
    const Block* last = kept.size() > whole ? &kept.back() : nullptr;
    const bool follows = last != nullptr && block.continues && block.commit == last->commit &&
                         block.first_row == last->end_row();
    if (!follows) {
      kept.resize(whole);
      // Only a drop may have taken the start of an append.
      if (block.continues) {
        const std::optional<RowNumber> first_row = store.read_first_row_if_intact();
        if (first_row ? block.first_row > *first_row : !kept.empty()) continue;
      }
      if (!kept.empty() && (block.commit < kept.back().commit || block.first_row < kept.back().end_row()))
        continue;
      // That drop took the earlier blocks too, though the disk may still have some.
      if (block.continues) kept.resize(whole = 0);
    }
    if (!kept.emplace_back(std::move(block)).continued) whole = kept.size();
  }
  kept.resize(whole);
  return kept;
}

Manifest relink(const Store& store, std::span<Block> blocks) {
  Manifest manifest;
  for (std::size_t i = 0; i < blocks.size(); ++i) {
    Block& block = blocks[i];
    const std::uint64_t lines = i + 1 < blocks.size() ? blocks[i + 1].position - block.position : block.lines;
    if (lines > std::numeric_limits<std::uint32_t>::max())
      fail(Errc::corrupt, "the dataset '", store.name(), "' has lost too long a stretch to be mended");
    block.lines = lines;
    block.links = manifest.links;
    extend(manifest, block);
  }
  return manifest;
}

bool has_header_of(const Store& store, const Block& block) {
  const std::optional<Block> stored = find_block(store, block.position);
  return stored && stored->checksum == seal_of(store, block);
}

void rewrite_header(const Store& store, const Block& block) {
  std::vector<std::byte> line = read_lines(store, block.position, 1);
  const std::uint64_t checksum = seal_of(store, block);
  std::memcpy(line.data(), &checksum, sizeof checksum);
  store.post(block.position, line);
  store.log.fabric.fence();
  post_header(store, block);
  store.log.fabric.fence();
}

std::size_t save_blocks(const Store& store, std::span<const Block> blocks, Losses& losses) {
  std::size_t rows = 0;
  for (const Block& block : blocks) {
    if (!has_intact_chunks(store, block)) continue;
    rows += block.rows;
    losses.take({.domain = store.name(),
                 .position = block.first_row,
                 .contents = read_lines(store, block.position, block.lines),
                 .block = true});
  }
  return rows;
}

void take_blocks(const Store& store, std::span<const Block> blocks, Losses& losses) {
  if (const std::size_t rows = save_blocks(store, blocks, losses); rows != 0)
    losses.name(store.name(), "took out ", count_of(rows, "row"),
                " of appends that are not whole or not committed, from row ", blocks.front().first_row);
}

std::size_t save_loose_rows(const Store& store, const Log& log, Losses& losses) {
  std::size_t rows = 0;
  for (const LooseFrame& frame : log.loose) {
    const Row& row = log.frames.rows[frame.index];
    const Bytes contents = log.frames[frame.index];
    losses.take({store.name(), row.position, row.epoch, {contents.begin(), contents.end()}});
    rows += frame.rows;
  }
  return rows;
}

}  // namespace fablock::detail
