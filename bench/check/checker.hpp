// Judges a run as it goes, in memory that does not grow with its length. It never looks at the lock's lines.
#pragma once

#include <map>

#include "check/contents.hpp"
#include "check/grants.hpp"
#include "check/recovery.hpp"
#include "check/standstills.hpp"

namespace fablock::bench {

class Checker {
 public:
  explicit Checker(Rules rules) : findings_{std::move(rules)}, domains_(findings_.rules.domains) {}

  // Events come in any order, except that each column's rows come in theirs.
  void add(const Event& event);
  // Every call that began before `time` has been added. Only for a run with one clock.
  void judge_before(Duration time);
  // Every event has been added, and every column audited to its end.
  const Verdict& finish();

  const Verdict& verdict() const { return findings_.verdict; }

 private:
  struct DomainCheck {
    std::vector<Event> calls;  // These two wait for their turn.
    std::vector<Event> rows;
    GrantCheck grants;
    ContentCheck contents;
    StandstillCheck standstills;
  };

  void judge(DomainCheck& domain, Duration before);
  void judge_grant(DomainCheck& domain, std::span<const Event> calls);
  Duration first_called(std::span<const Event> calls) const;

  Findings findings_;
  std::vector<DomainCheck> domains_;
  RecoveryCheck recovery_;
};

}  // namespace fablock::bench
