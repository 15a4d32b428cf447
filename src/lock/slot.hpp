// One seat's intent for one domain. Only the seat's present life writes it.
#pragma once

#include "lock/record.hpp"

namespace fablock::detail {

// A life's place among the waiters.
enum class Queue : std::uint8_t {
  none,
  waiting,  // Its request may be granted. It stays so while a grant is held.
  outside,  // The same, but it will go back to `waiting` and read the record again before it enters (I9).
};

// Its right to enter without a grant.
enum class Entry : std::uint8_t {
  none,
  claiming,  // It may enter the slot's epoch. It stays so after the release, when that epoch is past.
  dashing,   // It may enter whichever free record stands.
};

// Every pair of a Queue and an Entry is legal: a waiter also tries the splitter when the record is free.
struct Slot {
  Life life = 0;
  Request request = 0;
  Queue queue = Queue::none;
  Entry entry = Entry::none;
  Epoch epoch = 0;
  bool inherited = false;        // An earlier life of this seat died while it may have held `epoch`.
  bool inherited_clean = false;  // That life had changed nothing.
  bool repairing = false;        // Raised with no Entry. The slot's next write lowers it.
  // How far below `life` its repair life is. It stays after a repair whose write is in doubt.
  Life repair_offset = 0;
  std::uint32_t since_beat = 0;  // The life's beat count when it asked, or entered. For people only.
  bool reading = false;          // Threads of the life may be inside as readers: see readers.hpp.
  bool for_reading = false;      // The request only wants the lock in order to become a reader.
  bool awaits_readers = false;   // The request has been granted, and has changed nothing yet.
  // Not stored. The rest is from before a write that is unfinished, or looks so by damage.
  bool torn = false;
  bool stray_tag = false;  // Not stored, and only for `check`.

  bool operator==(const Slot&) const = default;
  bool waiting() const { return queue != Queue::none; }
  // The life whose write of the record may still land, unless it is revoked (I6).
  std::optional<Life> repairer() const {
    return repairing || repair_offset != 0 ? std::optional(life - repair_offset) : std::nullopt;
  }
  // Whether `life`, sitting in `seat`, may be inside the domain while the record stands like this (I2).
  bool may_hold(Seat seat, const Record& record) const {
    if (record.delegated()) return false;
    if (torn) return !record.owned || record.seat == seat;  // [holds-torn]
    if (record.owned)
      // [holds-owned]
      return record.seat == seat && record.request == request && (waiting() || entry != Entry::none);
    // [holds-free]
    return entry == Entry::dashing || (entry == Entry::claiming && epoch == record.holder_epoch());
  }
  // The same for the write that a torn record may hide. An heir writes nothing when it enters.
  bool may_hold_after(const Record& record) const {
    return torn || queue == Queue::waiting || entry == Entry::dashing ||
           (entry == Entry::claiming && epoch > record.holder_epoch());
  }
  // Whether its request leaves the domain clean if its life dies now (S5).
  bool is_harmless() const { return (for_reading || awaits_readers) && !torn; }
  bool reports_death(const Record& record) const { return inherited && epoch == record.holder_epoch(); }
  bool reports_dirty_death(const Record& record) const { return reports_death(record) && !inherited_clean; }

  // A dash or a tear names no epoch, so a dead life's would stand for ever. They end with that life's sweep.
  void expire(Life swept) {
    if (life > swept) return;
    if (entry == Entry::dashing) entry = Entry::none;  // [dash-expires]
    torn = false;                                      // [tear-expires]
  }

  // Each enum is stored as two flags.
  template <class Self>
  static void fields(Self& self, auto&& field) {
    bool waiting = self.waiting(), outside = self.queue == Queue::outside;
    bool claiming = self.entry == Entry::claiming, dashing = self.entry == Entry::dashing;
    field(self.life, 32);
    field(self.request, kRequestBits);
    field(waiting, 1);
    field(claiming, 1);
    field(self.inherited, 1);
    field(self.repairing, 1);
    field(self.epoch, kEpochBits);
    field(self.since_beat, 32);
    field(dashing, 1);
    field(outside, 1);
    field(self.repair_offset, 4);
    field(self.reading, 1);
    field(self.for_reading, 1);
    field(self.awaits_readers, 1);
    field(self.inherited_clean, 1);
    if constexpr (!std::is_const_v<Self>) {
      if (waiting) self.queue = outside ? Queue::outside : Queue::waiting;
      if (claiming || dashing) self.entry = dashing ? Entry::dashing : Entry::claiming;
    }
  }
};

// Neighbouring seats go as one range, which is much cheaper for a word server than its lines one by one.
inline void request_slots(Fabric& fabric, const DomainLines& lines, std::span<const Seat> seats) {
  while (!seats.empty()) {
    std::size_t run = 1;
    while (run < seats.size() && seats[run] == seats.front() + run) ++run;
    fabric.invalidate(lines.slot(seats.front()), run * kLineBytes);
    seats = seats.subspan(run);
  }
}

// Whether the slot has never been written, and so is idle. Most slots of a region for servers are so.
inline bool is_blank_slot(const Layout& layout, const Cell& cell, const Line& line) {
  return layout.has_blank_slots() && cell.is_blank(line);
}

inline bool loads_blank_slot(Fabric& fabric, const Layout& layout, const Cell& cell) {
  return layout.has_blank_slots() && cell.is_blank(load_line(fabric, cell.address()));
}

// So that damage to one never passes for "idle". Only a server's clients may leave them blank (G2).
inline void post_idle_slots(Fabric& fabric, const Layout& layout, DomainIndex index, std::uint32_t seats) {
  for (Seat seat = 0; seat < seats; ++seat)
    Cell(layout.domain(index).slot(seat), layout.salt()).post_first(fabric, pack(Slot{}));
}

// The seat's lives up to `swept` are known to hold nothing.
inline Slot load_slot(Fabric& fabric, const Layout& layout, DomainIndex index, Seat seat, Life swept) {
  Cell cell(layout.domain(index).slot(seat), layout.salt(), Cell::Kind::slot);
  if (loads_blank_slot(fabric, layout, cell)) return {};
  auto slot = unpack<Slot>(cell.load(fabric));
  if (cell.torn()) {
    slot.torn = !cell.torn_by_an_odd_write();  // See DomainView::rehearse_slot().
    slot.stray_tag = cell.has_a_stray_tag();
  }
  slot.expire(swept);
  return slot;
}

}  // namespace fablock::detail
