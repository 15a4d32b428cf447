#include "table/pins.hpp"

#include "table/peer.hpp"

namespace fablock::detail {
namespace {

using Pins = std::vector<std::shared_ptr<Pin>>;

}  // namespace

std::shared_ptr<Pin> add_pin(const Peer& peer, const DomainEntry& entry) {
  auto& pins = peer.platform().locals().get<Pins>();
  std::erase_if(pins, [](const auto& pin) { return !pin->held; });
  return pins.emplace_back(new Pin{&peer, entry.index, entry.generation});
}

void require_not_pinned(const Peer& peer, const DomainEntry& entry) {
  for (const auto& pin : peer.platform().locals().get<Pins>()) {
    if (pin->held && pin->peer == &peer && pin->index == entry.index && pin->generation == entry.generation) {
      fail(Errc::invalid_argument, "this thread holds domain '", entry.name,
           "', so it would wait for itself");
    }
  }
}

}  // namespace fablock::detail
