#include "table/pins.hpp"

#include <algorithm>

#include "table/peer.hpp"

namespace fablock::detail {
namespace {

using Pins = std::vector<std::shared_ptr<Pin>>;

bool is_own(const Pin& pin, const Caller& caller, Waiter waiter) {
  return pin.caller == caller.serial || (pin.holder == Waiter::thread && waiter == Waiter::thread);
}

}  // namespace

std::shared_ptr<Pin> add_pin(const Peer& peer, const DomainEntry& entry, Waiter holder, bool is_shared) {
  auto& pins = peer.platform().locals().get<Pins>();
  while (!pins.empty() && !pins.back()->held) pins.pop_back();
  // The others are looked at so seldom that a pin costs the same however many there are.
  if (pins.size() == pins.capacity()) {
    std::erase_if(pins, [](const auto& pin) { return !pin->held; });
    pins.reserve(2 * pins.size());
  }
  return pins.emplace_back(new Pin{&peer, entry.index, entry.generation,
                                   Caller::current(peer.platform())->serial, holder, is_shared});
}

bool has_pins(Platform& platform) {
  return std::ranges::any_of(platform.locals().get<Pins>(), [](const auto& pin) { return pin->held.load(); });
}

const Pin* own_pin(const Peer& peer, const DomainEntry& entry, Waiter waiter) {
  for (const auto& pin : peer.platform().locals().get<Pins>()) {
    if (pin->held && pin->peer == &peer && pin->index == entry.index && pin->generation == entry.generation &&
        is_own(*pin, *Caller::current(peer.platform()), waiter))
      return pin.get();
  }
  return nullptr;
}

void require_not_pinned(const Peer& peer, const DomainEntry& entry, Waiter waiter) {
  const Pin* const pin = own_pin(peer, entry, waiter);
  if (pin == nullptr) return;
  if (pin->is_shared) {
    fail(Errc::invalid_argument, "this thread has a shared hold of domain '", entry.name,
         "', which cannot be upgraded: unlock it first, or it would wait for itself");
  }
  fail(Errc::invalid_argument, "this thread holds domain '", entry.name, "', so it would wait for itself");
}

}  // namespace fablock::detail
