// Restartable sequences (rseq). The kernel sends a thread that loses its processor in one back to its start,
// so a store at the end cannot be parted from a check at the beginning by any pause.
#pragma once

#include <atomic>
#include <cstdint>

namespace fablock::detail {

// Whether the calling thread has them. Only x86-64 does, and not under Valgrind.
bool has_sequences();

// Stores the word as processor_store() would, unless `gate` has ceased to hold `open`. It needs sequences.
bool store_while_open(const std::atomic<std::uint64_t>& gate, std::uint64_t open, std::uint64_t* to,
                      std::uint64_t word);

// The kernel reads the descriptor that a thread last named, and this code may be unloaded by then.
void forget_sequence();

}  // namespace fablock::detail

// Opens a sequence that runs from label 1 to label 2, and starts again if it is interrupted. It clobbers rax.
#define FABLOCK_BEGIN_SEQUENCE                                                              \
  ".pushsection __rseq_cs, \"aw?\"\n"                                                       \
  ".balign 32\n"                                                                            \
  "3: .long 0, 0\n"                                                                         \
  "   .quad 1f, 2f - 1f, 4f\n"                                                              \
  ".popsection\n"                                                                           \
  "   jmp 4f\n"                                                                             \
  "   .byte 0x0f, 0xb9, 0x3d\n" /* Makes the signature read as an undefined instruction. */ \
  "   .long %c[signature]\n"                                                                \
  "4: leaq 3b(%%rip), %%rax\n"                                                              \
  "   movq %%rax, %%fs:%c[descriptor](%[area])\n"
#define FABLOCK_SEQUENCE_OPERANDS \
  [area] "r"(__rseq_offset), [signature] "i"(RSEQ_SIG), [descriptor] "i"(offsetof(rseq, rseq_cs))
