#include "fabric/word/machines.hpp"

#include "platform/fail.hpp"

namespace fablock::detail::word {

std::string Machines::first_address(const std::string& address) const {
  const std::lock_guard lock(mutex_);
  const auto found = first_addresses_.find(address);
  return found == first_addresses_.end() ? address : found->second;
}

// A server that knows its port by another number is behind a translator, where its others may mean anything.
void Machines::note_ports(const std::string& address, std::span<const std::uint16_t> ports) {
  const std::string host = address.substr(0, address.rfind(':') + 1);
  const std::lock_guard lock(mutex_);
  if (ports.empty() || text(host, ports.front()) != address || first_addresses_.contains(address)) return;
  for (const std::uint16_t port : ports) first_addresses_[text(host, port)] = address;
}

void Machines::forget(const std::string& address) {
  const std::lock_guard lock(mutex_);
  std::erase_if(first_addresses_, [&](const auto& known) { return known.second == address; });
}

void Machines::note_refusal(const std::string& address, Time now) {
  const std::lock_guard lock(mutex_);
  refused_at_[address] = now;
}

bool Machines::takes_trunks(const std::string& address, Time now) const {
  constexpr std::chrono::minutes kRemembered{1};
  const std::lock_guard lock(mutex_);
  const auto found = refused_at_.find(address);
  return found == refused_at_.end() || now >= found->second + kRemembered;
}

}  // namespace fablock::detail::word
