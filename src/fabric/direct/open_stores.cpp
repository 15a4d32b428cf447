#include "fabric/direct/open_stores.hpp"

#include "fabric/lines.hpp"
#include "fabric/processor.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kCountBits = 16;
static_assert(OpenStores::kMostBytes / kLineBytes + 1 < 1U << kCountBits);
constexpr std::uint64_t kOfARepair = std::uint64_t{1} << 63;

std::uint64_t pack_range(const LineRange& lines) {
  return lines.first / kLineBytes << kCountBits | (lines.end - lines.first) / kLineBytes;
}

}  // namespace

OpenStores::Note::Note(OpenStores& stores, Address address, std::size_t size, Need need)
    : shown_(need == Need::repair ? &stores : nullptr),
      range_(pack_range({address, size}) | (need == Need::repair ? kOfARepair : 0)) {
  const auto words = std::span(stores.ranges_).subspan(need == Need::urgent ? 0 : 1);
  for (;; system_platform().yield()) {
    for (std::atomic<std::uint64_t>& word : words) {
      if (std::uint64_t free = 0; word.compare_exchange_strong(free, range_)) {
        word_ = &word;
        if (shown_ != nullptr) shown_->publish();
        return;
      }
    }
  }
}

OpenStores::Note::~Note() {
  word_->compare_exchange_strong(range_, 0);
  if (shown_ != nullptr) shown_->publish();
}

bool OpenStores::repair_is_open() const {
  processor_invalidate(std::as_bytes(std::span(ranges_)));
  processor_fence();
  return std::ranges::any_of(ranges_, [](std::uint64_t range) { return (range & kOfARepair) != 0; });
}

std::vector<AddressRange> OpenStores::noted() const {
  std::vector<AddressRange> all;
  for (const std::uint64_t range : ranges_) {
    const Address begin = ((range & ~kOfARepair) >> kCountBits) * kLineBytes;
    if (range != 0) all.push_back({begin, begin + range % (1U << kCountBits) * kLineBytes});
  }
  return all;
}

void OpenStores::write_back(const PoolFile& file) const {
  for (const auto [begin, end] : noted()) {
    if (begin < end && end <= file.spec().size())
      file.read_region(begin, end - begin,
                       [](std::size_t /*offset*/, auto part) { processor_invalidate(part); });
  }
  processor_invalidate(std::as_bytes(std::span(ranges_)));
  processor_fence();
}

void OpenStores::clear() {
  for (std::atomic<std::uint64_t>& word : ranges_) word = 0;
  publish();
}

void OpenStores::publish() const {
  processor_flush(std::as_bytes(std::span(ranges_)));
  processor_fence();
}

}  // namespace fablock::detail
