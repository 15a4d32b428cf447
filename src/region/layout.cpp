#include "region/layout.hpp"

#include <bit>

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kMaxRegionBytes = std::uint64_t{1} << 44;
constexpr std::uint32_t kMaxStripes = 64;
constexpr std::uint32_t kMaxSpareLines = 8 * kMaxPeers;
// A rebuilding of the catalogue writes them all. With a million domains, a chain then has eight.
constexpr std::size_t kBucketLinesForServers = (1 << 20) / kLineBytes;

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

// Counts the catalogue's lock, which has lines but no extent.
std::uint64_t domains_per_stripe(const Geometry& geometry) { return geometry.domains / geometry.stripes + 1; }

constexpr std::uint64_t kFixedBytes = DomainLines::kFixedLines * kLineBytes;

std::uint64_t bytes_of_slots(const Geometry& geometry) {
  return (geometry.seats + geometry.spare_lines) * kLineBytes;
}

}  // namespace

const Geometry& require_in_range(const Geometry& geometry) {
  require_within("the number of peers", geometry.seats, 1, kMaxPeers);
  require_within("the number of domains", geometry.domains, 1, kMaxDomains);
  require_within("the number of stripes", geometry.stripes, 1, kMaxStripes);
  require_within("the number of spare lines", geometry.spare_lines, 0, kMaxSpareLines);
  require_within("the number of seats for tools", geometry.tool_seats, 0,
                 std::min(kMaxToolSeats, geometry.seats - 1));
  require_within("the number of peers", geometry.first_peers, 0, geometry.seats);
  require_within("the size in bytes", geometry.size, 1, kMaxRegionBytes);
  require_within("dead_after in milliseconds", geometry.dead_after / std::chrono::milliseconds(1), 1,
                 kLongestLease.count());
  return geometry;
}

Layout::Layout(const Geometry& geometry)
    : geometry_(require_in_range(geometry)),
      bucket_lines_(std::min<std::size_t>(std::bit_ceil(geometry.domains / 4 + 1),
                                          for_servers() ? kBucketLinesForServers : kMaxDomains)),
      stripe_bytes_(pages_down(geometry.size / geometry.stripes)),
      domains_at_(pages_up(entry(geometry.domains + 1))),
      domain_stride_(kFixedBytes + (for_servers() ? 0 : bytes_of_slots(geometry))),
      slots_at_(domains_at_ +
                (for_servers() ? pages_up(domains_per_stripe(geometry) * kFixedBytes) : kFixedBytes)),
      slots_stride_(for_servers() ? bytes_of_slots(geometry) : domain_stride_),
      table_bytes_(pages_up(slots_at_ + (domains_per_stripe(geometry) - 1) * slots_stride_ +
                            bytes_of_slots(geometry))) {
  const std::uint64_t least = (table_bytes_ + domains_per_stripe(geometry) * kPageBytes) * geometry.stripes;
  if (geometry.size < least) {
    fail(Errc::invalid_argument, "a region for ", geometry.seats - geometry.tool_seats, " peers and ",
         geometry.domains, " domains needs at least ", least, " bytes, not ", geometry.size);
  }
}

std::uint32_t Layout::seats_to_open_for(std::uint32_t peers) const {
  const std::uint32_t banks = (peers + geometry_.tool_seats + kSeatsInABank - 1) / kSeatsInABank;
  return for_servers() ? std::min(banks * kSeatsInABank, seats()) : seats();
}

std::uint64_t Layout::default_extent_bytes() const {
  const std::uint64_t sharers = (geometry_.domains + geometry_.stripes - 1) / geometry_.stripes;
  return pages_down(data(0).size / sharers);
}

}  // namespace fablock::detail
