#include "column/cuts.hpp"

#include <algorithm>

#include "column/spilled_cuts.hpp"

namespace fablock::detail {
namespace {

std::vector<SpilledCut> spilled_from_newest(const Ring& ring) {
  std::vector<SpilledCut> cuts = read_spilled_cuts(ring);
  std::ranges::sort(cuts, std::greater(), [](const SpilledCut& spilled) { return spilled.cut.epoch; });
  return cuts;
}

}  // namespace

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

std::vector<Cut> unbroken_cuts(const Ring& ring, const HeadLine& line) {
  std::vector<Cut> cuts(line.cuts.begin(), line.cuts.end());
  if (line.horizon == 0) return cuts;
  const Result<std::vector<SpilledCut>> older = attempt([&] { return spilled_from_newest(ring); });
  if (older.is(Errc::no_space) || older.is(Errc::corrupt)) return cuts;
  Epoch horizon = line.horizon;
  for (const SpilledCut& spilled : older.value()) {
    if (spilled.cut.epoch != horizon) continue;
    cuts.push_back(spilled.cut);
    horizon = spilled.horizon;
  }
  return cuts;
}

HoldsEnd end_of_hold(const Ring& ring, const HeadLine& line, Epoch epoch, Position tail) {
  const auto heed = [&](const Cut& cut) {
    if (epoch < cut.epoch) tail = std::min(tail, cut.tail);
  };
  std::ranges::for_each(line.cuts, heed);
  Epoch horizon = line.horizon;
  if (epoch < horizon) {
    for (const SpilledCut& spilled : spilled_from_newest(ring)) {
      heed(spilled.cut);
      if (spilled.cut.epoch == horizon) horizon = spilled.horizon;
    }
  }
  return {tail, epoch >= horizon};
}

}  // namespace fablock::detail
