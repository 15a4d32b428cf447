#include "restore/records.hpp"

#include "lock/protocol.hpp"
#include "lock/signs.hpp"
#include "lock/slot.hpp"
#include "region/quotas.hpp"
#include "restore/mend.hpp"

namespace fablock::detail {
namespace {

struct Reading {
  Cell cell;
  Line line;  // As it was read, or with one bit put right.
  Record record;
};

constexpr unsigned kTagAt = 56;

bool have_the_same_tags(const Line& one, const Line& other) {
  return std::ranges::equal(one, other,
                            [](std::uint64_t a, std::uint64_t b) { return (a ^ b) >> kTagAt == 0; });
}

// Damage to a tag looks like an unfinished write, so a whole record that is one bit away comes first.
std::optional<Reading> best_reading(const Layout& layout, DomainIndex index, const Line& stored) {
  const auto look = [&](const Line& line, bool may_be_torn) -> std::optional<Reading> {
    Cell cell(layout.domain(index).record(), layout.salt());
    auto bits = cell.look_at(line);
    if (!bits && may_be_torn) bits = cell.look_at(line);
    return bits ? std::optional(Reading{cell, line, unpack<Record>(*bits)}) : std::nullopt;
  };
  if (auto whole = decode_mended(stored, [&](const Line& line) { return look(line, false); })) return whole;
  Cell cell(layout.domain(index).record(), layout.salt());
  if (is_intact([&] { cell.look_at(stored), cell.look_at(stored); })) return look(stored, true);
  if (!cell.torn() || cell.torn_repeatedly()) return std::nullopt;
  // Its writer died in the write. The tags stay as they are, since they say which half counts.
  return decode_mended(stored, [&](const Line& line) {
    return have_the_same_tags(line, stored) ? look(line, true) : std::nullopt;
  });
}

// A write that tears over a damaged cell could show the value before its last. So that goes first, under tags
// that stay as they are.
void wipe_values(Fabric& fabric, Address address, Line line) {
  for (std::uint64_t& word : line) word &= ~low_bits(kTagAt);
  write_line(fabric, address, line);
}

Record free_and_dirty(Epoch epoch, const Cargo& cargo) {
  return {.epoch = epoch, .dirty = true, .cargo = cargo};
}

void put_record(Fabric& fabric, const Layout& layout, DomainIndex index, const Record& record) {
  const Address address = layout.domain(index).record();
  const Line stored = read_line(fabric, address);
  const Bits bits = pack(record);
  const std::optional<Reading> reading = best_reading(layout, index, stored);
  Cell cell = reading ? reading->cell : Cell(address, layout.salt());
  if (reading) {
    if (reading->line != stored) write_line(fabric, address, reading->line);
    cell.post(fabric, bits);
  } else {
    wipe_values(fabric, address, stored);
    cell.post_first(fabric, bits);
  }
  fabric.fence();
  // Once more, or damage that turns the record back by one write would undo the restore.
  cell.post(fabric, bits);
  fabric.fence();
}

// Leaves out those that are damaged.
std::vector<std::pair<Seat, Slot>> read_slots(Fabric& fabric, const Layout& layout, DomainIndex index) {
  const std::uint32_t seats = read_open_seats(fabric, layout, layout.stripe_of(index));
  fabric.invalidate(layout.domain(index).slot(0), seats * kLineBytes);
  fabric.fence();
  std::vector<std::pair<Seat, Slot>> slots;
  for (Seat seat = 0; seat < seats; ++seat)
    is_intact([&] { slots.emplace_back(seat, load_slot(fabric, layout, index, seat, /*swept=*/0)); });
  return slots;
}

}  // namespace

std::optional<Record> salvage_record(const Layout& layout, DomainIndex index, const Line& stored) {
  const std::optional<Reading> reading = best_reading(layout, index, stored);
  return reading ? std::optional(reading->record) : std::nullopt;
}

bool is_held_by_a_slot(Fabric& fabric, const Layout& layout, DomainIndex index, const Record& record) {
  return std::ranges::any_of(read_slots(fabric, layout, index),
                             [&](const auto& found) { return found.second.may_hold(found.first, record); });
}

HolderTraces trace_holders(Fabric& fabric, const Layout& layout, DomainIndex index) {
  HolderTraces traces;
  for (const Address sign : {layout.domain(index).claim(), layout.domain(index).door()})
    traces.latest = std::max(traces.latest, Sign(read_line(fabric, sign).front()).epoch());
  for (const auto& [seat, slot] : read_slots(fabric, layout, index)) {
    if (slot.entry == Entry::claiming || slot.inherited) traces.latest = std::max(traces.latest, slot.epoch);
    traces.may_hide_later |= slot.queue == Queue::waiting || slot.entry == Entry::dashing;
  }
  return traces;
}

void replace_record(Fabric& fabric, const Layout& layout, DomainIndex index, Epoch epoch,
                    const Cargo& cargo) {
  put_record(fabric, layout, index, free_and_dirty(epoch, cargo));
}

void replace_delegated_record(Fabric& fabric, const Layout& layout, DomainIndex index, Epoch epoch,
                              const Cargo& cargo) {
  put_record(fabric, layout, index,
             {.epoch = epoch, .owned = true, .request = kOfficesRequest, .cargo = cargo});
}

void reset_lock(Fabric& fabric, const Layout& layout, DomainIndex index, Epoch epoch, const Cargo& cargo) {
  replace_record(fabric, layout, index, epoch, cargo);
  post_lines_of_free_lock(fabric, layout, index, free_and_dirty(epoch, cargo));
  if (layout.for_servers())
    post_idle_slots(fabric, layout, index, read_open_seats(fabric, layout, layout.stripe_of(index)));
}

}  // namespace fablock::detail
