// Counts the domains in which a life has a part: from the start of a lock call until it fails, or until its
// release has landed. Others may find the life in their way meanwhile, so it must beat promptly.
#pragma once

#include <atomic>
#include <memory>

namespace fablock::detail {

class Engagements {
  struct End {
    void operator()(Engagements* all) const { all->count_.fetch_sub(1, std::memory_order_relaxed); }
  };

 public:
  using One = std::unique_ptr<Engagements, End>;

  One begin() {
    count_.fetch_add(1, std::memory_order_relaxed);
    return One(this);
  }
  bool any() const { return count_.load(std::memory_order_relaxed) != 0; }

 private:
  std::atomic<std::uint32_t> count_{0};
};

}  // namespace fablock::detail
