// Which changes a checkpoint carries, and which it writes in place. Only speed and memory rest on it.
//
// Writing neighbouring pages in place costs one request, however little of them has changed. Carrying them
// costs their changed lines, again at every checkpoint. So they are carried until that has cost about as much
// as the request. journal/carries.md has the figures.
#pragma once

#include <set>

#include "server/core/carry.hpp"

namespace fablock::detail::server {

// A write that does not follow the last one keeps a disk as busy as this many more bytes would.
inline constexpr std::uint64_t kRequestCostBytes = 16 << 10;

// By default nothing is carried.
struct CarryLimits {
  std::size_t pages = 0;  // That stay in memory for it, with the directories above them.
  // If no more requests than these could be saved, all is written in place.
  std::size_t few_requests = 0;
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
  const std::size_t few_requests_;
  std::size_t pages_left_, room_for_pages_, room_for_directories_;
  std::set<std::pair<unsigned, std::uint64_t>> kept_directories_;  // By level and number.
};

}  // namespace fablock::detail::server
