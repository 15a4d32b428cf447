#include "membership/repair_lives.hpp"

#include "fabric/access.hpp"
#include "membership/member.hpp"
#include "membership/patience.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {

std::optional<Life> repair_life(Life peer, Life revoked) {
  const Life next = std::max(revoked, last_ended(peer - 1)) + 1;
  if (revoked >= peer || next == peer) return std::nullopt;
  return next;
}

bool out_of_repair_lives(const Member& member, Seat seat) {
  const SeatState state = member.roster.state(seat);
  return !repair_life(state.life, state.revoked);
}

bool fit_to_repair(const Member& member, Seat seat) {
  return member.roster.state(seat).live() && member.roster.absence(seat) == Absence::none &&
         !out_of_repair_lives(member, seat);
}

// If it stopped in a repair as itself, it would keep that domain from the sweep for its lease.
bool RepairLives::leaves_it_to_the_fit() const {
  const Roster& roster = member_.roster;
  const auto fit = [&](Seat seat) { return fit_to_repair(member_, seat); };
  return out_of_repair_lives(member_, member_.seat) && roster.lives_swept() != roster.lives_revoked() &&
         member_.platform.now() < roster.last_death_at() + patience::kLeftToTheFit &&
         std::ranges::any_of(roster.present_seats(), fit);
}

// A peer that runs a job has a long lease, and is stopped with its job. So it never repairs as itself.
bool RepairLives::must_abstain() const {
  return member_.runs_a_job && !repair_life(member_.life, member_.roster.state(member_.seat).revoked);
}

void RepairLives::require_one() const {
  if (must_abstain()) fail(Errc::revoked, "this life has no repair life left");
}

std::shared_ptr<RepairLife> RepairLives::present() {
  const Life revoked = member_.roster.state(member_.seat).revoked;
  if (in_doubt() || must_abstain() || leaves_it_to_the_fit()) return nullptr;
  const Life life = repair_life(member_.life, revoked).value_or(member_.life);
  std::shared_ptr<RepairLife> last;  // Outlives the mutex, since a fabric may go with it.
  std::unique_lock lock(mutex_);
  if (present_ && present_->life == life) return present_;
  lock.unlock();

  auto attached =
      attempt([&] { return life == member_.life ? nullptr : member_.pool.attach(member_.seat, life); });
  if (attached.is(Errc::revoked)) give_up(life);
  if (attached.is(Errc::revoked) || attached.is(Errc::unavailable)) return nullptr;
  std::unique_ptr<Fabric> attachment = std::move(attached).value();
  Fabric& fabric = attachment ? *attachment : member_.fabric;
  auto fresh = std::make_shared<RepairLife>(
      RepairLife{attachment ? life : member_.life, fabric, std::move(attachment)});
  lock.lock();
  last = std::exchange(present_, fresh);
  return fresh;
}

// A failure here is for the repair to meet.
void RepairLives::prepare(Address line) {
  if (!member_.pool.costs().network) return;
  std::ignore = attempt([&] {
    const std::shared_ptr<RepairLife> life = present();
    if (!life || !life->attachment) return;
    request_line(life->fabric, line);
    life->fabric.dispatch();
  });
}

void RepairLives::give_up(Life life) {
  member_.platform.mark("repair.life_given_up", member_.seat);
  const std::lock_guard lock(mutex_);
  given_up_ = std::max<Life>(given_up_, life);
}

bool RepairLives::in_doubt() const { return !member_.roster.known_revoked(member_.seat, given_up_); }

void RepairLives::revoke_given_up() {
  if (!in_doubt()) return;
  const Life life = given_up_;
  member_.pool.revoke(member_.seat, {life, member_.seat, Cause::link_lost});
  if (member_.roster.ask_revoked(member_.seat, life)) ring_roster_bell(member_.platform, member_.fabric);
}

}  // namespace fablock::detail
