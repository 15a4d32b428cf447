// When recent rows were meant to start, for a follower that knows only a row's id.
#pragma once

#include <atomic>
#include <optional>

#include "load/row.hpp"
#include "platform/platform.hpp"
#include "shared_array.hpp"

namespace fablock::bench {

class Intentions {
 public:
  explicit Intentions(bool wanted) : entries_(wanted ? kEntries : 1) {}

  void note(CallId id, Duration intended) const {
    if (entries_.size() != kEntries) return;
    Entry& entry = entry_of(id);
    entry.id.store(0, std::memory_order_relaxed);
    entry.intended.store(intended, std::memory_order_release);
    entry.id.store(id, std::memory_order_release);
  }
  // Empty for another machine's row, and for one whose entry has been reused.
  std::optional<Duration> find(CallId id) const {
    const Entry& entry = entry_of(id);
    const Duration intended = entry.intended;
    return entry.id == id ? std::optional(intended) : std::nullopt;
  }

 private:
  static constexpr std::size_t kEntries = 1 << 24;

  struct Entry {
    std::atomic<CallId> id;
    std::atomic<Duration> intended;
  };

  // A sender's rows lie side by side, so that it seldom meets a new page.
  Entry& entry_of(CallId id) const { return entries_[(Random{id / kEntries}.next() + id) % kEntries]; }

  SharedArray<Entry> entries_;
};

}  // namespace fablock::bench
