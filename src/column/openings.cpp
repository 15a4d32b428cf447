#include "column/openings.hpp"

namespace fablock::detail {
namespace {

constexpr SourceSlot kSlotsInALine = std::tuple_size_v<Line>;

}  // namespace

KnownOpenings::KnownLine& KnownOpenings::line_with(const Owner& owner, SourceSlot slot) {
  const Epoch epoch = owner.grant().epoch;
  if (epoch - used_in_ > 1) lines_.clear();  // [forget-openings]
  if (std::exchange(used_in_, epoch) != epoch)
    std::erase_if(lines_, [](const KnownLine& line) { return !line.openings; });
  const SourceSlot first = slot - slot % kSlotsInALine;
  const auto found = std::ranges::lower_bound(lines_, first, {}, &KnownLine::first);
  if (found != lines_.end() && found->first == first) return *found;
  const Address address = SourceMap(owner.annex().sources).opening(first);
  request_line(owner.ring.fabric, address);
  return *lines_.insert(found, {first, address});
}

bool KnownOpenings::is_current(const Owner& owner, SourceOpening opening) {
  const SourceSlot slot = slot_of_opening(opening);
  KnownLine& line = line_with(owner, slot);
  if (!line.openings) {
    owner.ring.fabric.fence();
    line.openings = load_line(owner.ring.fabric, line.address);
  }
  return (*line.openings)[slot - line.first] == opening;
}

}  // namespace fablock::detail
