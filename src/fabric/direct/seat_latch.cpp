#include "fabric/direct/seat_latch.hpp"

#include "fabric/processor.hpp"
#include "platform/proc.hpp"

namespace fablock::detail {
namespace {

// A holder is its number, above that a part of its ProcessName::kernel, and above that a part of its boot.
constexpr unsigned kNumberBits = 22;
constexpr unsigned kKernelBits = 21;

std::uint64_t word_for(const ProcessName& process) {
  return (process.boot << kKernelBits | process.kernel % (1U << kKernelBits)) << kNumberBits | process.number;
}

}  // namespace

SeatLatch::SeatLatch(const PoolFile& file, Seat seat)
    : on_device_(file.medium().is_device()),
      line_(file.control<std::atomic<std::uint64_t>>(kOffset - kControlOffset + seat * kLineBytes, 2)) {}

SeatLatch::~SeatLatch() {
  if (held_as_ != 0) exchange(held_as_, 0);
}

bool SeatLatch::try_take() {
  free_if_abandoned(fate_of);
  const std::uint64_t me = word_for(this_process());
  if (exchange(0, me)) held_as_ = me;
  return held_as_ != 0;
}

bool SeatLatch::taken() const {
  processor_invalidate(std::as_bytes(std::span(&word_, 1)));
  processor_fence();
  return word_ != 0;
}

void SeatLatch::leave_note(std::uint64_t note) {
  note_ = note;
  processor_flush(std::as_bytes(line_));
  processor_fence();
}

void SeatLatch::end_holder(const std::string& badge) {
  free_if_abandoned([&](const ProcessName& holder) { return end_process(holder, badge); });
}

void SeatLatch::free_if_abandoned(const std::function<ProcessFate(const ProcessName&)>& fate) {
  if (!taken()) return;
  const std::uint64_t seen = word_;
  ProcessName holder = this_process();
  const std::uint64_t difference = seen ^ word_for(holder);
  if (seen == 0 || difference == 0) return;
  if (difference >> kNumberBits != 0) {
    // Only a device outlasts a boot.
    if (on_device_ && difference >> (kNumberBits + kKernelBits) != 0) exchange(seen, 0);
    return;
  }
  holder.number = seen % (1U << kNumberBits);
  holder.started = read_stat(static_cast<pid_t>(holder.number)).value_or(ProcessStat{}).started;
  if (fate(holder) == ProcessFate::exited) exchange(seen, 0);
}

bool SeatLatch::exchange(std::uint64_t from, std::uint64_t to) {
  const bool done = word_.compare_exchange_strong(from, to);
  processor_flush(std::as_bytes(std::span(&word_, 1)));
  processor_fence();
  return done;
}

}  // namespace fablock::detail
