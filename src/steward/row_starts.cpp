#include "steward/row_starts.hpp"

namespace fablock::detail {
namespace {

// A row that is longer than this share of a step has both of its ends noted.
constexpr std::uint64_t kShareOfALongRow = 8;

}  // namespace

void RowStarts::add_row(std::uint64_t lines) {
  newest_ = std::exchange(tail_, tail_ + lines);
  if (tail_ > *starts_.rbegin() + step_) starts_.insert(starts_.end(), newest_);
}

void RowStarts::forget_before(Position head) {
  starts_.erase(starts_.begin(), starts_.insert(head).first);
  newest_ = std::max(newest_, head);
  if (head <= searched_to_) return;
  searched_to_ = std::min(head, first_tail_);
  search_.reset();
}

Position RowStarts::from(Position position) const {
  const auto start = starts_.lower_bound(position);
  if (start != starts_.end()) return *start;
  return position <= newest_ ? newest_ : tail_;
}

std::optional<Position> RowStarts::before(Position position) const {
  if (position > newest_) return newest_;
  const auto start = starts_.lower_bound(position);
  return start == starts_.begin() ? std::nullopt : std::optional(*std::prev(start));
}

Bounds RowStarts::probe(int number, Position floor) const {
  const Position first = search_ ? search_->next : std::max(searched_to_ + step_, floor);
  const Position at = std::min(first + number * step_, first_tail_);
  return {at, std::min(at + (number == 0 ? probe_lines_ : std::min(probe_lines_, step_)), first_tail_)};
}

bool RowStarts::see_probe(const FrameHome& home, Position at, Bytes lines) {
  if (at <= searched_to_) return true;
  Search search = std::exchange(search_, std::nullopt).value_or(Search{at, at});
  std::optional<FrameHeader> header;
  for (; !lines.empty() && !(header = decode_header(home, at, lines));
       lines = lines.subspan(kLineBytes), ++at)
    search.trailer_size = decode_trailer(lines.first(kLineBytes)).size;
  if (!header && at < first_tail_) {
    probe_lines_ = std::min(4 * probe_lines_, kMostProbeLines);
    search.next = at;
    search_ = search;
    return false;
  }
  // The long row that ends here may have to stay. Its trailer says where it starts, and a probe verifies
  // that.
  const std::uint64_t length = frame_lines(search.trailer_size);
  const std::uint64_t passed = at - std::min(at, search.began);
  if (!search.went_back && passed > step_ / kShareOfALongRow && length > passed &&
      length < at - searched_to_) {
    search_ = {.began = search.began, .next = at - length, .went_back = true};
    return false;
  }
  note_found(at);
  if (header && frame_lines(header->size) > std::max<std::uint64_t>(step_ / kShareOfALongRow, 1))
    note_found(std::min(at + frame_lines(header->size), first_tail_));
  return !search.went_back;
}

void RowStarts::note_found(Position start) {
  searched_to_ = start;
  starts_.insert(start);
}

}  // namespace fablock::detail
