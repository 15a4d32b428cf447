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

std::uint64_t pack_range(AddressRange range) {
  const LineRange lines(range.begin, range.end - range.begin);
  return lines.first / kLineBytes << kCountBits | (lines.end - lines.first) / kLineBytes;
}

AddressRange unpack_range(std::uint64_t note) {
  const bool of_a_repair = (note & kOfARepair) != 0;
  const std::uint64_t first = of_a_repair ? note % (std::uint64_t{1} << kThreadShift) : note >> kCountBits;
  const std::uint64_t count = of_a_repair ? 1 : note % (1U << kCountBits);
  return {first * kLineBytes, (first + count) * kLineBytes};
}

using Word = std::atomic<std::uint64_t>;

Word* try_to_take_one_of(std::span<Word> words, std::uint64_t note) {
  for (Word& word : words) {
    if (std::uint64_t free = 0; word == 0 && word.compare_exchange_strong(free, note)) return &word;
  }
  return nullptr;
}

Word& take_one_of(std::span<Word> words, std::uint64_t note) {
  for (;; system_platform().yield()) {
    if (Word* const word = try_to_take_one_of(words, note)) return *word;
  }
}

}  // namespace

OpenStores::Notes::Notes(OpenStores& stores, Need need)
    : words_(std::span(stores.ranges_).subspan(need == Need::urgent ? 0 : 1)) {}

bool OpenStores::Notes::add(Address address, std::size_t size) {
  const AddressRange range{address, address + size};
  for (Taken& taken : std::span(taken_).first(count_)) {
    const AddressRange both{std::min(taken.range.begin, range.begin), std::max(taken.range.end, range.end)};
    if (both.end - both.begin > kMostBytes) continue;
    std::uint64_t mine = pack_range(std::exchange(taken.range, both));
    taken.word->compare_exchange_strong(mine, pack_range(both));
    return true;
  }
  if (count_ == taken_.size()) return false;
  const std::uint64_t note = pack_range(range);
  Word* const word = count_ == 0 ? &take_one_of(words_, note) : try_to_take_one_of(words_, note);
  if (word != nullptr) taken_[count_++] = {word, range};
  return word != nullptr;
}

void OpenStores::Notes::clear() {
  for (const Taken& taken : std::span(taken_).first(std::exchange(count_, 0))) {
    std::uint64_t mine = pack_range(taken.range);
    taken.word->compare_exchange_strong(mine, 0);
  }
}

OpenStores::Note::Note(OpenStores& stores, Address line, pid_t thread)
    : stores_(stores),
      range_(kOfARepair | static_cast<std::uint64_t>(thread) << kThreadShift | line / kLineBytes),
      word_(take_one_of(std::span(stores.ranges_).subspan(1), range_)) {
  stores.publish();
}

OpenStores::Note::~Note() {
  word_.compare_exchange_strong(range_, 0);
  stores_.publish();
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
