#include "region/layout.hpp"

#include <bit>

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kMaxRegionBytes = std::uint64_t{1} << 44;
constexpr std::uint32_t kMaxStripes = 64;
constexpr std::uint32_t kMaxSpareLines = 8 * kMaxPeers;

std::uint64_t pages_up(std::uint64_t bytes) {
  return (bytes + Layout::kPageBytes - 1) / Layout::kPageBytes * Layout::kPageBytes;
}

std::uint64_t pages_down(std::uint64_t bytes) { return bytes / Layout::kPageBytes * Layout::kPageBytes; }

template <class T>
void require_within(std::string_view what, T value, std::type_identity_t<T> low,
                    std::type_identity_t<T> high) {
  if (value < low || value > high) {
    fail(Errc::invalid_argument, what, " must be from ", low, " to ", high, ", not ", value);
  }
}

const Geometry& checked(const Geometry& geometry) {
  require_within("the number of peers", geometry.seats, 1, kMaxPeers);
  require_within("the number of domains", geometry.domains, 1, kMaxDomains);
  require_within("the number of stripes", geometry.stripes, 1, kMaxStripes);
  require_within("the number of spare lines", geometry.spare_lines, 0, kMaxSpareLines);
  require_within("the size in bytes", geometry.size, 1, kMaxRegionBytes);
  require_within("dead_after in milliseconds", geometry.dead_after / std::chrono::milliseconds(1), 1,
                 kLongestLease.count());
  return geometry;
}

// Counts the catalogue's lock, which has lines but no extent.
std::uint64_t domains_per_stripe(const Geometry& geometry) { return geometry.domains / geometry.stripes + 1; }

}  // namespace

Layout::Layout(const Geometry& geometry)
    : geometry_(checked(geometry)),
      bucket_lines_(std::bit_ceil(geometry.domains / 4 + 1)),
      stripe_bytes_(pages_down(geometry.size / geometry.stripes)),
      domains_at_(pages_up(entry(geometry.domains + 1))),
      domain_bytes_((DomainLines::kFixedLines + geometry.seats + geometry.spare_lines) * kLineBytes),
      table_bytes_(pages_up(domains_at_ + domains_per_stripe(geometry) * domain_bytes_)) {
  const std::uint64_t least = (table_bytes_ + domains_per_stripe(geometry) * kPageBytes) * geometry.stripes;
  if (geometry.size < least) {
    fail(Errc::invalid_argument, "a region for ", geometry.seats, " peers and ", geometry.domains,
         " domains needs at least ", least, " bytes, not ", geometry.size);
  }
}

std::uint64_t Layout::default_extent_bytes() const {
  const std::uint64_t sharers = (geometry_.domains + geometry_.stripes - 1) / geometry_.stripes;
  return pages_down(data(0).size / sharers);
}

}  // namespace fablock::detail
