#include "lock/office/map.hpp"

#include <bit>

#include "platform/hash.hpp"
#include "region/quotas.hpp"

namespace fablock::detail {
namespace {

// Through servers the first office carries all of a sender's rows for the stripe, for milliseconds each.
constexpr std::uint32_t kMostRingBytes = 2 << 20;
// Enough for a few of the largest rows. No office but the first needs more.
constexpr std::uint32_t kAmpleRingBytes = 256 << 10;
// A leader keeps the rings in its own memory.
constexpr std::uint32_t kMostBytesOfAllRings = 256 << 20;
constexpr std::uint32_t kSeatsForEachOffice = 4;
constexpr std::uint32_t kMostColumnsOfPass = 16'384;
constexpr std::uint32_t kJournalBytesForEachColumn = 16;
constexpr std::uint32_t kJournalBytesForEachParcel = 32;

std::uint64_t round_up(std::uint64_t bytes, std::uint64_t unit) { return (bytes + unit - 1) / unit * unit; }

}  // namespace

OfficeMap::OfficeMap(const Layout& layout, const OfficeSpace& space, const Costs& costs, std::uint32_t shard)
    : layout_(layout.seen_through(costs)),
      space_(space),
      id_{static_cast<std::uint32_t>(space.start / layout.stripe_bytes())},
      shards_(costs.network || costs.remote_peers ? 1 : space.offices),
      granule_(costs.store_granule) {
  move_to(shard);
}

void OfficeMap::size_for(std::uint32_t ring_bytes) {
  const std::uint32_t columns = std::min({place_of(layout_.geometry().domains) + 1, kMostColumnsOfPass,
                                          seats() * (ring_bytes / kJournalBytesForEachColumn)});
  const std::uint32_t parcels = seats() * std::min(2 * ring_bytes / kLeastRingBytes, kWindow);
  ring_bytes_ = ring_bytes;
  journal_bytes_ = round_up(2 * kLineBytes + std::uint64_t{columns} * kJournalBytesForEachColumn +
                                std::uint64_t{parcels} * kJournalBytesForEachParcel,
                            kLineBytes);
}

void OfficeMap::move_to(std::uint32_t shard) {
  id_.shard = shard;
  base_ = footprint(seats());
  size_for(space_.ring_bytes);
  if (shard == 0) return;
  base_ = ring(seats());
  size_for(std::min(space_.ring_bytes, kAmpleRingBytes));
  base_ += (shard - 1) * (ring(seats()) - base_);
}

OfficeMap OfficeMap::sibling(std::uint32_t shard) const {
  OfficeMap other = *this;
  other.move_to(shard);
  return other;
}

std::vector<OfficeMap> OfficeMap::of_other_back_end() const {
  if (offices() == 1) return {};
  OfficeMap other = *this;
  other.shards_ = shards_ == 1 ? offices() : 1;
  std::vector<OfficeMap> others;
  while (others.size() < other.shards_) others.push_back(other.sibling(others.size()));
  return others;
}

std::uint64_t OfficeMap::bytes_of(const Layout& layout, const OfficeSpace& space) {
  const OfficeMap last(layout, space, {}, space.offices - 1);
  return round_up(last.ring(layout.seats()) - space.start, Layout::kPageBytes);
}

// A region has fewer offices rather than rings that are not ample.
std::optional<OfficeSpace> OfficeMap::largest_within(const Layout& layout, std::uint64_t bytes) {
  const std::uint32_t peers =
      layout.for_servers() ? layout.geometry().first_peers : highest_quotas(layout).peers;
  const std::uint32_t most_offices = layout.for_servers() ? 1 : kMaxShards;
  OfficeSpace space{.ring_bytes = std::min(kMostRingBytes, std::bit_floor(kMostBytesOfAllRings / peers)),
                    .offices = std::clamp(std::bit_floor(peers / kSeatsForEachOffice), 1U, most_offices)};
  while (bytes_of(layout, space) > bytes) {
    if (space.ring_bytes == kLeastRingBytes) return std::nullopt;
    const bool fewer = space.offices > 1 && space.ring_bytes <= kAmpleRingBytes;
    (fewer ? space.offices : space.ring_bytes) /= 2;
  }
  return space;
}

Line OfficeMap::clear_slot(DomainIndex index) const {
  const Address address = slot(index);
  Line line;
  line.fill(hash(std::span(&address, 1), salt()) | 1);
  return line;
}

std::optional<OfficeMap> office_of(OfficeSpaces& spaces, Fabric& fabric, const Costs& costs,
                                   DomainIndex index) {
  const OfficeSpace space = spaces.on(fabric, spaces.layout().stripe_of(index));
  if (!space) return std::nullopt;
  const OfficeMap first(spaces.layout(), space, costs);
  return first.sibling(first.shard_of(index));
}

std::vector<OfficeMap> offices_on(OfficeSpaces& spaces, Fabric& fabric, const Costs& costs,
                                  std::uint32_t stripe) {
  return offices_in(spaces.layout(), spaces.on(fabric, stripe), costs);
}

std::vector<OfficeMap> offices_in(const Layout& layout, const OfficeSpace& space, const Costs& costs) {
  if (!space) return {};
  std::vector<OfficeMap> offices{{layout, space, costs}};
  while (offices.size() < offices.front().shards())
    offices.push_back(offices.front().sibling(offices.size()));
  return offices;
}

}  // namespace fablock::detail
