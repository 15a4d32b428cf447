#include "fabric/rseq/sequence.hpp"

#include <sys/rseq.h>

#include <cstddef>

namespace fablock::detail {

#if defined(__x86_64__)

bool has_sequences() {
  if (__rseq_size == 0) return false;
  std::int32_t processor = 0;  // Negative if the thread is not registered.
  asm volatile("movl %%fs:%c2(%1), %0" : "=r"(processor) : "r"(__rseq_offset), "i"(offsetof(rseq, cpu_id)));
  return processor >= 0;
}

// The store is the last instruction, so it is never repeated.
bool store_while_open(const std::atomic<std::uint64_t>& gate, std::uint64_t open, std::uint64_t* to,
                      std::uint64_t word) {
  bool stored = false;
  asm volatile(
      FABLOCK_BEGIN_SEQUENCE
      "1: cmpq %[open], (%[gate])\n"
      "   jne 2f\n"
      "   movnti %[word], (%[to])\n"
      "2: sete %[stored]\n"
      : [stored] "=r"(stored)
      : FABLOCK_SEQUENCE_OPERANDS, [gate] "r"(&gate), [open] "r"(open), [to] "r"(to), [word] "r"(word)
      : "rax", "cc", "memory");
  forget_sequence();
  return stored;
}

void forget_sequence() {
  asm volatile("movq $0, %%fs:%c1(%0)" : : "r"(__rseq_offset), "i"(offsetof(rseq, rseq_cs)) : "memory");
}

#else

bool has_sequences() { return false; }
bool store_while_open(const std::atomic<std::uint64_t>& /*gate*/, std::uint64_t /*open*/,
                      std::uint64_t* /*to*/, std::uint64_t /*word*/) {
  return false;
}
void forget_sequence() {}

#endif

}  // namespace fablock::detail
