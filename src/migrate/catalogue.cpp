// Version 1 kept an entry's state, a head and a promised tail in bare words. What is damaged stays so.
#include "catalogue/change.hpp"
#include "catalogue/column_lines.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/rebuild.hpp"
#include "lock/slot.hpp"
#include "migrate/old_root.hpp"
#include "migrate/steps.hpp"

namespace fablock::detail {
namespace {

// The first word of an entry. This format leaves it alone, so a second run finds it again.
struct OldState {
  bool live = false;
  DomainIndex next = 0;
  std::uint64_t generation = 0;

  bool operator==(const OldState&) const = default;
  static void fields(auto& self, auto&& field) {
    field(self.live, 1);
    field(self.next, kIndexBits);
    field(self.generation, kGenerationBits);
  }
};

OldState old_state(Change& change, DomainIndex index) {
  return unpack<OldState>({change.line(state_line(change.layout(), index))[0]});
}

std::optional<DomainEntry> old_name(Change& change, DomainIndex index) {
  const Layout& layout = change.layout();
  return decode_name(layout, index, old_state(change, index).generation,
                     change.line(name_line(layout, index)));
}

DomainIndex old_highest_index(Change& change) {
  const Layout& layout = change.layout();
  const Result<DomainIndex> recorded = attempt([&] { return highest_index(change.fabric(), layout); });
  if (!recorded.is(Errc::corrupt)) return *recorded;
  DomainIndex highest = layout.geometry().domains;
  change.prefetch_entries(highest);
  while (highest != 0 && !old_name(change, highest)) --highest;
  return highest;
}

// A checked word is never this small, so a line that was half converted can be told apart word by word.
bool is_bare(std::uint64_t word) { return word <= low_bits(kPositionBits); }

// Version 1 erased no dropped row, and logged no cut.
void convert_column(Change& change, const DomainEntry& entry, Epoch horizon) {
  const Layout& layout = change.layout();
  // Before a restore its stripe may be newer than this one, and long since converted.
  if (decode_extent_copy(layout, entry.index, entry.generation,
                         change.line(delivery_line(layout, entry.index))))
    return;
  Line& head = change.edit_line(head_line(layout, entry.index));
  const std::uint64_t old_head = head[0];
  head = encode_head_line(layout, entry, {.head = old_head, .erasing = old_head != 0, .horizon = horizon});
  if (!is_bare(old_head)) head[0] = old_head;

  Line& deliveries = change.edit_line(delivery_line(layout, entry.index));
  const std::uint64_t old_tail = deliveries[0];
  put_deliveries(layout, entry, {.tail = old_tail}, deliveries);
  if (!is_bare(old_tail)) deliveries[0] = old_tail;
  if (deliveries[1] == 0) put_blank_start(layout, entry, std::nullopt, deliveries);
  put_fingerprint(layout, entry, deliveries);
}

std::optional<Record> record_if_intact(Change& change, DomainIndex index) {
  const Address address = change.layout().domain(index).record();
  Cell cell(address, change.layout().salt());
  const Result<Record> record = attempt([&] {
    auto bits = cell.look_at(change.line(address));
    while (!bits) bits = cell.look_at(change.line(address));
    return unpack<Record>(*bits);
  });
  return record.is(Errc::corrupt) ? std::nullopt : std::optional(*record);
}

// Whether its last holder has finished, and left it clean.
bool is_at_rest(Change& change, DomainIndex index) {
  const Layout& layout = change.layout();
  const std::optional<Record> record = record_if_intact(change, index);
  if (!record || record->owned || record->dirty) return false;
  change.fabric().invalidate(layout.domain(index).slot(0), layout.seats() * kLineBytes);
  change.fabric().fence();
  for (Seat seat = 0; seat < layout.seats(); ++seat) {
    const Result<Slot> slot = attempt([&] { return load_slot(change.fabric(), layout, index, seat, 0); });
    if (slot.is(Errc::corrupt) || slot->may_hold(seat, *record) || slot->reports_death(*record)) return false;
  }
  return true;
}

// In either format, a bucket's word starts with the first index of its chain.
bool is_chained(Change& change, DomainIndex index, DomainIndex highest) {
  for (DomainIndex other = 1; other <= highest; ++other) {
    if (const OldState state = old_state(change, other); state.live && state.next == index) return true;
  }
  for (std::size_t line = 0; line < change.layout().bucket_lines(); ++line) {
    for (const std::uint64_t word : change.line(change.layout().bucket(line))) {
      if ((word & low_bits(kIndexBits)) == index) return true;
    }
  }
  return false;
}

// A bare state has no check, but the name, the record's stamp and the chains can contradict it.
OldState true_state(Change& change, DomainIndex index, DomainIndex highest) {
  const Layout& layout = change.layout();
  OldState state = old_state(change, index);
  const auto name_for = [&](std::uint64_t generation) {
    return decode_name(layout, index, generation, change.line(name_line(layout, index)));
  };
  std::optional<DomainEntry> entry = name_for(state.generation);
  for (unsigned bit = 0; state.live && !entry && bit < kGenerationBits; ++bit)
    entry = name_for(state.generation ^ std::uint64_t{1} << bit);
  const std::optional<Record> record = record_if_intact(change, index);
  if (!entry || !record) return state;
  state.generation = entry->generation;
  if (state.live && record->cargo.stamp == entry->vacant_stamp())
    state.live = is_chained(change, index, highest);
  // A deleter that died leaves the stamp as it was, and may leave the chain so too.
  if (!state.live && record->cargo.stamp == entry->stamp()) {
    state.live = is_at_rest(change, index) ||
                 (is_at_rest(change, kCatalogueIndex) && is_chained(change, index, highest));
  }
  return state;
}

}  // namespace

void migrate_catalogue(Fabric& fabric, const Layout& layout) {
  Change change(fabric, layout);
  const DomainIndex highest = old_highest_index(change);
  change.prefetch_entries(highest);
  std::vector<Address> lines{kOldRootLine};
  for (DomainIndex index = 1; index <= highest; ++index)
    lines.insert(lines.end(),
                 {layout.domain(index).record(), head_line(layout, index), delivery_line(layout, index)});
  change.prefetch(lines);

  // A deleter may have died before it raised the floor. The domain's epochs are then still in its record.
  Root root{.epoch_floor = epoch_floor_in(change.line(kOldRootLine)), .version = 1};
  for (DomainIndex index = 1; index <= highest; ++index) {
    const OldState state = true_state(change, index, highest);
    const auto entry = decode_name(layout, index, state.generation, change.line(name_line(layout, index)));
    const std::optional<Record> record = record_if_intact(change, index);
    const bool intact = state == old_state(change, index);
    Line& line = change.edit_line(state_line(layout, index));
    // With no state, `check` names the entry, and a restore goes by the stamp.
    if (intact) put_state(layout, index, {.live = state.live, .generation = state.generation}, line);
    put_link(layout, index, {.bucket = bucket_count(layout)}, line);
    if (!state.live && record) root.epoch_floor = std::max(root.epoch_floor, record->epoch);
    if (!state.live || !entry) continue;
    put_origin(layout, *entry, line);
    // A hold that the record does not show has yet to be repaired, which logs its cut.
    convert_column(change, *entry,
                   record ? std::min(record->epoch + 1, low_bits(kEpochBits)) : low_bits(kEpochBits));
  }
  change.write();
  write_root(fabric, layout, root);
}

void arrange_space(Fabric& fabric, const Layout& layout) {
  Change change(fabric, layout);
  const DomainIndex highest = old_highest_index(change);
  post_no_offer_space(fabric, layout);
  fabric.fence();
  // With a damaged entry there can be no chains, and look-ups read every entry until a restore.
  const Result<> built = attempt([&] {
    rebuild_catalogue(fabric, layout, highest);
    reserve_offer_space(fabric, layout);
  });
  if (!built.is(Errc::corrupt)) built.value();
}

}  // namespace fablock::detail
