#include "server/mirror/pledges.hpp"

namespace fablock::detail::server::mirror {
namespace {

bool stands(std::uint64_t number) { return number % 2 == 1; }

bool reaches(const Progress& own, const Progress& goal) {
  return own.term >= goal.term && !behind(own.log, goal.log);  // rule: catching up with a pledge
}

}  // namespace

void Pledges::bind_to(Number holder) {
  holder_ = holder;
  with_[holder].said |= 1;
}

bool Pledges::withdraw() {
  if (holder_ == kNobody || !stands(with_[holder_].said)) return false;
  ++with_[holder_].said;
  return true;
}

std::optional<Pledge> Pledges::message_for(Number other, const std::optional<Progress>& own) const {
  const Exchange& with = with_[other];
  const std::uint64_t number = stands(with.said) && !own ? 0 : with.said;  // rule: pledging only when whole
  if (number == 0 && with.heard == 0) return std::nullopt;
  return Pledge{number, with.heard, own.value_or(Progress{})};
}

bool Pledges::hear(Number other, const Pledge& pledge) {
  Exchange& with = with_[other];
  const bool released = !stands(with.said) && pledge.heard == with.said;  // rule: waiting for the release
  if (other == holder_ && released) holder_ = kNobody;

  if (pledge.number < with.heard) return false;
  const bool is_news = pledge.number > with.heard;
  if (is_news && !stands(pledge.number)) with = {.said = with.said};
  with.heard = pledge.number;
  if (stands(pledge.number) && !with.goal) with.goal = pledge.progress;
  return is_news;
}

bool Pledges::note_stored(const Progress& stored) {
  bool is_news = false;
  for (Exchange& with : with_) {
    if (with.goal && reaches(stored, *with.goal)) is_news |= !std::exchange(with.held, true);
  }
  return is_news;
}

// Both others must write down a move, or the old process could later pass for the mirror.
void Pledges::note_start(Number other, bool moved) {
  with_[other] = {.said = with_[other].said, .held = with_[other].held && !moved};
}

void Pledges::drop_held() {
  for (Exchange& with : with_) with = {with.said, with.heard};  // rule: dropping pledges with the log
}

void Pledges::describe(Report& report) const {
  report.pledged = holder_ != kNobody;
  report.vouches_for_next = with_[others(self_)[0]].held;
  report.vouches_for_previous = with_[others(self_)[1]].held;
}

}  // namespace fablock::detail::server::mirror
