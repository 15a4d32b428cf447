// How a pool revokes a life on every stripe, and learns of revocations. word_pool.hpp has the rules.
#include <algorithm>

#include "fabric/life_step.hpp"
#include "fabric/word/caller.hpp"
#include "fabric/word/word_pool.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOutage = 1s;
constexpr Duration kInquireEvery = 500ms, kInquireEveryIfQuiet = 8s;

// The stripe that hears of a seat's revocation last, and so knows that it is complete.
std::uint32_t home_of(Seat seat) { return is_office_seat(seat) ? stripe_of_office_seat(seat) : 0; }

bool pending(const RequestTicket& ticket) { return ticket && !ticket->finished(); }

}  // namespace

// A life begins only once the last peer of its seat has been revoked everywhere.
Revocation WordPool::complete_part_of(const Ended& ended) {
  if (ended.is_complete()) return ended.revocation();  // [complete-only]
  return ended.life > kLifeStep ? Revocation{ended.life - kLifeStep, kNoSeat, Cause::left} : Revocation{};
}

void WordPool::revoke(Seat seat, Revocation revocation) {
  if (!start_revoking(seat, revocation)) return;
  // A short wait saves most callers a second call. But a heartbeat that waited for a stalled stripe would
  // have its own life taken for dead.
  await_revocation(seat, (this_caller(platform_).beats ? 0ms : 5ms) + 4 * remote_.round_trip());
}

void WordPool::await_revocation(Seat seat, Duration wait) {
  const auto is_asked = [&](std::uint32_t stripe) {
    return !is_office_seat(seat) || stripe == home_of(seat);
  };
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe)
    wait = is_asked(stripe) && links_[stripe]->waiting_for() > wait ? 0ns : wait;
  const Time until = platform_.now() + wait;
  for (std::uint32_t stripe = spec_.stripes; stripe-- > 0;) {
    if (!is_asked(stripe)) continue;
    std::unique_lock lock(mutex_);
    const RequestTicket ticket = revoking_[seat].asked[stripe];
    lock.unlock();
    while (ticket && !ticket->finished() && !platform_.expired(until)) ticket->sleep(platform_, until);
    if (!ticket || !ticket->finished()) return;
  }
}

// False if it is done or under way. If the last try was refused, this says so, and the next call tries again.
bool WordPool::start_revoking(Seat seat, const Revocation& revocation) {
  spec_.require_seats(seat);
  if (revoked_[seat] >= revocation.life || lacks(seat)) return false;
  const std::lock_guard lock(mutex_);
  Revoking& revoking = revoking_[seat];
  if (revoking.life >= revocation.life) {
    for (const RequestTicket& ticket : revoking.asked) {
      if (!ticket || pending(ticket) || !ticket->error) continue;
      revoking.life = 0;
      ticket->answer();
    }
    if (revoking.life == revocation.life) tell_home_early(seat, revocation);
    return false;
  }
  revoking = {revocation.life, std::vector<RequestTicket>(spec_.stripes)};
  for (std::uint32_t stripe = 1; stripe < spec_.stripes && !is_office_seat(seat); ++stripe) {
    revoking.asked[stripe] = links_[stripe]->call(message(Verb::revoke, seat, Ended::from(revocation)),
                                                  [this, seat, revocation](const LinkRequest&) {
                                                    const std::lock_guard later(mutex_);
                                                    continue_revoking(seat, revocation);
                                                  });
  }
  continue_revoking(seat, revocation);
  return true;
}

// A dead peer's narrow holds can then be reclaimed: see lock/reach.hpp. The caller holds the mutex.
void WordPool::tell_home_early(Seat seat, const Revocation& revocation) {
  Revoking& revoking = revoking_[seat];
  if (revoking.told_early || is_office_seat(seat) || revocation.life % kLifeStep != 0) return;
  if (links_[0]->welcome().format < kRegionFormat) return;  // That server would never complete it.
  for (std::uint32_t stripe = 1; stripe < spec_.stripes; ++stripe)
    revoking.told_early |= pending(revoking.asked[stripe]) && links_[stripe]->silent(kOutage);
  if (!revoking.told_early) return;
  Ended ended = Ended::from(revocation);
  ended.cause |= Ended::kIncomplete;
  links_[0]->call(message(Verb::revoke, seat, ended));
}

// Asks the seat's home, if all the others have agreed. The caller holds the mutex.
void WordPool::continue_revoking(Seat seat, const Revocation& revocation) {
  Revoking& revoking = revoking_[seat];
  const auto agreed = [](const RequestTicket& ticket) { return ticket->finished() && !ticket->error; };
  const std::uint32_t home = home_of(seat);
  if (revoking.life != revocation.life || revoking.asked[home]) return;
  if (!is_office_seat(seat) && !std::all_of(revoking.asked.begin() + 1, revoking.asked.end(), agreed)) return;
  revoking.asked[home] = links_[home]->call(message(Verb::revoke, seat, Ended::from(revocation)),
                                            [this, seat, life = revocation.life](const LinkRequest& request) {
                                              if (!request.error) raise_to(revoked_[seat], life);
                                            });
}

// Each stripe gets the question about revocation and the one about room in a single packet. A stripe that
// refuses, or is out, must not cost the seat its life on the others.
void WordPool::ask_routine_questions(Seat seat) {
  bool inquires = false;
  const bool seldom = quiet_ && !is_office_seat(seat) && platform_.now() >= streaks_wanted_until_.load();
  const Duration pause = seldom ? kInquireEveryIfQuiet : kInquireEvery;
  if (!is_office_seat(seat) && spec_.stripes > 1) {
    std::ignore = attempt([&] { start_revoking(seat, inquire(seat, pause, inquires)); });
  }
  std::ignore = attempt([&] { room_watch_.ask_if_due(links_, inquires ? 0ns : pause); });
  for (std::uint32_t stripe = 1; inquires && stripe < spec_.stripes; ++stripe)
    std::ignore = attempt([&] { links_[stripe]->send(); });
}

// The newest revocation in the answers that have come, if it is time to ask again. It then queues the next
// questions and says so, and the caller must send them. It waits for no answer.
Revocation WordPool::inquire(Seat seat, Duration pause, bool& has_queued) {
  const Time now = platform_.now();
  const std::lock_guard lock(mutex_);
  Inquiry& inquiry = inquiries_[seat];
  const bool is_regular = pause == kInquireEvery;
  if (!is_regular) streaks_.clear();  // An answer of seconds ago does not show that a stripe still answers.
  if (now < inquiry.last + pause) return {};
  inquiry.last = now;
  has_queued = true;
  inquiry.asked.resize(spec_.stripes - 1);
  Revocation newest;
  for (std::uint32_t stripe = 1; stripe < spec_.stripes; ++stripe) {
    RequestTicket& asked = inquiry.asked[stripe - 1];
    if (pending(asked) || (asked && asked->error)) streaks_.erase(stripe);
    if (pending(asked)) continue;
    if (is_regular) streaks_.try_emplace(stripe, Streak{now}).first->second.last = now;
    const RequestTicket last =
        std::exchange(asked, links_[stripe]->queue_call(message(Verb::read_revocations, seat, Seat{1})));
    if (!last || last->error) continue;
    const Revocation found = Reader(last->answer()).take<Ended>().revocation();
    if (found.life > newest.life) newest = found;
  }
  return newest;
}

// A quiet peer keeps no streaks, so it asks at the usual pace while somebody wants to know.
Duration WordPool::answering_for(std::uint32_t stripe) {
  streaks_wanted_until_ = platform_.now() + kInquireEveryIfQuiet;
  const std::lock_guard lock(mutex_);
  const auto streak = streaks_.find(stripe);
  return streak == streaks_.end() ? 0ns : streak->second.last - streak->second.first;
}

void WordPool::read_revocations(Seat first, std::span<Revocation> into) {
  std::ranges::transform(read_ends(home_of(first), first, into.size()), into.begin(), complete_part_of);
}

void WordPool::read_revocations_on(std::uint32_t stripe, Seat first, std::span<Revocation> into) {
  std::ranges::transform(read_ends(stripe, first, into.size()), into.begin(), &Ended::revocation);
}

std::vector<Ended> WordPool::read_ends(std::uint32_t stripe, Seat first, std::size_t count) {
  spec_.require_seats(first, count);
  std::vector<Ended> ends(count);
  if (lacks(first)) return ends;
  const RequestTicket ticket = ask(stripe, message(Verb::read_revocations, first, static_cast<Seat>(count)));
  Reader answer(ticket->answer());
  for (Seat seat = first; Ended & ended : ends) {
    ended = answer.take<Ended>();
    if (stripe == home_of(first)) raise_to(revoked_[seat++], complete_part_of(ended).life);
  }
  return ends;
}

std::string WordPool::revocation_obstacle(Seat seat) {
  if (lacks(seat)) return text("a server of stripe ", home_of(seat), " is out of reach, or needs an upgrade");
  const std::lock_guard lock(mutex_);
  const std::vector<RequestTicket>& asked = revoking_[seat].asked;
  const auto waiting = std::ranges::find_if(asked, pending);
  return waiting == asked.end() ? "" : links_[waiting - asked.begin()]->trouble();
}

}  // namespace fablock::detail::word
