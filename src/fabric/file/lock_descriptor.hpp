// A descriptor that exists for its locks. A forked child closes it at once, and so does not prolong them.
#pragma once

#include "platform/descriptor.hpp"

namespace fablock::detail {

class LockDescriptor {
 public:
  explicit LockDescriptor(Descriptor descriptor);
  LockDescriptor(const LockDescriptor&) = delete;
  ~LockDescriptor();

  int get() const { return descriptor_.get(); }

 private:
  Descriptor descriptor_;
};

}  // namespace fablock::detail
