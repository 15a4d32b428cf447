#include "catalogue/rebuild.hpp"

#include "catalogue/erase.hpp"
#include "catalogue/extent_allocator.hpp"
#include "catalogue/foreign_jumps.hpp"
#include "catalogue/growth.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "catalogue/packs.hpp"
#include "catalogue/redo_space.hpp"
#include "catalogue/spare_extent.hpp"
#include "catalogue/truncation.hpp"

namespace fablock::detail {
namespace {

std::vector<DomainEntry> live_entries(Change& change, DomainIndex highest) {
  const Layout& layout = change.layout();
  change.prefetch_entries(highest);
  std::vector<DomainEntry> entries;
  for (DomainIndex index = 1; index <= highest; ++index) {
    auto entry = decode_entry(layout, index, change.line(state_line(layout, index)),
                              change.line(name_line(layout, index)));
    if (entry) entries.push_back(*std::move(entry));
  }
  return entries;
}

void rebuild_chains(Change& change, std::span<const DomainEntry> entries, DomainIndex highest) {
  const Layout& layout = change.layout();
  const auto set_link = [&](DomainIndex index, const Link& link) {
    put_link(layout, index, link, change.edit_line(state_line(layout, index)));
  };
  for (DomainIndex index = 1; index <= highest; ++index) {
    // A bucket that no name has sends a reader that is passing through back to its start.
    if (!attempt([&] { decode_link(layout, index, change.line(state_line(layout, index))); }))
      set_link(index, {.bucket = bucket_count(layout)});
  }
  std::vector<DomainIndex> first(bucket_count(layout));
  for (const DomainEntry& entry : entries) {
    const Bucket bucket = bucket_of(layout, entry.name);
    set_link(entry.index, {bucket, std::exchange(first[bucket], entry.index)});
  }
  Line line{};
  for (Bucket bucket = 0; bucket < first.size(); ++bucket) {
    put_first(layout, bucket, first[bucket], line);
    if ((bucket + 1) % line.size() == 0) change.put_line(bucket_line(layout, bucket), line);
  }
}

void plan_free_lists(Change& change, std::span<const DomainEntry> entries, DomainIndex highest) {
  for (std::uint32_t stripe = 0; stripe < change.layout().geometry().stripes; ++stripe)
    ExtentAllocator(change, stripe).rebuild(entries, highest);
}

// Leaves the lines in `change`.
std::vector<DomainEntry> plan_rebuilding(Change& change, DomainIndex highest) {
  std::vector<DomainEntry> entries = live_entries(change, highest);
  rebuild_chains(change, entries, highest);
  for (DomainIndex first = 1; first <= highest && has_packs(change.layout()); first += kPackEntries)
    clear_digest(change.edit_line(digest_line(change.layout(), first)));  // [rebuilding-withdraws-packs]
  plan_free_lists(change, entries, highest);
  return entries;
}

void finish_erasing(Pool& pool, Change& change, DomainIndex index) {
  const Layout& layout = change.layout();
  const EntryState state = decode_state(layout, index, change.line(state_line(layout, index)));
  if (state.live) return finish_growth(pool, change, index);
  if (!state.erasing) return;
  if (const auto entry =
          decode_name(layout, index, state.generation, change.line(name_line(layout, index)))) {
    erase(pool, change.fabric(), first_pages(entry->extent, entry->extent.size));
    persist_deletions(pool, change.fabric(), layout, index, index, {&entry->extent, 1});
  }
  const Extent redo = redo_area(change.fabric(), layout, index);
  erase(pool, change.fabric(), {redo.address, redo.address + redo.size});
  erase_annex(pool, change.fabric(), layout, index);
  change.fabric().fence();
  put_state(layout, index, {.generation = state.generation}, change.edit_line(state_line(layout, index)));
}

}  // namespace

void format_catalogue(Fabric& fabric, const Layout& layout, const Floors& floors) {
  post_no_offer_space(fabric, layout);
  post_no_foreign_jumps(fabric, layout);
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe)
    post_office_space(fabric, layout, stripe, {});
  write_root(fabric, layout, {.epoch_floor = floors.epoch, .position_floor = floors.position});
  rebuild_catalogue(fabric, layout, 0);
  reserve_offer_space(fabric, layout);
  place_offices(fabric, layout, 0);
  post_new_offices(fabric, layout, 0);
}

void rebuild_catalogue(Fabric& fabric, const Layout& layout, DomainIndex highest) {
  Root root = read_root(fabric, layout);
  Change change(fabric, layout);
  plan_rebuilding(change, highest);
  while_changing(fabric, layout, root, [&] { change.write(); });
}

void rebuild_free_lists(Fabric& fabric, const Layout& layout, DomainIndex highest) {
  Root root = read_root(fabric, layout);
  Change change(fabric, layout);
  plan_free_lists(change, live_entries(change, highest), highest);
  while_changing(fabric, layout, root, [&] { change.write(); });
}

bool recover_catalogue(Pool& pool, Fabric& fabric, const Layout& layout, DomainIndex highest,
                       const TryStripes& try_stripes) {
  Root root = read_root(fabric, layout);
  Change change(fabric, layout);
  std::optional<SpareExtent> abandoned = spare_of(change);
  if (abandoned && pool.revoked_through(abandoned->seat) < abandoned->life)
    abandoned.reset();  // [spare-outlasts-recovery]
  if (abandoned) clear_spare(change);
  const std::vector<DomainEntry> entries = plan_rebuilding(change, highest);
  const auto work_on_stripes = [&] {
    const Extent spare = abandoned ? abandoned->extent : Extent{};
    erase(pool, fabric, first_pages(spare, spare.size));  // [abandoned-spare-is-erased]
    finish_truncation(fabric, layout, root, entries);
    for (DomainIndex index = 1; index <= highest; ++index) finish_erasing(pool, change, index);
    change.write_to_other_stripes();
  };
  bool done = true;
  while_changing(fabric, layout, root, [&] {
    root.unsettled = {};
    if (try_stripes) {
      done = try_stripes(root, work_on_stripes);
    } else {
      work_on_stripes();
    }
    if (done) change.write();
  });
  return done;
}

}  // namespace fablock::detail
