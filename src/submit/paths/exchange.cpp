#include "submit/paths/exchange.hpp"

#include "catalogue/offer_space.hpp"
#include "submit/paths/mailbox_path.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::seconds kLookForRoomAgain{1};

}  // namespace

bool Exchange::find_mailboxes(Member& member) {
  if (max_offer_bytes_ != 0) return true;
  const Time now = member.platform.now();
  if (const Lock lock(path_.context.mutex); now < looked_for_map_ + kLookForRoomAgain) return false;
  // The caller may hold a column's lock, and can do without the mailboxes.
  const UnlessSilent briefly(member.platform, member.fabric);
  const Result<Extent> found = attempt([&] { return offer_space(member.fabric, member.layout, stripe_); });
  const Extent space = found.is(Errc::timeout) ? Extent{} : *found;
  const Costs costs = member.pool.costs();
  const Lock lock(path_.context.mutex);
  if (space.size == 0) looked_for_map_ = now;
  if (space.size != 0 && !map_)
    max_offer_bytes_ = Outbox::max_row_bytes(map_.emplace(member.layout, space, costs));
  return map_.has_value();
}

void Exchange::offer(Lock& lock, ColumnState& column) {
  if (std::exchange(column.listed, true)) return;
  to_offer_.push_back(&column);
  due_ = next_pass_ = Time::min();
  if (path_.context.over_network) wake_task(lock);
}

void Exchange::serve(Lock& lock, HoldToServe hold) {
  to_serve_.push_back(std::move(hold));
  due_ = next_pass_ = Time::min();
  if (path_.context.over_network) wake_task(lock);
}

void Exchange::visit_at(Lock& lock, ColumnState& column, Time time) {
  to_visit_.add(column, time);
  due_ = next_due(lock);
}

Time Exchange::next_due(const Lock& /*lock*/) const { return std::min(next_pass_, to_visit_.next_due()); }

Time Exchange::drive(Driver driver) {
  if (due_.load() == kNever) return kNever;
  const Time now = path_.context.platform.now();
  if (due_.load() > now) return due_;
  // A resident task has no time for visits, unless its peer's callers have left them.
  const Time due_by = resident_ && driver != Driver::caller ? now - pacing::kTick : now;
  if (driver == Driver::caller) called_.store(true, std::memory_order_relaxed);
  if (ColumnState* column = claim_due(due_by)) path_.visit_briefly(*column);
  if (due_.load() != kNever && !run_passes(now, driver))
    return path_.context.platform.now() + pacing::backoff({});
  return due_;
}

ColumnState* Exchange::claim_due(Time now) {
  const Lock lock(path_.context.mutex);
  // A lock that has just been taken for serving must not wait for other columns.
  ColumnState* const column = !to_serve_.empty() && !driving_ && !resident_ ? nullptr : to_visit_.take(now);
  if (column == nullptr) return nullptr;
  due_ = next_due(lock);
  column->tries.others_due = to_visit_.next_due() <= now;
  if (const Job* first = column->first()) prefetch(*first);
  return column;
}

bool Exchange::run_passes(Time now, Driver driver) {
  const bool tidying = driver == Driver::tidier;
  {
    const Lock lock(path_.context.mutex);
    if (driving_ || path_.context.stopping() || (resident_ && driver == Driver::caller)) return false;
    if (next_pass_ > now && !(tidying && open_)) return true;
    begin_pass(lock);
  }
  for (bool again = true; again;) {
    for (ColumnState* column : offering_) sender_.add(*column);
    offering_.clear();
    const Result<> passed = attempt([&] {
      if (!find_life(now)) return;
      pass(now);
      if (tidying) tidy(now - pacing::kCloseAfter);
    });
    now = path_.context.platform.now();
    if (!passed) end_life(passed.error(), now);
    leave(adopting_);
    Lock lock(path_.context.mutex);
    again = end_pass(lock, now);
    if (again) begin_pass(lock);
  }
  return true;
}

void Exchange::begin_pass(const Lock& /*lock*/) {
  driving_ = true;
  offering_.swap(to_offer_);
  adopting_.swap(to_serve_);
}

// On memory a caller's hold ends before the caller leaves, or else the task takes it over.
bool Exchange::end_pass(Lock& lock, Time now) {
  const bool holds = server_ && server_->has_holds();
  const bool hands_over = holds && !resident_ && spare_core_.is_there(now) && !path_.context.stopping() &&
                          now - server_->serving_since() > pacing::kHandOverAfter;
  driving_ = false;
  resident_ = holds && (resident_ || hands_over);
  open_ = sender_.is_open() || (server_ && server_->is_open());
  if (to_offer_.empty() && to_serve_.empty()) next_pass_ = pause_after_pass(now);
  due_ = next_due(lock);
  if (hands_over) task_is_alert_ = false;
  if (hands_over || (open_ && !has_task_)) wake_task(lock);
  return !path_.context.over_network && !resident_ && (holds || !to_serve_.empty());
}

Time Exchange::pause_after_pass(Time now) const {
  const bool work = sender_.has_work() || (server_ && server_->has_holds());
  if (!work) return kNever;
  if (!tenure_) return now + pacing::kRetryLife;
  const Duration age = now - sender_.last_sent();
  return path_.context.over_network || (server_ && server_->has_holds()) || age < pacing::kEagerFor
             ? now
             : now + pacing::backoff(age);
}

// False while the peer has no life, or none that the exchange needs.
bool Exchange::find_life(Time now) {
  if (tenure_ && tenure_->member->over) end_life(revoked_error(), now);
  for (HoldToServe& hold : adopting_) {
    if (!tenure_ && !hold.tenure->member->over) tenure_ = hold.tenure;
  }
  if (!tenure_ && sender_.has_work()) {
    const auto found = path_.context.life(now);
    if (found) tenure_ = *found;
    if (!found && !found.is(Errc::timeout)) sender_.give_up(found.error(), now);
  }
  while (!adopting_.empty()) {
    const HoldToServe& hold = adopting_.back();
    if (hold.tenure == tenure_ && can_serve(now)) {
      server_->adopt(hold, now);
    } else {
      path_.leave(*hold.column, hold.holding);
    }
    adopting_.pop_back();
  }
  return tenure_ != nullptr;
}

// Its tables may need pages that a full disk does not have.
bool Exchange::can_serve(Time now) {
  if (server_) return true;
  const Result<> made = attempt([&] { server_.emplace(path_, *tenure_->member, *map_); });
  if (!made.is(Errc::no_space)) return made.value(), true;
  path_.pause_offers(now);
  return false;
}

void Exchange::pass(Time now) {
  Member& member = *tenure_->member;
  const bool network = path_.context.over_network;
  const pacing::Stay stay = network ? pacing::network_stay(member.pool.costs())
                            : resident_ && spare_core_.is_there(now) ? pacing::kTasksStay
                                                                     : pacing::kCallersStay;
  const bool serving = server_ && (server_->has_holds() || server_->owes_farewells());
  if (serving && !network) server_->fetch();
  if (serving) server_->commit(now);
  // On memory no answer comes as soon as that.
  const bool polling = (!sender_.send(member, *map_, stay, now) || network) && sender_.has_work();
  if (!serving && !polling) return;
  if (polling) sender_.request(member, stay);
  if (serving) server_->request(stay);
  member.fabric.complete();
  if (polling) sender_.load(member, member.platform.now());
  // By the time at which the pass began, so that a holder which has lost its core serves once more.
  if (serving) server_->load(stay, now);
}

void Exchange::tidy(Time since) {
  Member& member = *tenure_->member;
  if (server_) server_->close_idle(since);
  sender_.close_idle(member, since);
  member.fabric.fence();
}

// Whatever went wrong, writes may be in doubt, and so the life ends.
void Exchange::end_life(const Error& error, Time now) {
  if (tenure_) tenure_->member->over = true;
  if (error.code() != Errc::revoked) path_.pause_offers(now);
  if (server_) server_->drop(error, now);
  server_.reset();
  sender_.end_life();
  tenure_.reset();
}

void Exchange::leave(std::vector<HoldToServe>& holds) {
  for (const HoldToServe& hold : std::exchange(holds, {})) path_.leave(*hold.column, hold.holding);
}

void Exchange::close(const Error& error) {
  const Time now = path_.context.platform.now();
  for (ColumnState* column : std::exchange(to_offer_, {})) sender_.add(*column);
  leave(to_serve_);
  if (tenure_ && !tenure_->member->over) {
    const SilenceLimit bounded(path_.context.platform, tenure_->member->fabric, now);
    const Result<> closed = attempt([&] {
      if (server_) server_->leave_all();
      tidy(kNever);
      tenure_->member->fabric.complete();
    });
    if (!closed) tenure_->member->over = true;
  }
  if (server_) server_->drop(error, now);
  sender_.give_up(error, now);
  server_.reset();
  tenure_.reset();
}

}  // namespace fablock::detail
