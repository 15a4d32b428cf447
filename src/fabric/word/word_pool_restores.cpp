// What a restore or a format asks of the servers.
#include <algorithm>
#include <set>

#include "fabric/life_step.hpp"
#include "fabric/word/caller.hpp"
#include "fabric/word/word_pool.hpp"
#include "wire/restore_number.hpp"

namespace fablock::detail::word {

using namespace std::chrono_literals;

// Stripe 0 hears of everything last, but before the seat has another peer. Peers may be at work, so each
// answer that accuses a stripe is older than that stripe's own.
std::vector<std::uint32_t> WordPool::older_stripes() {
  const Bytes request = message(Verb::read_revocations, Seat{0}, Seat{spec_.seats});
  const std::vector<RequestTicket> earlier = ask_all(request), later = ask_all(request);
  const auto is_behind = [&](std::uint32_t stripe, std::uint32_t other) {
    if (stage_of(stripe, *later[stripe]) == FirstUse::none &&
        stage_of(other, *earlier[other]) == FirstUse::begun)
      return true;
    const std::uint64_t under_way = stripe == 0 ? 2 * kLifeStep : 0;
    Reader its(later[stripe]->answer()), others(earlier[other]->answer());
    for (Seat seat = 0; seat < spec_.seats; ++seat) {
      if (its.take<Ended>().life + under_way < complete_part_of(others.take<Ended>()).life) return true;
    }
    return false;
  };
  std::set<std::uint32_t> older;
  for (std::uint32_t stripe = 1; stripe < spec_.stripes; ++stripe) {
    if (is_behind(stripe, 0)) older.insert(stripe);
    if (is_behind(0, stripe)) older.insert(0);
  }
  return {older.begin(), older.end()};
}

std::vector<std::string> WordPool::find_damage(std::uint32_t stripe) {
  for (std::uint64_t page = 0;;) {
    const RequestTicket ticket = ask(stripe, message(Verb::find_damage, page));
    Reader answer(ticket->answer());
    const std::uint64_t asked = std::exchange(page, answer.take<std::uint64_t>());
    if (page > asked) continue;
    std::vector<std::string> damage;
    while (!answer.rest().empty()) damage.push_back(answer.take_text());
    return damage;
  }
}

void WordPool::close_for_restore(const std::vector<bool>& stripes) {
  // The time keeps apart two restores of one backup. No stripe is touched unless all are there.
  std::uint64_t highest = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  for (const auto& link : links_) highest = std::max(highest, link->welcome().region.restore);
  region_.restore = operators_restore_above(highest);
  // A server first reads all of its file, and says meanwhile that it is working.
  for (std::uint32_t stripe = spec_.stripes; stripe-- > 0;) {
    if (!stripes[stripe]) continue;
    StripeLink& link = *links_[stripe];
    const RequestTicket begun = link.call(message(Verb::begin_restore, region_.restore));
    const Time deadline = this_call(platform_).deadline;
    while (!begun->finished() && link.quiet() < kReachTimeout && !platform_.expired(deadline))
      begun->sleep(platform_, std::min(deadline, platform_.now() + kSuspectAfter));
    await(stripe, *begun);
  }
}

void WordPool::begin_restore(Cause cause) {
  close_for_restore(std::vector<bool>(spec_.stripes, true));
  remote_.expect(region_);

  std::vector<Life> newest(spec_.seats);
  for (const RequestTicket& ticket : ask_all(message(Verb::read_revocations, Seat{0}, spec_.seats))) {
    Reader answer(ticket->answer());
    for (Life& life : newest) life = std::max(life, answer.take<Ended>().life);
  }
  // A table never uses a life twice, since parcels and tokens that name one outlast a restore. A format makes
  // another table, and only records its cause.
  const Life ended = cause == Cause::reformatted ? 1 : kLifeStep;
  std::vector<Bytes> revocations;
  for (Seat seat = 0; seat < spec_.seats; ++seat) {
    const Revocation revocation{newest[seat] + ended, kNoSeat, cause};
    revocations.push_back(message(Verb::revoke, seat, Ended::from(revocation)));
  }
  tell_all(revocations);
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) end_office_lives(stripe, cause);
}

// A seat that was never revoked has had no steward: see OfficeSeat.
void WordPool::end_office_lives(std::uint32_t stripe, Cause cause) {
  std::array<Revocation, kOfficeSeatsOfAStripe> newest;
  read_revocations(office_seat(stripe), newest);
  for (std::uint32_t shard = 0; shard < newest.size(); ++shard) {
    if (const Life last = newest[shard].life; last != 0)
      ask(stripe,
          message(Verb::revoke, office_seat(stripe, shard), Ended::from({last + kLifeStep, kNoSeat, cause})));
  }
}

void WordPool::end_restore() { tell_all({message(Verb::end_restore)}); }

std::chrono::seconds WordPool::age() const {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  const std::chrono::seconds first_served(links_[0]->welcome().first_served);
  return std::max(0s, std::chrono::duration_cast<std::chrono::seconds>(now) - first_served);
}

}  // namespace fablock::detail::word
