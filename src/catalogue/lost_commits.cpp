#include "catalogue/lost_commits.hpp"

#include <limits>

#include "catalogue/frame_header.hpp"
#include "fabric/access.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

bool LostCommits::has_rows_past(std::uint64_t tail, Epoch epoch) const {
  if (pool.costs().network) return false;
  const FrameHome home{layout.salt(), entry.index, entry.generation};
  const std::uint64_t capacity = entry.ring_bytes() / kLineBytes;
  for (std::uint64_t at = tail; at - tail < capacity;) {
    const Address address = entry.extent.address + (at - entry.origin) % capacity * kLineBytes;
    // A full disk may refuse to read a page, but only one that nobody has written.
    const Result<Line> line = attempt([&] { return read_line(fabric, address); });
    if (line.is(Errc::no_space)) return false;
    const HeaderWords words{line.value()[0], line.value()[1], line.value()[2]};
    if (words[2] != header_checksum(home, at, words)) return false;
    const auto header = unpack<StoredHeader>(words);
    if (header.epoch >= epoch) return true;
    at += frame_lines(header.size);
  }
  return false;
}

// An office keeps a column's epochs in its journal, and a torn record may hide a grant.
bool LostCommits::went_back(const Record& record) const {
  if (record.delegated() || !has_rows_past(tail_of(record.cargo), record.holder_epoch() + 1)) return false;
  Cell cell(layout.domain(entry.index).record(), layout.salt());
  return unpack<Record>(cell.read(fabric)) == record && !cell.torn();
}

Epoch LostCommits::first_sound_epoch(const Record& record) const {
  if (record.delegated() || !has_rows_past(tail_of(record.cargo), record.holder_epoch())) return 0;
  return went_back(record) ? std::numeric_limits<Epoch>::max() : record.holder_epoch() + 1;
}

Error LostCommits::error() const {
  return {Errc::corrupt,
          text("the record of the column '", entry.name,
               "' is older than its rows, so its disk has lost a write: run `fablock restore`")};
}

}  // namespace fablock::detail
