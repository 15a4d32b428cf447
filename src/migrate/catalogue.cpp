// Version 1 kept an entry's state, a head and a promised tail in bare words. What is damaged stays so.
#include "catalogue/change.hpp"
#include "catalogue/column_lines.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/rebuild.hpp"
#include "migrate/steps.hpp"

namespace fablock::detail {
namespace {

// Its first word is the floor of epochs. The log that follows only concerned lines that are now built anew.
constexpr Address kOldRootLine = Layout::catalogue(0);

// The first word of an entry. This format leaves it alone, so a second run finds it again.
struct OldState {
  bool live = false;
  DomainIndex next = 0;
  std::uint64_t generation = 0;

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

void convert_column(Change& change, const DomainEntry& entry, Epoch horizon) {
  const Layout& layout = change.layout();
  Line& head = change.edit_line(head_line(layout, entry.index));
  const std::uint64_t old_head = head[0];
  head = encode_head_line(layout, entry, {.head = old_head, .erasing = true, .horizon = horizon});
  if (!is_bare(old_head)) head[0] = old_head;

  Line& deliveries = change.edit_line(delivery_line(layout, entry.index));
  const std::uint64_t old_tail = deliveries[0];
  put_deliveries(layout, entry, {.tail = old_tail}, deliveries);
  if (!is_bare(old_tail)) deliveries[0] = old_tail;
  if (deliveries[1] == 0) put_blank_start(layout, entry, std::nullopt, deliveries);
  put_fingerprint(layout, entry, deliveries);
}

Epoch last_epoch(Change& change, DomainIndex index, Epoch if_damaged) {
  const Address address = change.layout().domain(index).record();
  Cell cell(address, change.layout().salt());
  const Result<Epoch> epoch = attempt([&] {
    auto bits = cell.look_at(change.line(address));
    while (!bits) bits = cell.look_at(change.line(address));
    return unpack<Record>(*bits).epoch;
  });
  return epoch.is(Errc::corrupt) ? if_damaged : *epoch;
}

}  // namespace

void migrate_catalogue(Fabric& fabric, const Layout& layout) {
  constexpr Epoch kEpochsInDoubt =
      2;  // A holder may have the next epoch, and a torn record may hide one more.
  Change change(fabric, layout);
  const DomainIndex highest = old_highest_index(change);
  change.prefetch_entries(highest);
  std::vector<Address> lines{kOldRootLine};
  for (DomainIndex index = 1; index <= highest; ++index)
    lines.insert(lines.end(),
                 {layout.domain(index).record(), head_line(layout, index), delivery_line(layout, index)});
  change.prefetch(lines);

  // A deleter may have died before it raised the floor. The domain's epochs are then still in its record.
  Root root{.epoch_floor = change.line(kOldRootLine)[0] & low_bits(kEpochBits), .version = 1};
  for (DomainIndex index = 1; index <= highest; ++index) {
    const OldState state = old_state(change, index);
    const std::optional<DomainEntry> entry = old_name(change, index);
    Line& line = change.edit_line(state_line(layout, index));
    put_state(layout, index, {.live = state.live, .generation = state.generation}, line);
    put_link(layout, index, {.bucket = bucket_count(layout)}, line);
    if (!state.live) root.epoch_floor = std::max(root.epoch_floor, last_epoch(change, index, 0));
    if (!state.live || !entry) continue;
    put_origin(layout, *entry, line);
    convert_column(
        change, *entry,
        std::min(last_epoch(change, index, low_bits(kEpochBits)) + kEpochsInDoubt + 1, low_bits(kEpochBits)));
  }
  change.write();
  post_no_offer_space(fabric, layout);
  write_root(fabric, layout, root);

  // With a damaged entry there can be no chains, and look-ups read every entry until a restore.
  const Result<> built = attempt([&] {
    rebuild_catalogue(fabric, layout, highest);
    reserve_offer_space(fabric, layout);
  });
  if (!built.is(Errc::corrupt)) built.value();
}

}  // namespace fablock::detail
