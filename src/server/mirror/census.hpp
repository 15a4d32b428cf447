// What the three mirrors' reports allow. No right is inferred from what a disk lacks: each rests on a record.
//
//   1. Lost.     A mirror that may have acknowledged what it no longer has says so, until it is whole again.
//                While two are lost, nobody campaigns or votes, and only a restore goes on.
//   2. Founded.  A mirror writes down that the stripe is founded before it takes anything from a leader,
//                and a leader once another has its log. No client is served until all three have. So a mirror
//                that has not knows that the others never served without it, and may lead although both are
//                empty.
//   3. Written.  Before that, files have no common log. One that a lone server's clients wrote to is the
//                stripe, and only such a file commits alone. Of several, it is one that has the writes of
//                all. If none has, they wait until the operator has taken one away.
#pragma once

#include "server/mirror/messages.hpp"

namespace fablock::detail::server::mirror {

class Census {
 public:
  explicit Census(const std::array<Report, kMirrors>& reports) : reports_(reports) {}

  const Report& operator[](Number mirror) const { return reports_[mirror]; }

  bool two_lost() const;
  bool may_lead(Number mirror) const;
  // Some other mirror has yet to write down that the stripe is founded.
  bool awaits_founding(Number leader) const;
  // That mirror's file is a copy that nobody used, beside one that was.
  bool unused(Number mirror) const;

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
