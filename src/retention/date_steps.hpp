// Turning a date into a time of the region's clock, so that no row of that date or later is passed over.
//
// The date is the clock's time plus an offset. The offset rises when the date jumps forward, or the clock
// stands still between two hosts. Going by today's offset then only makes an answer early. The offset falls
// when the date is set back, or a host whose date is behind takes over. The timekeeper records each such
// step, and a date that was shown twice stands for the first of its two times.
#pragma once

#include "retention/region_clock.hpp"

namespace fablock::detail {

// RegionClock::advance() for the timekeeper. It records any step back of the date first. If another host set
// the clock, the time counts from `seen_at`, by when this host had read that very write.
void advance_noting_steps(Platform& platform, Fabric& fabric, const Layout& layout, RegionClock& clock,
                          const std::optional<HostTime>& seen_at = {});

// Gives a value of RegionTime::likely that is not later than that date, or nothing if the date has yet to
// come. The clock must have been read before the call.
std::optional<Micros> time_of_date(Platform& platform, Fabric& fabric, const Layout& layout,
                                   const RegionClock& clock, Date date);

}  // namespace fablock::detail
