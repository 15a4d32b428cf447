// What a life's calls have left on its way while it had guards open. Their next owners may rely on it, so
// their releases stay behind it, whichever thread makes them. A guard that is locked later owes it nothing.
#pragma once

#include <map>
#include <mutex>

#include "table/tenure.hpp"

namespace fablock::detail {

class Holding;
class Peer;

class Leftovers {
 public:
  // Of all lives. Each is known by the value that this had before it was noted.
  static inline constinit std::atomic<std::uint64_t> noted{0};

  // The calling thread's writes that have no answer yet. It forgets the stripes that have caught up.
  void note_writes(Fabric& fabric);
  // A commit that may not even have been sent, and is decided when that grant of this life ends.
  void note_commit(DomainIndex column, Epoch epoch);
  // Fenced rows may go to stewards for as long as the result is kept. Take it before asking their fences.
  using Sending = std::shared_ptr<const void>;
  Sending begin_sending();
  // All such rows that are on their way now.
  void note_sent_rows();
  // Before the release of a guard that was locked when `noted` had that value.
  void keep_ahead_of(Holding& guard, std::uint64_t locked_at);

 private:
  struct Commit {
    std::uint64_t serial = 0;
    Epoch epoch = 0;
  };

  struct SentRows {
    std::weak_ptr<const void> sending;
    std::optional<std::uint64_t> serial{};
  };

  std::mutex mutex_;
  std::map<std::uint32_t, std::uint64_t> writes_;  // By stripe.
  std::map<DomainIndex, Commit> commits_;
  std::vector<SentRows> sent_;
};

}  // namespace fablock::detail
