// The mark of a file that is opened by path. Its count is of visits: each join and each close adds one,
// and so does a peer that stays, once a second or more often. Neither is synced, since such a file is refused
// after a restart in any case.
#pragma once

#include "fabric/file/label.hpp"
#include "fabric/file/mapping.hpp"
#include "fabric/file/mark.hpp"

namespace fablock::detail {

class Visits {
 public:
  // Not for a device. Both must outlive it.
  Visits(const Medium& medium, const Mapping& mapping, std::uint64_t pool_id);

  std::uint64_t count() const { return count_.load(); }
  // Fails with Errc::bad_region if the file is behind its mark. Gives the mark, or an empty one.
  Mark require_latest() const;
  // The same, and then counts a visit.
  void add() const;

  // As Mark::epoch_floor. 0 if the mark is missing or damaged.
  std::uint64_t epoch_floor() const;
  // Declares this file the latest, whatever the mark says. Nobody else may have it open.
  void make_latest(std::uint64_t epoch_floor) const;

 private:
  Mark sound_mark() const;

  const Medium& medium_;
  const MarkFile mark_;
  std::atomic<std::uint64_t>& count_;
};

}  // namespace fablock::detail
