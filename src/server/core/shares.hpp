// How the stripes of one process share its memory. Only speed rests on it.
//
// A stripe's limits follow the length of log that its load asks for (log_growth.hpp), since that says how
// much changes between two checkpoints. Quiet stripes together get about what a lone one does.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

namespace fablock::detail::server {

// In bytes.
struct MemoryLimits {
  static constexpr std::size_t kMostPassing = 256 << 20;

  std::size_t cached = 0;   // Of pages that are as the file has them.
  std::size_t changed = 0;  // Of pages that await a checkpoint.
  std::size_t passing = 0;  // Of entries for a mirror that lags, and as much of a leader's volatile lines.
};

// Thread-safe.
struct Shares {
  const std::size_t memory_bytes;
  std::atomic<unsigned> stripes = 0;

  unsigned sharers() const { return std::max(stripes.load(), 1U); }

  // `most` is what the stripe may ever use.
  MemoryLimits limits(const MemoryLimits& most, std::size_t log_bytes) const {
    constexpr std::size_t kLeastForPages = 16 << 20, kLeastPassing = 64 << 20;
    const std::size_t quiet = most.cached / sharers(), share = memory_bytes / sharers();
    const auto limit = [&](std::size_t wanted, std::size_t allowed, std::size_t ceiling) {
      return std::min(std::max(std::min(std::max(wanted, quiet), allowed), kLeastForPages), ceiling);
    };
    return {limit(log_bytes / 4, share / 4, most.cached),
            limit(log_bytes + std::min(log_bytes, kLeastPassing), share / 2, most.changed),
            limit(std::max(log_bytes, kLeastPassing), share / 4, most.passing)};
  }
};

}  // namespace fablock::detail::server
