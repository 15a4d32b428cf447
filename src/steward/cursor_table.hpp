// A steward's copy of its office's cursors, which only it writes. On memory a write of part of a line has to
// fetch the line first, and neighbouring lines cost little more than one. So it writes whole stretches there,
// in which most cursors keep their bytes.
#pragma once

#include "lock/office/seal.hpp"

namespace fablock::detail {

class CursorTable {
 public:
  // It must be read after the redo.
  CursorTable(Fabric& fabric, const OfficeMap& map);

  std::span<const std::byte> bytes() const { return bytes_; }
  void set(Seat sender, const SenderCursor& cursor);
  // Those that have been set since the last call, in no order.
  void write_changes(AccessBatch& batch);

 private:
  const OfficeMap map_;
  std::vector<std::byte> bytes_;
  std::vector<Seat> changed_;
};

}  // namespace fablock::detail
