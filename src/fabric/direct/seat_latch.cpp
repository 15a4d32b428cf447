#include "fabric/direct/seat_latch.hpp"

#include "fabric/processor.hpp"
#include "platform/hash.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

// A holder is its number, above that a part of its ProcessName::kernel, above that a part of its boot, and at
// the top whether it shows its presence.
constexpr unsigned kNumberBits = 22;
constexpr unsigned kKernelBits = 21;
constexpr std::uint64_t kShown = std::uint64_t{1} << 63;

std::uint64_t word_for(const ProcessName& process) {
  const std::uint64_t place = process.boot << kKernelBits | process.kernel % (1U << kKernelBits);
  return (place << kNumberBits | process.number) & ~kShown;
}

}  // namespace

SeatLatch::SeatLatch(const PoolFile& file, Seat seat)
    : medium_(file.medium()),
      seat_(seat),
      line_(file.control<std::atomic<std::uint64_t>>(kOffset - kControlOffset + seat * kLineBytes, kWords)) {}

SeatLatch::~SeatLatch() {
  if (held_as_ != 0) exchange(held_as_, 0);
}

// A rival may write its node in between, so the winner writes its own again.
bool SeatLatch::try_take(const ProcessName& self) {
  free_if_abandoned(fate_of);
  if (taken()) return false;
  presence_.emplace(medium_, seat_, Presence::At::latch);
  const std::uint64_t me = word_for(self) | (presence_->shown() ? kShown : 0);
  const std::uint64_t node = node_of(me);
  line_[kNode] = node;
  if (!exchange(0, me)) return false;
  held_as_ = me;
  line_[kNode] = node;
  return true;
}

bool SeatLatch::taken() const {
  processor_invalidate(std::as_bytes(std::span(&word_, 1)));
  processor_fence();
  return word_ != 0;
}

void SeatLatch::leave_note(const Note& note) {
  line_[kPresence] = note.presence;
  line_[kProgram] = note.program;
  processor_flush(std::as_bytes(line_));
  processor_fence();
}

void SeatLatch::end_holder(const std::string& badge) {
  free_if_abandoned(
      [&](const ProcessName& holder) { return end_process(holder, badge, [] { return true; }); });
}

std::uint64_t SeatLatch::node_of(std::uint64_t holder) const {
  const std::array<std::uint64_t, 3> words{holder, Presence::node(medium_), this_boot()};
  return hash(std::span(words));
}

void SeatLatch::free_if_abandoned(const std::function<ProcessFate(const ProcessName&)>& fate) {
  if (!taken()) return;
  const std::uint64_t seen = word_;
  // A holder that has only let go would come back with the same word.
  if ((seen & kShown) != 0 && line_[kNode] == node_of(seen) &&
      Presence::while_absent(medium_, seat_, Presence::At::latch, [&] { exchange(seen, 0); })) {
    return;
  }
  ProcessName holder = this_process();
  const std::uint64_t difference = (seen & ~kShown) ^ word_for(holder);
  if (seen == 0 || difference == 0) return;
  if (difference >> kNumberBits != 0) {
    // Only a device outlasts a boot.
    if (medium_.is_device() && difference >> (kNumberBits + kKernelBits) != 0) exchange(seen, 0);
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
