// Whole-line reads and writes, which is all that the lock table uses.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Starts a write. A fence finishes it, so several can share one.
inline void post_line(Fabric& fabric, Address address, const Line& line) {
  fabric.store(address, std::as_bytes(std::span(line)));
  fabric.flush(address, kLineBytes);
}

inline void write_line(Fabric& fabric, Address address, const Line& line) {
  post_line(fabric, address, line);
  fabric.fence();
}

// Starts a read. After a fence, which several can share, load_line() finishes it.
inline void request_line(Fabric& fabric, Address address) { fabric.invalidate(address, kLineBytes); }

inline Line load_line(Fabric& fabric, Address address) {
  Line line;
  fabric.load(address, std::as_writable_bytes(std::span(line)));
  return line;
}

inline Line read_line(Fabric& fabric, Address address) {
  request_line(fabric, address);
  fabric.fence();
  return load_line(fabric, address);
}

// A word alone in its line cannot tear, whoever writes it.
inline void post_word(Fabric& fabric, Address address, std::uint64_t word) {
  post_line(fabric, address, {word});
}
inline void write_word(Fabric& fabric, Address address, std::uint64_t word) {
  write_line(fabric, address, {word});
}
inline std::uint64_t load_word(Fabric& fabric, Address address) { return load_line(fabric, address)[0]; }
inline std::uint64_t read_word(Fabric& fabric, Address address) { return read_line(fabric, address)[0]; }

// While it lives, the calling thread's waits on `fabric` have this deadline, whatever its caller's is. It is
// for work that must be seen through, such as a commit or a release, and for a job with a patience of its
// own.
class OwnDeadline {
 public:
  explicit OwnDeadline(Fabric& fabric, Time deadline = kNever) : fabric_(fabric), outer_(fabric.deadline()) {
    fabric.set_deadline(deadline);
  }
  OwnDeadline(const OwnDeadline&) = delete;
  ~OwnDeadline() { fabric_.set_deadline(outer_); }

 private:
  Fabric& fabric_;
  const Time outer_;
};

// While it lives, those waits end at this deadline, or at the caller's if that is sooner.
class ScopedDeadline : OwnDeadline {
 public:
  ScopedDeadline(Fabric& fabric, Time deadline)
      : OwnDeadline(fabric, std::min(deadline, fabric.deadline())) {}
};

}  // namespace fablock::detail
