// Three lines that an office has for each seat. Each names one of the seat's lives, or 0.
//
//   opening      The life that may have parcels undecided there. It lands before that life's first parcel.
//   farewell     The holder has seen the lives up to this one revoked, and has finished with their parcels.
//   declaration  The last life that may have sent fenced rows, to any office of the region. It lands in the
//                first office of every stripe before the first such row, so a repair needs only its own
//                stripe.
//
// All eight words of a line say the same, each under its own check.
#pragma once

#include "fabric/batch.hpp"
#include "lock/office/map.hpp"

namespace fablock::detail {

Line encode_life_line(const OfficeMap& map, Address line, Life life);
// The highest that a sound word names, which is the safe reading of a torn write. Empty if none is sound.
std::optional<Life> decode_life_line(const OfficeMap& map, Address at, const Line& line);

// The first comes before a fence, and the second after request_line() and a fence.
void post_life_line(Fabric& fabric, const OfficeMap& map, Address line, Life life);
std::optional<Life> load_life_line(Fabric& fabric, const OfficeMap& map, Address line);

// Starts the writes that say that no seat has sent anything. A blank farewell needs none.
void post_new_sender_lines(Fabric& fabric, const OfficeMap& map);

}  // namespace fablock::detail
