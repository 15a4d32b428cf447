#include "server/mirror/startup.hpp"

#include <algorithm>

namespace fablock::detail::server::mirror {

void Startup::hear(const Report& report) {
  reports_[report.mirror] = report;
  floors_[report.mirror] = report.last;
}

bool Startup::answered() const {
  const auto [one, other] = others(self_);
  return reports_[one] && reports_[other];  // rule: hearing both
}

Ballot Startup::adopt(Term own) const {
  Ballot ballot{std::max(own, kFirstMirroredTerm)};
  for (const std::optional<Report>& report : reports_) {
    if (report) ballot.term = std::max(ballot.term, report->term);  // rule: adopting the term
  }
  ballot.vote = self_;  // rule: spending the vote
  return ballot;
}

bool Startup::below_floor(Position log) const {
  return !whole_ && std::ranges::any_of(floors_, [&](Position floor) { return behind(log, floor); });
}

void Startup::check_whole(Term term, std::optional<Position> leading, Position stored) {
  // A target from an earlier term may have been overwritten.
  if (!target_ || target_->term < term) {
    for (const std::optional<Report>& report : reports_) {
      if (report && report->standing == Standing::leader && report->term >= term) target_ = report->last;
    }
    if (leading) target_ = leading;
  }
  if (target_ && !behind(stored, *target_)) whole_ = true;  // rule: becoming whole
}

}  // namespace fablock::detail::server::mirror
