#include "offer/word_table.hpp"

#include <algorithm>

namespace fablock::detail {
namespace {

// On memory, rewriting this many lines between two changes costs less than a second access.
constexpr std::size_t kLinesWorthBridging = 16;

}  // namespace

void read_words(Fabric& fabric, Address address, std::span<std::uint64_t> into) {
  fabric.invalidate(address, into.size_bytes());
  fabric.fence();
  fabric.load(address, std::as_writable_bytes(into));
}

WordTable::WordTable(Fabric& fabric, Address address, std::size_t words, std::uint32_t granule)
    : fabric_(fabric),
      address_(address),
      granule_words_(granule / kWordBytes),
      words_((words + granule_words_ - 1) / granule_words_ * granule_words_) {
  if (granule_words_ > 1) read_words(fabric, address, words_);
}

void WordTable::set(std::size_t index, std::uint64_t word) {
  words_[index] = word;
  changed_.push_back(index / granule_words_);
}

void WordTable::post() {
  std::ranges::sort(changed_);
  const std::size_t reach = granule_words_ > 1 ? kLinesWorthBridging : 1;
  for (auto next = changed_.begin(); next != changed_.end();) {
    const std::size_t first = *next;
    std::size_t last = first;
    while (next != changed_.end() && *next <= last + reach) last = *next++;
    const auto run = std::span(words_).subspan(first * granule_words_, (last - first + 1) * granule_words_);
    fabric_.store(address_of(first * granule_words_), std::as_bytes(run));
    fabric_.flush(address_of(first * granule_words_), run.size_bytes());
  }
  changed_.clear();
}

}  // namespace fablock::detail
