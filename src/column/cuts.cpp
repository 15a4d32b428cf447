#include "column/cuts.hpp"

#include <algorithm>

#include "column/spilled_cuts.hpp"

namespace fablock::detail {

// Each write changes one word, and leaves the line true.
void log_cut(const Ring& ring, HeadLine line, Cut cut) {
  auto* entry = std::ranges::find(line.cuts, cut.tail, &Cut::tail);
  if (entry == line.cuts.end()) {
    entry = std::ranges::min_element(line.cuts, {}, &Cut::epoch);
    // A domain with no rows may have plain bytes, and their redo may need all of its area.
    if (entry->epoch != 0 && cut.tail != ring.entry.origin)
      spill_cut(ring, {*entry, std::min(line.horizon, entry->epoch)});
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

HoldsEnd end_of_hold(const Ring& ring, const HeadLine& line, Epoch epoch, Position tail) {
  const auto heed = [&](const Cut& cut) {
    if (epoch < cut.epoch) tail = std::min(tail, cut.tail);
  };
  std::ranges::for_each(line.cuts, heed);
  Epoch horizon = line.horizon;
  if (epoch < horizon) {
    std::vector<SpilledCut> older = read_spilled_cuts(ring);
    std::ranges::sort(older, std::greater(), [](const SpilledCut& spilled) { return spilled.cut.epoch; });
    for (const SpilledCut& spilled : older) {
      heed(spilled.cut);
      if (spilled.cut.epoch == horizon) horizon = spilled.horizon;
    }
  }
  return {tail, epoch >= horizon};
}

}  // namespace fablock::detail
