#include "column/cuts.hpp"

#include <algorithm>

namespace fablock::detail {

// Each write changes one word, and leaves the line true.
void log_cut(const Ring& ring, HeadLine line, Cut cut) {
  auto* entry = std::ranges::find(line.cuts, cut.tail, &Cut::tail);
  if (entry == line.cuts.end()) {
    entry = std::ranges::min_element(line.cuts, {}, &Cut::epoch);
    if (entry->epoch > line.horizon) {
      line.horizon = entry->epoch;
      ring.write_head_line(line);
    }
    entry->tail = cut.tail;
    ring.write_head_line(line);
  }
  entry->epoch = cut.epoch;
  ring.write_head_line(line);
}

Position tail_after(const HeadLine& line, Epoch epoch, Position tail) {
  for (const Cut& cut : line.cuts) {
    if (epoch < cut.epoch) tail = std::min(tail, cut.tail);
  }
  return tail;
}

}  // namespace fablock::detail
