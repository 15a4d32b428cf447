#include "lock/relay_lock.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// How many slots a releaser reads over a network, where they cost one round trip together.
constexpr int kRemoteStride = 64;
// After a longer hold, what was read on entry would miss too many waiters.
constexpr double kPromptHoldInAccesses = 0.5;

}  // namespace

void RelayLock::commit(Cargo cargo) {
  post_commit(cargo);
  board_.complete();
}

void RelayLock::post_commit(Cargo cargo) {
  record_.epoch = record_.holder_epoch();
  record_.owned = true;
  record_.biased = serving_;
  record_.seat = board_.me();
  record_.request = board_.mine().request;
  record_.cargo = cargo;
  board_.write_record(record_);
}

// It moves the cursor as a release would, but stops short of a waiter (I5).
bool RelayLock::wanted() {
  const Bell bell = board_.load_bell();
  const std::optional<Heir> ringer = board_.live_ringer(bell);
  if (ringer) {
    board_.request_slot(ringer->seat);
    board_.fence();
    if (waiter_in(ringer->seat)) return true;
  }
  Seat& cursor = record_.cursor;
  const bool resting = cursor == 0 || !board_.turn_from(cursor);
  if (resting) {
    cursor = 0;
    if (!bell.rung()) return false;
    board_.write_bell(Bell());
    splitter_.doubt_door();
  }
  foresight_ = {};
  const std::optional<Heir> waiter = move_cursor(cursor, fetch_turns(cursor, resting));
  if (!waiter) return false;
  cursor = waiter->seat;
  board_.write_bell({record_.holder_epoch(), *waiter});
  return true;
}

void RelayLock::release(const Grant& outcome) {
  hand_on(outcome, /*bell_requested=*/false);
  board_.complete();
}

void RelayLock::post_release(const Grant& outcome) { hand_on(outcome, /*bell_requested=*/true); }

void RelayLock::hand_on(const Grant& outcome, bool bell_requested) {
  Record next{.epoch = outcome.epoch,
              .seat = board_.me(),
              .dirty = outcome.dirty,
              .cursor = record_.cursor,
              .cargo = outcome.cargo};
  bool contested = false;
  const std::optional<Heir> heir = choose_heir(next.cursor, bell_requested, contested);
  if (heir) {
    board_.secure_slot(heir->seat);
    next.epoch += 1;
    next.owned = true;
    next.seat = heir->seat;
    next.request = heir->request;
  } else {
    // The door goes first: once the record is free, this life has no right to open it (I1).
    if (contested || !splitter_.left_door_ready(outcome.epoch)) board_.write_door(Sign::open_door(next));
    next.biased = by_splitter_ && habits_.deserves_bias() && !board_.over_network();
  }
  record_ = next;
  revoked_before_rings_ = board_.member().roster.lives_revoked();
  board_.write_record(next);

  // Only now, since the slot is what keeps repairers out (I2).
  if (Slot slot = board_.mine(); slot.waiting || slot.dashing) {
    slot.waiting = false;
    slot.stop_claiming();
    board_.write_slot(slot);
  }
  board_.remember_heir(heir);
}

// The cursor gives the bound, and the bell gives speed. The cursor rests at 0 until the bell has rung; then
// the bell is cleared and the cursor makes one whole round, at least a seat at each release (I5).
std::optional<Heir> RelayLock::choose_heir(Seat& cursor, bool bell_requested, bool& contested) {
  const Foresight known = held_for(kPromptHoldInAccesses) ? Foresight{} : foresight_;
  const bool has_bell = bell_requested || known.bell;
  if (const auto waiter = move_cursor(cursor, known.turns_end)) return waiter;

  const bool resting = cursor == 0 || !board_.turn_from(cursor);
  std::optional<Bell> bell;
  if (!resting || !has_bell) board_.request_bell();
  if (resting) {
    cursor = 0;
    board_.fence();
    bell = board_.load_bell();
    if (!bell->rung()) return std::nullopt;
    board_.write_bell(Bell());
  }
  const Seat turns_end = fetch_turns(cursor, resting);
  if (const auto waiter = move_cursor(cursor, turns_end)) return waiter;
  if (successor_ && rings_stand()) return successor_;

  if (!bell) bell = board_.batches_are_cheap() ? board_.load_bell() : board_.read_bell();
  contested = bell->rung_lately(record_.holder_epoch()) || held_long();
  return answer(*bell);
}

// Over a network the clearing of the bell travels with these reads, and may be late enough to erase the ring
// of a peer that has joined since the roster was consulted (I5).
Seat RelayLock::fetch_turns(Seat cursor, bool bell_cleared) {
  const Signal& roster_changed = board_.member().roster.changed;
  const std::uint32_t ticket = roster_changed.ticket();
  const Seat end = board_.request_turns(cursor, board_.over_network() ? kRemoteStride : 1);
  board_.fence();
  if (!bell_cleared) return end;
  board_.complete();
  return roster_changed.ticket() == ticket ? end : fetch_turns(cursor, false);
}

// Takes the cursor to just past the first waiter, or else to `end`. The slots must have been requested.
std::optional<Heir> RelayLock::move_cursor(Seat& cursor, Seat end) {
  while (cursor < end) {
    const Seat turn = board_.turn_from(cursor).value_or(end);
    cursor = std::min(turn + 1, end);
    if (const auto waiter = turn < end ? waiter_in(turn) : std::nullopt) return waiter;
  }
  return std::nullopt;
}

// The slot must have been requested. A damaged one is its own seat's trouble, and must not stop a release.
std::optional<Heir> RelayLock::waiter_in(Seat seat) {
  const Result<Slot> slot = attempt([&] { return board_.load_slot(seat); });
  if (slot.is(Errc::corrupt) || !slot->waiting) return std::nullopt;
  Roster& roster = board_.member().roster;
  const auto dead = attempt([&] {
    return held_long() ? roster.ask_revoked(seat, slot->life) : roster.known_revoked(seat, slot->life);
  });
  if (dead && *dead) {
    board_.mark("unlock.skipped_dead_waiter");
    return std::nullopt;
  }
  return Heir{seat, slot->request, slot->life};
}

// A grant to a ringer that has gone is safe, but costs a repair. So a ring in doubt is checked against its
// slot.
std::optional<Heir> RelayLock::answer(const Bell& bell) {
  const Epoch epoch = record_.holder_epoch();
  const std::optional<Heir> ringer = bell.rung_lately(epoch) ? board_.live_ringer(bell) : std::nullopt;
  if (!ringer || (bell.rung_for(epoch) && rings_stand())) return ringer;
  board_.request_slot(ringer->seat);
  board_.fence();
  return waiter_in(ringer->seat);
}

// A ring names no life. After a death it may be from a seat's last life and be taken for the present one's,
// and then nobody would follow up the grant.
bool RelayLock::rings_stand() const {
  return !held_long() && board_.member().roster.lives_revoked() == revoked_before_rings_;
}

}  // namespace fablock::detail
