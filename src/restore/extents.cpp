#include "restore/extents.hpp"

#include "catalogue/column_lines.hpp"
#include "restore/blocks.hpp"
#include "restore/mend.hpp"
#include "restore/unowned.hpp"

namespace fablock::detail {
namespace {

// Lines of format 2 tell only that its bytes were written to another extent, and not where that lay. A growth
// that went well leaves them so too, but then the bytes are in this one.
bool has_left_its_bytes_behind(Pool& pool, Fabric& fabric, const Layout& layout, const DomainEntry& entry) {
  const Line line = read_line(fabric, delivery_line(layout, entry.index));
  const auto written = attempt([&] { return decode_blank_start(layout, entry, line).value_or(0); });
  const bool is_its_own = is_intact([&] { decode_deliveries(layout, entry, line); });
  return is_its_own && written && *written != 0 && !has_fingerprint(layout, entry, line) &&
         is_erased(pool, fabric, entry.extent);
}

// The frames and a dataset's blocks that lie where they should, if this is the extent.
std::size_t count_contents(Pool& pool, const Ring& ring, Position tail) {
  std::size_t count = find_rows(pool, ring, tail).size();
  is_intact([&] {
    if (ring.entry.dataset) count += find_blocks(pool, Store(ring, *StoredShape::read(ring))).sealed.size();
  });
  return count;
}

// By its own stripe's word.
bool is_anothers(const Extent& extent, const SalvagedDomain& domain, std::span<const SalvagedDomain> all) {
  return std::ranges::any_of(all, [&](const SalvagedDomain& other) {
    return &other != &domain && other.copied && overlap(*other.copied, extent);
  });
}

// A domain whose own lines are from before its growth. So is its whole stripe, or else only their page.
struct Outgrown {
  Outgrown(Pool& pool, Fabric& fabric, const Layout& layout, SalvagedDomain& domain,
           std::span<const SalvagedDomain> all, std::span<const Extent> deleted)
      : domain(&domain), old(domain.copied.value()), grown(domain.entry.extent) {
    DomainEntry before = domain.entry;
    before.extent = old;
    const Position tail =
        domain.record ? std::max(tail_of(domain.record->cargo), before.origin) : before.origin;
    const std::size_t old_rows = count_contents(pool, {fabric, layout, before}, tail);
    const std::size_t new_rows = count_contents(pool, {fabric, layout, domain.entry}, tail);
    const bool reused = is_anothers(old, domain, all);
    const bool has_rows = old_rows != 0 || new_rows != 0;
    seems_old = has_rows ? old_rows > new_rows
                         : old.address != grown.address && !reused && !is_erased(pool, fabric, old);
    may_go_back = !reused && new_rows <= old_rows;
    may_be_plain = !has_rows && tail == before.origin;
    has_bytes_in_grown = !has_rows && seems_old && !is_anothers(grown, domain, all) &&
                         !overlaps_any(grown, deleted) && !is_erased(pool, fabric, grown);
  }

  Extent& chosen() const { return domain->entry.extent; }

  SalvagedDomain* domain;
  Extent old, grown;
  bool seems_old = false;
  bool may_go_back = false;  // Nothing shows that it is in the grown extent.
  bool may_be_plain = false;
  bool has_bytes_in_grown = false;
};

// One that only may be in its grown extent must not take it from a domain whose contents are still there.
void make_way(std::span<const Outgrown> outgrown, std::span<const SalvagedDomain> all) {
  for (bool moved = true; std::exchange(moved, false);) {
    for (const Outgrown& one : outgrown) {
      const auto is_still_there = [&](const SalvagedDomain& other) {
        if (&other == one.domain || other.copied != other.entry.extent ||
            !overlap(other.entry.extent, one.grown))
          return false;
        // Unless that one has left, and the bytes there are this one's.
        const auto its = std::ranges::find(outgrown, &other, &Outgrown::domain);
        return !one.may_be_plain || its == outgrown.end() || !its->has_bytes_in_grown;
      };
      if (one.chosen() == one.old || !one.may_go_back || std::ranges::none_of(all, is_still_there)) continue;
      one.chosen() = one.old;
      moved = true;
    }
  }
}

// Another may have moved into an old extent, and have rows there too.
void evict(std::span<const Outgrown> outgrown, std::span<const SalvagedDomain> all) {
  for (bool moved = true; std::exchange(moved, false);) {
    for (const Outgrown& one : outgrown) {
      const auto is_in_the_way = [&](const SalvagedDomain& other) {
        return &other != one.domain && other.copied && overlap(other.entry.extent, one.chosen());
      };
      if (one.chosen() == one.grown || std::ranges::none_of(all, is_in_the_way)) continue;
      one.chosen() = one.grown;
      moved = true;
    }
  }
}

}  // namespace

bool overlap(const Extent& one, const Extent& other) {
  return one.address < other.address + other.size && other.address < one.address + one.size;
}

bool overlaps_any(const Extent& one, std::span<const Extent> others) {
  return std::ranges::any_of(others, [&](const Extent& other) { return overlap(one, other); });
}

void choose_extents(Pool& pool, Fabric& fabric, const Layout& layout, std::span<SalvagedDomain> domains,
                    std::span<const Extent> deleted, Losses& losses) {
  std::vector<Outgrown> outgrown;
  for (SalvagedDomain& domain : domains) {
    DomainEntry& entry = domain.entry;
    if (!domain.copied && has_left_its_bytes_behind(pool, fabric, layout, entry))
      losses.name(entry.name,
                  "its own lines are from before it grew, and do not say where it lay, so it is empty");
    if (!domain.copied || domain.copied == entry.extent) continue;
    // Extents only grow, so the larger is the newer.
    const bool newer = domain.copied->size > entry.extent.size;
    if (newer || outgrown.emplace_back(pool, fabric, layout, domain, domains, deleted).seems_old)
      entry.extent = *domain.copied;
  }
  make_way(outgrown, domains);
  evict(outgrown, domains);
  for (const Outgrown& one : outgrown) {
    losses.name(one.domain->entry.name,
                "its own lines are from before it grew, so later writes may be lost; it has ",
                one.chosen().size, " bytes");
  }
}

}  // namespace fablock::detail
