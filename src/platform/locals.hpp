// What stands in for thread_local where a task may run: each thread and each task has its own Locals.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

namespace fablock::detail {

class Locals {
 public:
  // The one T, which is made at its first use.
  template <class T>
  T& get() {
    const std::size_t slot = slot_of<T>();
    if (slot >= values_.size()) values_.resize(slot + 1);
    if (!values_[slot]) values_[slot] = std::make_shared<T>();
    return *static_cast<T*>(values_[slot].get());
  }

 private:
  // It takes no lock, which a forked child could find taken.
  template <class T>
  static std::size_t slot_of() {
    static constinit std::atomic<std::size_t> slot{kNoSlot};
    std::size_t known = slot.load(std::memory_order_relaxed);
    if (known == kNoSlot) slot.compare_exchange_strong(known, slots_taken++);
    return slot.load(std::memory_order_relaxed);
  }

  static constexpr std::size_t kNoSlot = ~std::size_t{0};
  static inline constinit std::atomic<std::size_t> slots_taken{0};

  std::vector<std::shared_ptr<void>> values_;
};

}  // namespace fablock::detail
