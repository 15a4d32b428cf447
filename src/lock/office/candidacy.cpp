#include "lock/office/candidacy.hpp"

#include "fabric/access.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kMostDoublings = 6;
// A life's winner raises its flag within a few round trips, unless it loses its processor.
constexpr int kTripsToRaiseAFlag = 8;
constexpr std::chrono::milliseconds kLeastTimeToRaiseAFlag{5};
constexpr std::chrono::milliseconds kLeastTimeToStandIn{200};

}  // namespace

Stewardship::Stewardship(Platform& platform, Pool& pool, OfficeLife life)
    : pool_(pool),
      life_(std::move(life)),
      candidate_(platform, pool, *life_.fabric, life_.seat, life_.life) {}

// If the revocation is lost, a watcher finds the life silent.
Stewardship::~Stewardship() {
  life_.fabric->shut();
  term_.reset();
  std::ignore = attempt([&] { pool_.post_revocation(life_.seat, {life_.life, kNoSeat, Cause::left}); });
}

bool Stewardship::try_close(Time deadline) {
  return bool(attempt([&] {
    const ScopedDeadline bounded(*life_.fabric, deadline);
    term_->close();
  }));
}

TimeToStandIn::TimeToStandIn(Platform& platform, Pool& pool, Fabric& fabric)
    : Overtime(platform, fabric,
               std::max(fabric.deadline(),
                        platform.now() + kLeastTimeToStandIn + kTripsToStandIn * pool.costs().access)) {}

Candidacy::Candidacy(Platform& platform, Pool& pool, Fabric& fabric, const OfficeMap& map, Rank rank)
    : platform_(platform),
      pool_(pool),
      fabric_(fabric),
      rank_(rank),
      watch_(platform, pool, fabric, map),
      seat_(platform, pool, map.salt(), map.own_seat(), {map.seat_claim()}) {}

std::unique_ptr<Stewardship> Candidacy::try_take() {
  if ((!in_the_way_.empty() && !close_other_offices()) || !make_way()) return nullptr;
  std::unique_ptr<Stewardship> held = contend(Term::try_take);
  if (!held) close_other_offices();
  return held;
}

// Closes the terms of the other back end, each as a life of its own office's seat (T4). False if one is left.
bool Candidacy::close_other_offices() {
  bool all = true;
  for (const OfficeMap& office : Term::open_on_other_back_end(fabric_, watch_.map())) {
    if (office.own_seat() == seat_.seat()) continue;
    std::unique_ptr<Candidacy>& other = in_the_way_[office.id()];
    if (!other) other = std::make_unique<Candidacy>(platform_, pool_, fabric_, office, Rank::passer_by);
    const std::unique_ptr<Stewardship> stand_in =
        other->make_way() ? other->contend(Term::take_alone) : nullptr;
    all &= stand_in && stand_in->try_close(fabric_.deadline());
  }
  if (all) in_the_way_.clear();
  return all;
}

std::unique_ptr<Stewardship> Candidacy::contend(Taking& take) {
  TermOptions options{.rank = rank_, .takes_fenced_rows = true, .was_taken_for_dead = needs_patience_};
  if (Revocation last; last_life_ != 0) {
    pool_.read_revocations(seat_.seat(), {&last, 1});
    options.was_taken_for_dead |= last.life >= last_life_ && last.cause == Cause::silent;
  }
  if (std::optional<OfficeLife> life = seat_.try_win(fabric_.deadline())) {
    last_life_ = life->life;
    auto held = std::make_unique<Stewardship>(platform_, pool_, *std::move(life));
    const Result<> taken = attempt([&] {
      const ScopedDeadline bounded(*held->life_.fabric, fabric_.deadline());
      held->term_ = take(held->candidate_, watch_.map(), options);
    });
    if (!taken.is(Errc::revoked)) taken.value();
    if (held->term_) {
      collisions_ = 0;
      return held;
    }
  }
  back_off();
  return nullptr;
}

// Whether the seat's next life may be contended for.
bool Candidacy::make_way() {
  const OfficeState office = watch_.look();
  const bool first_in_rank = rank_ == Rank::beside_leader;
  if (office.held) {
    collisions_ = 0;
    if (office.term.holder.seat != seat_.seat() || (office.term.rank >= rank_ && !first_in_rank))
      return false;
    return seat_.end(office.term.holder.life, Cause::left, fabric_.deadline());
  }
  if (!first_in_rank && platform_.now() < next_try_) return false;
  const OfficeSeat::State seat = seat_.look(fabric_);
  if (!seat.taken) return true;
  if (!first_in_rank && !is_abandoned(seat.life)) return false;
  collisions_ = std::min(collisions_ + 1, kMostDoublings);
  return seat_.end(seat.life, Cause::left, fabric_.deadline());
}

// A contest may have no winner, and a winner may die. Once it has raised its flag, the watch judges it.
bool Candidacy::is_abandoned(Life life) {
  const Time now = platform_.now();
  if (std::exchange(suspect_, life) != life) suspect_since_ = now;
  const Duration usual = kLeastTimeToRaiseAFlag + kTripsToRaiseAFlag * pool_.costs().access;
  if (now - suspect_since_ < usual * (1 << collisions_)) return false;
  request_line(fabric_, watch_.map().steward_flag());
  fabric_.fence();
  return load_flag(fabric_, watch_.map(), seat_.seat()) != life;
}

void Candidacy::back_off() {
  collisions_ = std::min(collisions_ + 1, kMostDoublings);
  const Duration longest = kTripsToRaiseAFlag * pool_.costs().access * (1 << collisions_);
  next_try_ = platform_.now() + Duration(platform_.random() % (longest.count() + 1));
}

}  // namespace fablock::detail
