// What a dataset's owner does: it packs the log, writes large appends as blocks, and drops rows.
#pragma once

#include "column/owner.hpp"
#include "packed/block_writer.hpp"
#include "table/doubt.hpp"

namespace fablock::detail {

// By path, it waits until the disk has the dataset's pages. It needs no lock.
void persist_extent(const Ring& log);

// One peer's way of writing a dataset. Only the thread that holds the lock uses it.
class Packer {
 public:
  Packer() = default;
  explicit Packer(std::shared_ptr<const StoredShape> stored) : stored_(std::move(stored)) {}

  // Stores the schema and commits the first manifest, unless the dataset has them.
  void create(Holding& holding);
  // Comes before rows are stored. It packs a log that is filling, in a commit of its own, and gives the lines
  // that rows may then take. Those are at least most_loose_lines(), unless the dataset is full or damaged.
  std::uint64_t make_room(Holding& holding);
  // Fails unless that many lines of rows fit at `at`, and a manifest after them.
  void require_room(Owner& owner, Position at, std::uint64_t lines) const;
  // Writes the blocks, and stores their manifest at the tail without flushing it. That carries any stamp.
  void store(Holding& holding, const Bulk& bulk, const SourceStamp& stamp = {});
  // For once the blocks are committed. The second drops the earlier blocks that the limit of bytes has no
  // room for, and need not be called unless the first says so.
  bool has_drop_to_make(Holding& holding) const;
  void drop_surplus(Holding& holding);
  void drop_before(Holding& holding, RowNumber row, CallDoubt& doubt);
  // It does nothing if the dataset has a column of that name.
  void add_column(Holding& holding, const Field& field, CallDoubt& doubt);
  // Drops the rows before that one and those beyond its limit of bytes. False if a hold has kept some.
  bool trim(Holding& holding, RowNumber expired);
  // Erases whatever a drop that was cut short has left.
  void finish_drop(Holding& holding);

 private:
  // Why the log could not be packed, and what must change before another try.
  struct Obstacle {
    Error error;
    std::uint64_t progress;  // A sum of heads, so it grows when either does.
    std::uint64_t extent_bytes;
  };

  Store store_of(const Owner& owner);
  // Erases the blocks that a drop has left, all in this hold.
  void resume_erasure(Holding& holding);
  void pack(Holding& holding, const Store& store, const Log& log);
  void add_log(BlockWriter& writer, const Log& log);

  std::shared_ptr<const StoredShape> stored_;
  std::optional<Obstacle> obstacle_;
  bool log_has_dropped_rows_ = false;  // The last packing left them out.
};

}  // namespace fablock::detail
