// Has a confirmation wait until another thread has told the state folder of the writes before it. Nothing
// else remembers them if the region's disk goes back and the machine's memory is lost, as a container's is.
//
// That folder's disk may stall, and must not then hold peers up. So once a wait has been given up, nobody
// waits until the thread is back. Nor does anybody while the folder is slow every time.
#pragma once

#include <functional>

#include "platform/signal.hpp"
#include "platform/system.hpp"

namespace fablock::detail {

class WriteWitness {
 public:
  // The thread that tells must call tell() whenever this has been raised.
  Signal& bell() { return bell_; }
  // Whether there is such a thread.
  void set_attended(bool attended) { attended_ = attended; }
  // Runs `put_counts`, and lets go of those who wait, even if that fails.
  void tell(const std::function<void()>& put_counts);

  // After the file has counted it.
  void note_write() {
    if (attended_) ++writes_;
  }
  // Rings, unless every write has been told of. Gives whether it did.
  bool ask();
  // The same, and waits. It blocks the whole thread, since a task's caller does not expect others to run.
  void await();

 private:
  static constexpr std::uint64_t kNoStall = ~std::uint64_t{0};

  Signal bell_{system_platform()};
  std::atomic<bool> attended_ = false;
  std::atomic<std::uint32_t> writes_ = 0, told_ = 0;  // They wrap.
  std::atomic<std::uint64_t> stalled_at_ = kNoStall;  // What `told_` was when a wait was last given up.
  std::atomic<int> slow_rounds_ = 0;                  // In a row.
};

}  // namespace fablock::detail
