// One seat's intent for one domain. Only the seat's present life writes it.
#pragma once

#include "lock/record.hpp"

namespace fablock::detail {

struct Slot {
  Life life = 0;
  Request request = 0;
  bool waiting = false;    // `request` may be granted. It stays set while a grant is held.
  bool claiming = false;   // The life may enter `epoch` without a grant. It stays set after the release.
  bool inherited = false;  // An earlier life of this seat died while it may have held `epoch`.
  bool repairing = false;
  Epoch epoch = 0;
  std::uint32_t since_beat = 0;  // The life's beat count when it asked, or entered. For people only.
  bool dashing = false;          // The life may enter whichever free record stands.
  bool outside = false;  // The life waits, and will clear this and read the record again before it enters.
  // Not stored. The rest is from before a write that is unfinished, or looks so by damage.
  bool torn = false;

  // Whether `life`, sitting in `seat`, may be inside the domain while the record stands like this (I2).
  bool may_hold(Seat seat, const Record& record) const {
    if (torn) return !record.owned || record.seat == seat;
    if (record.owned)
      return record.seat == seat && record.request == request && (waiting || claiming || dashing);
    return dashing || (claiming && epoch == record.holder_epoch());
  }
  bool reports_death(const Record& record) const { return inherited && epoch == record.holder_epoch(); }

  void stop_claiming() { claiming = dashing = false; }
  // A dash or a tear names no epoch, so a dead life's would stand for ever. They end with that life's sweep.
  void expire(Life swept) {
    if (life <= swept) dashing = torn = false;
  }

  static void fields(auto& self, auto&& field) {
    field(self.life, 32);
    field(self.request, kRequestBits);
    field(self.waiting, 1);
    field(self.claiming, 1);
    field(self.inherited, 1);
    field(self.repairing, 1);
    field(self.epoch, kEpochBits);
    field(self.since_beat, 32);
    field(self.dashing, 1);
    field(self.outside, 1);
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

// The seat's lives up to `swept` are known to hold nothing.
inline Slot load_slot(Fabric& fabric, const Layout& layout, DomainIndex index, Seat seat, Life swept) {
  Cell cell(layout.domain(index).slot(seat), layout.salt());
  auto slot = unpack<Slot>(cell.load(fabric));
  slot.torn = cell.torn();
  slot.expire(swept);
  return slot;
}

}  // namespace fablock::detail
