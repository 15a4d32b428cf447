#include "restore/orphans.hpp"

#include <map>
#include <set>

#include "catalogue/erase.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kLinesPastTail = 1 << 18;
// A few seconds' worth. Format 1 did not erase deleted domains, so there may be any number of frames to try.
constexpr std::uint64_t kMostTries = 1 << 28;

bool lacks(const DamagedColumn& column, Position at) {
  const auto stretch = std::ranges::upper_bound(column.damage, at, {}, &Bounds::tail);
  return at >= column.bounds.tail || (stretch != column.damage.end() && stretch->head <= at);
}

// Tells whose frames are, which it is shown in order of address.
class Claims {
 public:
  explicit Claims(std::span<const DamagedColumn> columns) : columns_(columns) {}

  struct Claim {
    const DamagedColumn* column = nullptr;
    Position position = 0;
  };

  Claim find(Address address, Bytes frame) {
    const bool follows = std::exchange(end_, address + frame.size()) == address;
    Claim claim = follows ? next_ : Claim{};
    // What follows a stranger's frame is most likely that stranger's too.
    if (!follows || (claim.column != nullptr && !decode_header(claim.column->ring, claim.position, frame)))
      claim = search(address, frame);
    next_ = {claim.column, claim.position + frame.size() / kLineBytes};
    return claim;
  }

 private:
  // Rows before a gap are near the head, and those after it near the tail.
  Claim search(Address address, Bytes frame) {
    for (const DamagedColumn& column : columns_) {
      const Layout& layout = column.ring.layout;
      if (layout.stripe_of(column.ring.entry.index) != address / layout.stripe_bytes()) continue;
      const auto [head, tail] = column.bounds;
      const std::uint64_t used = distance_without_gaps(column.ring, head, tail);
      for (const auto [from, to] :
           {Bounds{head, head + used}, {std::max(tail - used, head + used), tail + kLinesPastTail}}) {
        for (Position at = from; at < to && tries_ < kMostTries; ++at, ++tries_) {
          if (decode_header(column.ring, at, frame)) return {&column, at};
        }
      }
    }
    return {};
  }

  std::span<const DamagedColumn> columns_;
  Address end_ = 0;
  Claim next_;
  std::uint64_t tries_ = 0;
};

std::vector<Extent> unowned_pages(const Extent& data, std::span<const Extent> owned) {
  std::vector<Extent> gaps;
  Address from = data.address;
  const Address end = data.address + data.size;
  for (const Extent& extent : owned) {
    if (extent.address < from || extent.address >= end) continue;
    gaps.push_back({from, extent.address - from});
    from = first_pages(extent, extent.size).end;
  }
  gaps.push_back({from, end - from});
  return gaps;
}

}  // namespace

void take_orphaned_rows(Pool& pool, std::span<const DamagedColumn> columns, std::vector<Extent> owned,
                        Losses& losses) {
  if (columns.empty()) return;
  Fabric& fabric = columns.front().ring.fabric;
  const Layout& layout = columns.front().ring.layout;
  std::set<std::uint32_t> stripes;
  for (const DamagedColumn& column : columns) stripes.insert(layout.stripe_of(column.ring.entry.index));
  std::ranges::sort(owned, {}, &Extent::address);

  Claims claims(columns);
  std::map<std::string, std::size_t> counts;
  const auto search = [&](const Extent& pages) {
    const DomainEntry nobody{.name = {}, .extent = pages};
    const Ring space{fabric, layout, nobody};
    for_each_whole_frame(pool, space, 0, space.capacity(), [&](std::uint64_t place, Bytes frame) {
      const auto [column, at] = claims.find(pages.address + place * kLineBytes, frame);
      if (column == nullptr || !lacks(*column, at)) return;
      const FrameHeader header = decode_header(column->ring, at, frame).value();
      const FrameBody body = decode_body(column->ring, at, frame).value();
      if (header.promises || body.withdrawn()) return;
      losses.take(column->ring.entry, {at, header}, body);
      ++counts[column->ring.entry.name];
    });
  };
  for (const std::uint32_t stripe : stripes)
    std::ranges::for_each(unowned_pages(layout.data(stripe), owned), search);
  for (const auto& [name, count] : counts)
    losses.name(name, "saved ", count_of(count, "row"), " that a growth had left outside its extent");
}

}  // namespace fablock::detail
