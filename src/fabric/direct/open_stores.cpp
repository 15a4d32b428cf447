#include "fabric/direct/open_stores.hpp"

#include "fabric/lines.hpp"
#include "fabric/processor.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kCountBits = 16;
static_assert(OpenStores::kMostBytes / kLineBytes + 1 < 1U << kCountBits);
constexpr std::uint64_t kOfARepair = std::uint64_t{1} << 63;
constexpr unsigned kThreadShift = 40;

std::uint64_t pack_range(const LineRange& lines) {
  return lines.first / kLineBytes << kCountBits | (lines.end - lines.first) / kLineBytes;
}

AddressRange unpack_range(std::uint64_t note) {
  const bool of_a_repair = (note & kOfARepair) != 0;
  const std::uint64_t first = of_a_repair ? note % (std::uint64_t{1} << kThreadShift) : note >> kCountBits;
  const std::uint64_t count = of_a_repair ? 1 : note % (1U << kCountBits);
  return {first * kLineBytes, (first + count) * kLineBytes};
}

}  // namespace

OpenStores::Note::Note(OpenStores& stores, Address address, std::size_t size, Need need)
    : shown_(nullptr), range_(pack_range({address, size})) {
  take_one_of(std::span(stores.ranges_).subspan(need == Need::urgent ? 0 : 1));
}

OpenStores::Note::Note(OpenStores& stores, Address line, pid_t thread)
    : shown_(&stores),
      range_(kOfARepair | static_cast<std::uint64_t>(thread) << kThreadShift | line / kLineBytes) {
  take_one_of(std::span(stores.ranges_).subspan(1));
  stores.publish();
}

void OpenStores::Note::take_one_of(std::span<std::atomic<std::uint64_t>> words) {
  for (;; system_platform().yield()) {
    for (std::atomic<std::uint64_t>& word : words) {
      if (std::uint64_t free = 0; word.compare_exchange_strong(free, range_)) {
        word_ = &word;
        return;
      }
    }
  }
}

OpenStores::Note::~Note() {
  word_->compare_exchange_strong(range_, 0);
  if (shown_ != nullptr) shown_->publish();
}

std::vector<pid_t> OpenStores::repairers() const {
  processor_invalidate(std::as_bytes(std::span(ranges_)));
  processor_fence();
  std::vector<pid_t> threads;
  for (const std::uint64_t note : ranges_) {
    if ((note & kOfARepair) != 0) threads.push_back(static_cast<pid_t>((note & ~kOfARepair) >> kThreadShift));
  }
  return threads;
}

std::vector<AddressRange> OpenStores::noted() const {
  std::vector<AddressRange> all;
  for (const std::uint64_t range : ranges_) {
    if (range != 0) all.push_back(unpack_range(range));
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
