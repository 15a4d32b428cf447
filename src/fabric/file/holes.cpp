#include "fabric/file/holes.hpp"

#include <algorithm>

namespace fablock::detail {
namespace {

constexpr std::uint64_t kPageBytes = 4096;
constexpr std::uint64_t kLongestStretch = 1 << 20;

}  // namespace

// SEEK_HOLE would walk to the end of a stretch, however many gigabytes away.
AddressRange next_written_in(const Medium& medium, AddressRange within) {
  medium.reveal_writes();
  const auto next_data = [&](Address from) { return medium.next_data(kRegionOffset + from) - kRegionOffset; };
  const Address begin = std::min(next_data(within.begin), within.end);
  const Address limit = std::min(begin + kLongestStretch, within.end);
  Address end = begin;
  do {
    end = (end / kPageBytes + 1) * kPageBytes;
  } while (end < limit && next_data(end) == end);
  return {begin, std::min(end, limit)};
}

void discard_in(const Medium& medium, Fabric& fabric, AddressRange range,
                const std::function<bool(AddressRange pages)>& punch) {
  const auto store_zeros = [&](Address begin, Address end) { fabric.Fabric::discard(begin, end - begin); };
  while (range.begin < range.end) {
    const auto [begin, end] = next_written_in(medium, range);
    const Address first_page = std::min((begin + kPageBytes - 1) / kPageBytes * kPageBytes, end);
    const AddressRange pages{first_page, std::max(end / kPageBytes * kPageBytes, first_page)};
    if (pages.begin < pages.end && !medium.is_device() && punch(pages)) {
      store_zeros(begin, pages.begin);
      store_zeros(pages.end, end);
    } else {
      store_zeros(begin, end);
    }
    range.begin = end;
  }
}

}  // namespace fablock::detail
