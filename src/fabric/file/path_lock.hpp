// A file that has been deleted or replaced has peers until they notice, and the next region at its path knows
// nothing of their locks. This shows them to each other.
//
// It is taken in two places. The writers' lock beside the file reaches every user and container. The whole
// folder may have gone, so the other is in the machine's memory, where it reaches the processes of one user
// in one mount namespace. Where neither can be had, it shows nobody.
#pragma once

#include "fabric/fabric.hpp"
#include "platform/descriptor.hpp"

namespace fablock::detail {

class PathLock {
 public:
  // It does nothing unless the pool is a file that is opened by path.
  explicit PathLock(const Pool& pool);

  // Whether somebody holds one for another file at the same path.
  bool has_rival() const;

 private:
  struct Place {
    Descriptor locks;
    std::int64_t first_byte = 0;  // Of the path's.
  };

  std::vector<Place> places_;
  std::int64_t own_byte_ = 0;  // Among those.
};

}  // namespace fablock::detail
