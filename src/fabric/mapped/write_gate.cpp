#include "fabric/mapped/write_gate.hpp"

#include <sys/rseq.h>

#include <bit>

#include "fabric/rseq/sequence.hpp"
#include "fabric/rseq/switch_out.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// A running writer usually leaves its slot within this. Visiting its processor takes several times longer.
constexpr std::chrono::microseconds kPatience{5};

struct Sequence {
  ProcessorSlot* slots;
  std::uint64_t writer;  // What the slot must show before the check.
  std::uint64_t thread;
  const void* requested;
  std::uint64_t open;  // What `requested` must still hold.
};

#if defined(__x86_64__)

// Stores `count` words, one at a time, and gives how many are left. No word may land twice, and a restart
// repeats the sequence: but movsq stores a word and moves on in one step, so the repeat takes up where it
// stopped. The exchange is a full fence, so a revoker that misses the slot has been seen by the check. If the
// slot shows this thread and life already, an earlier exchange on this processor did that.
std::size_t store_unless_closed(const Sequence& sequence, std::uint64_t* to, const std::uint64_t* from,
                                std::size_t count) {
  const std::uint64_t* const end = to + count;
  static_assert(sizeof(ProcessorSlot) == 1U << 6);
  asm volatile(
      FABLOCK_BEGIN_SEQUENCE
      "1: movl %%fs:%c[processor](%[area]), %%eax\n"
      "   cmpl %[processors], %%eax\n"
      "   jae 2f\n"
      "   shlq $6, %%rax\n"
      "   cmpq %[writer], (%[slots], %%rax)\n"
      "   jne 6f\n"
      "   cmpq %[thread], 8(%[slots], %%rax)\n"
      "   je 5f\n"
      "6: movq %[thread], 8(%[slots], %%rax)\n"
      "   movq %[writer], %%rcx\n"
      "   xchgq %%rcx, (%[slots], %%rax)\n"
      "5: cmpq %[open], (%[requested])\n"
      "   jne 2f\n"
      "   cmpq %[end], %%rdi\n"
      "   jae 2f\n"
      "7: movsq\n"
      "   cmpq %[end], %%rdi\n"
      "   jb 7b\n"
      "2:\n"
      : "+&D"(to), "+&S"(from)
      : FABLOCK_SEQUENCE_OPERANDS, [slots] "r"(sequence.slots), [writer] "r"(sequence.writer),
        [thread] "r"(sequence.thread), [requested] "r"(sequence.requested), [open] "r"(sequence.open),
        [end] "r"(end), [processors] "i"(kMaxProcessors), [processor] "i"(offsetof(rseq, cpu_id))
      : "rax", "rcx", "cc", "memory");
  return end - to;
}

#else

std::size_t store_unless_closed(const Sequence& /*sequence*/, std::uint64_t* /*to*/,
                                const std::uint64_t* /*from*/, std::size_t count) {
  return count;
}

#endif

bool may_show(std::uint64_t word, Seat seat, Life ended, Life life) {
  if (word == kNoWriter) return false;
  return syndrome(word) != 0 ||
         (static_cast<std::uint16_t>(word) == seat && word >> 32 > ended && word >> 32 <= life);
}

}  // namespace

WriteGate::WriteGate(ProcessorSlots slots, const RevocationWord& requested, Seat seat, Life life)
    : slots_(slots), requested_(requested), life_(life), writer_(writer_word(seat, life)) {
  if (!has_sequences()) {
    fail(
        Errc::system,
        "the shim needs restartable sequences (rseq) on x86-64, which this process lacks, as under Valgrind; "
        "the direct back end and word servers do not");
  }
}

bool WriteGate::store(std::uint64_t thread, std::uint64_t* line, WordMask words, const Line& from) const {
  for (;;) {
    const Sequence sequence{slots_.data(), writer_, thread, &requested_,
                            requested_.load(std::memory_order_acquire)};
    if (closes(sequence.open)) return false;
    for (std::size_t left = 0; words != 0 && left == 0;) {
      const int first = std::countr_zero(words);
      const int count = std::countr_one(static_cast<WordMask>(words >> first));
      left = store_unless_closed(sequence, line + first, &from[first], count);
      words &= 0xFF << (first + count - left);
    }
    if (words == 0) return true;
    if (requested_ == sequence.open) fail(Errc::system, "this thread has no restartable sequences (rseq)");
  }
}

void WriteGate::leave() const { vacate(slots_); }

// Its check always stops the store.
void vacate(ProcessorSlots slots) {
  std::uint64_t unused = 0;
  if (!has_sequences()) return;
  store_unless_closed({slots.data(), kNoWriter, 0, &unused, 1}, &unused, &unused, 0);
  forget_sequence();
}

bool drain_writers(ProcessorSlots slots, Seat seat, Life ended, Life life,
                   const std::function<bool(unsigned processor)>& saw_a_switch) {
  bool drained = true;
  for (unsigned processor = 0; processor < slots.size(); ++processor) {
    const auto occupied = [&] { return may_show(slots[processor].writer.load(), seat, ended, life); };
    if (!occupied()) continue;
    const Time until = std::chrono::steady_clock::now() + kPatience;
    while (occupied() && std::chrono::steady_clock::now() < until) continue;
    if (!occupied() || has_left(slots[processor].thread, processor)) continue;
    drained &= saw_a_switch(processor);
  }
  return drained;
}

}  // namespace fablock::detail
