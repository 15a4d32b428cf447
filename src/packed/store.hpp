// A dataset's extent: its log, a line of heads, its schema, and a ring of blocks.
//
// The log is a column. Small appends are its rows, and stay "loose" until a holder packs them into a block,
// where each column's values lie together. Large appends are written as blocks at once. Either way a block
// counts from when a manifest is committed to the log, so the record's tail decides everything.
//
// Invariants:
//   D1  The log's last manifest accounts for every frame before it. The log's head never passes that
//   manifest. D2  Nothing before the last manifest's tail is written again until `erased` has passed it. D3
//   Writing `first_row` is the commit of a drop. `first_block` and then `erased` follow it. All three only
//   grow.
#pragma once

#include "column/ring.hpp"
#include "packed/type.hpp"

namespace fablock::detail {

// The dataset's owner writes these. A block's position counts lines from 0, and wraps as a column's does.
struct Heads {
  RowNumber first_row = 0;
  Position first_block = 0;
  Position erased = 0;          // The space before it is free.
  Position written = 0;         // No block ends later, committed or not. It tells the space in use.
  std::uint64_t shape_tag = 0;  // See StoredShape::tag().
  // It equals `first_row` once that drop has moved `first_block` and has cleared the log of its rows. It is
  // only a hint for the search for leftovers, so damage makes it 0.
  RowNumber cleared = 0;

  bool same_rows(const Heads& other) const {
    return first_row == other.first_row && first_block == other.first_block;
  }
};

// These need no schema. The first starts a read, and the second fails with Errc::corrupt if they are damaged.
void request_heads(const Ring& log);
Heads load_heads(const Ring& log);
Heads decode_heads(const Ring& log, const Line& line);
// Empty if it is damaged.
std::optional<std::uint64_t> load_shape_tag(const Ring& log);

// The schema as it is stored, which needs no more than the log's ring to be found.
struct StoredShape {
  // Fails with Errc::corrupt if both of its copies are damaged.
  static std::shared_ptr<const StoredShape> read(const Ring& log);
  // For a restore. It has every added column that is intact, whatever the heads say.
  static std::shared_ptr<const StoredShape> salvage(const Ring& log);
  explicit StoredShape(Shape shape, bool from_origin = true);

  // Fails with Errc::invalid_argument if a dataset of that size would have little room for rows.
  void require_room(std::string_view name, std::uint64_t bytes) const;
  // Of the line of heads and both copies.
  std::uint64_t lines() const { return 1 + 2 * encoded.size() / kLineBytes; }
  // It rises with each added column, and is 0 with none.
  std::uint64_t tag() const { return shape.added_ids.size() << 32 | shape.id_of_first(shape.size()); }
  std::shared_ptr<const StoredShape> with(std::span<const Field> added) const;

  Shape shape;
  bool from_origin;  // Its rows are numbered from the log's origin. Format 2 numbered them from 0.
  std::vector<std::byte> encoded;  // The original columns.
};

class Store {
 public:
  // Fails with Errc::invalid_argument if the schema leaves no room for blocks.
  Store(const Ring& log, const StoredShape& stored);

  const std::string& name() const { return log.entry.name; }
  // Seeds a checksum, so that no other dataset's bytes pass.
  std::uint64_t seed() const;

  // Where its rows began, whatever has been dropped since.
  RowNumber first_number() const { return stored_.from_origin ? log.entry.origin : 0; }

  // Fails with Errc::corrupt if they are damaged.
  Heads read_heads() const;
  std::optional<RowNumber> read_first_row_if_intact() const;
  // These fence. Only one word of the heads may change at a time. They get this shape's tag, unless theirs is
  // later.
  void write_heads(const Heads& heads) const;
  void write_shape() const;
  void write_added_columns() const;
  bool has_both_copies_of_shape() const;
  // The words that Heads::same_rows() compares.
  AddressRange row_heads() const { return {preamble().begin, preamble().begin + 2 * sizeof(std::uint64_t)}; }
  // Where the heads and the schema are.
  AddressRange preamble() const { return {base_ - stored_.lines() * kLineBytes, base_}; }

  // The ring of blocks. Its places count bytes, from position 0.
  std::uint64_t capacity() const { return bytes_ / kLineBytes; }
  void request(std::uint64_t place, std::size_t size) const;
  void load(std::uint64_t place, std::span<std::byte> into) const;
  // Stores and flushes whole lines.
  void post(Position at, Bytes lines) const;
  void erase(Pool& pool, Position from, Position to) const;
  // Where those positions are: one range, or two if they wrap.
  std::vector<AddressRange> ranges(Position from, Position to) const;

  const Ring log;
  const Shape& shape;

 private:
  template <class Visit>
  void for_each_piece(std::uint64_t place, std::size_t size, Visit&& visit) const;

  const StoredShape& stored_;
  Address base_;
  std::uint64_t bytes_ = 0;
};

}  // namespace fablock::detail
