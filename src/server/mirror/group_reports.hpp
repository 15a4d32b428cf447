// What the three mirrors' reports allow. No right is inferred from what a disk lacks: each rests on a record.
//
// A mirror that may have acknowledged what it no longer has says that it is lost, until it is whole again.
// While two are lost, nobody campaigns or votes, and only a restore goes on. founding.hpp has the exception.
#pragma once

#include "server/mirror/messages.hpp"

namespace fablock::detail::server::mirror {

class GroupReports {
 public:
  explicit GroupReports(const std::array<Report, kMirrors>& reports) : reports_(reports) {}

  const Report& operator[](Number mirror) const { return reports_[mirror]; }

  bool two_lost() const;
  bool may_lead(Number mirror) const;
  // Some other mirror has yet to write down that the stripe is founded.
  bool awaits_founding(Number leader) const;

  bool needs_restore() const;
  // The mirror that has most left, and of equals an undamaged one. kNobody if nothing is left.
  Number best_remains() const;
  // If that one is damaged, the best that is not. Each may have what the other lacks.
  Number sound_rival() const;

 private:
  Number best_of(bool damaged) const;

  std::array<Report, kMirrors> reports_;
};

}  // namespace fablock::detail::server::mirror
