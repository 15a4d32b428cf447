// One life, as it takes offices. Its threads share a flag, so they must share this too. It must outlive its
// terms. `seat` is a peer's, or an office's own.
#pragma once

#include <mutex>
#include <set>

#include "membership/lives.hpp"
#include "region/office_space.hpp"

namespace fablock::detail {

class Member;

class Candidate {
 public:
  Candidate(Platform& platform, Pool& pool, Fabric& fabric, Seat seat, Life life)
      : platform_(platform), pool_(pool), fabric_(fabric), who_{seat, life} {}
  // For a peer, which can also stand in: see Term::stand_in().
  explicit Candidate(Member& member);

 private:
  friend class Term;

  bool enter(OfficeId office);
  void leave(OfficeId office);

  Platform& platform_;
  Pool& pool_;
  Fabric& fabric_;
  const SeatedLife who_;
  Member* member_ = nullptr;
  std::mutex mutex_;
  std::set<OfficeId> entered_;
};

}  // namespace fablock::detail
