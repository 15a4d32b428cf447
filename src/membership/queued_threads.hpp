// The threads of one peer that wait behind another of its threads. No slot shows them, so its beats do.
#pragma once

#include <algorithm>
#include <mutex>
#include <utility>

#include "platform/platform.hpp"

namespace fablock::detail {

struct ThreadQueue {
  std::uint32_t threads = 0;
  std::chrono::milliseconds longest_wait{};
  std::uint32_t domain = 0;  // The index of the one that is waited for longest.

  bool operator==(const ThreadQueue&) const = default;
};

class QueuedThreads {
 public:
  // Counts a thread while it lives.
  class Entry {
   public:
    Entry(QueuedThreads& list, Time since, std::uint32_t domain)
        : list_(list), since_(since), domain_(domain) {
      const std::scoped_lock lock(list_.mutex_);
      next_ = std::exchange(list_.first_, this);
      if (next_ != nullptr) next_->link_ = &next_;
    }
    Entry(const Entry&) = delete;
    ~Entry() {
      const std::scoped_lock lock(list_.mutex_);
      *link_ = next_;
      if (next_ != nullptr) next_->link_ = link_;
    }

   private:
    friend QueuedThreads;

    QueuedThreads& list_;
    const Time since_;
    const std::uint32_t domain_;
    Entry** link_ = &list_.first_;  // What points to this one.
    Entry* next_;
  };

  // Gives the last answer again if the list is in use, since a beat must not wait for a preempted thread.
  ThreadQueue look(Time now) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return seen_;
    seen_ = {};
    for (const Entry* entry = first_; entry != nullptr; entry = entry->next_) {
      ++seen_.threads;
      const auto wait = std::chrono::floor<std::chrono::milliseconds>(now - entry->since_);
      if (wait >= seen_.longest_wait) seen_ = {seen_.threads, wait, entry->domain_};
    }
    return seen_;
  }

 private:
  std::mutex mutex_;
  Entry* first_ = nullptr;
  ThreadQueue seen_;  // Only the heartbeat looks.
};

}  // namespace fablock::detail
