// What the cache shim stands on: memory, time and chance. The mapping has real ones, the simulator its own.
#pragma once

#include <bit>

#include "fabric/fabric.hpp"
#include "fabric/shim/hazard.hpp"

namespace fablock::detail {

using WordMask = std::uint8_t;  // Bit i stands for word i of a line.
inline constexpr WordMask kAllWords = 0xFF;

inline WordMask words_touched(std::size_t offset, std::size_t size) {
  constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
  const std::size_t end = (offset + size + kWordBytes - 1) / kWordBytes;
  return static_cast<WordMask>((1U << end) - (1U << (offset / kWordBytes)));
}

inline void copy_words(WordMask words, const Line& from, Line& into) {
  if (words == kAllWords) {
    into = from;
    return;
  }
  for (; words != 0; words &= words - 1) into[std::countr_zero(words)] = from[std::countr_zero(words)];
}

// Tells apart the users of a shared cache. 0 is nobody.
using CacheUser = std::uint64_t;

// One thread's backing. Other users of its cache may run during interleave(), charge() and settle(), and at
// no other time. Any of those three may throw, or never return, to end the thread there.
class Backing {
 public:
  virtual ~Backing() = default;

  // Copies the given words from memory, leaving the rest of `into` alone.
  virtual void read(Address line, WordMask words, Line& into) = 0;
  // Lands the given words, which `writer` stored, unless its life is revoked.
  virtual void write(CacheUser writer, Address line, WordMask words, const Line& from) = 0;
  // Says that the line will soon be read or written. It moves no word.
  virtual void expect(Address /*line*/) {}
  // Fails with Errc::revoked if this thread's life is.
  virtual void check_access() = 0;

  // Comes before every move of words. `mid_line` says that other words of the line have just moved.
  virtual void interleave(bool mid_line) = 0;
  // Comes before the move that it pays for, once for each line. The free profile charges zero.
  virtual void charge(Address line, Duration cost) = 0;
  // Returns once the time charged has passed. It ends each call that moved words.
  virtual void settle() = 0;

  // A number below `bound`.
  virtual std::uint32_t pick(std::uint32_t bound) = 0;
  virtual bool strikes(Hazard hazard) { return pick(odds_against(hazard)) == 0; }
  virtual void count(Hazard hazard) = 0;
};

}  // namespace fablock::detail
