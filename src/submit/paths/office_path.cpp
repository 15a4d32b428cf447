#include "submit/paths/office_path.hpp"

namespace fablock::detail {

OfficePath::OfficePath(SubmitContext& context, RowSource& rows) : context_(context), rows_(rows) {
  for (std::uint32_t stripe = 0; stripe < context.layout.geometry().stripes; ++stripe)
    stripes_.emplace_back(context, rows, departure_, stripe);
}

bool OfficePath::accepts(const ColumnState& column, const Job& job) const {
  const OfficeLink& link = link_of(column);
  return link.is_in_use() && !column.tries.off_office && !column.tries.must_wait && link.can_carry(job);
}

// Somebody else has a column that has bounced. Its rows go again for a while, and then queue for the lock,
// where they have the bound on bypasses. So does an append that would only end in doubt.
void OfficePath::take_column(Lock& lock, ColumnState& column, Way /*way*/, Time now) {
  Tries& tries = column.tries;
  if (tries.bounced_since == kNever) return link_of(column).add(lock, column);
  const Duration age = now - tries.bounced_since;
  const Costs costs = context_.peer.pool().costs();
  if (age < pacing::send_again_for(costs) && column.first()->deadline - now > pacing::look_for(costs) / 2)
    return link_of(column).add(lock, column, now + std::min(age / 4, pacing::kLazyTick));
  tries.off_office = true;
  rows_.hand_back(lock, column, now);
}

void OfficePath::note_meeting(Lock& lock, const ColumnState& column, Time now) {
  if (!context_.over_network) return;
  Stripe& stripe = stripes_[context_.stripe_of(column.entry())];
  if (now - stripe.first_meeting > pacing::kCloseAfter) stripe.meetings = 0;
  if (stripe.meetings++ == 0) stripe.first_meeting = now;
  if (stripe.meetings >= pacing::kMeetingsForAnOffice) stripe.link.prepare(lock, now);
}

bool OfficePath::use_for(Lock& lock, const ColumnState& column, Time now) {
  return link_of(column).use(lock, now);
}

void OfficePath::stop() {
  for (Stripe& stripe : stripes_) stripe.link.stop();
}

void OfficePath::close(const Error& error) {
  for (Stripe& stripe : stripes_) stripe.link.close(error);
}

}  // namespace fablock::detail
