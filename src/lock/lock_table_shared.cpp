// One life's shared holds, and its writers' waits for readers. readers.hpp has the protocol.
#include "lock/lock_table.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

void Hold::require_the_lock() const {
  if (reading_) fail(Errc::invalid_argument, "a shared hold cannot change its domain");
}

Hold Hold::into_shared(const Grant& outcome, Time deadline) {
  LocalLock& local = *local_;
  LockTable& table = *local.table;
  table.member().or_end([&] { local.lock->become_reader(); }, {Errc::invalid_argument});
  Hold shared(local, outcome, table.begin_reading(local, table.engage(local)));
  const Result<> released = attempt([&] {
    const ScopedDeadline bounded(table.member().fabric, deadline);
    release(outcome);
  });
  if (!released) shared.release_by(outcome, table.member().platform.now());
  released.value();
  return shared;
}

// A slot that only says `reading` needs no repair, and so no footprint (I10).
std::optional<Hold> LockTable::share(LocalLock& local, Call call) {
  call.purpose = Purpose::read;
  std::optional<Admitted> admitted = admit(local, call, /*needs_footprint=*/false);
  if (!admitted) return std::nullopt;
  const Result<std::optional<Grant>> seen = attempt([&] {
    return member_.or_end([&] { return local.lock->share(call); }, {Errc::timeout, Errc::corrupt});
  });
  if (seen && *seen) {
    reach_.note_erased(stripe_of(local), admitted->erased);
    return Hold(local, **seen, begin_reading(local, std::move(admitted->engagement)));
  }
  Reading refused{.engagement = std::move(admitted->engagement), .is_inside = false};
  member_.fabric.follow(admitted->followed);
  admitted.reset();
  if (local.lock->is_untidy() && !member_.over) try_to_end_reading(local, std::move(refused), call.deadline);
  if (!seen.is(Errc::timeout)) seen.value();
  return std::nullopt;
}

Reading LockTable::begin_reading(LocalLock& local, Engagements::One engagement) {
  ++local.shares;
  return {count_hold(), std::move(engagement)};
}

void LockTable::end_count(LocalLock& local, Reading& reading) {
  if (reading.holds) --local.shares;
  end_count(reading.holds);
}

// The sweeper finishes what is left. Another thread may be the one to clear the slot, so the writes that must
// come first have landed before this reader stops counting.
void LockTable::end_reading(LocalLock& local, Reading reading) {
  end_count(local, reading);
  Fabric& fabric = member_.fabric;
  const Stripes followed = fabric.followed();
  reading.behind |= followed;
  const Result<bool> ended = attempt([&] {
    if (reading.is_inside) {
      if (reading.behind != followed) fabric.follow(reading.behind);
      catch_up(local);
      local.lock->end_reading();
      reading.is_inside = false;
    }
    reading.behind = 0;
    return tidy_after_readers(local);
  });
  if (ended && *ended) return;
  fabric.follow(followed);
  if (ended || ended.is(Errc::timeout)) {
    const bool news = !std::exchange(reading.is_owed, true);
    std::unique_lock lock(mutex_);
    owed_readings_.emplace_back(&local, std::move(reading));
    lock.unlock();
    if (news) member_.roster.changed.raise();
  } else {
    member_.over = true;
  }
  ended.value();
}

void LockTable::try_to_end_reading(LocalLock& local, Reading reading, Time deadline) {
  const ScopedDeadline bounded(member_.fabric, deadline);
  const Result<> ended = attempt([&] { end_reading(local, std::move(reading)); });
  if (!ended.is(Errc::timeout)) ended.value();
}

// A thread that waits behind the gate clears the slot itself, so the wait here is short. One that holds the
// lock may be waiting for the caller, and then the result is false. In any case the caller must hear whether
// its life had access until now.
bool LockTable::tidy_after_readers(LocalLock& local) {
  constexpr std::chrono::milliseconds kBetweenLooks{1};
  Platform& platform = member_.platform;
  bool is_put_off = false;
  while (!is_put_off && local.lock->is_untidy()) {
    if (local.gate.try_enter() || local.gate.enter(platform, platform.now() + kBetweenLooks)) {
      const Passage passage(local.gate, platform);
      if (!local.lock->is_untidy()) break;
      local.lock->tidy_after_readers();
      return true;
    }
    is_put_off = local.held;
    member_.require_alive();
    if (!is_put_off && platform.expired(member_.fabric.deadline()))
      fail(Errc::timeout, "another thread of this peer is using the lock");
    read_line(member_.fabric, record_of(local));  // That thread may be waiting for a silent server.
  }
  if (member_.pool.costs().network) request_line(member_.fabric, record_of(local));
  member_.fabric.complete();
  return !is_put_off;
}

// The caller gets no grant if the readers outlast its deadline, or if the office takes its turn.
Visit LockTable::outwait_readers(LocalLock& local, const Call& call, Visit visit) {
  const Result<AfterReaders> after = attempt([&] {
    return member_.or_end([&] { return local.lock->outwait_readers(call); }, {Errc::timeout, Errc::corrupt});
  });
  if (after && *after == AfterReaders::alone) return visit;
  const Grant grant = *std::exchange(visit.grant, std::nullopt);
  local.kept_out_by.store(grant.epoch, std::memory_order_relaxed);
  local.passed = 0;
  Hold(local, grant).release_by(grant, call.deadline);
  if (!after.is(Errc::timeout)) after.value();
  const bool is_offices = after && *after == AfterReaders::offices_turn;
  visit.record = {.epoch = grant.epoch,
                  .owned = is_offices,
                  .request = is_offices ? kOfficesRequest : 0,
                  .cargo = grant.cargo};
  visit.contended = true;
  visit.is_shared = !is_offices;
  return visit;
}

}  // namespace fablock::detail
