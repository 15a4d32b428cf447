// Who this process is. A child finds that out anew however it was made, even if no fork handler ran.
#pragma once

#include "platform/platform.hpp"

namespace fablock::detail {

// What ProcessId::kernel is in the PID namespace whose file in /proc has that inode.
std::uint64_t kernel_of_namespace(std::uint64_t inode);

class ThisProcess {
 public:
  static ProcessId id() {
    const Page& page = known();
    return {page.kernel.load(std::memory_order_relaxed), page.number.load(std::memory_order_relaxed)};
  }
  // Higher than in any ancestor, whose number a process may have been given.
  static std::uint32_t generation() { return known().generation.load(std::memory_order_relaxed); }

 private:
  // The kernel gives a child zeros in its place.
  struct Page {
    std::atomic<std::uint64_t> kernel;
    std::atomic<std::uint32_t> number;
    std::atomic<std::uint32_t> generation;  // Written last.
  };

  static const Page& known() {
    const Page* const page = page_.load(std::memory_order_acquire);
    return page != nullptr && page->generation.load(std::memory_order_acquire) != 0 ? *page : find_out();
  }
  static const Page& find_out();
  static Page* map_page();

  static inline constinit std::atomic<Page*> page_{nullptr};
};

}  // namespace fablock::detail
