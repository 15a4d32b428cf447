#include "inspect/contents.hpp"

#include <unordered_map>

#include "catalogue/latest_entry.hpp"
#include "column/scan.hpp"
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

// A growth may have moved the dataset since it was listed.
Bounds rows_of_dataset(const Region& region, const DomainEntry& listed) {
  return LatestEntry(listed).use(*region.fabric, region.layout, [&](const DomainEntry& entry) {
    const Ring ring{*region.fabric, region.layout, entry};
    return unless_deleted(ring, [&] { return rows_of_dataset(ring); });
  });
}

// Its head line and its record have been requested.
std::optional<DomainContents> load_contents(const Region& region, const DomainEntry& entry,
                                            std::uint64_t refused_rows) {
  const Layout& layout = region.layout;
  Fabric& fabric = *region.fabric;
  DomainContents contents{.kind = entry.dataset ? "dataset" : "column",
                          .stripe = layout.stripe_of(entry.index),
                          .refused_rows = refused_rows};
  const Result<Bounds> bounds = attempt([&] {
    const Position tail =
        tail_of(unpack<Record>(Cell(layout.domain(entry.index).record(), layout.salt()).load(fabric)).cargo);
    if (tail <= entry.origin || entry.index == kCatalogueIndex) {
      if (!entry.dataset) contents.kind = "plain";
      return Bounds{entry.origin, entry.origin};
    }
    if (entry.dataset) return rows_of_dataset(region, entry);
    const Position head = decode_head(layout, entry, load_line(fabric, head_line(layout, entry.index)));
    return Bounds{head, std::max(head, tail)};
  });
  if (bounds.is(Errc::deleted)) return std::nullopt;
  if (!bounds.is(Errc::corrupt)) contents.bounds = *bounds;
  return contents;
}

// A removed domain's lines pass to the next one with its index, whose bounds must not get the old name.
void leave_out_the_replaced(const Region& region, std::span<const DomainEntry> entries, Contents& all) {
  std::vector<std::string> faults;
  std::unordered_map<DomainIndex, std::uint64_t> generations;
  for (const DomainEntry& entry : list_domains(*region.fabric, region.layout, &faults))
    generations.emplace(entry.index, entry.generation);
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const auto now = generations.find(entries[i].index);
    if (now == generations.end() || now->second != entries[i].generation) all[i].reset();
  }
}

}  // namespace

Contents read_contents(const Region& region, std::span<const DomainEntry> entries) {
  Fabric& fabric = *region.fabric;
  RefusalReader refusals(fabric, region.layout);
  Contents all(entries.size());
  in_batches(entries.size(), kDomainsAtOnce, [&](std::size_t first, std::size_t count) {
    const std::span batch = entries.subspan(first, count);
    const std::vector<std::uint64_t> refused = refusals.read(batch);
    for (const DomainEntry& entry : batch) {
      request_line(fabric, head_line(region.layout, entry.index));
      request_line(fabric, region.layout.domain(entry.index).record());
    }
    fabric.fence();
    for (std::size_t i = 0; i < count; ++i) all[first + i] = load_contents(region, batch[i], refused[i]);
  });
  leave_out_the_replaced(region, entries, all);
  return all;
}

}  // namespace fablock::inspect
