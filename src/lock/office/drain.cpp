#include "lock/office/drain.hpp"

#include "fabric/access.hpp"
#include "lock/office/candidacy.hpp"
#include "lock/office/sender_lines.hpp"
#include "membership/seats.hpp"
#include "platform/interruption.hpp"
#include "platform/side_by_side.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

// A steward may beat and yet be stuck. A fenced guard must be reclaimed in 250 ms, and a sweep can wait. One
// that is still taking the office needs more round trips.
Duration patience_for_a_farewell(Parcels parcels, const Costs& costs, bool has_its_term) {
  return (parcels == Parcels::fenced ? 50ms : 1s) + (has_its_term ? 4 : 24) * costs.access;
}
// It doubles from the third steward of one wait on, so that on a slow network some steward gets there.
constexpr int kMostDoublings = 6;

void request_occupants(Fabric& fabric, const OfficeMap& map) {
  request_line(fabric, map.occupant());
  for (Seat seat = 0; seat < map.seats(); ++seat) request_line(fabric, Layout::seat(seat).identity());
}

// Whether the steward's process was a peer too, and has no life left as one. Then it has most likely died,
// and nobody waits for its farewell.
bool has_lost_its_seats(Fabric& fabric, Pool& pool, const OfficeMap& map, Life steward,
                        const EndedLives& lives) {
  const auto load = [&](Address line) { return decode_occupant(map.layout(), load_line(fabric, line)); };
  const std::optional<Occupant> holder = load(map.occupant());
  if (!holder || holder->life != steward) return false;
  std::vector<SeatedLife> peers;
  for (Seat seat = 0; seat < map.seats(); ++seat) {
    const std::optional<Occupant> peer = load(Layout::seat(seat).identity());
    if (peer && peer->process == holder->process && peer->host == holder->host)
      peers.push_back({seat, peer->life});
  }
  return !peers.empty() && std::ranges::all_of(peers, [&](SeatedLife who) {
    return (who.seat == lives.seat && who.life <= lives.revoked) ||
           who.life <= pool.revoked_through(who.seat);
  });
}

}  // namespace

// What one office showed of one seat.
struct OfficeDrain::Mailbox {
  const OfficeMap* map;
  std::optional<Life> opening;  // Empty if it is damaged, and so may be anybody's.
  Life farewell;
  TermLine term;
  std::optional<Life> declaration;  // It is 0 if it does not count, and empty if it is damaged.

  bool may_be_open(Life after, Life up_to) const {
    return opening ? *opening > after && *opening <= up_to : after < up_to;
  }
  bool is_final(const EndedLives& lives, Parcels parcels) const {
    // A later life's declaration may hide an earlier one's.
    const Life declared = std::min(declaration.value_or(lives.revoked), lives.revoked);  // [declared-is-open]
    const bool awaits_own =
        may_be_open(lives.swept, lives.revoked) && farewell < opening.value_or(lives.revoked);
    const bool awaits_others =
        (term.takes_fenced_rows || term.holder.life == 0) && declared > lives.swept && farewell < declared;
    if (!term.open || (!awaits_own && !awaits_others)) return true;
    if (term.holder.life == 0) return false;  // [damaged-term]
    return term.rank == Rank::passer_by || (parcels == Parcels::fenced && !term.takes_fenced_rows);
  }
};

// One thread at a time presses an office.
class OfficeDrain::Office {
 public:
  void press(const OfficeDrain& drain, const OfficeMap& map, const EndedLives& lives, Parcels parcels) {
    if (busy_.exchange(true)) return;
    const auto free = [](Office* office) { office->busy_ = false; };
    const std::unique_ptr<Office, decltype(free)> in_use(this);
    const TimeToStandIn enough(drain.platform_, drain.pool_, drain.fabric_);
    if (!candidacy_) candidacy_.emplace(drain.platform_, drain.pool_, drain.fabric_, map, Rank::passer_by);
    if (drain.pool_.has_office_seats(map.stripe())) return press_with_a_seat(drain, map, lives, parcels);
    if (candidacy_->watch().look().held || drain.candidate_ == nullptr) return;
    Term::stand_in(*drain.candidate_, map, &Term::close);
  }

 private:
  struct Wait {
    Life life = 0;
    Life steward = 0;
    Time since{};
    int stewards = 0;
    bool had_its_term = false;
  };

  // It stands in as a life of that seat, so that if it is paused there, the next waiter can revoke it.
  void press_with_a_seat(const OfficeDrain& drain, const OfficeMap& map, const EndedLives& lives,
                         Parcels parcels) {
    const bool first_look =
        parcels == Parcels::fenced && std::exchange(looked_for_[lives.seat], lives.revoked) < lives.revoked;
    if (first_look) request_occupants(drain.fabric_, map);
    const OfficeState office = candidacy_->watch().look();
    if (office.closed()) return;
    OfficeSeat seat(drain.platform_, drain.pool_, map.salt(), map.own_seat(), {map.seat_claim()});
    if (office.held && office.term.holder.seat != seat.seat()) return;
    const auto [steward, taken] =
        office.held ? OfficeSeat::State{office.term.holder.life, true} : seat.look(drain.fabric_);
    if (taken) {
      const Time now = drain.platform_.now();
      Wait& wait = waits_[lives.seat];
      if (wait.life < lives.revoked) wait = {lives.revoked};
      if (wait.steward != steward) wait = {wait.life, steward, now, wait.stewards + 1, office.held};
      const Duration patience = patience_for_a_farewell(parcels, drain.pool_.costs(), wait.had_its_term);
      const bool overdue = parcels == Parcels::fenced && wait.stewards == 1 && drain.is_overdue(lives);
      if (overdue && office.served()) {
        seat.end(steward, Cause::silent, drain.fabric_.deadline());
        return;  // This lasts, and whoever asks next stands in.
      }
      const bool died_too = first_look && office.served() &&
                            has_lost_its_seats(drain.fabric_, drain.pool_, map, steward, lives);
      if (died_too ||
          now - wait.since >= patience * (1 << std::clamp(wait.stewards - 2, 0, kMostDoublings))) {
        seat.end(steward, Cause::silent, drain.fabric_.deadline());  // [no-farewell]
      } else if (office.held) {
        return;
      }
    }
    if (const std::unique_ptr<Stewardship> stand_in = candidacy_->try_take())
      stand_in->try_close(drain.fabric_.deadline());
  }

  std::atomic<bool> busy_{false};
  std::optional<Candidacy> candidacy_;
  std::map<Seat, Wait> waits_;
  std::map<Seat, Life> looked_for_;  // The last lives whose fenced parcels it has asked about.
};

OfficeDrain::OfficeDrain(Platform& platform, Pool& pool, Fabric& fabric, OfficeSpaces& spaces,
                         Candidate* candidate)
    : platform_(platform), pool_(pool), fabric_(fabric), spaces_(spaces), candidate_(candidate) {}

OfficeDrain::~OfficeDrain() = default;

// Each peer times a steward's farewell by itself, so programs that all left sooner would never revoke it. A
// peer that has only just joined cannot tell for how long those lives have been waited for already.
void OfficeDrain::hurry_if_leaving(const EndedLives& lives) {
  const Duration patience = patience_for_a_farewell(Parcels::fenced, pool_.costs(), /*has_its_term=*/true);
  const Time now = platform_.now();
  if (now - made_at_ > 2 * patience || fabric_.deadline() > now + 2 * patience) return;
  const std::lock_guard lock(mutex_);
  Answer& answer = fenced_[lives.seat];
  if (lives.revoked <= answer.overdue_through) return;
  answer.overdue_through = lives.revoked;
  answer.ask_again_at = Time::min();
}

bool OfficeDrain::is_overdue(const EndedLives& lives) const {
  const std::lock_guard lock(mutex_);
  return fenced_.contains(lives.seat) && fenced_.at(lives.seat).overdue_through >= lives.revoked;
}

bool OfficeDrain::is_final_in(const OfficeMap& map, const EndedLives& lives) {
  return press_all(read_mailboxes({&map, 1}, lives.seat, false), lives, Parcels::all, false);
}

bool OfficeDrain::is_final(const EndedLives& lives, Parcels parcels) {
  const std::vector<OfficeMap> offices = every_office();
  return press_all(read_mailboxes(offices, lives.seat, true), lives, parcels);
}

std::optional<OfficeMap> OfficeDrain::first_office_beside(DomainIndex index) {
  const std::optional<OfficeMap> office = office_of(spaces_, fabric_, pool_.costs(), index);
  return office ? std::optional(office->sibling(0)) : std::nullopt;
}

LateLine OfficeDrain::start_asking(DomainIndex index, const EndedLives& lives) {
  {
    const std::lock_guard lock(mutex_);
    Life& asked = fenced_[lives.seat].asked_through;
    if (asked >= lives.revoked) return {};
    asked = lives.revoked;
  }
  const std::optional<OfficeMap> map = first_office_beside(index);
  return map ? fabric_.read_later(map->declaration(lives.seat)) : LateLine();
}

// A later life's declaration may hide an earlier one's.
bool OfficeDrain::may_have_declared(DomainIndex index, const EndedLives& lives, const LateLine& early) {
  const std::optional<OfficeMap> map = first_office_beside(index);
  if (!map) return false;
  const Address at = map->declaration(lives.seat);
  const Line line = early ? early() : fabric_.read_later(at)();
  return decode_life_line(*map, at, line).value_or(lives.revoked) > lives.swept;
}

bool OfficeDrain::recall_or_ask(Seat seat, std::uint64_t through, const std::function<bool()>& ask) {
  const Time now = platform_.now();
  std::unique_lock lock(mutex_);
  Answer& answer = fenced_[seat];
  if (answer.final_through >= through) return true;
  if (now < answer.ask_again_at) return false;
  lock.unlock();
  const Result<bool> found = attempt(ask);
  // Another stripe's silence must only put the repair off.
  const bool all_final = !found.is(Errc::timeout) && found.value();
  const Time again = platform_.now() + kInterval;
  lock.lock();
  if (all_final) answer.final_through = std::max(answer.final_through, through);
  if (!all_final) put_off_at_ = answer.ask_again_at = again;
  return all_final;
}

bool OfficeDrain::are_fenced_rows_final(DomainIndex index, const EndedLives& lives, const LateLine& early) {
  hurry_if_leaving(lives);
  const auto ask = [&] {
    if (!may_have_declared(index, lives, early)) return true;
    const ScopedDeadline bounded(fabric_, platform_.now() + 100ms + 32 * pool_.costs().access);
    return is_final(lives, Parcels::fenced);
  };
  return recall_or_ask(lives.seat, lives.revoked, std::cref(ask));
}

bool OfficeDrain::are_fenced_rows_final(DomainIndex index, const Roster& roster) {
  const std::uint64_t lives_revoked = roster.lives_revoked();
  const auto ask = [&] {
    std::uint64_t seen = 0;  // The roster counts a revocation just before it shows it.
    std::vector<std::pair<EndedLives, LateLine>> dead;
    for (Seat seat = 0; seat < spaces_.layout().seats(); ++seat) {
      const SeatState state = roster.state(seat);
      seen += state.revoked;
      const EndedLives lives{seat, state.swept, last_ended(state.revoked)};
      if (lives.swept < lives.revoked) dead.emplace_back(lives, start_asking(index, lives));
    }
    const auto is_done = [&](const auto& one) { return are_fenced_rows_final(index, one.first, one.second); };
    return std::ranges::count_if(dead, is_done) == std::ssize(dead) && seen >= lives_revoked;
  };
  return recall_or_ask(kNoSeat, lives_revoked, std::cref(ask));
}

// If a later life has just opened a mailbox, it sends again what this wipes.
bool OfficeDrain::finish(const EndedLives& lives, Life leaving) {
  const std::vector<OfficeMap> offices = every_office();
  const std::vector<Mailbox> mailboxes = read_mailboxes(offices, lives.seat, true);
  const auto is_in_use = [&](const Mailbox& mailbox) { return mailbox.may_be_open(lives.revoked, leaving); };
  if (std::ranges::any_of(mailboxes, is_in_use) || !press_all(mailboxes, lives, Parcels::all)) return false;
  for (const Mailbox& mailbox : mailboxes) {
    if (mailbox.may_be_open(lives.swept, lives.revoked))
      fabric_.discard(mailbox.map->ring(lives.seat), mailbox.map->ring_bytes());
  }
  fabric_.fence();
  return true;
}

std::vector<OfficeMap> OfficeDrain::every_office() {
  const std::uint32_t stripes = spaces_.layout().geometry().stripes;
  for (std::uint32_t stripe = 0; stripe < stripes; ++stripe) spaces_.request(fabric_, stripe);
  fabric_.fence();
  std::vector<OfficeMap> offices;
  for (std::uint32_t stripe = 0; stripe < stripes; ++stripe) {
    spaces_.load(fabric_, stripe);
    const OfficeSpace space = spaces_.on(fabric_, stripe);
    for (std::uint32_t shard = 0; space && shard < space.offices; ++shard)
      offices.emplace_back(spaces_.layout(), space, pool_.costs(), shard);
  }
  return offices;
}

std::vector<OfficeDrain::Mailbox> OfficeDrain::read_mailboxes(std::span<const OfficeMap> offices, Seat seat,
                                                              bool with_declarations) {
  for (const OfficeMap& map : offices) {
    for (const Address line : {map.opening(seat), map.farewell(seat), map.term(), map.declaration(seat)})
      request_line(fabric_, line);
  }
  fabric_.fence();
  std::vector<Mailbox> mailboxes;
  for (const OfficeMap& map : offices) {
    mailboxes.push_back(
        {&map, load_life_line(fabric_, map, map.opening(seat)),
         load_life_line(fabric_, map, map.farewell(seat)).value_or(0), load_term(fabric_, map),
         with_declarations && map.shard() == 0 ? load_life_line(fabric_, map, map.declaration(seat)) : 0});
    fabric_.secure(map.term());
  }
  return mailboxes;
}

bool OfficeDrain::press_all(std::span<const Mailbox> mailboxes, const EndedLives& lives, Parcels parcels,
                            bool with_declarations) {
  std::vector<OfficeMap> pressed;
  for (const Mailbox& mailbox : mailboxes) {
    if (!mailbox.is_final(lives, parcels)) pressed.push_back(*mailbox.map);
  }
  if (pressed.size() > 1 && pool_.costs().network) {
    // Standing in takes some 30 round trips for each office.
    const Time deadline = fabric_.deadline();
    const auto press_one = [&](std::size_t office) {
      const OwnDeadline bounded(fabric_, deadline);
      press(pressed[office], lives, parcels);
    };
    side_by_side(platform_, pressed.size(), kFarOff, press_one, pressed.size());
  } else {
    for (const OfficeMap& map : pressed) press(map, lives, parcels);
  }
  return pressed.empty() ||
         std::ranges::all_of(read_mailboxes(pressed, lives.seat, with_declarations),
                             [&](const Mailbox& mailbox) { return mailbox.is_final(lives, parcels); });
}

// Whoever takes the first office closes those that only the other back end uses.
void OfficeDrain::press(const OfficeMap& map, const EndedLives& lives, Parcels parcels) {
  const OfficeMap used = map.shard() < map.shards() ? map : map.sibling(0);
  std::unique_lock lock(mutex_);
  std::unique_ptr<Office>& office = offices_[used.id()];
  if (!office) office = std::make_unique<Office>();
  lock.unlock();
  const Result<> pressed = attempt([&] { office->press(*this, used, lives, parcels); });
  if (!pressed.is(Errc::unavailable)) pressed.value();
}

}  // namespace fablock::detail
