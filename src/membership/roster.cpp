#include "membership/roster.hpp"

#include "platform/fail.hpp"

namespace fablock::detail {

Roster::Roster(Platform& platform, Pool& pool) : changed(platform), pool_(pool), seats_(pool.spec().seats) {}

SeatState Roster::state(Seat seat) const {
  // In the opposite order to update(), so that the three stay ordered.
  const Entry& entry = seats_.at(seat);
  const Life swept = entry.swept;
  const Life revoked = entry.revoked;
  return {entry.life, revoked, swept, entry.revoker};
}

std::optional<Seat> Roster::next_live(Seat first) const {
  for (Seat seat = first; seat < seats_.size(); ++seat) {
    if (state(seat).live()) return seat;
  }
  return std::nullopt;
}

std::vector<Seat> Roster::present_seats() const {
  std::vector<Seat> present;
  for (Seat seat = 0; seat < seats_.size(); ++seat) {
    if (state(seat).present()) present.push_back(seat);
  }
  return present;
}

std::uint32_t Roster::live_count() const { return live_count_; }

bool Roster::known_revoked(Seat seat, Life life) const { return seats_.at(seat).revoked >= life; }

bool Roster::ask_revoked(Seat seat, Life life) {
  if (!known_revoked(seat, life)) ask_about(seat, seat);
  return known_revoked(seat, life);
}

void Roster::ask_about(Seat first, Seat last) {
  std::vector<Revocation> revocations(last - first + 1);
  const Result<> answer = attempt([&] { pool_.read_revocations(first, revocations); });
  if (answer.is(Errc::unavailable)) return;
  answer.value();
  bool news = false;
  for (Seat seat = first; seat <= last; ++seat) {
    const Life life = revocations[seat - first].life;
    if (known_revoked(seat, life)) continue;
    update(seat, {.life = life, .revoked = life, .revoker = revocations[seat - first].by});
    news = true;
  }
  if (news) changed.raise();
}

// Only a sweep cares.
void Roster::note_absence(SeatedLife who, bool absent) {
  const Life before = seats_.at(who.seat).absent.exchange(absent ? who.life : kRetiredLife);
  if (absent && before != who.life && lives_swept() != lives_revoked()) changed.raise();
}

void Roster::update(Seat seat, const SeatState& seen) {
  const std::lock_guard lock(updating_);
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
