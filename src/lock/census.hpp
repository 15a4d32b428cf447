// Who holds and who waits for some domains. It needs no seat and no lock, so it is no snapshot.
#pragma once

#include <vector>

#include "lock/slot.hpp"

namespace fablock::detail {

struct SeatedSlot {
  Seat seat = 0;
  Slot slot{};
};

struct Census {
  DomainIndex index = 0;
  Record record{};
  bool torn = false;                  // A write of the record has not finished.
  std::vector<std::string> damage{};  // Names each damaged line. What it held is missing from the rest.

  // Slots whose life may be inside record.holder_epoch(), or that report the death of an earlier life there.
  // There is more than one only for a moment, or if one of them is revoked.
  std::vector<SeatedSlot> holders{};
  std::vector<SeatedSlot> waiters{};    // Revoked lives among them.
  std::vector<SeatedSlot> repairers{};  // Likewise.
};

enum class Depth {
  usual,      // Reads slots only where the domain may be held.
  every_slot  // Finds any damage.
};

// The newest life of a seat that is known to be swept.
using Swept = std::function<Life(Seat)>;
// Whether the slots loaded so far have told the caller what it wants to know.
using Enough = std::function<bool(const Census&)>;

// Looks at the slots of `seats`, and of the owner that a record names. It reads in two batches.
std::vector<Census> take_census(Fabric& fabric, const Layout& layout, std::span<const DomainIndex> domains,
                                std::span<const Seat> seats, const Swept& swept, Depth depth = Depth::usual,
                                const Enough& enough = {});

}  // namespace fablock::detail
