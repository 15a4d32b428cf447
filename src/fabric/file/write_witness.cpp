#include "fabric/file/write_witness.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "platform/memory.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kLongestWait{10};
constexpr std::chrono::milliseconds kSlowRound{1};
constexpr int kRoundsOfASlowFolder = 3;

}  // namespace

void WriteWitness::tell(const std::function<void()>& put_counts) {
  const std::uint32_t writes = writes_;
  if (writes == told_) return;
  const Time began = system_platform().now();
  std::ignore = attempt_in_memory(put_counts);
  const bool was_slow = system_platform().now() - began > kSlowRound;
  slow_rounds_ = was_slow ? std::min(slow_rounds_ + 1, kRoundsOfASlowFolder) : 0;
  told_ = writes;
  syscall(SYS_futex, &told_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

bool WriteWitness::ask() {
  if (!attended_ || writes_ == told_) return false;
  bell_.raise();
  return true;
}

void WriteWitness::await() {
  const std::uint32_t writes = writes_;
  if (!ask() || slow_rounds_ == kRoundsOfASlowFolder) return;
  const Time limit = system_platform().now() + kLongestWait;
  for (std::uint32_t told = told_; static_cast<std::int32_t>(writes - told) > 0; told = told_) {
    const Duration left = limit - system_platform().now();
    if (left <= Duration::zero()) stalled_at_ = told;
    if (stalled_at_ == told || left <= Duration::zero()) return;
    const timespec timeout{0, left.count()};
    syscall(SYS_futex, &told_, FUTEX_WAIT_PRIVATE, told, &timeout);
  }
}

}  // namespace fablock::detail
