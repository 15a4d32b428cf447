// On memory a peer uses only the offices that it needs, or has found at work. It may learn of one before it
// knows how many the stripe has. So this counts as if there were the most, of which any number is a factor.
#pragma once

#include <bitset>

#include "lock/office/map.hpp"

namespace fablock::detail {

class UsedShards {
 public:
  explicit UsedShards(const Layout& layout) : stripes_(layout.geometry().stripes) {}

  bool cover(DomainIndex index) const { return used_[part_of(index)]; }
  void add(DomainIndex index) { used_[part_of(index)] = true; }
  void add_all() { used_.set(); }
  void remove(const OfficeMap& office) {
    for (std::size_t part = office.shard(); part < used_.size(); part += office.shards()) used_[part] = false;
  }
  void clear() { used_.reset(); }

 private:
  std::size_t part_of(DomainIndex index) const { return index / stripes_ % OfficeMap::kMaxShards; }

  std::uint32_t stripes_;
  std::bitset<OfficeMap::kMaxShards> used_;
};

}  // namespace fablock::detail
