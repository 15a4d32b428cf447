// How a process hears at once that a thread of another process on its machine has died.
//
// The kernel reports a process's exit only when it has unmapped it, which takes milliseconds. Before that, it
// releases each dying thread's robust mutexes. A lifeline is such a mutex, in a System V segment of its own.
#pragma once

#include <pthread.h>

#include <optional>

#include "platform/platform.hpp"

namespace fablock::detail {

// The number of a lifeline that the calling thread holds until it ends, or 0 if the machine has none to give.
std::uint32_t hold_lifeline();
// A process that is killed as it makes its lifeline leaves the segment behind. This removes those of this
// user and PID namespace. Making a lifeline does so too.
void remove_abandoned_lifelines();

struct DetachSegment {
  void operator()(pthread_mutex_t* mutex) const;
};
using SharedMutex = std::unique_ptr<pthread_mutex_t, DetachSegment>;

// The far end of a lifeline.
class Lifeline {
 public:
  // Nothing if that process has no such lifeline, or is of another user or IPC namespace.
  static std::optional<Lifeline> find(ProcessId process, std::uint32_t number);

  bool cut() const;
  // Sleeps until it is cut or shaken, and may return early.
  void wait() const;
  // Wakes all who wait, in every process.
  void shake() const;

 private:
  explicit Lifeline(SharedMutex mutex) : mutex_(std::move(mutex)) {}

  SharedMutex mutex_;
};

}  // namespace fablock::detail
