// Shows every process of this kernel, in any namespace, that a seat is attached.
//
// It is a lock on a descriptor that nothing but a mapping keeps open. So it lasts exactly as long as the
// address space that could store: no close() drops it, and no child inherits it. The lock is shared, so
// it keeps no reader waiting. A reader can feign it, and so only its absence proves anything.
#pragma once

#include "fabric/file/pool_file.hpp"

namespace fablock::detail {

class Presence {
 public:
  Presence(const Medium& medium, Seat seat);
  Presence(const Presence&) = delete;
  ~Presence();

  // False if the process was short of something, or the file system is not known to
  // keep such a lock. A lock that was never taken looks like one that has gone, so the others must be told.
  bool shown() const { return mapping_ != nullptr; }

  // Whether the seat has no presence that is shown on this node of the medium. False if that is unknown.
  static bool is_absent(const Medium& medium, Seat seat);

 private:
  const ForkCheck fork_check_;
  const std::size_t size_;
  void* mapping_ = nullptr;
};

}  // namespace fablock::detail
