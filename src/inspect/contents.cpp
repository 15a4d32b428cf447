#include "inspect/contents.hpp"

#include "inspect/batches.hpp"
#include "packed/seek.hpp"
#include "packed/upkeep.hpp"
#include "table/refusal_counts.hpp"

namespace fablock::inspect {
namespace {

constexpr std::size_t kDomainsAtOnce = 1024;

Bounds rows_of_dataset(const Ring& ring) {
  const std::shared_ptr<const StoredShape> stored = StoredShape::read(ring);
  const Store store(ring, *stored);
  const Heads heads = store.read_heads();
  return bounds_of_rows(store, heads, read_live_log(ring));
}

// Its head line and its record have been requested.
DomainContents load_contents(const Region& region, const DomainEntry& entry) {
  const Layout& layout = region.layout;
  Fabric& fabric = *region.fabric;
  DomainContents contents{entry.dataset ? "dataset" : "column", layout.stripe_of(entry.index)};
  const Result<Bounds> bounds = attempt([&] {
    const Position tail =
        tail_of(unpack<Record>(Cell(layout.domain(entry.index).record(), layout.salt()).load(fabric)).cargo);
    if (tail <= entry.origin || entry.index == kCatalogueIndex) {
      if (!entry.dataset) contents.kind = "plain";
      return Bounds{entry.origin, entry.origin};
    }
    if (entry.dataset) return rows_of_dataset({fabric, layout, entry});
    const Position head = decode_head(layout, entry, load_line(fabric, head_line(layout, entry.index)));
    return Bounds{head, std::max(head, tail)};
  });
  if (!bounds.is(Errc::corrupt)) contents.bounds = *bounds;
  return contents;
}

}  // namespace

std::vector<DomainContents> read_contents(const Region& region, std::span<const DomainEntry> entries) {
  Fabric& fabric = *region.fabric;
  RefusalReader refusals(fabric, region.layout);
  std::vector<DomainContents> all;
  in_batches(entries.size(), kDomainsAtOnce, [&](std::size_t first, std::size_t count) {
    const std::span batch = entries.subspan(first, count);
    const std::vector<std::uint64_t> refused = refusals.read(batch);
    for (const DomainEntry& entry : batch) {
      request_line(fabric, head_line(region.layout, entry.index));
      request_line(fabric, region.layout.domain(entry.index).record());
    }
    fabric.fence();
    for (std::size_t i = 0; i < count; ++i)
      all.emplace_back(load_contents(region, batch[i])).refused_rows = refused[i];
  });
  return all;
}

}  // namespace fablock::inspect
