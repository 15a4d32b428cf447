#include "lock/office/term_flags.hpp"

#include "fabric/access.hpp"

namespace fablock::detail {

std::vector<SeatedLife> OfficeFlags::read_rivals(SeatedLife me) {
  fabric_.invalidate(map_.flag(0), (map_.seats() + 1) * kLineBytes);
  fabric_.fence();
  std::vector<SeatedLife> raised;
  damaged_.clear();
  for (Seat place = 0; place <= map_.seats(); ++place) {
    const Seat seat = place < map_.seats() ? place : map_.own_seat();
    const std::optional<Life> life = load_flag(fabric_, map_, seat);
    if (!life) damaged_.push_back(seat);
    if (life > 0U && seat != me.seat) raised.push_back({seat, *life});
  }
  if (std::erase(damaged_, me.seat) != 0) {
    post_flag(fabric_, map_, me.seat, 0);
    fabric_.complete();
  }
  for (const Seat seat : damaged_) rule_out_damaged(seat);
  return unrevoked(std::move(raised));
}

std::vector<SeatedLife> OfficeFlags::unrevoked(std::vector<SeatedLife> lives) {
  const auto is_revoked = [&](const SeatedLife& who) { return revoked_[who.seat] >= who.life; };
  std::erase_if(lives, is_revoked);
  for (const SeatedLife& who : lives) revoked_[who.seat] = pool_.revoked_through(who.seat);
  std::erase_if(lives, is_revoked);
  return lives;
}

// A life beats before it raises a flag. One that begins after this look will see the reader's own flag.
void OfficeFlags::rule_out_damaged(Seat seat) {
  const Life newest = read_newest_lives(fabric_, map_.layout(), {&seat, 1}).front();
  if (unrevoked({{seat, newest}}).empty()) return;
  fail(Errc::corrupt, "seat ", seat, "'s flag in office ", map_.shard(), " of stripe ", map_.stripe(),
       " is damaged; it stops counting when that peer leaves");
}

}  // namespace fablock::detail
