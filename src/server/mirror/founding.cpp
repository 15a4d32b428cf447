#include "server/mirror/founding.hpp"

#include "server/core/state_machine.hpp"

namespace fablock::detail::server::mirror {
namespace {

bool has_only_a_lone_log(const Report& report) {
  return report.last.index != 0 && report.last.term < kFirstMirroredTerm;
}

}  // namespace

Founding::Founding(Number self, const Replica& replica)
    : self_(self), replica_(replica), founded_(replica.saved().founded != 0) {
  last_writes_[self] = replica.last_write_at_start();
}

void Founding::describe(Report& report) const {
  const bool unfounded = replica_.saved().founded == 0;
  report.unfounded = unfounded;
  report.written = unfounded && replica_.store().written();
  report.mapped = unfounded && replica_.store().was_mapped();
}

// A mirror that has stored the founding may have restarted before its copy began, and the leader before its
// first entry was on disk. Then Raft still cannot order the two.
bool Founding::offers_used_file(const GroupReports& all, Number mirror) const {
  const Report& own = all[self_];
  const bool took_nothing = replica_.saved().log_status != LogStatus::salvaged && has_only_a_lone_log(own);
  const bool unordered =
      took_nothing && all[mirror].last.term < kFirstMirroredTerm;  // rule: founding again after a restart
  if (!own.unfounded && !unordered) return false;
  return mirror == self_ ? replica_.store().written() || replica_.store().was_mapped() : all[mirror].used();
}

std::optional<std::pair<Number, Number>> Founding::rivals(const GroupReports& all) const {
  for (Number one = 0; one < kMirrors; ++one) {
    for (Number other = one + 1; other < kMirrors; ++other) {
      const bool same = last_writes_[one].is_same_as(last_writes_[other]);  // rule: the same last write
      if (!same && offers_used_file(all, one) && offers_used_file(all, other)) return std::pair(one, other);
    }
  }
  return std::nullopt;
}

bool Founding::counts_as_empty(const GroupReports& all) const {
  const auto used = [&](Number mirror) { return offers_used_file(all, mirror); };
  return !used(self_) && std::ranges::any_of(others(self_), used);  // rule: an unused file
}

Term Founding::era_of_file() const {
  const std::chrono::nanoseconds restore(replica_.store().machine().state().access.restore);
  return restore / std::chrono::milliseconds(1);  // rule: a restored file's era
}

Term Founding::least_term(const GroupReports& all) const {
  if (founded_ || all[self_].lost) return 0;
  return era_of_file() * kTermsInEra;
}

bool Founding::replaces(const Report& other) const {
  const Term era = era_of(other.remains.term);
  return !founded_ && replica_.has_log() && era != 0 && era < era_of_file();
}

// Eras are dates, so a later one may only show that this file's restore had a clock that was behind.
bool Founding::may_replace(const Report& other) const {
  const Term own =
      std::max({era_of_file(), era_of(kFirstMirroredTerm), era_of(replica_.saved().ballot.term)});
  return !founded_ && replica_.has_log() && replica_.store().was_mapped() && era_of_file() != 0 &&
         era_of(other.remains.term) > own;
}

bool Founding::is_new_beside_empty(const Report& other) const {
  const bool is_empty = other.remains.index == 0 && other.pledged == 0 && !other.vouches_for(self_);
  return !founded_ && replica_.has_log() && era_of_file() != 0 && is_empty;
}

bool Founding::may_repeat_left_over(const Report& other) const {
  return is_new_beside_empty(other) && !not_left_over_[third(self_, other.mirror)];
}

bool Founding::repeats_left_over(const Report& other) const {
  return is_new_beside_empty(other) && std::ranges::count(left_over_starts_, other.starts[self_]) != 0;
}

bool Founding::commits_alone(bool has_the_only_log, bool lost) const {
  return replica_.store().written() && !lost && has_the_only_log;  // rule: committing alone
}

}  // namespace fablock::detail::server::mirror
