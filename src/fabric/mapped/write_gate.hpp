// Stores that cannot land after a revocation, wherever their thread is stopped.
//
// Words are stored in a restartable sequence (rseq): post the life in this processor's slot, check that it
// is not revoked, store. The kernel sends a thread that loses its processor back to the start. So once a
// revocation is asked for, a late store can come only from a thread that is still on a processor whose slot
// shows that life. The revoker waits for each such slot to change, or for proof that
// its thread has been switched out.
#pragma once

#include <sched.h>

#include <atomic>
#include <functional>

#include "fabric/file/revocation_word.hpp"
#include "fabric/shim/backing.hpp"

namespace fablock::detail {

// Written only from its own processor. It may go on showing a life that has moved to another. Its word
// carries a check, and one that fails it counts as showing every life.
struct alignas(kLineBytes) ProcessorSlot {
  std::atomic<std::uint64_t> writer;
  std::atomic<std::uint64_t> thread;  // As this_thread_word() gives it. Written first.
};

inline constexpr std::uint64_t kNoWriter = with_check(0);
constexpr std::uint64_t writer_word(Seat seat, Life life) {
  return with_check(std::uint64_t{life} << 32 | seat);
}

inline constexpr std::size_t kMaxProcessors = CPU_SETSIZE;
using ProcessorSlots = std::span<ProcessorSlot, kMaxProcessors>;

class WriteGate {
 public:
  // Fails with Errc::system where there is no rseq.
  WriteGate(ProcessorSlots slots, const RevocationWord& requested, Seat seat, Life life);

  // Damage to the seat's word closes it too.
  bool closed() const { return closes(requested_.load(std::memory_order_acquire)); }
  // Stores the words in turn. False if the gate closed first.
  bool store(std::uint64_t thread, std::uint64_t* line, WordMask words, const Line& from) const;
  // Ends a run of stores. It only spares a revoker the visit.
  void leave() const;

 private:
  bool closes(std::uint64_t word) const { return !is_sound(word) || unpack_revocation(word).life >= life_; }

  ProcessorSlots slots_;
  const RevocationWord& requested_;
  Life life_;
  std::uint64_t writer_;
};

// Posts "nobody" in the slot of the processor that this thread is on.
void vacate(ProcessorSlots slots);

// Call it once the revocation is asked for. True if no more stores of the seat's lives after `ended` and up
// to `life` can land. `saw_a_switch` is the last resort, for a processor that may still be running one.
bool drain_writers(ProcessorSlots slots, Seat seat, Life ended, Life life,
                   const std::function<bool(unsigned processor)>& saw_a_switch);

}  // namespace fablock::detail
