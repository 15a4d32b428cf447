#include "region/annex_space.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kLargestShareOfStripe = 16;
// The indices of a stripe fall into tiers, which end at 4, 32, 256 and so on, and share the space equally.
constexpr std::uint64_t kEndOfFirstTier = 4, kTierFactor = 8;

std::uint64_t indices_of_a_stripe(const Layout& layout) {
  const Geometry& geometry = layout.geometry();
  return (geometry.domains + geometry.stripes - 1) / geometry.stripes;
}

// An annex of whole pages gives them all back when it is erased.
std::uint64_t rounded(std::uint64_t bytes) {
  const std::uint64_t unit = bytes >= 4 * Layout::kPageBytes ? Layout::kPageBytes : kLineBytes;
  return bytes < kSmallestAnnexBytes ? 0 : bytes / unit * unit;
}

}  // namespace

std::uint64_t bytes_of_annexes(const Layout& layout, std::uint32_t scale) {
  const std::uint64_t most =
      std::min(indices_of_a_stripe(layout) * kLargestAnnexBytes, layout.data(0).size / kLargestShareOfStripe);
  return scale == 0 ? 0 : (most >> (kFullAnnexScale - scale)) / Layout::kPageBytes * Layout::kPageBytes;
}

Extent place_among_annexes(const Layout& layout, std::uint32_t scale, DomainIndex index) {
  const std::uint64_t count = indices_of_a_stripe(layout);
  const std::uint64_t rank = (index - 1) / layout.geometry().stripes;
  const std::uint64_t all = bytes_of_annexes(layout, scale);
  std::uint64_t tiers = 1;
  for (std::uint64_t end = kEndOfFirstTier; end < count; end *= kTierFactor) ++tiers;

  Extent place{0, kLargestAnnexBytes};
  for (std::uint64_t first = 0; tiers != 0; --tiers) {
    const std::uint64_t end = std::min(count, std::max(first * kTierFactor, kEndOfFirstTier));
    const std::uint64_t left = all - place.address;
    place.size =
        std::min(place.size, rounded(std::max(left / tiers / (end - first), left / (count - first))));
    place.address += (std::min(rank, end) - first) * place.size;
    if (rank < end) return place;
    first = end;
  }
  return {};
}

}  // namespace fablock::detail
