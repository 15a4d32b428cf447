// The mapped back end's control plane. It plays the fabric's switch, so it may use this host's atomics.
#pragma once

#include "fabric/file/pool_file.hpp"
#include "fabric/mapped/write_gate.hpp"

namespace fablock::detail {

// Robust futexes: see hole_puncher.hpp.
using PunchWords = std::array<std::atomic<std::uint32_t>, 8>;

struct SeatControl {
  // Packed Revocations, which only grow. Stores stop at the first, and are known to have stopped at the
  // second.
  alignas(kLineBytes) RevocationWord requested;
  RevocationWord completed;
  std::atomic<Life> last_unshown;   // The highest life that was attached with no Presence shown.
  std::atomic<Life> last_attached;  // The highest of all, for a Takeover.
  PunchWords punches;
  // Kept here so that the counts of a killed peer survive it.
  alignas(kLineBytes) std::array<std::atomic<std::uint64_t>, kHazardNames.size()> hazards;
};

inline void add_checks_to(std::span<SeatControl> seats) {
  for (SeatControl& seat : seats) {
    add_check(seat.requested);
    add_check(seat.completed);
  }
}

// They follow ControlPlane::seats, in the order of their numbers. Before the label's version 4 they are
// zeros.
inline std::span<SeatControl> office_controls(const PoolFile& file) {
  return file.control<SeatControl>(
      kMaxProcessors * sizeof(ProcessorSlot) + (file.spec().seats + 1) * sizeof(SeatControl),
      file.spec().seat_limit() - office_seat(0));
}

struct ControlPlane {
  explicit ControlPlane(const PoolFile& file)
      : processors(file.control<ProcessorSlot>(0, kMaxProcessors)),
        seats(file.control<SeatControl>(processors.size_bytes(), file.spec().seats + 1)) {}

  // Each only while no life is attached.
  void vacate_processors() const {
    for (ProcessorSlot& slot : processors) slot.writer = kNoWriter;
  }
  void add_checks() const {
    vacate_processors();
    add_checks_to(seats);
  }

  ProcessorSlots processors;
  std::span<SeatControl> seats;  // The last is for access with no seat, which heeds no revocation.
};

inline SeatControl& control_of(const PoolFile& file, Seat seat) {
  return is_office_seat(seat) ? office_controls(file)[seat - office_seat(0)] : ControlPlane(file).seats[seat];
}

}  // namespace fablock::detail
