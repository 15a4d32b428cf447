// One life's access to one domain's lines, by name. A `request` starts a read, and after a fence a `load`
// ends it; a `post` starts a write, and a fence ends it. A `read` or a `write` does it all.
#pragma once

#include "fabric/interim.hpp"
#include "lock/office/slot.hpp"
#include "lock/signs.hpp"
#include "lock/slot.hpp"
#include "lock/tear_watch.hpp"
#include "lock/tuning.hpp"

namespace fablock::detail {

class DomainView {
 public:
  DomainView(Member& member, DomainIndex index)
      : member_(member),
        index_(index),
        lines_(member.layout.domain(index)),
        record_(lines_.record(), member.layout.salt()),
        my_slot_(lines_.slot(member.seat), member.layout.salt(), Cell::Kind::slot) {}

  Member& member() const { return member_; }
  DomainIndex index() const { return index_; }
  Seat me() const { return member_.seat; }
  void fence() const { fabric().fence(); }
  void complete() const { fabric().complete(); }
  InterimStep interim(bool applies = true) const { return InterimStep(member_.pool.costs(), applies); }
  Tuning tuning() const { return Tuning(member_.pool.costs()); }
  Time now() const { return member_.platform.now(); }
  void mark(std::string_view branch) const { member_.platform.mark(branch, index_); }

  void request_record() const { record_.request(fabric()); }
  Record load_record() { return examine(record_.load(fabric())); }
  // Empty while the record is changing.
  std::optional<Record> try_load_record() { return look_at_record(load_line(fabric(), lines_.record())); }
  LateLine read_record_later() const { return fabric().read_later(lines_.record()); }
  std::optional<Record> look_at_record(const Line& line) {
    const auto bits = record_.look_at(line);
    return bits ? std::optional(examine(*bits)) : std::nullopt;
  }
  Record read_record() { return examine(record_.read(fabric())); }
  void secure_record() const { fabric().secure(lines_.record()); }
  // The record last read was the one from before a write that has not finished. Nobody enters on such a
  // record.
  bool record_torn() const { return record_.torn(); }
  void write_record(const Record& record) {
    record_.post(fabric(), pack(record));
    fence();
    if (record.cargo != cargo_) tell_followers(fabric(), record);
  }

  // A repair's writes that must not land late go through its repair life (I1, I6).
  void write_repaired(Fabric& through, const Record& record, bool open_door) {
    if (open_door) write_word(through, lines_.door(), Sign::open_door(record).word());
    record_.post(through, pack(record));
    through.fence();
    tell_followers(through, record);
  }

  void request_slot(Seat seat) const { request_line(fabric(), lines_.slot(seat)); }
  void request_slots(std::span<const Seat> seats) const { detail::request_slots(fabric(), lines_, seats); }
  Slot load_slot(Seat seat);
  // Makes `next` a grant. A repairer must never find one whose request it cannot see (I2).
  void grant(Record& next, const Heir& heir) const {
    const InterimStep step = interim();
    fabric().secure(lines_.slot(heir.seat));
    next.owned = true;
    next.seat = heir.seat;
    next.request = heir.request;
  }
  Slot read_slot(Seat seat) {
    request_slot(seat);
    fence();
    return load_slot(seat);
  }

  // Takes over the seat's slot from its earlier lives, once it and the record have been requested.
  Record inherit_slot();
  const Slot& mine() const { return mine_; }
  // What the slot says of each request from now on.
  void ask_for_reading(bool for_reading) { asks_for_reading_ = for_reading; }
  void post_slot(Slot slot) {
    if (slot.request != mine_.request) {
      slot.since_beat = member_.beats;
      slot.for_reading = asks_for_reading_;
      slot.awaits_readers = false;
    }
    mine_ = slot;
    my_slot_.post(fabric(), pack(slot), Cell::Parity::even);
  }
  void write_slot(const Slot& slot) {
    post_slot(slot);
    fence();
  }

  // A write of the slot on which this life does not act: write_slot() repeats it first. So others need not
  // wait out a tear of this one, and a tear of that one hides nothing new.
  void rehearse_slot(const Slot& slot) {
    my_slot_.post(fabric(), pack(slot), Cell::Parity::odd);
    fence();
  }

  // Writes the slot if `change` makes any difference to it, and says whether it did.
  bool change_slot(auto&& change) {
    Slot slot = mine_;
    change(slot);
    if (slot == mine_) return false;
    write_slot(slot);
    return true;
  }

  // After a long wait, so that an operator sees how long the domain has been held, and not asked for.
  void restart_slot_age();

  void request_claim() const { request_line(fabric(), lines_.claim()); }
  Sign load_claim() const { return Sign(load_word(fabric(), lines_.claim())); }
  Sign read_claim() const { return Sign(read_word(fabric(), lines_.claim())); }
  void write_claim(Sign sign) const { write_word(fabric(), lines_.claim(), sign.word()); }

  void request_door() const { request_line(fabric(), lines_.door()); }
  Sign load_door() const { return Sign(load_word(fabric(), lines_.door())); }
  Sign read_door() const { return Sign(read_word(fabric(), lines_.door())); }
  LateLine read_door_later() const { return fabric().read_later(lines_.door()); }
  void write_door(Sign sign) const { write_word(fabric(), lines_.door(), sign.word()); }

  // After this, only a peer whose slot already says "claiming" can still enter (I1). A latecomer overwrites
  // the claim, so the door too says whom to ask.
  void write_repairers_signs(Epoch holder_epoch, bool may_be_free) const {
    const Sign mine = Sign::repair(holder_epoch, me());
    if (may_be_free) write_door(mine);
    write_claim(mine);
  }

  void request_bell() const { request_line(fabric(), lines_.bell()); }
  Bell load_bell() const { return Bell(load_line(fabric(), lines_.bell())); }
  Bell read_bell() const { return Bell(read_line(fabric(), lines_.bell())); }
  LateLine read_bell_later() const { return fabric().read_later(lines_.bell()); }
  void write_bell(const Bell& bell) const { write_line(fabric(), lines_.bell(), bell.line()); }

  // Starts a read of the office's slot, which comes before this thread's later accesses. The result waits for
  // it, and says whether the slot may be set.
  std::function<bool()> read_office_slot_later();
  // Whether the last such read found it so.
  bool met_the_office() const { return met_the_office_; }
  // These ask whether the office waits for the domain. Damage only makes it seem not to.
  void request_office_wait();
  std::optional<OfficeWait> load_office_wait() const;

  // The other live peer that the bell names, if any.
  std::optional<Heir> live_ringer(const Bell& bell) const;
  // The live seat whose slot a releaser looks at, from `cursor` on.
  std::optional<Seat> turn_from(Seat cursor) const;
  // Where the cursor stands once it has passed one seat that is known to be live.
  Seat end_of_one_turn(Seat cursor) const;
  // How many live seats the cursor must pass before this one.
  std::uint32_t seats_ahead(Seat cursor) const;
  // Requests the slots of up to `count` turns, and returns where the cursor would stand after them.
  Seat request_turns(Seat cursor, int count) const;
  // The same for so many seats, whoever sits there. It is one access, and does not wait for the roster.
  Seat request_range_of_slots(Seat cursor, std::uint32_t count) const;

  // Whether an unswept life may be its holder, by the roster alone.
  bool may_be_dead(const Record& record) const;
  // How long the record may stand still before a waiter asks why.
  Duration patience(const Record& record) const;

  // Whoever grants must see to an heir that turns out dead, since every sweep may have passed already.
  void remember_heir(const std::optional<Heir>& heir);
  // See DomainLock.
  std::optional<Duration> at_rest() const;
  // Any thread may ask.
  bool handed_to_the_dead() const;

 private:
  Fabric& fabric() const { return member_.fabric; }
  Record examine(const Bits& bits) {
    const auto record = unpack<Record>(bits);
    cargo_ = record.cargo;
    if (std::exchange(holder_epoch_, record.holder_epoch()) != record.holder_epoch()) {
      flag_met_at_ = kNever;
      met_the_office_ = false;
    }
    if (record_torn()) {
      limit_tear(record_tear_, record.epoch + record.cargo.value, lines_.record());
    } else {
      record_tear_.mended(record.epoch + record.cargo.value);
    }
    return record;
  }
  // See region/news.hpp.
  void tell_followers(Fabric& through, const Record& record);
  std::optional<OfficeMap> office() const;
  void meet_flag(SeatedLife repairer);
  void limit_tear(TearWatch& watch, std::uint64_t version, Address line) const;

  Member& member_;
  DomainIndex index_;
  DomainLines lines_;
  Cell record_;
  Cell my_slot_;
  Slot mine_;
  bool asks_for_reading_ = false;
  Cargo cargo_;  // At the last look or write.
  std::uint64_t chimes_ = 0;
  Epoch holder_epoch_ = 0;     // At the last look.
  Time flag_met_at_ = kNever;  // First, in that epoch.
  bool met_the_office_ = false;
  Address office_slot_ = 0;       // Once it is known, if the domain has one.
  std::uint64_t clear_word_ = 0;  // Each word of that slot, when it is clear.
  TearWatch record_tear_;
  TearWatch slot_tear_;
  std::atomic<std::uint64_t> last_heir_{0};  // Seat and life; life 0 is nobody.
};

}  // namespace fablock::detail
