// The rules that let Raft survive a disk that has gone back in time, with the votes and entries that it held.
// No mirror can tell whether its own disk has, so every start follows them. spec/mirror.pml models them.
//
//   1. Ask.    Take no part until both others have reported to this very start, or one has that
//              holds your pledge (pledges.hpp).
//   2. Adopt.  Take the highest of the three terms, as if you had voted in it. If another has just lost its
//              disk as well, the two may have forgotten a later leader, so take the next.
//   3. Floor.  Vote for no log that is behind the latest report of either, and do not campaign with one.
//   4. Whole.  Drop the floor once your disk has reached a position reported by a leader of your term or
//              later.
//
// A leader's log has every entry that this mirror can ever have helped to commit.
#pragma once

#include <optional>

#include "server/mirror/group_reports.hpp"

namespace fablock::detail::server::mirror {

class Startup {
 public:
  explicit Startup(Number self) : self_(self) {}

  // The report must name this start.
  void hear(const Report& report);
  // For when that mirror has started again. What it last said stands in the floor and in group_reports().
  void forget(Number mirror) { reports_[mirror].reset(); }
  const std::optional<Report>& report(Number mirror) const { return reports_[mirror]; }
  Position last_log(Number mirror) const { return latest_[mirror].last; }

  // By both others.
  bool answered() const;
  bool may_begin() const;
  // Whether neither of them is of a release before format 4.
  bool others_upgraded() const;
  GroupReports group_reports(const Report& own) const;
  Ballot adopt(const Report& own, Term least);
  Term adopted() const { return adopted_; }
  bool below_floor(Position log) const;

  // `leading` is the end of its own log, if it leads.
  void check_whole(Term term, std::optional<Position> leading, Position stored);
  bool whole() const { return whole_; }

 private:
  Number self_;
  std::array<std::optional<Report>, kMirrors> reports_;
  std::array<Report, kMirrors> latest_{};
  Term adopted_ = 0;
  std::optional<Position> target_;
  bool whole_ = false;
};

}  // namespace fablock::detail::server::mirror
