#include "inspect/space.hpp"

#include "catalogue/erase.hpp"
#include "catalogue/extent_allocator.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "region/quotas.hpp"

namespace fablock::inspect {

Space measure_space(const Region& region, std::span<const DomainEntry> entries) {
  const Layout& layout = region.layout;
  std::vector<AddressRange> taken{{layout.stripe_bytes() * layout.geometry().stripes, ~Address{0}}};
  for (const DomainEntry& entry : entries) taken.push_back(first_pages(entry.extent, entry.extent.size));
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    taken.push_back({stripe * layout.stripe_bytes(), layout.data(stripe).address});
    for (const auto set_aside : {reserved_on, office_extent}) {
      const Result<Extent> reserved = attempt([&] { return set_aside(*region.fabric, layout, stripe); });
      if (!reserved.is(Errc::corrupt)) taken.push_back(first_pages(*reserved, reserved->size));
    }
  }
  std::ranges::sort(taken, {}, &AddressRange::begin);

  Space space{.disks = disk_use(*region.pool)};
  Address end = 0;
  for (const AddressRange& range : taken) {
    const std::uint64_t gap = range.begin - std::min(range.begin, end);
    space.free_bytes += gap;
    space.largest_free_bytes = std::max(space.largest_free_bytes, gap);
    end = std::max(end, range.end);
  }
  if (layout.for_servers()) {
    std::uint64_t left = read_quotas(*region.fabric, layout).size;
    for (const DomainEntry& entry : entries)
      left -= std::min(left, pages_for(entry.extent.size) * Layout::kPageBytes);
    space.free_bytes = std::min(space.free_bytes, left);
    space.largest_free_bytes = std::min(space.largest_free_bytes, left);
  }
  return space;
}

}  // namespace fablock::inspect
