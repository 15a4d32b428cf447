#include "submit/paths/mailbox_path.hpp"

namespace fablock::detail {

MailboxPath::MailboxPath(SubmitContext& context, RowSource& rows, OfficePath& offices,
                         BriefVisit visit_briefly)
    : context(context), rows(rows), offices(offices), visit_briefly(std::move(visit_briefly)) {
  for (std::uint32_t stripe = 0; stripe < context.layout.geometry().stripes; ++stripe)
    exchanges_.emplace_back(*this, stripe);
  offices.exceeds_mailbox = [this](const ColumnState& column, const Job& job) {
    return exchange_of(column).max_offer_bytes() != 0 && !accepts(column, job);
  };
}

bool MailboxPath::accepts(const ColumnState& column, const Job& job) const {
  return job.bytes() <= exchanges_[context.stripe_of(column.entry())].max_offer_bytes();
}

void MailboxPath::take_column(Lock& lock, ColumnState& column, Way way, Time /*now*/) {
  if (way == Way::look_for_holder) column.target = OfferTarget{.unread = true};
  exchange_of(column).offer(lock, column);
}

Time MailboxPath::drive() {
  Time due = kNever;
  for (Exchange& exchange : exchanges_) {
    if (!context.stopping()) due = std::min(due, exchange.drive());
  }
  return due;
}

void MailboxPath::leave_work_to_tasks() {
  for (Exchange& exchange : exchanges_) {
    if (!exchange.has_work()) continue;
    Lock lock(context.mutex);
    exchange.wake_task(lock);
  }
}

void MailboxPath::stop() { std::ranges::for_each(exchanges_, &Exchange::stop); }

void MailboxPath::close(const Error& error) {
  for (Exchange& exchange : exchanges_) exchange.close(error);
}

bool MailboxPath::may_offer(const ColumnState& column, const Job& job) const {
  return job.may_offer_to_peer() && !job.clears_notice(column.target->dirty) && accepts(column, job);
}

std::optional<OfferTarget> MailboxPath::target_from(const Record& record, const ColumnState& column,
                                                    const Member& member, Time now) const {
  const bool reachable = record.serving() && record.seat != member.seat &&
                         record.cargo.stamp == column.entry().stamp() && !offers_are_paused(now);
  if (!reachable) return std::nullopt;
  return OfferTarget{record.seat, record.epoch, tail_of(record.cargo), record.dirty, now};
}

void MailboxPath::leave(ColumnState& column, std::shared_ptr<Holding> holding, bool needs_cut) {
  const auto release = [this, &column, holding = std::move(holding), needs_cut] {
    const Grant grant = holding->hold().grant();
    std::ignore = attempt([&] { release_column(context, *holding, needs_cut ? cut_short(grant) : grant); });
    const Time now = context.platform.now();
    Lock lock(context.mutex);
    rows.hand_back(lock, column, now);
  };
  if (!context.over_network) return release();
  // A release takes round trips, for which the exchange's other columns should not wait.
  Lock lock(context.mutex);
  context.start_task(lock, release, [release](Lock& lock, const Error&) { lock.later(release); });
}

void MailboxPath::interrupt_holder(Lock& lock, ColumnState& column) {
  const auto interrupt = [this, &column, open = column.open, hold = column.target->epoch] {
    context.platform.mark("offer.interrupts", open->entry().index);
    const Result<> ended = context.through_lives([&](const std::shared_ptr<Tenure>& tenure) {
      const std::shared_ptr<Holding> holding = open->bind(tenure, kNever);
      if (holding->visit({Manner::wait, kNever, context.stop_flag()}).grant) holding->give_back(kNever);
    });
    const Lock lock(context.mutex);
    if (ended.is(Errc::corrupt)) column.damage.emplace(hold, ended.error());
  };
  context.start_task(lock, interrupt, [](Lock&, const Error&) {});
}

}  // namespace fablock::detail
