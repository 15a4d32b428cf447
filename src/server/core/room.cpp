#include "server/core/room.hpp"

namespace fablock::detail::server {
namespace {

constexpr std::chrono::milliseconds kAskEvery{5};
// Asking the other stripes costs a system call for each, and an idle mirror asks at every tick.
constexpr std::chrono::milliseconds kAskOthersOnARoomyDiskEvery{500};
// For heartbeats, truncations and a checkpoint's own pages.
constexpr std::uint64_t kSparePages = (2 << 20) / kPageBytes;
// A stripe tells of more than it owes, so that it need not tell of every write.
constexpr std::uint64_t kMarginPages = (512 << 10) / kPageBytes;

}  // namespace

std::uint64_t RoomGauge::free_pages(Time now, std::uint64_t growth) {
  if (now >= due_ || growth > told_) {
    due_ = now + kAskEvery;
    std::ignore = attempt([&] {
      if (growth <= told_ && now < others_due_ && disk_.free_bytes() / kPageBytes > owed_ + 2 * Room::kPlenty)
        return;
      told_ = growth + kMarginPages;
      // A debt that is paid between the two questions counts twice. In the other order it would not count.
      const std::uint64_t others = disk_.share_debt(told_ * kPageBytes), free = disk_.free_bytes();
      has_neighbours_ = others != 0;
      free_pages_ = (free - std::min(free, others)) / kPageBytes;
      owed_ = told_ + others / kPageBytes;
      others_due_ = free_pages_ > told_ + 2 * Room::kPlenty ? now + kAskOthersOnARoomyDiskEvery : now;
    });
  }
  return free_pages_ - std::min(free_pages_, kSparePages);
}

}  // namespace fablock::detail::server
