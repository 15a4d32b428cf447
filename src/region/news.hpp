// The lines from which a follower learns which of a stripe's domains have changed. Only word servers have
// them, since on memory a further write would slow every append. journal/following-many.md has the reasons.
//
// Their first word says where the steward's list of changes ends: see lock/office/change_list.hpp. Each other
// word is a chime, which many domains share. A peer that changes a record's cargo then gives that domain's
// chime a new value.
//
// Any value is sound, so nothing sets the lines up. They only say where to look, and the record says what is
// committed. A writer's change is in them before its caller hears of it.
#pragma once

#include "region/layout.hpp"

namespace fablock::detail {

class NewsLines {
 public:
  static constexpr std::uint32_t kChimes = 127;
  using Words = std::array<std::uint64_t, 1 + kChimes>;

  static bool exist(const Costs& costs) { return costs.store_granule < kLineBytes; }
  // A domain's number among those of its stripe.
  static std::uint32_t place_of(const Layout& layout, DomainIndex index) {
    return index / layout.geometry().stripes;
  }

  NewsLines(const Layout& layout, std::uint32_t stripe)
      : start_(stripe * layout.stripe_bytes() + Layout::catalogue(8)) {}

  Address end_of_list() const { return start_; }
  Address chime(std::uint32_t place) const { return start_ + (1 + place % kChimes) * sizeof(std::uint64_t); }

 private:
  Address start_;
};

}  // namespace fablock::detail
