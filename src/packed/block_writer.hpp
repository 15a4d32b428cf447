// Turns a log's loose rows, or a large append, into blocks.
#pragma once

#include "packed/bulk.hpp"
#include "packed/log.hpp"

namespace fablock::detail {

// Starts the writes of blocks past a manifest's tail. They mean nothing until manifest() is committed at
// `commit`. Whatever does not fit fails with Errc::column_full.
class BlockWriter {
 public:
  // Hears where each block will end, before it is written.
  using Announce = std::function<void(Position)>;

  BlockWriter(const Store& store, const Heads& heads, const Manifest& manifest, Position commit,
              Announce announce)
      : store_(store), heads_(heads), manifest_(manifest), commit_(commit), announce_(std::move(announce)) {}
  // One that writes nothing. It finds where the blocks would end, or how they would fail in an empty ring.
  static BlockWriter rehearsal(const Store& store, RowNumber first_row, const Manifest& manifest);

  // The log's loose rows, but for frames that have been dropped. Later rows are numbered from the log's end.
  void add(const Log& log);
  void add(const Bulk& bulk, const LastStamps& stamps = {});
  const Manifest& manifest() const { return manifest_; }
  bool has_left_out_rows() const { return has_left_out_rows_; }

 private:
  // The stamps go with the last block of an append.
  void add(std::span<const Array> columns, RowNumber first_row, bool continues, bool continued,
           const LastStamps& stamps);
  void require_room(std::uint64_t lines);

  const Store& store_;
  Heads heads_;
  Manifest manifest_;
  Position commit_;
  Announce announce_;  // Null in a rehearsal.
  bool has_left_out_rows_ = false;
};

}  // namespace fablock::detail
