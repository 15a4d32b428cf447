// Raises a region's quotas. region/quotas.hpp has the protocol.
#include "catalogue/writer.hpp"
#include "fablock/table.hpp"
#include "region/quotas.hpp"
#include "table/peer.hpp"

namespace fablock {
namespace detail {
namespace {

Quotas raised(Quotas quotas, const RegionSize& least) {
  quotas.peers = std::max(quotas.peers, least.peers);
  quotas.domains = std::max(quotas.domains, least.domains);
  quotas.size = std::max(quotas.size, least.size);
  return quotas;
}

void require_room(const Layout& layout, const RegionSize& least) {
  const Quotas most = highest_quotas(layout);
  const auto require = [&](std::uint64_t wanted, std::uint64_t limit, std::string_view what) {
    if (wanted <= limit) return;
    fail(Errc::invalid_argument, "this region can have at most ", limit, " ", what, ", not ", wanted,
         layout.for_servers() ? "" : ": only one that was made with `init --mirrors 3` can be resized");
  };
  require(least.peers, most.peers, "peers");
  require(least.domains, most.domains, "domains");
  require(least.size, most.size, "bytes");
}

Quotas resize(LockTable& locks, const RegionSize& least, Time deadline) {
  Member& member = locks.member();
  const Layout& layout = member.layout;
  Quotas quotas;
  const auto needs_writing = [&] {
    const Quotas found = read_quotas(member.fabric, layout);
    quotas = raised(found, least);
    if (!layout.has_blank_slots() && layout.seats_to_open_for(quotas.peers) > member.roster.seats())  // G2.
      fail(Errc::invalid_argument, "a region can get more seats only through its servers, and not by path");
    return quotas != found || found.damaged;
  };
  if (const ScopedDeadline bounded(member.fabric, deadline); !needs_writing()) return quotas;
  with_catalogue(locks, deadline, [&](Hold&) {
    if (needs_writing()) write_quotas(member.fabric, layout, quotas);
  });
  return quotas;
}

}  // namespace
}  // namespace detail

Result<RegionSize> Table::resize(const RegionSize& least, Deadline deadline) const {
  return peer_->call([&] {
    detail::require_room(peer_->layout(), least);
    const detail::Time until = deadline.from(peer_->platform().now());
    const std::shared_ptr<detail::Tenure> tenure = peer_->tenure(until);
    const detail::Quotas quotas =
        peer_->during(*tenure, [&] { return detail::resize(tenure->locks, least, until); });
    return RegionSize{quotas.peers, quotas.domains, quotas.size};
  });
}

}  // namespace fablock
