// What a seat's lines hold. Reading them needs no seat.
#pragma once

#include "membership/roster.hpp"
#include "region/layout.hpp"

namespace fablock::detail {

// One word, written by the seat's life alone.
struct Beat {
  Life life = 0;
  std::uint32_t count = 0;  // Wraps.

  bool operator==(const Beat&) const = default;
};

// The time between a peer's beats. Joining takes two of them, so it stays short even if `dead_after` is long.
// Over a network it may be longer, since there every beat is a packet for the same server.
Duration beat_interval(const Layout& layout, const Pool& pool);
void write_beat(Fabric& fabric, Seat seat, Beat beat);
std::vector<Beat> read_beats(Fabric& fabric, std::span<const Seat> seats);

// Who a life is. Written once, before its first beat.
struct Occupant {
  static constexpr std::size_t kMaxHostLength = 36;

  Life life = 0;
  ProcessId process{};
  std::string host;
  std::uint32_t lifeline = 0;  // Of the thread that beats.
};

void write_occupant(Fabric& fabric, const Layout& layout, Seat seat, const Occupant& occupant);
// An entry is empty if its line is unwritten or torn.
std::vector<std::optional<Occupant>> read_occupants(Fabric& fabric, const Layout& layout,
                                                    std::span<const Seat> seats);

// Says that the seat's lives up to `life` hold nothing and will never write a domain again. Anyone may write
// it: a late write of a lower life only causes another sweep.
void write_swept(Fabric& fabric, const Layout& layout, Seat seat, Life life);

// Tells every peer to read the seats again. No value is written twice, so no ring can hide another.
void ring_roster_bell(Platform& platform, Fabric& fabric);

std::vector<SeatState> read_seats(Fabric& fabric, Pool& pool, const Layout& layout);

}  // namespace fablock::detail
