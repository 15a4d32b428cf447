#include "server/mirror/startup.hpp"

#include <algorithm>

namespace fablock::detail::server::mirror {

void Startup::hear(const Report& report) {
  reports_[report.mirror] = report;
  latest_[report.mirror] = report;
  // The holder may yet give up its log for a copy, and the floor must not fall with it.
  const Number absent = third(self_, report.mirror);
  const bool stands_in = report.vouches_for(self_) && !reports_[absent];
  if (stands_in) latest_[absent].last = report.last;  // rule: the floor of a pledge
}

bool Startup::answered() const {
  const auto [one, other] = others(self_);
  return reports_[one] && reports_[other];  // rule: hearing both
}

bool Startup::may_begin() const {
  const auto vouches = [this](const std::optional<Report>& report) {
    return report && report->vouches_for(self_);
  };
  return answered() || std::ranges::any_of(reports_, vouches);
}

bool Startup::others_upgraded() const {
  const auto [one, other] = others(self_);
  return latest_[one].knows_format_4 && latest_[other].knows_format_4;
}

GroupReports Startup::group_reports(const Report& own) const {
  std::array<Report, kMirrors> reports = latest_;
  reports[self_] = own;
  return GroupReports(reports);
}

Ballot Startup::adopt(const Report& own, Term least) {
  Ballot ballot{std::max({own.term, least, kFirstMirroredTerm})};
  for (const std::optional<Report>& report : reports_) {
    if (report) ballot.term = std::max(ballot.term, report->term);  // rule: adopting the term
  }
  const auto just_lost = [](const Report& other) {
    return other.lost && other.standing == Standing::starting;
  };
  if (own.lost && std::ranges::any_of(latest_, just_lost)) ++ballot.term;  // rule: deposing after two losses
  ballot.vote = self_;                                                     // rule: spending the vote
  adopted_ = ballot.term;
  return ballot;
}

bool Startup::below_floor(Position log) const {
  return !whole_ &&
         std::ranges::any_of(latest_, [&](const Report& other) { return behind(log, other.last); });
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
