#include "sim/check/attendance.hpp"

#include "fabric/access.hpp"

namespace fablock::sim {

void Attendance::note_landing(const Landing& landing) {
  if (landing.seat >= kMaxPeers) return;
  const detail::SeatLines own = detail::Layout::seat(landing.seat);
  if (landing.line == own.identity()) {
    sitter(landing);  // From here on a neighbour may see its first beat, which has not landed.
  } else if (landing.line == own.beat()) {
    Sitter& beater = sitter(landing);
    const std::uint64_t word = word_at(landing.line);
    if (std::exchange(beater.beat_word, word) == word) return;
    beater.heard_until = std::exchange(beater.last_beat, world_.now());
  } else if (landing.line == own.swept()) {
    note_end(landing.seat, static_cast<Life>(word_at(landing.line)));  // It is leaving in good order.
  } else if (landing.line == detail::Layout::roster_bell()) {
    for (auto& [seat, other] : sitters_) {
      if (other.gone) other.rung_at = std::min(other.rung_at, world_.now());
    }
  }
}

void Attendance::note_end(Seat seat, Life life) {
  const auto found = sitters_.find(seat);
  if (found != sitters_.end() && found->second.life == life) found->second.gone = true;
}

Time Attendance::heard_until() const {
  Time earliest = world_.now();
  for (const auto& [seat, peer] : sitters_) {
    if (!peer.gone) earliest = std::min(earliest, peer.heard_until);
  }
  return earliest;
}

std::uint64_t Attendance::seats_taken_since(Time horizon) const {
  return std::ranges::count_if(sitters_, [&](const auto& entry) { return entry.second.rung_at >= horizon; });
}

Life Attendance::life_in(Seat seat) const {
  const auto found = sitters_.find(seat);
  return found == sitters_.end() ? 0 : found->second.life;
}

// A joiner reads every seat before it locks, so it has heard all that went before it.
Attendance::Sitter& Attendance::sitter(const Landing& landing) {
  const Sitter newcomer{.life = landing.life, .heard_until = world_.now(), .last_beat = world_.now()};
  Sitter& known = sitters_.try_emplace(landing.seat, newcomer).first->second;
  if (known.life < landing.life) known = newcomer;
  return known;
}

std::uint64_t Attendance::word_at(Address line) const { return detail::read_word(world_.memory(), line); }

}  // namespace fablock::sim
