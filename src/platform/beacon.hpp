// A descriptor that an event loop finds readable while the beacon is lit.
#pragma once

#include "platform/fork.hpp"

namespace fablock::detail {

// A forked child leaves the descriptor alone: it may have closed it, and given its number to another file.
class Beacon {
 public:
  Beacon();
  Beacon(const Beacon&) = delete;
  Beacon& operator=(const Beacon&) = delete;
  ~Beacon();

  int descriptor() const { return descriptor_; }
  // Neither blocks.
  void light() const;
  void put_out() const;

 private:
  Maker maker_;
  int descriptor_;
};

}  // namespace fablock::detail
