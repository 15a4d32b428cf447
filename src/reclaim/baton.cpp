#include "reclaim/baton.hpp"

#include "fabric/access.hpp"
#include "lock/record.hpp"
#include "lock/tuning.hpp"
#include "membership/patience.hpp"
#include "membership/seats.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

CheckedWord bid_word(const Layout& layout) { return {layout.baton(), 0, 2 * kSeatBits + 32, layout.salt()}; }

std::optional<Bid> read_bid(Fabric& fabric, const Layout& layout) {
  const std::optional<std::uint64_t> word = bid_word(layout).get(read_line(fabric, layout.baton()));
  if (!word) return std::nullopt;
  return Bid{*word >> kSeatBits, static_cast<Seat>(*word & low_bits(kSeatBits))};
}

}  // namespace

void post_bid(Fabric& fabric, const Layout& layout, Bid bid) {
  post_word(fabric, layout.baton(), bid_word(layout).encode(bid.lives_revoked << kSeatBits | bid.seat));
}

void post_new_baton(Fabric& fabric, const Layout& layout) { post_bid(fabric, layout, {}); }

bool baton_is_damaged(Fabric& fabric, const Layout& layout) { return !read_bid(fabric, layout); }

// Nobody hands it back. A bid says how many lives had ended, and lapses once as many have been swept.
bool Baton::held() {
  if (member_.roster.live_count() == 1) return true;
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  const Bid bid = read_bid(member_.fabric, member_.layout).value_or(Bid{});
  const Time now = member_.platform.now();
  if (std::exchange(last_bid_, bid) != bid) unchanged_since_ = now;
  const bool stands = bid.lives_revoked > member_.roster.lives_swept();
  if (stands && bid.seat == member_.seat) return true;
  turn_ends_ = stands ? unchanged_since_ + Tuning(member_.pool.costs()).sweepers_turn() : now;
  if (now < turn_ends_) return false;

  if (stands) member_.platform.mark("sweep.taking_over", member_.seat);
  post_bid(member_.fabric, member_.layout, {member_.roster.lives_revoked(), member_.seat});
  member_.fabric.complete();
  return false;
}

// A bidder waits for the bids of peers that heard of the same death, and the others for the end of the turn.
Time Baton::next_look() const {
  const std::chrono::milliseconds longest(member_.pool.costs().network ? 12 : 3);
  return std::max(turn_ends_,
                  member_.platform.now() + std::min<Duration>(beat_interval(member_.lease), longest));
}

}  // namespace fablock::detail
