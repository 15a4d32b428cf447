#include "server/mirror/machine_leads.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail::server::mirror {
namespace {

Descriptor new_socket() { return Descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)); }

// `call` is bind() or connect().
bool succeeds(decltype(&connect) call, const Descriptor& socket, const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

}  // namespace

MachineLeads::MachineLeads(const std::string& cluster, std::size_t stripes) {
  while (stripes_.size() < stripes)
    stripes_.push_back(
        {text("fablock-lead-", hash(std::as_bytes(std::span(cluster))), "-", stripes_.size())});
}

void MachineLeads::note_lead(std::uint32_t stripe, bool leads) {
  const std::lock_guard lock(mutex_);
  stripes_.at(stripe).leads = leads;
  if (!leads) stripes_[stripe].socket = Descriptor();
}

// The stripe's last leader may be on this machine too, and keep the name a little longer.
unsigned MachineLeads::count_beside(std::uint32_t stripe) {
  if (stripes_.size() == 1) return 0;
  const std::lock_guard lock(mutex_);
  Stripe& own = stripes_.at(stripe);
  if (own.leads && !own.socket) {
    if (Descriptor named = new_socket(); succeeds(bind, named, own.name)) own.socket = std::move(named);
  }
  const Descriptor asker = new_socket();
  return std::ranges::count_if(
      stripes_, [&](const Stripe& other) { return &other != &own && succeeds(connect, asker, other.name); });
}

}  // namespace fablock::detail::server::mirror
