// One mutex guards a peer's queue, the state of each of its columns, and what the paths share with other
// threads. A function that takes a Lock needs it held.
#pragma once

#include <mutex>

#include "submit/light_row.hpp"

namespace fablock::detail {

class QueueMutex {
 public:
  explicit QueueMutex(Platform& platform) : platform_(platform) {}

  // Changes whenever a job ends, while `sleepers` is not 0.
  std::atomic<std::uint32_t> progress{0};
  std::uint32_t sleepers = 0;

 private:
  friend class QueueLock;

  Platform& platform_;
  std::mutex mutex_;
};

// The platform must not be called under the mutex, so this keeps such calls until it has let go.
class QueueLock {
 public:
  explicit QueueLock(QueueMutex& mutex) : mutex_(mutex), lock_(mutex.mutex_) {}
  QueueLock(const QueueLock&) = delete;
  ~QueueLock();

  void wake(const std::atomic<std::uint32_t>& word) { words_.push_back(&word); }
  // For the threads that wait for any job's end.
  void note_progress() { progressed_ = true; }
  void later(std::function<void()> action) { actions_.push_back(std::move(action)); }
  // The time of its first use, for counts that need no better.
  Time now() { return now_ != kNever ? now_ : now_ = mutex_.platform_.now(); }
  // Takes the jobs, to free them once it has let go.
  void free_later(Jobs& jobs) { finished_.splice(finished_.end(), jobs); }
  void free_later(std::shared_ptr<LightRow> row) {
    row->next = std::move(finished_rows_);
    finished_rows_ = std::move(row);
  }

 private:
  QueueMutex& mutex_;
  std::unique_lock<std::mutex> lock_;
  boost::container::small_vector<const std::atomic<std::uint32_t>*, 2> words_;
  std::vector<std::function<void()>> actions_;
  Jobs finished_;
  std::shared_ptr<LightRow> finished_rows_;
  Time now_ = kNever;
  bool progressed_ = false;
};

using Lock = QueueLock;

}  // namespace fablock::detail
