#include "restore/extents.hpp"

#include "catalogue/erase.hpp"

namespace fablock::detail {
namespace {

bool overlap(const Extent& one, const Extent& other) {
  return one.address < other.address + other.size && other.address < one.address + one.size;
}

bool is_erased(Pool& pool, Fabric& fabric, const Extent& extent) {
  constexpr std::uint64_t kBytesPerRead = 1 << 18;
  std::vector<std::byte> bytes;
  for (AddressRange left = first_pages(extent, extent.size); left.begin < left.end;) {
    const AddressRange written = next_written(pool, fabric, left);
    if (written.begin == written.end) break;
    bytes.resize(std::min(written.end - written.begin, kBytesPerRead));
    fabric.invalidate(written.begin, bytes.size());
    fabric.fence();
    fabric.load(written.begin, bytes);
    if (std::ranges::count(bytes, std::byte{0}) != std::ssize(bytes)) return false;
    left.begin = written.begin + bytes.size();
  }
  return true;
}

// The domain's own lines are from before its growth. So is its whole stripe, or else only their page.
bool is_still_in_old_extent(Pool& pool, Fabric& fabric, const Layout& layout, const SalvagedDomain& domain,
                            std::span<const SalvagedDomain> all) {
  DomainEntry old = domain.entry;
  old.extent = domain.copied.value();
  const Position tail = domain.record ? std::max(tail_of(domain.record->cargo), old.origin) : old.origin;
  const std::size_t old_rows = find_rows(pool, {fabric, layout, old}, tail).size();
  const std::size_t new_rows = find_rows(pool, {fabric, layout, domain.entry}, tail).size();
  if (old_rows != 0 || new_rows != 0) return old_rows > new_rows;
  const bool reused = std::ranges::any_of(all, [&](const SalvagedDomain& other) {
    return &other != &domain && other.copied && overlap(*other.copied, old.extent);
  });
  return old.extent.address != domain.entry.extent.address && !reused && !is_erased(pool, fabric, old.extent);
}

}  // namespace

void choose_extents(Pool& pool, Fabric& fabric, const Layout& layout, std::span<SalvagedDomain> domains,
                    Losses& losses) {
  // Each with the extent that its entry has.
  std::vector<std::pair<SalvagedDomain*, Extent>> outgrown;
  for (SalvagedDomain& domain : domains) {
    DomainEntry& entry = domain.entry;
    if (!domain.copied || domain.copied == entry.extent) continue;
    // Extents only grow, so the larger is the newer.
    const bool newer = domain.copied->size > entry.extent.size;
    if (!newer) outgrown.emplace_back(&domain, entry.extent);
    if (newer || is_still_in_old_extent(pool, fabric, layout, domain, domains)) entry.extent = *domain.copied;
  }
  // Another may have moved into an old extent, and have rows there too.
  for (bool moved = true; std::exchange(moved, false);) {
    for (auto& [domain, grown] : outgrown) {
      const auto is_in_the_way = [&, domain = domain](const SalvagedDomain& other) {
        return &other != domain && other.copied && overlap(other.entry.extent, domain->entry.extent);
      };
      if (domain->entry.extent == grown || std::ranges::none_of(domains, is_in_the_way)) continue;
      domain->entry.extent = grown;
      moved = true;
    }
  }
  for (const auto& [domain, grown] : outgrown) {
    losses.name(domain->entry.name,
                "its own lines are from before it grew, so later writes may be lost; it has ",
                domain->entry.extent.size, " bytes");
  }
}

}  // namespace fablock::detail
