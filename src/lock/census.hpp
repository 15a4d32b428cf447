// Who holds and who waits for some domains. It needs no seat and no lock, so it is no snapshot.
#pragma once

#include <bitset>
#include <vector>

#include "lock/signs.hpp"
#include "lock/slot.hpp"

namespace fablock::detail {

using Seats = std::vector<Seat>;

struct SeatedSlot {
  Seat seat = 0;
  Slot slot{};
};

struct Census {
  DomainIndex index = 0;
  Record record{};
  bool torn = false;         // A write of the record has not finished.
  bool flipped_tag = false;  // The record is damaged, and can still be read.
  // The door of a free record, or the claim of an owned one. A repairer signs both.
  Sign sign = Sign::blank();
  Seat inside = kNoSeat;              // The seat that has vouched for its hold of a free record, if one has.
  std::vector<std::string> damage{};  // Names each damaged line. What it held is missing from the rest.

  std::bitset<kMaxPeers> counted{};  // The seats whose slots have been read for the lists below.
  // Slots whose life may be inside record.holder_epoch(), or that report the death of an earlier life there.
  // There is more than one only for a moment, or if one of them is revoked.
  std::vector<SeatedSlot> holders{};
  std::vector<SeatedSlot> waiters{};    // Revoked lives among them.
  std::vector<SeatedSlot> repairers{};  // Likewise.
  std::vector<SeatedSlot> readers{};    // Likewise.
  Seats stray_tags{};                   // Slots that can be read, but only as a write that is unfinished.

  // Whoever enters without a grant shuts the door, unless the record is biased.
  bool idle() const { return !record.owned && sign == Sign::open_door(record); }
  // `seats`, unless the domain is idle, and the owner or the favourite that the record names.
  Seats worth_reading(std::span<const Seat> seats) const;
  // The same for a caller that also wants to know of readers.
  Seats worth_reading_for_readers(std::span<const Seat> seats) const {
    return record.shared ? Seats(seats.begin(), seats.end()) : worth_reading(seats);
  }
};

// The newest life of a seat that is known to be swept.
using Swept = std::function<Life(Seat)>;

// Takes several censuses together. Making it is one batch of reads, and so is a count() of up to 65,536
// slots.
class Survey {
 public:
  Survey(Fabric& fabric, const Layout& layout, std::span<const DomainIndex> domains, Swept swept);

  // Adds the slots that `choose` asks for in each domain.
  void count(const std::function<Seats(const Census&)>& choose);
  const std::vector<Census>& censuses() const { return censuses_; }

 private:
  void load_record_and_sign(Census& census);
  void load_slot_of(Seat seat, Census& census);

  Fabric& fabric_;
  const Layout& layout_;
  const Swept swept_;
  std::vector<Census> censuses_;
};

// For each census, the highest epoch that can never be granted anew. A later call never gives a lower one.
std::vector<Epoch> spent_epochs(Fabric& fabric, const Layout& layout, std::span<const Census> censuses);

enum class Depth {
  usual,      // Reads slots only where the domain may be held.
  every_slot  // Finds any damage.
};

// A survey with one count, of the slots of `seats` and of the owner that a record names.
std::vector<Census> take_census(Fabric& fabric, const Layout& layout, std::span<const DomainIndex> domains,
                                std::span<const Seat> seats, const Swept& swept, Depth depth = Depth::usual);

}  // namespace fablock::detail
