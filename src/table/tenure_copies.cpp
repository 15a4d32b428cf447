#include "table/tenure_copies.hpp"

#include "table/peer.hpp"

namespace fablock::detail {

// A copy is destroyed outside the mutex, since a life's fabric may go with it.
std::shared_ptr<Tenure> TenureCopies::get(Peer& peer, Time deadline) {
  static std::atomic<std::size_t> threads{0};
  static thread_local const std::size_t number = threads++;
  Slot& slot = slots_[number % slots_.size()];
  if (const std::lock_guard lock(slot.mutex); slot.copy && !slot.copy->member->over) return slot.copy;
  struct alignas(2 * kLineBytes) Counted {
    std::shared_ptr<Tenure> tenure;
  };
  const auto counted = std::make_shared<Counted>(Counted{peer.tenure(deadline)});
  std::shared_ptr<Tenure> copy(counted, counted->tenure.get());
  const std::lock_guard lock(slot.mutex);
  slot.copy.swap(copy);
  return slot.copy;
}

void TenureCopies::drop_all_but(const Tenure& present) {
  for (Slot& slot : slots_) {
    std::shared_ptr<Tenure> old;
    const std::lock_guard lock(slot.mutex);
    if (slot.copy.get() != &present) slot.copy.swap(old);
  }
}

}  // namespace fablock::detail
