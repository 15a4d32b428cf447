// A descriptor that an event loop finds readable while the beacon is lit.
#pragma once

namespace fablock::detail {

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
  int descriptor_;
};

}  // namespace fablock::detail
