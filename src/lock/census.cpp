#include "lock/census.hpp"

#include <algorithm>

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// `seat` is the slot's, or kNoSeat for the record.
template <class Read>
void noting_damage(Census& census, Seat seat, Read&& read) {
  const Result<> result = attempt(read);
  if (!result.is(Errc::corrupt)) return result.value();
  const std::string line = seat == kNoSeat ? "its record" : text("the slot of seat ", seat);
  census.damage.push_back(text(line, " cannot be read: ", result.error().what()));
}

// A sign is one word, and a word server sends no more than is asked for.
void request_sign(Fabric& fabric, Address line) { fabric.invalidate(line, sizeof(std::uint64_t)); }

Sign load_sign(Fabric& fabric, Address line) {
  std::uint64_t word = 0;
  fabric.load(line, std::as_writable_bytes(std::span(&word, 1)));
  return Sign(word);
}

}  // namespace

Seats Census::worth_reading(std::span<const Seat> seats) const {
  Seats wanted = idle() ? Seats() : Seats(seats.begin(), seats.end());
  if ((record.owned && !record.delegated()) || record.favours()) wanted.push_back(record.seat);
  return wanted;
}

Survey::Survey(Fabric& fabric, const Layout& layout, std::span<const DomainIndex> domains, Swept swept)
    : fabric_(fabric), layout_(layout), swept_(std::move(swept)) {
  for (const DomainIndex index : domains) {
    const DomainLines lines = layout_.domain(index);
    request_line(fabric_, lines.record());
    request_sign(fabric_, lines.claim());
    request_sign(fabric_, lines.door());
    censuses_.push_back({.index = index});
  }
  fabric_.fence();
  for (Census& census : censuses_) load_record_and_sign(census);
}

// A word client keeps only so much of what it has read, and would fetch the rest again a line at a time.
void Survey::count(const std::function<Seats(const Census&)>& choose) {
  constexpr std::size_t kSlotsAtOnce = 1 << 16;
  for (std::span<Census> rest = censuses_; !rest.empty();) {
    std::vector<Seats> wanted;
    for (std::size_t slots = 0; slots < kSlotsAtOnce && wanted.size() < rest.size();) {
      Census& census = rest[wanted.size()];
      Seats& seats = wanted.emplace_back();
      for (const Seat seat : choose(census)) {
        if (!census.counted[seat]) seats.push_back(seat);
        census.counted[seat] = true;
      }
      request_slots(fabric_, layout_.domain(census.index), seats);
      slots += seats.size();
    }
    fabric_.fence();
    for (std::size_t i = 0; i < wanted.size(); ++i) {
      for (const Seat seat : wanted[i]) load_slot_of(seat, rest[i]);
    }
    rest = rest.subspan(wanted.size());
  }
}

void Survey::load_record_and_sign(Census& census) {
  const DomainLines lines = layout_.domain(census.index);
  noting_damage(census, kNoSeat, [&] {
    Cell cell(lines.record(), layout_.salt());
    census.record = unpack<Record>(cell.load(fabric_));
    census.torn = cell.torn();
    census.flipped_tag = !cell.torn() && cell.has_a_stray_tag();
  });
  census.sign = load_sign(fabric_, census.record.owned ? lines.claim() : lines.door());
  if (census.record.owned || census.torn || census.idle()) return;
  const Sign claim = load_sign(fabric_, lines.claim());
  if (claim == Sign::inside(census.record.holder_epoch(), claim.seat())) census.inside = claim.seat();
}

void Survey::load_slot_of(Seat seat, Census& census) {
  noting_damage(census, seat, [&] {
    const Slot slot = load_slot(fabric_, layout_, census.index, seat, swept_(seat));
    const bool lost = census.inside != kNoSeat && census.inside != seat;
    const bool may_hold = !lost && slot.may_hold(seat, census.record);
    if (may_hold || (!lost && slot.reports_death(census.record))) census.holders.push_back({seat, slot});
    if (slot.waiting() && !may_hold) census.waiters.push_back({seat, slot});
    if (slot.reading && census.record.shared) census.readers.push_back({seat, slot});
    if (slot.stray_tag) census.stray_tags.push_back(seat);
    if (slot.repairer()) census.repairers.push_back({seat, slot});
  });
}

// A door that is shut on a free record opens only for a later one, unless the office has yet to open it. But
// the census may have read the door first, and so have an earlier record's.
std::vector<Epoch> spent_epochs(Fabric& fabric, const Layout& layout, std::span<const Census> censuses) {
  const auto in_doubt = [](const Census& census) { return !census.record.owned && !census.idle(); };
  for (const Census& census : censuses) {
    if (in_doubt(census)) request_sign(fabric, layout.domain(census.index).door());
  }
  fabric.fence();
  std::vector<Epoch> epochs;
  for (const Census& census : censuses) {
    const Record& record = census.record;
    const Sign open = Sign::open_door(record);
    const Sign door = in_doubt(census) ? load_sign(fabric, layout.domain(census.index).door()) : open;
    const bool may_open = record.let_go() && door != Sign::blank() && door.epoch() < record.epoch;
    epochs.push_back(door == open || may_open ? record.epoch : record.holder_epoch());
  }
  return epochs;
}

std::vector<Census> take_census(Fabric& fabric, const Layout& layout, std::span<const DomainIndex> domains,
                                std::span<const Seat> seats, const Swept& swept, Depth depth) {
  Survey survey(fabric, layout, domains, swept);
  survey.count([&](const Census& census) {
    return depth == Depth::usual ? census.worth_reading_for_readers(seats)
                                 : Seats(seats.begin(), seats.end());
  });
  return survey.censuses();
}

}  // namespace fablock::detail
