#include "server/io/switchboard.hpp"

namespace fablock::detail::server {

void Port::post(Visit visit, Precedence precedence) const {
  gate_->pass(
      [&] { loop_.post([&sockets = sockets_, visit = std::move(visit)] { visit(sockets); }, precedence); });
}

void Port::dispatch(Visit visit, Precedence precedence) const {
  gate_->pass([&] {
    loop_.dispatch([&sockets = sockets_, visit = std::move(visit)] { visit(sockets); }, precedence);
  });
}

void Switchboard::add(std::uint32_t stripe, PortHandle port) {
  const std::lock_guard lock(mutex_);
  ports_[stripe] = std::move(port);
}

void Switchboard::remove(std::uint32_t stripe) {
  const std::lock_guard lock(mutex_);
  ports_.erase(stripe);
}

PortHandle Switchboard::find(std::uint32_t stripe) const {
  const std::lock_guard lock(mutex_);
  const auto found = ports_.find(stripe);
  return found == ports_.end() ? nullptr : found->second;
}

PortHandle Switchboard::find_any(std::optional<std::uint32_t> stripe_of_address) const {
  if (PortHandle own = stripe_of_address ? find(*stripe_of_address) : nullptr) return own;
  const std::lock_guard lock(mutex_);
  return ports_.empty() ? nullptr : ports_.begin()->second;
}

void Switchboard::post_to_all(const Port::Visit& visit) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [stripe, port] : ports_) port->post(visit);
}

}  // namespace fablock::detail::server
