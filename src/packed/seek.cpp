#include "packed/seek.hpp"

#include "column/gaps.hpp"

namespace fablock::detail {

Division divide_blocks(const Store& store, const Manifest& manifest, const Heads& heads,
                       const std::function<bool(const Block&)>& comes_before) {
  Position after = manifest.tail;
  Links links = manifest.links;
  for (std::size_t level = links.size(); level-- != 0;) {
    while (links[level] >= heads.first_block && links[level] < after) {
      const std::optional<Block> block = find_block(store, links[level]);
      if (!block && level != 0) break;
      const Block& found = block ? *block : read_block(store, links[level]);
      if (comes_before(found)) {
        if (level != 0) break;
        return {found, after, links};
      }
      after = found.position;
      links = found.links;
    }
  }
  return {std::nullopt, after, links};
}

Place seek(const Store& store, const Manifest& manifest, const Heads& heads, RowNumber row) {
  if (row >= manifest.next_row || heads.first_block >= manifest.tail)
    return {manifest.tail, row == manifest.next_row, manifest.tail, manifest.links};
  if (row == heads.first_row) {
    const std::optional<Block> first = find_block(store, heads.first_block);
    if (first && first->end_row() > row)
      return {first->position, true, first->end(), {}, first->continues != 0};
  }
  const auto [found, after, links] =
      divide_blocks(store, manifest, heads, [&](const Block& block) { return block.first_row <= row; });
  if (!found) return {after, false, after, links};
  if (row < found->end_row()) return {found->position, true, after, links, found->continues != 0};
  return {after, row == found->end_row(), after, links, found->continued != 0};
}

RowNumber end_of_rows_before(const Store& store, const Log& log, const Heads& heads, RowNumber row) {
  RowNumber end = row;
  if (const auto later = std::ranges::lower_bound(log.loose, row, {}, &LooseFrame::first_row);
      later != log.loose.begin()) {
    end = std::prev(later)->end_row();
  } else if (const Place place = seek(store, log.manifest, heads, row - 1); place.block == place.after) {
    const bool has_earlier = heads.first_block <= place.links[0] && place.links[0] < place.after;
    end = has_earlier ? read_block(store, place.links[0]).end_row() : 0;
  }
  return std::clamp(end, heads.first_row, row);
}

RowNumber first_row_from(const Store& store, const Log& log, const Place& place, RowNumber row) {
  if (place.block < log.manifest.tail) return std::max(row, read_block(store, place.block).first_row);
  const auto next = std::ranges::upper_bound(log.loose, row, {}, &LooseFrame::end_row);
  return next != log.loose.end() ? std::max(row, next->first_row) : log.end;
}

// A drop leaves the first row's number before a restore's gap. Damage is left for a read to report.
static RowNumber first_stored_row(const Store& store, const Heads& heads, const Log& log) {
  const Result<RowNumber> first = attempt([&] {
    return first_row_from(store, log, seek(store, log.manifest, heads, heads.first_row), heads.first_row);
  });
  return first.is(Errc::corrupt) ? heads.first_row : first.value();
}

// From the far side of a restore's gap a reader could not tell
// which copy had been restored, so it stays on the near side.
RowNumber end_of_rows(const Store& store, const Heads& heads, const Log& log) {
  if (log.end % kGapGrid > kAfterLostRows || log.end <= heads.first_row) return log.end;
  const Result<RowNumber> end = attempt([&] { return end_of_rows_before(store, log, heads, log.end); });
  return end.is(Errc::corrupt) ? log.end : end.value();
}

// A reader that starts at the end wants no earlier row, so it need not hear of those that were taken out.
Bounds bounds_of_rows(const Store& store, const Heads& heads, const Log& log) {
  if (!may_have_gaps(heads.first_row, log.end)) return {heads.first_row, log.end};
  const RowNumber end = log.end % kGapGrid == 0 ? end_of_rows(store, heads, log) : log.end;
  return {std::min(first_stored_row(store, heads, log), end), end};
}

}  // namespace fablock::detail
