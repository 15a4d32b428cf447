// What a mirror does about one that is away, and before it goes away itself.
#include "server/mirror/mirror.hpp"

namespace fablock::detail::server::mirror {

std::optional<Progress> Mirror::progress_if_whole(Position log) const {
  if (!raft_ || !whole() || replica_.state() != Replica::State::intact) return std::nullopt;
  if (replica_.saved().ballot != raft_->ballot()) return std::nullopt;
  return Progress{raft_->term(), log};
}

// kNobody unless it hears exactly one of the others.
Number Mirror::only_companion() const {
  for (const Number other : others(self_)) {
    const bool heard = links_.is_connected(other) && startup_.report(other) && !report_is_stale(other);
    if (heard && !links_.is_connected(third(self_, other))) return other;
  }
  return kNobody;
}

// Only its new address can show that a mirror which has moved has ended.
void Mirror::probe_the_absent() {
  const Number companion = pledges_.holder() == kNobody ? only_companion() : kNobody;
  const Number absent = companion == kNobody ? kNobody : third(self_, companion);
  probe_.tick(absent != kNobody && has_moved(absent) ? addresses_[absent] : "");
}

void Mirror::consider_pledging() {
  const Number companion = only_companion();
  alone_with_one_for_ = companion == kNobody ? 0 : alone_with_one_for_ + 1;
  if (companion == kNobody || pledges_.holder() != kNobody || !progress_if_whole({})) return;
  const GroupReports all = group_reports();
  if (!all[companion].knows_format_4 || all[self_].unfounded || all.awaits_founding(self_)) return;
  const Number absent = third(self_, companion);
  const bool has_ended = has_moved(absent) ? probe_.is_refused() : links_.is_refused_by(absent);
  const Ticks wait = has_ended ? options_.tuning.ended : options_.tuning.long_silence;
  if (!leaving_ && alone_with_one_for_ < wait) return;
  pledges_.bind_to(companion);
  links_.shun(pledges_.shunned());
  send_report();
}

void Mirror::tend_pledges() {
  const std::optional<Progress> stored = progress_if_whole(replica_.stored());
  const bool holds_more = stored && pledges_.note_stored(*stored);
  const bool is_back = pledges_.shunned() != kNobody && links_.is_connected(pledges_.shunned());
  if ((is_back && pledges_.withdraw()) || holds_more) send_report();
}

void Mirror::send_pledges() {
  for (const Number other : others(self_)) {
    if (const auto pledge = pledges_.message_for(other, progress_if_whole(replica_.tail().last())))
      links_.send_pledge(other, *pledge);
  }
}

void Mirror::hear(Number other, const Pledge& pledge) {
  if (pledges_.hear(other, pledge)) send_report();
  links_.shun(pledges_.shunned());
}

void Mirror::leave(Step done) {
  leaving_ = {ticks_, std::move(done)};
  if (leader_) leader_->resign();
  consider_pledging();
  send_report();
  go_on_leaving();
}

void Mirror::go_on_leaving() {
  const Ticks waited = ticks_ - leaving_->since;
  const bool hands_over =
      leader_ ? leader_->has_fit_follower() || leader_->has_invited() : told_steward_ != 0;
  const Number holder = pledges_.holder();
  const bool pledges = holder != kNobody && holder == only_companion() && waited < options_.tuning.patience &&
                       !startup_.report(holder)->vouches_for(self_);
  if (!(hands_over || pledges) || !stopped_.empty() || waited >= options_.tuning.longest_leave)
    return leaving_->done();
  loop_.post_at(loop_.now() + options_.tuning.tick, [this] { go_on_leaving(); });
}

}  // namespace fablock::detail::server::mirror
