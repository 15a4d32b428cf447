#include "membership/seats.hpp"

#include <algorithm>
#include <cstring>

#include "fabric/access.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

Beat load_beat(Fabric& fabric, Seat seat) {
  const std::uint64_t word = load_word(fabric, Layout::seat(seat).beat());
  return {static_cast<Life>(word >> 32), static_cast<std::uint32_t>(word)};
}

// The word checks itself, since garbage here would hide a live peer.
std::uint64_t swept_word(const Layout& layout, Life life) {
  return hash(std::span(&life, 1), layout.salt()) << 32 | life;
}

Life load_swept(Fabric& fabric, const Layout& layout, Seat seat) {
  const std::uint64_t word = load_word(fabric, Layout::seat(seat).swept());
  return word == swept_word(layout, static_cast<Life>(word)) ? static_cast<Life>(word) : 0;
}

enum OccupantWord { kLifeAndProcess, kKernel, kHost, kHostAndLifeline = 6, kChecksum };

std::uint64_t checksum(const Layout& layout, const Line& line) {
  return hash(std::span(line).first(kChecksum), layout.salt());
}

std::optional<Occupant> load_occupant(Fabric& fabric, const Layout& layout, Seat seat) {
  const Line line = load_line(fabric, Layout::seat(seat).identity());
  if (line[kChecksum] != checksum(layout, line)) return std::nullopt;
  const auto* host = reinterpret_cast<const char*>(&line[kHost]);
  return Occupant{static_cast<Life>(line[kLifeAndProcess] >> 32),
                  {line[kKernel], static_cast<std::uint32_t>(line[kLifeAndProcess])},
                  {host, strnlen(host, Occupant::kMaxHostLength)},
                  static_cast<std::uint32_t>(line[kHostAndLifeline] >> 32)};
}

}  // namespace

Duration beat_interval(const Layout& layout, const Pool& pool) {
  const std::chrono::milliseconds longest(pool.latency().over_network() ? 200 : 50);
  return std::min<Duration>(layout.geometry().dead_after, longest) / 16;
}

void write_beat(Fabric& fabric, Seat seat, Beat beat) {
  write_word(fabric, Layout::seat(seat).beat(), std::uint64_t{beat.life} << 32 | beat.count);
}

std::vector<Beat> read_beats(Fabric& fabric, std::span<const Seat> seats) {
  for (const Seat seat : seats) request_line(fabric, Layout::seat(seat).beat());
  fabric.fence();
  std::vector<Beat> beats;
  beats.reserve(seats.size());
  for (const Seat seat : seats) beats.push_back(load_beat(fabric, seat));
  return beats;
}

void write_occupant(Fabric& fabric, const Layout& layout, Seat seat, const Occupant& occupant) {
  Line line{};
  line[kLifeAndProcess] = std::uint64_t{occupant.life} << 32 | occupant.process.number;
  line[kKernel] = occupant.process.kernel;
  line[kHostAndLifeline] = std::uint64_t{occupant.lifeline} << 32;
  occupant.host.copy(reinterpret_cast<char*>(&line[kHost]), Occupant::kMaxHostLength);
  line[kChecksum] = checksum(layout, line);
  write_line(fabric, Layout::seat(seat).identity(), line);
}

std::vector<std::optional<Occupant>> read_occupants(Fabric& fabric, const Layout& layout,
                                                    std::span<const Seat> seats) {
  for (const Seat seat : seats) request_line(fabric, Layout::seat(seat).identity());
  fabric.fence();
  std::vector<std::optional<Occupant>> occupants;
  occupants.reserve(seats.size());
  for (const Seat seat : seats) occupants.push_back(load_occupant(fabric, layout, seat));
  return occupants;
}

void write_swept(Fabric& fabric, const Layout& layout, Seat seat, Life life) {
  write_word(fabric, Layout::seat(seat).swept(), swept_word(layout, life));
}

void ring_roster_bell(Platform& platform, Fabric& fabric) {
  post_word(fabric, Layout::roster_bell(), platform.random() | 1);
  fabric.complete();
}

std::vector<SeatState> read_seats(Fabric& fabric, Pool& pool, const Layout& layout) {
  for (Seat seat = 0; seat < layout.seats(); ++seat) {
    request_line(fabric, Layout::seat(seat).beat());
    request_line(fabric, Layout::seat(seat).swept());
  }
  fabric.fence();
  std::vector<SeatState> states(layout.seats());
  for (Seat seat = 0; seat < layout.seats(); ++seat) {
    states[seat] = {.life = load_beat(fabric, seat).life, .swept = load_swept(fabric, layout, seat)};
  }
  std::vector<Revocation> revocations(layout.seats());
  pool.read_revocations(0, revocations);
  for (Seat seat = 0; seat < layout.seats(); ++seat) {
    SeatState& state = states[seat];
    state.revoked = std::max(revocations[seat].life, state.swept);
    // A life begins only after the one before it is revoked, so anything higher is damage.
    state.life = state.life > state.revoked ? state.revoked + 1 : state.revoked;
  }
  return states;
}

}  // namespace fablock::detail
