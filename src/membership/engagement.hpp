// Counts the domains of each stripe in which a life has a part: from the start of a lock call until it fails,
// or until its release has landed. Others may find the life in their way meanwhile, so it must beat promptly.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

namespace fablock::detail {

class Engagements {
  using Count = std::atomic<std::uint32_t>;
  struct End {
    void operator()(Count* count) const { --*count; }
  };

 public:
  using One = std::unique_ptr<Count, End>;

  explicit Engagements(std::uint32_t stripes) : counts_(stripes) {}

  One begin(std::uint32_t stripe) {
    ++counts_[stripe];
    return One(&counts_[stripe]);
  }
  std::uint32_t on(std::uint32_t stripe) const { return counts_[stripe]; }
  bool any() const {
    return std::ranges::any_of(counts_, [](const Count& count) { return count != 0; });
  }

 private:
  std::vector<Count> counts_;
};

}  // namespace fablock::detail
