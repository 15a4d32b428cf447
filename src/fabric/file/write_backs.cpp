#include "fabric/file/write_backs.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "fabric/file/boot_stamp.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr int kRoundsOfPatience = 20;  // A peer that runs informs the others within five.
constexpr std::uint64_t kBytesAtOnce = 8 << 20;

// Part of a file, mapped for a moment. Only the kernel touches it, so it raises no signal.
class Window {
 public:
  Window(const Descriptor& file, std::uint64_t offset, std::size_t size)
      : size_(size),
        start_(map_unlocked(size, MAP_SHARED, file.get(), "a region's file", Intent::write, offset)) {}
  Window(const Window&) = delete;
  ~Window() { munmap(start_, size_); }

  int sync() const { return msync(start_, size_, MS_SYNC); }

  // It stores nothing, so others may be writing.
  void dirty_cached_pages() const {
    const std::size_t page = getpagesize();
    std::vector<unsigned char> pages((size_ + page - 1) / page);
    madvise(start_, size_, MADV_RANDOM);
    if (mincore(start_, size_, pages.data()) != 0)
      fail_errno("cannot tell which of a region's pages are cached");
    const auto is_cached = [](unsigned char flags) { return (flags & 1) != 0; };
    for (auto first = pages.begin(); (first = std::find_if(first, pages.end(), is_cached)) != pages.end();) {
      const auto end = std::find_if_not(first, pages.end(), is_cached);
      std::byte* const at = static_cast<std::byte*>(start_) + (first - pages.begin()) * page;
      if (madvise(at, (end - first) * page, MADV_POPULATE_WRITE) != 0)
        fail(Errc::no_space, "a region's file was not closed, and its disk does not take its pages again");
      first = end;
    }
  }

 private:
  std::size_t size_;
  void* start_;
};

}  // namespace

WriteBacks::Counts& WriteBacks::counts_in(const Mapping& mapping) {
  static_assert(kWriteBacksOffset + sizeof(Counts) <= kWritersOffset);
  mapping.reserve(kWriteBacksOffset, sizeof(Counts), Intent::write);
  return *reinterpret_cast<Counts*>(mapping.data() + kWriteBacksOffset);
}

WriteBacks::WriteBacks(const Medium& medium, const Mapping& mapping, const Closing& closing,
                       const Visits& visits)
    : medium_(medium),
      closing_(closing),
      visits_(visits),
      counts_(counts_in(mapping)),
      descriptor_(medium.reopen()),
      overlaid_(medium.on_an_overlay()) {}

bool WriteBacks::has_nothing_unheard() const {
  return closing_.closed() || is_copy(medium_) || (medium_.warnings() != 0 && stamped_warnings(medium_) != 0);
}

void WriteBacks::join(bool alone) {
  const std::scoped_lock lock(mutex_);
  if (has_nothing_unheard()) informed_ = true;
  ticket_ = ++counts_.joined;
  rewrites_seen_ = counts_.rewrites;
  patience_ = alone ? 0 : kRoundsOfPatience;
  if (alone) std::ignore = attempt([&] { rewrite_until(system_platform().now() + kTendPeriod); });
}

// Both ask about a range that has no pages. An overlay passes on only a real sync, which may wait for the
// disk.
bool WriteBacks::glance() const {
  constexpr off_t kPastTheEnd = off_t{1} << 62;
  if (overlaid_) return !has_unsaved_pages(medium_);
  const std::scoped_lock lock(asking_);
  return note(sync_file_range(descriptor_.get(), kPastTheEnd, 1, SYNC_FILE_RANGE_WAIT_BEFORE));
}

bool WriteBacks::ask() const {
  const auto past_the_end = [&] { return (medium_.size() / kBytesAtOnce + 1) * kBytesAtOnce; };
  if (!overlaid_) return glance();
  const std::scoped_lock lock(asking_);
  return glance() && note(Window(descriptor_, past_the_end(), 1).sync());
}

bool WriteBacks::was_informed() {
  const auto since_ticket = [&](std::uint32_t count) { return count - ticket_.value(); };
  if (informed_ || !ticket_) return informed_;
  const std::uint32_t informed = counts_.informed;  // It is read first, and so is no later than the other.
  return informed_ = since_ticket(informed) <= since_ticket(counts_.joined);
}

bool WriteBacks::ask_and_vouch() {
  const std::uint32_t joined = counts_.joined;
  const std::uint64_t warnings = medium_.warnings();
  if (!ask()) return false;
  questions_seen_ = ++counts_.questions;
  if (!was_informed()) return true;
  counts_.informed = joined;
  if (warnings != stamped_warnings(medium_)) stamp_warnings(medium_, warnings);
  return true;
}

// One peer's question on an overlay spares the others theirs, and so does one peer's rewriting.
bool WriteBacks::tend() {
  const std::scoped_lock lock(mutex_);
  const auto has_risen = [](std::uint32_t count, std::uint32_t& seen) {
    return std::exchange(seen, count) != count;
  };
  const bool is_awaited = was_informed() && counts_.informed != counts_.joined;
  const bool is_spared = overlaid_ && has_risen(counts_.questions, questions_seen_) && !is_awaited;
  if (!(is_spared ? glance() : ask_and_vouch())) return false;
  if (has_risen(counts_.rewrites, rewrites_seen_)) patience_ = kRoundsOfPatience;
  if (patience_ > 0) {
    --patience_;
  } else {
    rewrite_until(system_platform().now() + kTendPeriod / 2);
  }
  return true;
}

bool WriteBacks::vouch() {
  const std::scoped_lock lock(mutex_);
  return ask_and_vouch();
}

bool WriteBacks::save() {
  const std::scoped_lock lock(mutex_);
  if (!ticket_ && has_nothing_unheard()) informed_ = true;
  rewrite_until(kNever);
  return note(fdatasync(descriptor_.get())) && !has_unsaved_pages(medium_);
}

void WriteBacks::rewrite_until(Time deadline) {
  const std::uint64_t page = getpagesize();
  while (!was_informed() && system_platform().now() < deadline) {
    const std::uint64_t data = medium_.next_data(rewritten_to_), from = data / page * page;
    if (data >= medium_.size()) {
      informed_ = true;
      return;
    }
    if (data >= hole_at_) hole_at_ = medium_.next_hole(data);
    const std::uint64_t to = std::clamp(hole_at_, from + page, from + kBytesAtOnce);
    Window(descriptor_, from, to - from).dirty_cached_pages();
    rewritten_to_ = to;
    rewrites_seen_ = ++counts_.rewrites;
  }
}

bool WriteBacks::note(int outcome) const {
  // The last two are a filter of system calls.
  if (outcome == 0 || errno == EINTR || errno == ENOSYS || errno == EPERM) return true;
  has_heard_refusal_ = true;
  // The failing disk may refuse either.
  std::ignore = attempt([&] { stamp_unsaved_pages(medium_, true); });
  std::ignore = attempt([&] { visits_.condemn(); });
  return false;
}

}  // namespace fablock::detail
