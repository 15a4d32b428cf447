#include "packed/block.hpp"

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

std::uint64_t round_up(std::uint64_t size, std::uint64_t unit) { return (size + unit - 1) / unit * unit; }
std::uint64_t padded(std::uint64_t size) { return round_up(size, sizeof(std::uint64_t)); }

std::uint64_t header_bytes(std::size_t columns) {
  return round_up(sizeof(BlockHeader) + columns * sizeof(Chunk), kLineBytes);
}

// It tells how many columns the block has.
std::uint64_t header_checksum(const Store& store, Bytes lines, std::size_t columns) {
  return hash(lines.first(header_bytes(columns)).subspan(sizeof(BlockHeader::checksum)),
              store.seed() + (std::uint64_t{store.shape.id_of_first(columns)} << 32));
}

std::vector<std::byte> sealed_header(const Store& store, const Block& block) {
  std::vector<std::byte> lines(header_bytes(block.chunks.size()));
  std::memcpy(lines.data(), static_cast<const BlockHeader*>(&block), sizeof(BlockHeader));
  std::memcpy(&lines[sizeof(BlockHeader)], block.chunks.data(), block.chunks.size() * sizeof(Chunk));
  const std::uint64_t checksum = header_checksum(store, lines, block.chunks.size());
  std::memcpy(lines.data(), &checksum, sizeof checksum);
  return lines;
}

// Empty unless the header is intact.
std::optional<std::size_t> count_columns(const Store& store, Bytes lines) {
  const std::uint64_t checksum = load_as<BlockHeader>(lines.data()).checksum;
  for (std::size_t columns = store.shape.size(); columns >= store.shape.original(); --columns) {
    if (checksum == header_checksum(store, lines, columns)) return columns;
  }
  return {};
}

Block decode_block(Bytes lines, std::size_t columns) {
  Block block{load_as<BlockHeader>(lines.data()), std::vector<Chunk>(columns)};
  std::memcpy(block.chunks.data(), &lines[sizeof(BlockHeader)], block.chunks.size() * sizeof(Chunk));
  return block;
}

using Parts = std::array<Bytes, 3>;

Parts parts_of(const Array& array) {
  const Bytes ends = array.type->varies() ? array.offsets.bytes().subspan(sizeof(Array::Offset)) : Bytes();
  return {ends, array.validity.bytes(), array.values.bytes()};
}

std::array<std::size_t, 3> sizes_of(const Type& type, std::size_t rows, const Chunk& chunk) {
  return {type.varies() ? rows * sizeof(Array::Offset) : 0, chunk.nulls == 0 ? 0 : bytes_for_bits(rows),
          chunk.value_bytes};
}

std::uint64_t chunk_bytes(const Shape& shape, const Block& block, std::size_t column) {
  if (!block.stores(column)) return 0;
  std::uint64_t bytes = 0;
  for (const std::size_t size : sizes_of(shape.types[column], block.rows, block.chunks[column]))
    bytes += padded(size);
  return bytes;
}

// The seed is not the block's own, since XXH3 takes as long to prepare one as to hash a short chunk.
std::uint32_t chunk_checksum(const Store& store, const BlockHeader& block, const Parts& parts) {
  std::array<std::uint64_t, 4> sums{block.position};
  for (std::size_t part = 0; part < parts.size(); ++part)
    sums[part + 1] = parts[part].empty() ? 0 : hash(parts[part]);
  return static_cast<std::uint32_t>(hash(std::span(sums), store.seed()));
}

std::uint32_t narrow(const Store& store, std::uint64_t size) {
  if (!std::in_range<std::uint32_t>(size))
    fail(Errc::exhausted, "rows of the dataset '", store.name(), "' are too large for a block");
  return static_cast<std::uint32_t>(size);
}

// Turns pieces of any size into whole lines, so that no store fetches.
class LineWriter {
 public:
  LineWriter(const Store& store, Position at) : store_(store), at_(at) {}

  void add(Bytes bytes) {
    if (held_ != 0) bytes = hold(bytes);
    const std::size_t whole = bytes.size() / kLineBytes * kLineBytes;
    post(bytes.first(whole));
    hold(bytes.subspan(whole));
  }
  void pad_to(std::size_t unit) { hold(Bytes(kZeros).first(round_up(held_, unit) - held_)); }

 private:
  static constexpr std::array<std::byte, kLineBytes> kZeros{};

  // Gives what did not fit in the line.
  Bytes hold(Bytes bytes) {
    const std::size_t taken = std::min(bytes.size(), kLineBytes - held_);
    std::ranges::copy(bytes.first(taken), line_.begin() + held_);
    held_ = (held_ + taken) % kLineBytes;
    if (held_ == 0 && taken != 0) post(line_);
    return bytes.subspan(taken);
  }
  void post(Bytes lines) { store_.post(std::exchange(at_, at_ + lines.size() / kLineBytes), lines); }

  const Store& store_;
  Position at_;
  std::array<std::byte, kLineBytes> line_{};
  std::size_t held_ = 0;
};

void load_chunk(const Store& store, const Block& block, std::size_t column, std::uint64_t place, Array& into,
                Buffer& scratch) {
  if (!block.stores(column)) return into.add_nulls(block.rows);
  into.fill();
  const Chunk& chunk = block.chunks[column];
  const auto [end_bytes, validity_bytes, value_bytes] = sizes_of(*into.type, block.rows, chunk);
  const bool bits = into.type->kind == Type::boolean;
  const auto shift = static_cast<Array::Offset>(into.values.size());
  scratch.clear();
  const std::span<std::byte> spare = scratch.grow(validity_bytes + (bits ? value_bytes : 0));
  const std::array parts{into.offsets.grow(end_bytes), spare.first(validity_bytes),
                         bits ? spare.subspan(validity_bytes) : into.values.grow(value_bytes)};
  for (const std::span<std::byte> part : parts)
    store.load(std::exchange(place, place + padded(part.size())), part);
  if (chunk_checksum(store, block, {parts[0], parts[1], parts[2]}) != chunk.checksum) {
    fail(Errc::corrupt, "column '", store.shape.schema[column].name, "' of the dataset '", store.name(),
         "' is damaged from row ", block.first_row, " up to ", block.end_row());
  }
  for (Array::Offset& end :
       std::span(reinterpret_cast<Array::Offset*>(parts[0].data()), end_bytes / sizeof shift))
    end += shift;
  if (bits) into.values.add_bits(into.rows, parts[2].data(), 0, block.rows);
  into.add_rows(block.rows, chunk.nulls, parts[1].data(), 0);
}

bool has_intact_last_chunk(const Store& store, const Block& block) {
  const std::size_t last = block.chunks.size() - 1;
  if (!block.stores(last)) return block.chunks[last].checksum == chunk_checksum(store, block, {});
  Array values(store.shape.types[last]);
  if (end_of_chunks(store.shape, block) - block.position > store.capacity()) return false;
  const Result<> read = attempt([&] { read_chunks(store, {&block, 1}, {&last, 1}, {&values, 1}); });
  return !read.is(Errc::corrupt) && (read.value(), true);
}

}  // namespace

std::optional<Block> find_block(const Store& store, Position at) {
  request_header(store, at);
  store.log.fabric.fence();
  return load_header(store, at);
}

void request_header(const Store& store, Position at) {
  store.request(at * kLineBytes, header_bytes(store.shape.size()));
}

std::optional<Block> load_header(const Store& store, Position at) {
  std::vector<std::byte> lines(header_bytes(store.shape.size()));
  store.load(at * kLineBytes, lines);
  if (load_as<BlockHeader>(lines.data()).position != at) return {};
  const std::optional<std::size_t> columns = count_columns(store, lines);
  return columns ? std::optional(decode_block(lines, *columns)) : std::nullopt;
}

Block read_block(const Store& store, Position at) {
  if (std::optional<Block> block = find_block(store, at)) return *std::move(block);
  fail(Errc::corrupt, "the block at position ", at, " of the dataset '", store.name(), "' is damaged");
}

void post_header(const Store& store, const Block& block) {
  store.post(block.position, sealed_header(store, block));
}

Block read_unverified(const Store& store, Position at) {
  std::vector<std::byte> lines(header_bytes(store.shape.size()));
  request_header(store, at);
  store.log.fabric.fence();
  store.load(at * kLineBytes, lines);
  if (const std::optional<std::size_t> columns = count_columns(store, lines))
    return decode_block(lines, *columns);
  // A restore may have been cut short while it rewrote the first line. The last chunk's checksum then tells.
  for (std::size_t columns = store.shape.size(); columns > store.shape.original(); --columns) {
    if (Block block = decode_block(lines, columns); has_intact_last_chunk(store, block)) return block;
  }
  return decode_block(lines, store.shape.original());
}

std::uint64_t seal_of(const Store& store, const Block& block) {
  return load_as<BlockHeader>(sealed_header(store, block).data()).checksum;
}

void extend(Manifest& manifest, const BlockHeader& block) {
  std::uint64_t stride = 1;
  for (Position& link : manifest.links) {
    if (manifest.blocks % std::exchange(stride, stride * kLinkStride) == 0) link = block.position;
  }
  ++manifest.blocks;
  manifest.tail = block.end();
  manifest.next_row = block.end_row();
}

std::uint64_t lines_for(std::span<const Array> columns) {
  std::uint64_t bytes = header_bytes(columns.size());
  for (const Array& column : columns) {
    for (const Bytes part : parts_of(column)) bytes += padded(part.size());
  }
  return round_up(bytes, kLineBytes) / kLineBytes;
}

BlockHeader post_block(const Store& store, const BlockHeader& header, std::span<const Array> columns,
                       Bytes stamps) {
  Block block{header, {}};
  block.lines = narrow(store, lines_for(columns) + stamps.size() / kLineBytes);
  block.stamped = !stamps.empty();
  block.rows = columns.front().rows;
  LineWriter writer(store, block.position + header_bytes(columns.size()) / kLineBytes);
  for (const Array& column : columns) {
    const Parts parts = parts_of(column);
    const std::uint32_t nulls = column.is_unfilled() ? Chunk::kUnfilled : narrow(store, column.nulls);
    block.chunks.push_back({narrow(store, column.values.size()), nulls, chunk_checksum(store, block, parts)});
    for (const Bytes part : parts) {
      writer.add(part);
      writer.pad_to(sizeof(std::uint64_t));
    }
  }
  writer.pad_to(kLineBytes);
  if (block.stamped) writer.add(stamps);
  post_header(store, block);
  return static_cast<const BlockHeader&>(block);
}

Position end_of_chunks(const Shape& shape, const Block& block) {
  std::uint64_t bytes = header_bytes(block.chunks.size());
  for (std::size_t column = 0; column < block.chunks.size(); ++column)
    bytes += chunk_bytes(shape, block, column);
  return block.position + round_up(bytes, kLineBytes) / kLineBytes;
}

std::uint64_t bytes_of_chunks(const Shape& shape, const Block& block, std::span<const std::size_t> columns) {
  std::uint64_t bytes = 0;
  for (const std::size_t column : columns) bytes += chunk_bytes(shape, block, column);
  return bytes;
}

void read_chunks(const Store& store, std::span<const Block> blocks, std::span<const std::size_t> columns,
                 std::span<Array> into) {
  std::vector<std::uint64_t> places;
  std::vector<std::uint64_t> starts(store.shape.size() + 1);
  std::vector<std::uint64_t> value_bytes(columns.size());
  for (const Block& block : blocks) {
    starts[0] = block.position * kLineBytes + header_bytes(block.chunks.size());
    for (std::size_t column = 0; column < store.shape.size(); ++column)
      starts[column + 1] = starts[column] + chunk_bytes(store.shape, block, column);
    for (std::size_t i = 0; i < columns.size(); ++i) {
      store.request(places.emplace_back(starts[columns[i]]), starts[columns[i] + 1] - starts[columns[i]]);
      if (columns[i] < block.chunks.size()) value_bytes[i] += block.chunks[columns[i]].value_bytes;
    }
  }
  store.log.fabric.fence();
  for (std::size_t i = 0; i < columns.size(); ++i) into[i].values.reserve(value_bytes[i]);
  Buffer scratch;
  auto place = places.begin();
  for (const Block& block : blocks) {
    for (std::size_t i = 0; i < columns.size(); ++i)
      load_chunk(store, block, columns[i], *place++, into[i], scratch);
  }
}

}  // namespace fablock::detail
