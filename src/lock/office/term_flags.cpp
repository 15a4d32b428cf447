#include "lock/office/term_flags.hpp"

#include "fabric/access.hpp"
#include "membership/office_seat.hpp"
#include "membership/repair_lives.hpp"

namespace fablock::detail {

std::vector<SeatedLife> OfficeFlags::read_raised() {
  fabric_.invalidate(map_.flag(0), (map_.seats() + 1) * kLineBytes);
  fabric_.fence();
  std::vector<SeatedLife> raised;
  damaged_.clear();
  for (Seat place = 0; place <= map_.seats(); ++place) {
    const Seat seat = place < map_.seats() ? place : map_.own_seat();
    const std::optional<Life> life = load_flag(fabric_, map_, seat);
    if (!life) damaged_.push_back(seat);
    if (life > 0U) raised.push_back({seat, *life});
  }
  return raised;
}

std::vector<SeatedLife> OfficeFlags::read_rivals(SeatedLife me) {
  std::vector<SeatedLife> raised = read_raised();
  std::erase_if(raised, [&](const SeatedLife& who) { return who.seat == me.seat; });
  if (std::erase(damaged_, me.seat) != 0) {
    post_flag(fabric_, map_, me.seat, 0);
    fabric_.complete();
  }
  for (const Seat seat : damaged_) {
    if (seat != map_.own_seat()) {
      raised.push_back(end_stand_in(seat, me));
    } else if (!pool_.lacks(seat)) {
      raised.push_back(end_steward());
    }
  }
  std::ranges::sort(raised, {}, &SeatedLife::seat);
  return unrevoked(std::move(raised));
}

std::vector<SeatedLife> OfficeFlags::unrevoked(std::vector<SeatedLife> lives) {
  const auto is_revoked = [&](const SeatedLife& who) { return revoked_[who.seat] >= who.life; };
  std::erase_if(lives, is_revoked);
  const auto steward = std::ranges::find(lives, map_.own_seat(), &SeatedLife::seat);
  if (steward != lives.begin()) read_revocations(lives.front().seat, std::prev(steward)->seat);
  if (steward != lives.end()) read_revocations(steward->seat, steward->seat);
  std::erase_if(lives, is_revoked);
  return lives;
}

// A seat whose revocation is damaged stays taken.
void OfficeFlags::read_revocations(Seat first, Seat last) {
  std::vector<Revocation> found(last - first + 1);
  const Result<> read = attempt([&] { pool_.read_revocations_on(map_.stripe(), first, found); });
  if (!read.is(Errc::corrupt)) read.value();
  for (Seat seat = first; seat <= last; ++seat) {
    if (read) revoked_[seat] = found[seat - first].life;
    if (!read && first != last) read_revocations(seat, seat);
  }
}

// It harms nobody, so it need not be known whether that life has begun.
SeatedLife OfficeFlags::end_steward() {
  OfficeSeat seat(platform_, pool_, map_.salt(), map_.own_seat(), {map_.seat_claim()});
  const Life life = seat.look(fabric_).life;
  seat.end(life, Cause::left, fabric_.deadline());
  return {seat.seat(), life};
}

// Gives the last life of the seat that can have raised its damaged flag unseen. A life beats before it raises
// a flag, and one that begins after this look will see the reader's own flag. Where the office has a seat,
// only a repair life need be revoked (T5), which costs its peer no lock.
SeatedLife OfficeFlags::end_stand_in(Seat seat, SeatedLife me) {
  if (ended_stand_ins_.contains(seat)) return {seat, ended_stand_ins_.at(seat)};
  const Life newest = read_newest_lives(fabric_, map_.layout(), {&seat, 1}).front();
  if (unrevoked({{seat, newest}}).empty()) return {seat, newest};
  const std::optional<Life> life =
      me.seat == map_.own_seat() ? repair_life(newest, pool_.revoked_through(seat)) : std::nullopt;
  if (!life) {
    fail(Errc::corrupt, "seat ", seat, "'s flag in office ", map_.shard(), " of stripe ", map_.stripe(),
         " is damaged; it stops counting when that peer leaves");
  }
  pool_.revoke(seat, {*life, kNoSeat, Cause::silent});
  return {seat, ended_stand_ins_[seat] = *life};
}

}  // namespace fablock::detail
