// A pipe with no socket of its own: a trunk or a bundle carries it among others. The carrier's thread fills
// it, and the core of its stripe empties it.
#pragma once

#include <atomic>
#include <mutex>

#include "server/io/pipe.hpp"
#include "wire/message_queue.hpp"

namespace fablock::detail::server {

class CarriedPipe : public Pipe {
 public:
  // These are for the core.
  ConnectionId id() const { return id_; }  // 0 until the core has taken it in.
  bool take_drained() { return drained_.exchange(false); }

 protected:
  enum class AfterBurst : bool { keeps_buffers, shrinks };

  // These are for the carrier.
  void push(View message) {
    const std::lock_guard lock(mutex_);
    inbox_.push(message);
  }
  void set_drained() { drained_ = true; }

  // These are for the core.
  void set_id(ConnectionId id) { id_ = id; }
  std::optional<View> pop(AfterBurst after_burst) {
    if (taking_.bytes() == 0) {
      const std::lock_guard lock(mutex_);
      taking_.refill_from(inbox_);
      if (after_burst == AfterBurst::shrinks) inbox_.shrink();
    }
    return taking_.pop();
  }

 private:
  std::atomic<bool> drained_{false};

  // Only for the core.
  ConnectionId id_ = 0;
  word::MessageQueue taking_;

  std::mutex mutex_;  // For the next.
  word::MessageQueue inbox_;
};

}  // namespace fablock::detail::server
