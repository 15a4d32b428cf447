#pragma once

namespace fablock::detail {

// While one exists, a pthread_cancel() of this thread stays pending. It would unwind through destructors that
// are in the middle of a release, so no call of the library is a cancellation point.
class NoCancel {
 public:
  NoCancel();
  NoCancel(const NoCancel&) = delete;
  ~NoCancel();

 private:
  int before_ = 0;
};

}  // namespace fablock::detail
