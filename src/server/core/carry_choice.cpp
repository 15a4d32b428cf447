#include "server/core/carry_choice.hpp"

#include <algorithm>

namespace fablock::detail::server {
namespace {

using Item = PageChanges::Item;

// For its memory, so that a page which no longer changes is written in the end.
constexpr std::size_t kCostOfKeepingAPage = 256;

std::size_t room_of(const Area& area, CarryOf kind) {
  const auto [begin, end] = area.carry(kind, 0);
  return Carry::room_in((end - begin) / kBlockBytes);
}

std::size_t cost_if_carried(const Item& item) {
  return item.arrears.cost + Carry::bytes_for(item.arrears.lines) + kCostOfKeepingAPage;
}

bool is_ripe(const Item& item) { return item.arrears.due || cost_if_carried(item) >= kPageBytes; }

bool go_together(const Item& page, const Item& next) {
  // So that what fits of a long stretch is carried.
  constexpr std::uint64_t kMostUnripe = 64;
  return next.number == page.number + 1 && is_ripe(next) == is_ripe(page) &&
         (is_ripe(next) || next.number % kMostUnripe != 0);
}

bool is_worth_carrying(CarryChoice::Items neighbours) {
  std::size_t cost = 0;
  for (const Item* item : neighbours) {
    if (item->arrears.due) return false;  // rule: pages that are due
    // The marks take the table's floors from the first page, as the file has it.
    if (item->level == 0 && item->number == 0) return false;
    cost += cost_if_carried(*item);
  }
  // It differs from page to page, or all that grow alike would be written by the same checkpoint.
  const std::uint64_t scatter = (neighbours.front()->number * 0x9E3779B97F4A7C15 >> 32) % (2 * kPageBytes);
  return !is_ripe(*neighbours.front()) || cost < kPageBytes + scatter;
}

}  // namespace

CarryChoice::CarryChoice(const Area& area, const CarryLimits& limits)
    : depth_(area.depth()),
      few_pages_(limits.few_pages),
      pages_left_(limits.pages),
      room_for_pages_(room_of(area, CarryOf::pages)),
      room_for_directories_(room_of(area, CarryOf::directories)) {}

void CarryChoice::choose_pages(Items pages) {
  std::vector<Items> worthy;
  std::size_t count = 0;
  for (std::size_t first = 0, end = 1; first < pages.size(); first = end++) {
    while (end < pages.size() && go_together(*pages[end - 1], *pages[end])) ++end;
    const Items neighbours = pages.subspan(first, end - first);
    if (is_worth_carrying(neighbours)) count += worthy.emplace_back(neighbours).size();
  }
  if (count <= few_pages_) pages_left_ = 0;
  // The shortest save the most requests for their memory.
  std::ranges::stable_sort(worthy, {}, &Items::size);
  for (const Items neighbours : worthy) try_to_carry(neighbours, room_for_pages_);
}

void CarryChoice::choose_directory(Item& directory) {
  const std::array alone{&directory};
  if (is_worth_carrying(alone)) try_to_carry(alone, room_for_directories_);
}

void CarryChoice::try_to_carry(Items neighbours, std::size_t& room) {
  std::size_t bytes = 0, pages = 0;
  decltype(kept_directories_) directories;
  for (const Item* item : neighbours) {
    bytes += Carry::bytes_for(item->arrears.lines);
    pages += item->level == 0 ? 1 : 0;
    for (unsigned level = std::max(item->level, 1U); level <= depth_; ++level) {
      const std::pair directory(level, item->number >> (level - item->level) * kFanOutBits);
      if (kept_directories_.contains(directory)) break;
      directories.insert(directory);
    }
  }
  pages += directories.size();
  if (bytes > room || pages > pages_left_) return;
  room -= bytes;
  pages_left_ -= pages;
  kept_directories_.merge(directories);
  for (Item* item : neighbours) {
    item->carried = true;
    item->arrears.cost = static_cast<std::uint32_t>(cost_if_carried(*item));
  }
}

}  // namespace fablock::detail::server
