// Which changes a checkpoint carries, and which it writes in place. Only speed and memory rest on it.
//
// Writing a page in place costs all of its bytes, and a request that it may share with its neighbours.
// Carrying it costs its changed lines, again at every checkpoint. So it is carried until that has cost as
// much as its bytes, when it is *ripe*, and a little longer if it has no ripe neighbour. journal/carries.md
// has the figures.
#pragma once

#include <set>

#include "server/core/carry.hpp"

namespace fablock::detail::server {

// By default nothing is carried.
struct CarryLimits {
  std::size_t pages = 0;      // That stay in memory for it, with the directories above them.
  std::size_t few_pages = 0;  // If no more than these could be carried, none is.
};

// It sets each item's `carried`, and adds to its cost.
class CarryChoice {
 public:
  using Items = std::span<PageChanges::Item* const>;

  CarryChoice(const Area& area, const CarryLimits& limits);

  // They must be in order.
  void choose_pages(Items pages);
  // After all that lies below it.
  void choose_directory(PageChanges::Item& directory);

 private:
  void try_to_carry(Items neighbours, std::size_t& room);

  const unsigned depth_;
  const std::size_t few_pages_;
  std::size_t pages_left_, room_for_pages_, room_for_directories_;
  std::set<std::pair<unsigned, std::uint64_t>> kept_directories_;  // By level and number.
};

}  // namespace fablock::detail::server
