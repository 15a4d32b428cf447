#include "submit/queue_lock.hpp"

namespace fablock::detail {

QueueLock::~QueueLock() {
  if (progressed_ && mutex_.sleepers != 0) {
    ++mutex_.progress;
    wake(mutex_.progress);
  }
  Platform& platform = mutex_.platform_;
  lock_.unlock();
  for (const auto* word : words_) platform.wake(word);
  for (const auto& action : actions_) action();
  while (finished_rows_) finished_rows_ = std::move(finished_rows_->next);
}

}  // namespace fablock::detail
