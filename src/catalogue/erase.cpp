#include "catalogue/erase.hpp"

#include "fabric/access.hpp"

namespace fablock::detail {

// The pool gives up on a silent word server sooner than the fabric does, so the fabric has the last word.
AddressRange next_written(Pool& pool, Fabric& fabric, AddressRange within) {
  for (;;) {
    const Result<AddressRange> found = attempt([&] { return pool.next_written(within); });
    if (found) return *found;
    request_line(fabric, within.begin - within.begin % kLineBytes);  // So that it asks the same server.
    fabric.complete();
    if (!found.is(Errc::unavailable) && !found.is(Errc::timeout)) return found.value();
  }
}

void erase(Pool& pool, Fabric& fabric, AddressRange range) {
  // A long range may be mostly holes, which are zeros already. Asking costs more than wiping a short one.
  constexpr std::uint64_t kWorthAsking = 1 << 20;
  if (range.end - range.begin >= kWorthAsking) fabric.complete();
  while (range.begin < range.end) {
    const AddressRange part =
        range.end - range.begin < kWorthAsking ? range : next_written(pool, fabric, range);
    if (part.begin < part.end) {
      fabric.catch_up(part.begin);
      fabric.discard(part.begin, part.end - part.begin);
    }
    range.begin = part.end;
  }
}

AddressRange first_pages(const Extent& extent, std::uint64_t bytes) {
  const std::uint64_t pages = (std::min(bytes, extent.size) + Layout::kPageBytes - 1) / Layout::kPageBytes;
  return {extent.address, extent.address + pages * Layout::kPageBytes};
}

}  // namespace fablock::detail
