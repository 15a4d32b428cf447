#include "membership/member.hpp"

#include "fabric/access.hpp"
#include "fabric/silence_limit.hpp"
#include "membership/seats.hpp"
#include "region/quotas.hpp"

namespace fablock::detail {

using std::chrono::milliseconds;

Member::Member(Platform& platform, Pool& pool, const Layout& layout, std::unique_ptr<Fabric> attachment,
               Seat seat, Life life, milliseconds lease)
    : platform(platform),
      pool(pool),
      layout(layout.seen_through(pool.costs())),
      attachment(std::move(attachment)),
      fabric(*this->attachment),
      seat(seat),
      life(life),
      lease(lease > Duration::zero() ? lease : std::chrono::ceil<milliseconds>(layout.geometry().dead_after)),
      roster(platform, pool, layout.first_open_seats()) {}

void Member::request_roster_bell() { request_line(fabric, Layout::roster_bell()); }

void Member::answer_roster_bell() { meet_joiners(load_word(fabric, Layout::roster_bell())); }

bool Member::keep_roster_recent() {
  const Time now = platform.now();
  if (now < heard_at_.load() + notice() && revoked_when_heard_ == roster.lives_revoked()) return true;
  // The seats' stripe may be out, and that must not hold up a release on another.
  if (fabric.heartbeat_unanswered()) return false;
  // Memory is never silent, and there a turn for each empty seat would cost a waiter one more grant.
  std::optional<UnlessSilent> briefly;
  if (pool.costs().network) briefly.emplace(platform, fabric);
  const Result<> heard = attempt([&] { meet_joiners(read_word(fabric, Layout::roster_bell())); });
  if (heard.is(Errc::timeout) || heard.is(Errc::unavailable)) return false;
  heard.value();
  heard_at_ = now;
  return true;
}

bool Member::ask_revoked(Seat other, Life life) {
  const UnlessSilent briefly(platform, fabric);
  const Result<bool> revoked = attempt([&] { return roster.ask_revoked(other, life); });
  return !revoked.is(Errc::timeout) && revoked.value();
}

// Over a network it is long enough that a peer's beats keep its roster recent, and no release pays a round
// trip. Every peer of a region must have the same.
Duration Member::notice() const {
  const Duration beats = beat_interval(layout.geometry().dead_after) * 2;
  const Costs costs = pool.costs();
  return costs.network || costs.remote_peers ? beats : std::min<Duration>(beats, milliseconds(2));
}

bool Member::in_a_crowd() const {
  constexpr std::uint32_t kMostPromptPeers = 32;
  return peers() > kMostPromptPeers && pool.costs().network;
}

Duration Member::longest_lease() const {
  std::vector<Seat> live = first_seats(roster.seats());
  std::erase_if(live, [&](Seat other) { return other == seat || !roster.state(other).live(); });
  Duration longest{};
  for (const Beat& beat : read_beats(fabric, layout, live))
    longest = std::max<Duration>({longest, beat.lease, beat.grace});
  return longest;
}

void Member::read_roster() {
  const std::vector<SeatState> states = read_seats(fabric, pool, layout, roster.seats());
  roster.note_open_seats(states.size());
  for (Seat other = 0; other < states.size(); ++other) roster.update(other, states[other]);
  roster.changed.raise();
}

std::uint32_t Member::learn_open_seats(std::uint32_t stripe) {
  const std::uint32_t open = load_open_seats(fabric, layout, stripe);
  roster.note_open_seats(open);
  return open;
}

std::uint32_t Member::recent_open_seats(std::uint32_t stripe) {
  const Time now = platform.now();
  if (now < banks_read_at_.load() + notice()) return roster.seats();
  roster.note_open_seats(read_open_seats(fabric, layout, stripe));
  banks_read_at_ = now;
  return roster.seats();
}

// It passes over the seats that it thinks live. So one that turns out revoked may have a new life unheard of.
void Member::meet_joiners(std::uint64_t bell) {
  const std::uint64_t lives_revoked = roster.lives_revoked();
  if (!has_rung(bell, bell_heard_) && revoked_when_heard_ == lives_revoked) return;
  secure_roster_bell(fabric);
  const std::uint32_t known = roster.seats();
  std::vector<Seat> empty = first_seats(known);
  std::erase_if(empty, [&](Seat other) { return roster.state(other).live(); });
  request_banks(fabric, layout, 0);
  const std::vector<Life> lives = read_newest_lives(fabric, layout, empty);
  const bool has_more_seats = learn_open_seats(0) > known;  // [roster-banks]
  if (has_more_seats) read_roster();
  bool met = false;
  for (std::size_t i = 0; i < empty.size() && !has_more_seats; ++i) {
    const Life revoked = roster.state(empty[i]).revoked;
    if (lives[i] <= revoked) continue;
    met = true;
    if (lives[i] != next_life(revoked)) {  // A whole life has gone by, or the seat is damaged.
      read_roster();
      break;
    }
    roster.update(empty[i], {.life = lives[i]});
  }
  bell_heard_ = bell;
  revoked_when_heard_ = lives_revoked;
  if (met) roster.changed.raise();
}

}  // namespace fablock::detail
