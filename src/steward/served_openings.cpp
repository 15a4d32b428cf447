#include "steward/served_openings.hpp"

namespace fablock::detail {

Extent ServedOpenings::next_read(const SourceMap& map) const {
  constexpr std::size_t kUsualSlots = 256;
  const SourceSlot slots = std::min<std::size_t>(std::max(openings_.size(), kUsualSlots), map.capacity());
  return {map.count(), (map.opening(slots) - map.count() + kLineBytes - 1) / kLineBytes * kLineBytes};
}

void ServedOpenings::see(const SourceMap& map, Bytes read) {
  Line count;
  std::memcpy(count.data(), read.data(), kLineBytes);
  openings_.resize(map.decode_count(count));
  const std::span into = std::as_writable_bytes(std::span(openings_));
  if (into.size() > read.size() - kLineBytes) return;
  std::ranges::copy(read.subspan(kLineBytes, into.size()), into.begin());
  state = State::known;
}

bool ServedOpenings::admit(PackedRows rows) const {
  return all_stamps(rows, [&](const SourceStamp& stamp) {
    const SourceSlot slot = slot_of_opening(stamp.opening);
    return slot < openings_.size() && openings_[slot] == stamp.opening;
  });
}

}  // namespace fablock::detail
