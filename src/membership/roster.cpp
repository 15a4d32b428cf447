#include "membership/roster.hpp"

#include "membership/revocations.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

Roster::Roster(Platform& platform, Pool& pool, std::uint32_t open_seats)
    : changed(platform),
      platform_(platform),
      pool_(pool),
      seats_(pool.spec().seats),
      open_seats_(std::min(open_seats, pool.spec().seats)) {}

void Roster::note_open_seats(std::uint32_t seats) {
  if (seats <= open_seats_) return;
  const std::lock_guard lock(updating_);
  if (seats > open_seats_) open_seats_ = seats;
}

SeatState Roster::state(Seat seat) const {
  // In the opposite order to update(), so that the three stay ordered.
  const Entry& entry = seats_.at(seat);
  const Life swept = entry.swept;
  const Life revoked = entry.revoked;
  return {entry.life, revoked, swept, entry.revoker};
}

std::optional<Seat> Roster::next_live(Seat first) const {
  for (Seat seat = first; seat < open_seats_; ++seat) {
    if (state(seat).live()) return seat;
  }
  return std::nullopt;
}

std::vector<Seat> Roster::present_seats() const {
  std::vector<Seat> present;
  for (Seat seat = 0; seat < open_seats_; ++seat) {
    if (state(seat).present()) present.push_back(seat);
  }
  return present;
}

std::uint32_t Roster::live_count() const { return live_count_; }

bool Roster::known_revoked(Seat seat, Life life) const { return seats_.at(seat).revoked >= life; }

bool Roster::ask_revoked(Seat seat, Life life) {
  if (!known_revoked(seat, life) && !ask_about(seat, seat)) return pool_.revoked_through(seat) >= life;
  return known_revoked(seat, life);
}

bool Roster::ask_about(Seat first, Seat last) {
  const auto answer = attempt([&] { return read_sound_revocations(pool_, first, last - first + 1); });
  if (answer.is(Errc::unavailable)) return true;
  bool news = false;
  for (Seat seat = first; seat <= last; ++seat) {
    const Revocation ended = answer.value()[seat - first].value_or(Revocation{});
    if (known_revoked(seat, ended.life)) continue;
    update(seat, {.life = ended.life, .revoked = ended.life, .revoker = ended.by});
    news = true;
  }
  if (news) changed.raise();
  return std::ranges::all_of(*answer, &std::optional<Revocation>::has_value);
}

Absence Roster::absence(Seat seat) const {
  const Entry& entry = seats_.at(seat);
  return entry.watched == entry.life ? entry.absence.load() : Absence::none;
}

// Only a sweep cares.
void Roster::note_absence(SeatedLife who, Absence absence) {
  const Absence before = this->absence(who.seat);
  seats_[who.seat].absence = absence;
  seats_[who.seat].watched = who.life;
  if (absence > before && lives_swept() != lives_revoked()) changed.raise();
}

void Roster::update(Seat seat, const SeatState& seen) {
  if (seen.revoked > seen.swept && !known_revoked(seat, seen.revoked)) last_death_at_ = platform_.now();
  const std::lock_guard lock(updating_);
  if (seat >= open_seats_) open_seats_ = seat + 1;
  const SeatState before = state(seat);
  if (seen.revoked > before.revoked) lives_revoked_ += seen.revoked - before.revoked;
  if (seen.swept > before.swept) lives_swept_ += seen.swept - before.swept;
  Entry& entry = seats_[seat];
  if (last_ended(seen.revoked) > before.revoked)
    entry.revoker = seen.revoked == last_ended(seen.revoked) ? seen.revoker : kNoSeat;
  if (seen.life > before.life) entry.life = seen.life;
  if (seen.revoked > before.revoked) entry.revoked = seen.revoked;
  if (seen.swept > before.swept) entry.swept = seen.swept;
  if (state(seat).live() != before.live()) live_count_ = before.live() ? live_count_ - 1 : live_count_ + 1;
}

}  // namespace fablock::detail
