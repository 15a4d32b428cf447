// The way into a shared hold. lock/readers.hpp has the protocol.
#include "lock/readers.hpp"
#include "table/open_domain.hpp"

namespace fablock::detail {

// Whatever needs a write is done under the lock, on the way that makes the record shared.
bool Holding::share(Time deadline, Finisher finish) {
  if (gone) fail_deleted();
  std::optional<Hold> quick = tenure_->locks.share(local_, {.deadline = deadline});
  if (quick && keep_shared(*std::move(quick), deadline)) return true;
  if (!acquire(deadline, Purpose::read)) return false;
  const Result<> finished = attempt([&] {
    if (phase_of(hold_->grant().cargo) == Phase::redo) finish(*this, deadline);
  });
  if (!finished) give_back(deadline);
  finished.value();
  const Grant outcome = as_left(hold_->grant());
  hold_.emplace(take_hold().into_shared(outcome, deadline));
  return true;
}

// False if it has left again.
bool Holding::keep_shared(Hold hold, Time deadline) {
  const Grant seen = hold.grant();
  const bool is_unfinished = phase_of(seen.cargo) == Phase::redo;  // [reader-redo]
  if (is_unfinished || seen.epoch + 1 < first_sound_epoch_) {
    hold.release_by(seen, deadline);
    return false;
  }
  if (!keep_if_it_exists(hold, deadline)) return false;
  existed_at_ = seen.epoch;
  hushes_at_grant_.store(tenure_->member->hush.heard(), std::memory_order_relaxed);
  hold_.emplace(std::move(hold));
  return true;
}

void Holding::require_ownership() const {
  if (!is_shared()) return;
  fail(Errc::invalid_argument, "the guard of domain '", entry_.name,
       "' is shared, so it can only read: unlock it, and take the lock alone");
}

std::shared_ptr<Holding> OpenDomain::holding_for_a_reader(const std::shared_ptr<Tenure>& tenure,
                                                          Time deadline) {
  std::unique_lock lock(mutex());
  for (const std::shared_ptr<Holding>& reader : readers_) {
    if (reader.use_count() == 1 && &reader->tenure() == tenure.get()) return reader;
  }
  lock.unlock();
  bind(tenure, deadline);  // The message of a timeout comes from that one.
  std::shared_ptr<Holding> fresh = make_holding(tenure, deadline);
  std::vector<std::shared_ptr<Holding>> old;  // Destroyed outside the mutex.
  lock.lock();
  fresh->gone = gone_;
  if (!readers_.empty() && &readers_.front()->tenure() != tenure.get()) readers_.swap(old);
  readers_.push_back(fresh);
  lock.unlock();
  return fresh;
}

std::shared_ptr<Holding> OpenDomain::share(Time deadline, Holding::Finisher finish) {
  const std::shared_ptr<Tenure> tenure = peer_->tenure(deadline);
  return peer_->during(*tenure, [&]() -> std::shared_ptr<Holding> {
    std::shared_ptr<Holding> holding = holding_for_a_reader(tenure, deadline);
    if (holding->share(deadline, finish)) return holding;
    if (const auto owners = bound()) owners->kept_by_office = holding->kept_by_office.load();
    return nullptr;
  });
}

bool OpenDomain::has_a_writer() {
  const std::shared_ptr<Holding> holding = bound();
  if (!holding) return true;
  const Result<bool> found = attempt([&] {
    const ScopedDeadline bounded(holding->fabric(), peer_->platform().now());
    return is_a_writer_in_the_way(*holding->tenure().member, entry().index);
  });
  return !found || *found;
}

}  // namespace fablock::detail
