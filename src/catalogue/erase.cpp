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

void persist_deletions(Pool& pool, Fabric& fabric, const Layout& layout, DomainIndex first, DomainIndex last,
                       std::span<const Extent> erased) {
  if (pool.costs().network) return;  // A server keeps its writes in order.
  fabric.complete();
  pool.persist_part({layout.entry(first), layout.entry(last + 1)});
  for (const Extent& extent : erased) pool.persist_part(first_pages(extent, extent.size));
}

AddressRange first_pages(const Extent& extent, std::uint64_t bytes) {
  const std::uint64_t pages = (std::min(bytes, extent.size) + Layout::kPageBytes - 1) / Layout::kPageBytes;
  return {extent.address, extent.address + pages * Layout::kPageBytes};
}

std::vector<Extent> pages_outside(const Layout& layout, std::uint32_t stripe, std::vector<Extent> extents) {
  std::ranges::sort(extents, {}, &Extent::address);
  const Extent data = layout.data(stripe);
  const Address end = data.address + data.size;
  std::vector<Extent> runs;
  Address from = data.address;
  for (const Extent& extent : extents) {
    if (extent.size == 0 || extent.address >= end) continue;
    if (from < extent.address) runs.push_back({from, extent.address - from});
    from = std::max(from, first_pages(extent, extent.size).end);
  }
  if (from < end) runs.push_back({from, end - from});
  return runs;
}

}  // namespace fablock::detail
