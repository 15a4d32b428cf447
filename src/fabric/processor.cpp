#include "fabric/processor.hpp"

#include <cstring>

#include "fabric/lines.hpp"

#if defined(__x86_64__)
#include <cpuid.h>
#include <immintrin.h>
#endif

namespace fablock::detail {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

template <void (*Instruction)(std::uintptr_t line)>
void on_each_line(std::span<const std::byte> bytes) {
  const LineRange range(reinterpret_cast<std::uintptr_t>(bytes.data()), bytes.size());
  for (std::uintptr_t line = range.first; line < range.end; line += kLineBytes) Instruction(line);
}

struct Instructions {
  void (*flush)(std::span<const std::byte>);
  void (*invalidate)(std::span<const std::byte>);
  std::string_view names;
};

#if defined(__x86_64__)

void clflush(std::uintptr_t line) { asm volatile("clflush (%0)" : : "r"(line) : "memory"); }
void clflushopt(std::uintptr_t line) { asm volatile("clflushopt (%0)" : : "r"(line) : "memory"); }
void clwb(std::uintptr_t line) { asm volatile("clwb (%0)" : : "r"(line) : "memory"); }
// sfence would let a load overtake the flushes.
void fence() { asm volatile("mfence" : : : "memory"); }

bool has_small_lines() { return true; }

// Non-temporal, so that a whole line need not be fetched first. So is the masked store of less than a word.
void store_part(std::byte* word, std::size_t offset, std::span<const std::byte> bytes) {
  if (bytes.size() == kWordBytes) {
    std::uint64_t value = 0;
    std::memcpy(&value, bytes.data(), kWordBytes);
    asm volatile("movnti %1, (%0)" : : "r"(word), "r"(value) : "memory");
    return;
  }
  const std::size_t into_block = reinterpret_cast<std::uintptr_t>(word) % sizeof(__m128i);
  __m128i value{};
  __m128i mask{};
  std::memcpy(reinterpret_cast<char*>(&value) + into_block + offset, bytes.data(), bytes.size());
  std::memset(reinterpret_cast<char*>(&mask) + into_block + offset, 0xFF, bytes.size());
  _mm_maskmoveu_si128(value, mask, reinterpret_cast<char*>(word - into_block));
}

// An aligned vector moves each of its words in one piece.
constexpr std::size_t kVectorBytes = sizeof(__m128i);
void store_vector(std::byte* to, const std::byte* from) {
  _mm_stream_si128(reinterpret_cast<__m128i*>(to), _mm_loadu_si128(reinterpret_cast<const __m128i*>(from)));
}
void load_vector(const std::byte* from, std::byte* into) {
  _mm_storeu_si128(reinterpret_cast<__m128i*>(into), *reinterpret_cast<const volatile __m128i*>(from));
}

// With one instruction for each line, more lines are on their way at once.
[[gnu::target("avx512f")]] void load_whole_lines(const std::byte* from, std::span<std::byte> into) {
  for (std::size_t at = 0; at < into.size(); at += kLineBytes)
    _mm512_storeu_si512(&into[at], *reinterpret_cast<const volatile __m512i*>(from + at));
}

Instructions choose() {
  unsigned features = 0;
  unsigned unused = 0;
  __get_cpuid_count(7, 0, &unused, &features, &unused, &unused);
  if ((features & bit_CLFLUSHOPT) == 0)
    return {on_each_line<clflush>, on_each_line<clflush>, "movnti, clflush, mfence"};
  if ((features & bit_CLWB) == 0)
    return {on_each_line<clflushopt>, on_each_line<clflushopt>, "movnti, clflushopt, mfence"};
  return {on_each_line<clwb>, on_each_line<clflushopt>, "movnti, clwb, clflushopt, mfence"};
}

#elif defined(__aarch64__)

void clean(std::uintptr_t line) { asm volatile("dc cvac, %0" : : "r"(line) : "memory"); }
void clean_and_invalidate(std::uintptr_t line) { asm volatile("dc civac, %0" : : "r"(line) : "memory"); }
void fence() { asm volatile("dsb sy" : : : "memory"); }

// CTR_EL0 gives the smallest line and the largest write-back, as powers of two of 4-byte words.
bool has_small_lines() {
  std::uint64_t type = 0;
  asm volatile("mrs %0, ctr_el0" : "=r"(type));
  return 4U << (type >> 16 & 0xF) == kLineBytes && 4U << (type >> 24 & 0xF) <= kLineBytes;
}

void store_part(std::byte* word, std::size_t offset, std::span<const std::byte> bytes) {
  if (bytes.size() == kWordBytes) {
    std::uint64_t value = 0;
    std::memcpy(&value, bytes.data(), kWordBytes);
    __atomic_store_n(reinterpret_cast<std::uint64_t*>(word), value, __ATOMIC_RELAXED);
  } else {
    std::memcpy(word + offset, bytes.data(), bytes.size());
  }
}

constexpr std::size_t kVectorBytes = kWordBytes;
void store_vector(std::byte* to, const std::byte* from) { store_part(to, 0, {from, kWordBytes}); }
void load_vector(const std::byte* from, std::byte* into) {
  const std::uint64_t value = __atomic_load_n(reinterpret_cast<const std::uint64_t*>(from), __ATOMIC_RELAXED);
  std::memcpy(into, &value, kWordBytes);
}

Instructions choose() {
  return {on_each_line<clean>, on_each_line<clean_and_invalidate>, "dc cvac, dc civac, dsb sy"};
}

#else
#error "fablock knows the cache instructions of x86-64 and AArch64 only"
#endif

const Instructions& chosen() {
  static const Instructions instructions = choose();
  return instructions;
}

// Before any thread can fork.
[[maybe_unused]] const auto& made_at_load = chosen();

}  // namespace

void require_small_cache_lines() {
  if (!has_small_lines())
    fail(Errc::system, "the direct back end needs cache lines of 64 bytes, which this processor's are not");
}

void processor_store(std::byte* to, std::span<const std::byte> bytes) {
  const auto start = reinterpret_cast<std::uintptr_t>(to);
  if ((start | bytes.size()) % kVectorBytes == 0) {
    for (std::size_t at = 0; at < bytes.size(); at += kVectorBytes) store_vector(to + at, &bytes[at]);
    return;
  }
  for_each_part<kWordBytes>(start, bytes,
                            [&](Address word, std::size_t offset, std::span<const std::byte> part) {
                              store_part(to + static_cast<std::ptrdiff_t>(word - start), offset, part);
                            });
}

void processor_load(const std::byte* from, std::span<std::byte> into) {
  const auto start = reinterpret_cast<std::uintptr_t>(from);
#if defined(__x86_64__)
  // Some processors lower their clock after such instructions, so the lock's few lines do without.
  constexpr std::size_t kLongLoadBytes = 1024;
  if (into.size() >= kLongLoadBytes && __builtin_cpu_supports("avx512f")) {
    const std::size_t first = -start % kLineBytes;
    const std::size_t end = into.size() - (start + into.size()) % kLineBytes;
    processor_load(from, into.first(first));
    load_whole_lines(from + first, into.subspan(first, end - first));
    return processor_load(from + end, into.subspan(end));
  }
#endif
  if ((start | into.size()) % kVectorBytes == 0) {
    for (std::size_t at = 0; at < into.size(); at += kVectorBytes) load_vector(from + at, &into[at]);
    return;
  }
  for_each_part<kWordBytes>(start, into, [&](Address word, std::size_t offset, std::span<std::byte> part) {
    const auto* source =
        reinterpret_cast<const std::uint64_t*>(from + static_cast<std::ptrdiff_t>(word - start));
    const std::uint64_t value = __atomic_load_n(source, __ATOMIC_RELAXED);
    std::memcpy(part.data(), reinterpret_cast<const std::byte*>(&value) + offset, part.size());
  });
}

void processor_flush(std::span<const std::byte> bytes) { chosen().flush(bytes); }

void processor_invalidate(std::span<const std::byte> bytes) { chosen().invalidate(bytes); }

void processor_fence() { fence(); }

std::string_view processor_instructions() { return chosen().names; }

}  // namespace fablock::detail
