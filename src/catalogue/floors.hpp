// How high a table's epochs and positions have come. Whatever takes its place must start above both.
#pragma once

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

struct Floors {
  Epoch epoch = 0;
  std::uint64_t position = 0;

  Floors raised_to(const Floors& other) const {
    return {std::max(epoch, other.epoch), std::max(position, other.position)};
  }
};

// Nothing says how many grants were lost, so each restore leaves room for 2^40 at first: a month of the
// fastest traffic on one domain. It takes that share of what is left, so the epochs last for over a thousand.
constexpr Epoch restore_margin(Epoch epoch) {
  constexpr Epoch kShareOfEpochsLeft = 256;
  return (low_bits(kEpochBits) - std::min(epoch, low_bits(kEpochBits))) / kShareOfEpochsLeft;
}

struct FoundFloors : Floors {
  bool damaged = false;  // Something was left out for that, so the table may have gone higher.
};

// From the root and the records up to that index.
FoundFloors read_floors(Fabric& fabric, const Layout& layout, DomainIndex highest);

}  // namespace fablock::detail
