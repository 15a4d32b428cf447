// Shows every process of this kernel, in any namespace, that a seat is attached.
//
// It is a lock on a descriptor that nothing but a mapping keeps open. So it lasts exactly as long as the
// address space that could store: no close() drops it, and no child inherits it. The lock is shared, so
// it keeps no reader waiting. A reader can feign it, and so only its absence proves anything.
//
// An overlay maps the file beneath it, and has locks of its own. There the descriptor stays open, as the
// medium's does, and a forked child prolongs it.
#pragma once

#include "fabric/file/pool_file.hpp"

namespace fablock::detail {

class Presence {
 public:
  enum class At : std::uint8_t { seat, latch };

  Presence(const Medium& medium, Seat seat, At at = At::seat);
  Presence(const Presence&) = delete;
  ~Presence();

  // False if the process was short of something, or the file system is not known to
  // keep such a lock. A lock that was never taken looks like one that has gone, so the others must be told.
  bool shown() const { return mapping_ != nullptr || kept_; }
  // Only once the seat's life can store no more.
  void withdraw();

  // Each node of a device has its own locks, and so has each mount of an overlay.
  static std::uint64_t node(const Medium& medium);
  // Whether the seat has no presence that is shown on this node of the medium. False if that is unknown.
  static bool is_absent(const Medium& medium, Seat seat, At at = At::seat);
  // The same, and if so it runs `body`, during which none can be shown.
  static bool while_absent(const Medium& medium, Seat seat, At at, const std::function<void()>& body);

 private:
  const ForkCheck fork_check_;
  const std::int64_t byte_;
  const std::size_t size_;
  void* mapping_ = nullptr;
  std::unique_ptr<Descriptor> kept_;
};

}  // namespace fablock::detail
