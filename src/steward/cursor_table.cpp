#include "steward/cursor_table.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kLongestGap = 4 * kLineBytes;  // Inside one stretch.

}  // namespace

CursorTable::CursorTable(Fabric& fabric, const OfficeMap& map)
    : map_(map), bytes_(map.padded(map.seats() * SenderCursor::kBytes)) {
  const Copy copy{map.cursor(0), bytes_};
  fabric.read_in_order(std::array{Copies(&copy, 1)});
}

void CursorTable::set(Seat sender, const SenderCursor& cursor) {
  store_cursor(map_, sender, cursor, std::span(bytes_).subspan(sender * SenderCursor::kBytes));
  changed_.push_back(sender);
}

void CursorTable::write_changes(AccessBatch& batch) {
  const std::size_t granule = map_.padded(1), gap = granule == kLineBytes ? kLongestGap : 0;
  const auto start_of = [&](Seat sender) { return sender * SenderCursor::kBytes / granule * granule; };
  std::ranges::sort(changed_);
  for (auto next = changed_.begin(); next != changed_.end();) {
    const std::size_t begin = start_of(*next);
    std::size_t end = begin;
    for (; next != changed_.end() && start_of(*next) <= end + gap; ++next)
      end = map_.padded((*next + 1) * SenderCursor::kBytes);
    batch.write(map_.cursor(0) + begin, bytes().subspan(begin, end - begin));
  }
  changed_.clear();
}

}  // namespace fablock::detail
