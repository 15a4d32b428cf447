#pragma once

#include <pthread.h>

namespace fablock::detail {

// While one exists, a pthread_cancel() of this thread stays pending. It would unwind through destructors that
// are in the middle of a release, so no call of the library is a cancellation point.
class NoCancel {
 public:
  NoCancel() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  NoCancel(const NoCancel&) = delete;
  ~NoCancel() { pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace fablock::detail
