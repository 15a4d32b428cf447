// Keeps a process alive when a page of a mapped file cannot be had, and the kernel raises SIGBUS: the file
// has been cut short, or its disk is full. No check can rule that out, since a page may go just after it.
//
// A reading that expects it is called off. Any other touch loses the whole mapping: private zeros take its
// place at one moment, so to everybody else it is as if this process had crashed. Whoever uses the mapping
// must ask lost() after an access, and before believing or confirming it.
//
// The first watch installs a handler, which passes every other SIGBUS on to the one that it replaced.
#pragma once

#include <atomic>
#include <cstddef>
#include <span>

namespace fablock::detail {

class FaultWatch {
 public:
  // An entry of the list that the handler reads. None is ever freed.
  struct Range {
    std::atomic<bool> taken{true};
    std::atomic<std::byte*> begin{nullptr};
    std::atomic<std::size_t> size{0};
    std::atomic<bool> lost{false};
    Range* next = nullptr;
  };

  // Destroy it before the mapping.
  explicit FaultWatch(std::span<std::byte> mapping);
  FaultWatch(const FaultWatch&) = delete;
  ~FaultWatch();

  // For the start of a call. The program may have blocked SIGBUS, or put its own handler first, and this
  // undoes both. It takes two system calls, so it looks only once in a tick of the kernel's clock.
  static void cover_this_thread();

  bool lost() const { return range_.lost.load(); }

  // False if it was called off. So `read` must be fit to repeat, and have nothing to destroy.
  template <class Read>
  bool survives(const Read& read) const {
    return survives([](const void* it) { (*static_cast<const Read*>(it))(); }, &read);
  }

 private:
  bool survives(void (*read)(const void*), const void* argument) const;

  Range& range_;
};

}  // namespace fablock::detail
