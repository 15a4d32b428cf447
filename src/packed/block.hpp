// A block: a header, a directory, and then each column's values as one chunk with a checksum of its own.
#pragma once

#include "packed/array.hpp"
#include "packed/store.hpp"

namespace fablock::detail {

// Where earlier blocks start: the last one, and the last whose count was a multiple of 32 and of 1,024.
using Links = std::array<Position, 3>;
inline constexpr std::uint64_t kLinkStride = 32;

// Where the blocks end. Committing one to the log commits the blocks before it.
struct Manifest {
  Position tail = 0;
  RowNumber next_row = 0;
  std::uint64_t blocks = 0;  // That have ever been written.
  Links links{};
};

struct BlockHeader {
  std::uint64_t checksum = 0;  // Of the rest and of the directory.
  Position position = 0;
  RowNumber first_row = 0;
  Position commit = 0;      // Where in the log its manifest goes.
  std::uint32_t lines = 0;  // From here to the next block.
  std::uint32_t rows : 29 = 0;
  std::uint32_t stamped : 1 = 0;    // Stamps follow its chunks. See block_stamps.hpp.
  std::uint32_t continued : 1 = 0;  // The next block has more of the same append.
  std::uint32_t continues : 1 = 0;  // So has the last.
  Links links{};

  Position end() const { return position + lines; }
  RowNumber end_row() const { return first_row + rows; }
};
static_assert(sizeof(BlockHeader) == kLineBytes);

// A chunk has up to three parts, each padded to 8 bytes: where each row ends, the validity bits, and the
// values. The chunk of an unfilled array has none of them.
struct Chunk {
  // It stands in `nulls`. A reader of format 4 then expects validity bits, and so fails the checksum.
  static constexpr std::uint32_t kUnfilled = 0xFFFF'FFFF;

  std::uint32_t value_bytes = 0;
  std::uint32_t nulls = 0;
  std::uint32_t checksum = 0;
};

struct Block : BlockHeader {
  bool stores(std::size_t column) const {
    return column < chunks.size() && chunks[column].nulls != Chunk::kUnfilled;
  }

  std::vector<Chunk> chunks;  // It lacks those of columns that were added later.
};

// Empty unless an intact header and directory are there.
std::optional<Block> find_block(const Store& store, Position at);
// The same in two steps, with a fence between that several can share.
void request_header(const Store& store, Position at);
std::optional<Block> load_header(const Store& store, Position at);
// As find_block(), but it fails with Errc::corrupt.
Block read_block(const Store& store, Position at);
// Starts the write of the header and the directory, and seals them.
void post_header(const Store& store, const Block& block);
// What lies there, which may be anything, and the checksum that post_header() would give a block.
Block read_unverified(const Store& store, Position at);
std::uint64_t seal_of(const Store& store, const Block& block);
// Takes in a block that starts at the manifest's tail.
void extend(Manifest& manifest, const BlockHeader& block);

std::uint64_t lines_for(std::span<const Array> columns);
// Starts the write of a block. `header` has all but its checksum and its sizes. It gives the whole of it.
BlockHeader post_block(const Store& store, const BlockHeader& header, std::span<const Array> columns,
                       Bytes stamps = {});
Position end_of_chunks(const Shape& shape, const Block& block);

// Adds those columns of the blocks to `into`, with one wait for the memory. It fails with Errc::corrupt if a
// chunk is not intact.
void read_chunks(const Store& store, std::span<const Block> blocks, std::span<const std::size_t> columns,
                 std::span<Array> into);
// What read_chunks() would read of it.
std::uint64_t bytes_of_chunks(const Shape& shape, const Block& block, std::span<const std::size_t> columns);

}  // namespace fablock::detail
