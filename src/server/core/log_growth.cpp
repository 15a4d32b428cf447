#include "server/core/log_growth.hpp"

#include "server/core/log_format.hpp"

namespace fablock::detail::server {
namespace {

using namespace std::chrono_literals;

// Checkpoints should be at least so far apart.
constexpr Duration kShortestGap = 1s, kLongestGap = 8s, kGapForEachPage = 1ms;
constexpr std::uint64_t kBlocksForAColumn = kLogBytesForAColumn / kBlockBytes;
constexpr std::uint64_t kPagesCountedAtOnce = 2048;
// The log cannot use new space before all of it is filled, so it takes a long way in steps.
constexpr std::uint64_t kLargestFactor = 4;
constexpr std::uint64_t kBlocksOfAShortLog = (128 << 20) / kBlockBytes;
constexpr std::uint64_t kColumnsOfALargeRegion = 32768;
constexpr std::uint64_t kDisksForAllLogs = 8;
// The log's writes may wait for the whole of one write.
constexpr std::uint64_t kBlocksInAWrite = 64, kBlocksInAJob = 256;

}  // namespace

void LogGrowth::look(const LogShape& shape) {
  if (std::exchange(length_, shape.blocks()) != shape.blocks()) hurries_ = false;
  for (std::uint64_t* blocks : {&filled_, &goal_, &wanted_}) *blocks = std::max(*blocks, length_);
  may_grow_ = options_.log_grows && shape.may_grow();
  consider_filling();
}

void LogGrowth::note_checkpoint(std::size_t pages) {
  const Time now = loop_.now();
  const std::optional<Time> last = std::exchange(last_checkpoint_, now);
  if (!last || !may_grow_) return;
  const Duration gap =
      std::clamp(kGapForEachPage * static_cast<Duration::rep>(pages), kShortestGap, kLongestGap);
  if (now - *last < gap) want(length_ * (now - *last < gap / 2 ? kLargestFactor : 2));
}

void LogGrowth::note_haste() {
  if (!may_grow_ || length_ >= kBlocksOfAShortLog || std::exchange(hurries_, true)) return;
  want(length_ * kLargestFactor);
}

bool LogGrowth::expects_heavy_load() const {
  return columns() >= kManyColumns && (length_ * kBlockBytes > kLogBytesInArea ||
                                       columns() * options_.label.spec.stripes >= kColumnsOfALargeRegion);
}

std::optional<std::uint64_t> LogGrowth::to_record() const {
  return filling_ || filled_ == length_ ? std::nullopt : std::optional(filled_);
}

void LogGrowth::count_columns(Pages& pages) {
  const PageNumber end = options_.column_lines.range.end / kPageBytes;
  if (!options_.log_grows || columns() * kBlocksForAColumn / 4 >= most_) return;
  for (std::uint64_t step = 0; step < kPagesCountedAtOnce; ++step, ++pages_of_columns_) {
    const PageNumber page = uncounted_ < end ? pages.next_stored({uncounted_, end}) : end;
    if (page == end) break;
    uncounted_ = page + 1;
  }
  want(std::bit_floor(columns() * (expects_heavy_load() ? kBlocksForAColumn : kBlocksForAColumn / 4)));
}

void LogGrowth::want(std::uint64_t blocks) {
  wanted_ = std::max(wanted_, std::min(blocks, most_));
  consider_filling();
}

// Other processes may serve stripes from the same disk. Even then the logs take half of it at most.
void LogGrowth::consider_filling() {
  if (!may_grow_ || filling_ || filled_ != length_ || wanted_ == length_) return;
  const Result<std::uint64_t> free = attempt([this] { return disk_.free_bytes() / kBlockBytes; });
  const std::uint64_t sharers = std::max(options_.shares != nullptr ? options_.shares->sharers() : 1,
                                         (options_.label.spec.stripes + 3) / 4);
  const std::uint64_t allowed = free ? *free / sharers / kDisksForAllLogs : 0;
  const std::uint64_t goal = std::min({wanted_, kLargestFactor * length_, allowed});
  if (goal < std::min(2 * length_, most_)) return;
  goal_ = goal;
  filling_ = true;
  // With --memory the log takes its space as it is written.
  if (options_.memory) filled_ = goal_;
  loop_.post([this] { fill_some(); });
}

// It leaves the disk to others for half of the time, unless writers may be waiting.
void LogGrowth::fill_some() {
  if (filled_ == goal_) {
    filling_ = false;
    zeros_ = {};
    return ready_();
  }
  const std::uint64_t end = std::min(goal_, filled_ + kBlocksInAJob);
  const auto outcome = std::make_shared<Result<>>();
  loop_.offload(
      Worker::checkpoint,
      [this, outcome, first = filled_, end] { *outcome = attempt([&] { write_zeros(first, end); }); },
      [this, outcome, end, began = loop_.now()] {
        if (!*outcome) return give_up();
        filled_ = end;
        loop_.post_at(loop_.now() + (hurries_ ? Duration{} : loop_.now() - began), [this] { fill_some(); });
      });
}

void LogGrowth::write_zeros(std::uint64_t first, std::uint64_t end) {
  const std::span zeros = zeros_.take(kBlocksInAWrite * kBlockBytes);
  std::ranges::fill(zeros, std::byte{0});
  while (first < end) {
    const AddressRange place = area_.log_from(first * kBlockBytes);
    const std::size_t size = std::min({zeros.size(), place.end - place.begin, (end - first) * kBlockBytes});
    disk_.write_uncached(place.begin, zeros.first(size));
    first += size / kBlockBytes;
  }
}

// The disk has probably filled up, and the pages need the space more. The next checkpoint tries again.
void LogGrowth::give_up() {
  goal_ = filled_ = length_;
  loop_.offload(
      Worker::checkpoint,
      [this, blocks = length_] { std::ignore = attempt([&] { discard_log_from(disk_, area_, blocks); }); },
      [this] { filling_ = false; });
}

}  // namespace fablock::detail::server
