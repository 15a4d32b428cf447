#pragma once

#include <atomic>
#include <memory>

#include "platform/this_process.hpp"

namespace fablock::detail {

// This process's one T, which is never destroyed. A forked child gets a new one, since it answers for nothing
// of its parent's and may find a mutex taken.
template <class T>
T& per_process() {
  struct Instance {
    std::uint32_t generation = ThisProcess::generation();
    T value{};
  };
  static constinit std::atomic<Instance*> latest{nullptr};
  Instance* known = latest;
  if (known != nullptr && known->generation == ThisProcess::generation()) return known->value;
  auto fresh = std::make_unique<Instance>();
  return latest.compare_exchange_strong(known, fresh.get()) ? fresh.release()->value : known->value;
}

}  // namespace fablock::detail
