// Which domains of a stripe a seat may have a part in. It spares a sweep the rest of the table, and a repair
// the rest of the slots. journal/footprints.md has the figures.
//
// I10  A slot that shows a waiter, a holder, a repairer or an unswept death is in its seat's footprint.
//
// So to find a domain missing from a footprint is as good as reading an idle slot. A footprint is a Bloom
// filter, in which a blank or damaged word counts as all ones. It lies in the stripe's office space, so a
// stripe with no offices has none.
#pragma once

#include <bitset>
#include <deque>
#include <unordered_map>

#include "lock/office/map.hpp"
#include "membership/member.hpp"
#include "platform/gate.hpp"

namespace fablock::detail {

using SeatSet = std::bitset<kMaxPeers>;

// Starts the write of one that has no domain, or else all.
void post_new_footprint(Fabric& fabric, const OfficeMap& map, Seat seat, bool empty);

bool footprint_has(Fabric& fabric, const OfficeMap& map, Seat seat, DomainIndex index);

// Those of some seats on one stripe, from one fresh read.
class Footprints {
 public:
  Footprints() = default;
  Footprints(Member& member, std::uint32_t stripe, std::span<const Seat> seats);

  // The seats that may have a part in the domain, among them all that were not read.
  SeatSet seats_in(DomainIndex index) const;

 private:
  std::vector<SeatSet> seats_by_bit_;
};

// Whether to read those of so many seats first, if that may spare so many lines.
bool worth_reading_footprints(const Member& member, std::size_t seats, std::size_t lines);

// Those of every seat that so many repairs on that domain's stripe would read, if that is worth a read of its
// own.
Footprints footprints_for_repairs(Member& member, DomainIndex index, std::size_t repairs);
// Whether they read the slots of all open seats, and not only of those on the roster.
bool repairs_read_every_slot(const Member& member);

// One life's own. Thread-safe.
class FootprintWriter {
 public:
  explicit FootprintWriter(Member& member)
      : member_(member), lines_(std::size_t{member.layout.geometry().stripes} * OfficeMap::kFootprintLines) {}

  // Comes before a write that may take one of these slots out of rest. It may fail with Errc::timeout.
  void enter(std::span<const DomainIndex> domains);
  // Comes after the write that has put the slot to rest. The domain stays for at least so long.
  void leave(DomainIndex index, Duration stay);
  // On memory a write would slow the call, so a life enters a domain once, and never leaves.
  bool follows_calls() const { return follows_calls_; }

 private:
  struct OwnLine {
    Gate writing;  // So that the writes travel in the order in which they were worked out.
    std::unordered_map<DomainIndex, Time> at_rest_from;
    std::size_t trim_at = 0;
    Line written{};  // Zeros while a write is being made.
    Time counted_from = Time::min(), blank_until = Time::min();
    unsigned writes = 0;
  };

  std::size_t number_for(DomainIndex index) const;
  void write(std::size_t number);
  Line next_line(OwnLine& mine, Address address);

  Member& member_;
  const bool follows_calls_ = member_.pool.costs().network;
  std::mutex mutex_;
  std::deque<OwnLine> lines_;  // Those of each stripe in turn.
};

}  // namespace fablock::detail
