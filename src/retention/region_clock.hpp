// The region's own clock, by which rows age. It counts time that has passed, and never takes a date on trust.
//
// One life, the timekeeper, writes it. Another takes over only once that one has resigned or been revoked,
// and under the catalogue's lock. So no late write sets it back for a while, which would make new rows look
// old afterwards.
#pragma once

#include "column/retention_lines.hpp"
#include "membership/lives.hpp"

namespace fablock::detail {

struct RegionTime {
  // It never runs faster than real time, and so decides what is dropped. It stands still while no one host's
  // steady clock can vouch for it.
  Micros proven{};
  // The same, but it goes on while the date is set back. It only finds positions: see date_steps.hpp.
  Micros likely{};
};

// What one host's clocks showed.
struct HostTime {
  static HostTime now(Platform& platform);

  std::uint64_t kernel = 0;  // Equal for processes that share a steady clock.
  Micros steady{};
  Micros date{};
};

struct RegionClock {
  // What it shows when that host's clocks do.
  RegionTime at(const HostTime& host) const;
  // If it has never been written, it gets a name.
  void advance(Platform& platform);
  // Times of one name are never compared with another's, so a clock that starts again ages no row.
  std::uint64_t name() const;

  RegionTime time{};
  HostTime set_at{};
  SeatedLife keeper{};
  std::uint64_t writes = 0;  // It starts from its name.
};

// It has two sealed lines, which are written in turn. If both are damaged it has never been written.
RegionClock read_region_clock(Fabric& fabric, const Layout& layout);
// It fences.
void write_region_clock(Fabric& fabric, const Layout& layout, RegionClock& clock);

}  // namespace fablock::detail
