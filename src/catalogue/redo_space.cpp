#include "catalogue/redo_space.hpp"

#include "catalogue/extent_allocator.hpp"
#include "catalogue/offer_space.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kMostBytes = 512 << 10;
constexpr std::uint64_t kLeastBytes = 1 << 10;
constexpr std::uint64_t kLargestShareOfStripe = 16;

}  // namespace

std::uint64_t redo_area_bytes(const Layout& layout) {
  if (layout.for_servers()) return kMostBytes;
  const std::uint64_t bytes = std::min(kMostBytes, layout.default_extent_bytes() / kLargestShareOfStripe);
  return bytes < kLeastBytes ? 0 : bytes / kLineBytes * kLineBytes;
}

std::uint64_t wanted_redo_bytes(const Layout& layout) {
  const Geometry& geometry = layout.geometry();
  const std::uint64_t areas = (geometry.domains + geometry.stripes - 1) / geometry.stripes;
  return pages_for(areas * redo_area_bytes(layout)) * Layout::kPageBytes;
}

Extent redo_area(const Layout& layout, const Extent& reserved, DomainIndex index) {
  if (reserved.size == 0) return {};
  const std::uint64_t size = redo_area_bytes(layout);
  return {reserved.address + wanted_offer_bytes(layout) + (index - 1) / layout.geometry().stripes * size,
          size};
}

Extent redo_area(Fabric& fabric, const Layout& layout, DomainIndex index) {
  return redo_area(layout, reserved_on(fabric, layout, layout.stripe_of(index)), index);
}

}  // namespace fablock::detail
