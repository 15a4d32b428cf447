// The openings of a column's sources, as a steward reads them once a stamped run has come for that column.
// They cannot change while the office has it (U1 in column/source_table.hpp).
#pragma once

#include "column/source_table.hpp"

namespace fablock::detail {

class ServedOpenings {
 public:
  enum class State : std::uint8_t { unread, wanted, known };

  // What to read next, and what came of it. Most tables need one read, and the others stay `wanted`.
  Extent next_read(const SourceMap& map) const;
  void see(const SourceMap& map, Bytes read);

  // Whether each of those rows has the stamp of a current opening.
  bool admit(PackedRows rows) const;

  State state = State::unread;

 private:
  std::vector<SourceOpening> openings_;
};

}  // namespace fablock::detail
