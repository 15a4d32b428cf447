#include "table/assemble.hpp"

#include "catalogue/quota_left.hpp"
#include "catalogue/rebuild.hpp"
#include "fabric/access.hpp"
#include "fabric/locate.hpp"
#include "lock/office/drain.hpp"
#include "lock/slot.hpp"
#include "reclaim/baton.hpp"
#include "region/header.hpp"
#include "table/open_domain.hpp"

namespace fablock::detail {
namespace {

// For whoever would mark the seat's lives up to `life` as swept. False if a steward may still commit for
// them.
bool drain_offices(Member& member, Seat seat, Life life) {
  const Life swept = member.roster.state(seat).swept;
  const bool is_leaving = seat == member.seat && life == member.life;
  const EndedLives ended{seat, swept, is_leaving ? swept : life};
  if (!member.office_drain->finish(ended, life)) return false;  // [sweep-drains]
  member.fabric.fence();
  return true;
}

// Too many hosts are refused when the pool is made.
Geometry with_tool_seats(Geometry asked, std::size_t hosts, const Protocol& protocol) {
  const std::size_t added = std::max<std::size_t>(hosts, 1);
  if (added > std::min(asked.seats, kMaxToolSeats) || asked.seats + added > kMaxPeers) return asked;
  asked.tool_seats = added;
  asked.seats += asked.tool_seats;
  asked.spare_lines = protocol.spare_lines(asked.seats);
  return asked;
}

// A format maps the whole file, and the thread sanitizer leaves a process only about 1 TiB of addresses.
#ifdef __SANITIZE_THREAD__
constexpr unsigned kHalvingsOfTheLayout = 5;
#else
constexpr unsigned kHalvingsOfTheLayout = 0;
#endif

// A fifth of the layout is set aside for the table, the offices and the like. Past 15 TiB the servers' own
// state would take the file beyond what ext4 allows.
Geometry widened_for_servers(const Geometry& asked, const Protocol& protocol) {
  constexpr std::uint64_t kLeastBytes = std::uint64_t{8} << 40 >> kHalvingsOfTheLayout;
  constexpr std::uint64_t kMostPaddedBytes = std::uint64_t{15} << 40;
  constexpr std::uint32_t kToolSeats = 2;
  require_in_range(asked);
  if (asked.size / Layout::kPageBytes < asked.domains) {
    fail(Errc::invalid_argument, "a region for ", asked.domains, " domains needs at least ",
         asked.domains * Layout::kPageBytes, " bytes, not ", asked.size);
  }
  Geometry wide = asked;
  wide.first_peers = asked.seats;
  wide.seats = kMaxPeers;
  wide.tool_seats = kToolSeats;
  wide.domains = std::max(asked.domains, kMaxDomains >> kHalvingsOfTheLayout);
  wide.spare_lines = protocol.spare_lines(kMaxPeers);
  wide.size = std::max(asked.size, std::clamp(asked.size + asked.size / 4, kLeastBytes, kMostPaddedBytes));
  return wide;
}

}  // namespace

Layout plan_layout(Platform& platform, const FormatOptions& options, const Protocol& protocol,
                   LayoutKind kind) {
  constexpr std::chrono::milliseconds kTooLong = std::chrono::years(100);  // Any more would overflow.
  const Geometry asked{.table_id = platform.random(),
                       .seats = options.peers,
                       .domains = options.domains,
                       .stripes = options.stripes,
                       .spare_lines = protocol.spare_lines(std::min(options.peers, kMaxPeers)),
                       .size = options.size,
                       .dead_after = std::clamp(options.dead_after, -kTooLong, kTooLong)};
  if (kind == LayoutKind::for_servers) return Layout(widened_for_servers(asked, protocol));
  return Layout(kind == LayoutKind::with_tools ? with_tool_seats(asked, options.hosts.size(), protocol)
                                               : asked);
}

PoolSpec pool_spec(const Layout& layout, const FormatOptions& options) {
  return {.backend = options.backend,
          .profile = options.profile,
          .seats = layout.seats(),
          .stripes = layout.geometry().stripes,
          .stripe_bytes = layout.stripe_bytes(),
          .table_bytes = layout.table_bytes()};
}

void format_table(Pool& pool, const Layout& layout, const Protocol& protocol, const Floors& floors,
                  std::optional<Quotas> quotas) {
  const std::unique_ptr<Fabric> fabric = pool.administer();
  erase_header(*fabric);
  for (Address line = Layout::roster_bell(); line < layout.entry(0); line += kLineBytes)
    post_line(*fabric, line, {});
  post_new_seats(*fabric, layout);
  post_new_baton(*fabric, layout);
  format_catalogue(*fabric, layout, floors);
  protocol.post_new_domain(*fabric, layout, kCatalogueIndex, {});
  if (layout.for_servers()) {
    const Geometry& geometry = layout.geometry();
    const Quotas asked = quotas.value_or(Quotas{geometry.first_peers, geometry.domains, geometry.size});
    format_quotas(*fabric, layout, first_quotas(*fabric, layout, asked));
    post_idle_slots(*fabric, layout, kCatalogueIndex, layout.first_open_seats());
  }
  fabric->complete();
  write_header(*fabric, layout.geometry());
}

Table open_table(Platform& platform, std::shared_ptr<Pool> pool, const Protocol& protocol,
                 const OpenOptions& options, bool is_tool) {
  refuse_copy(*pool);  // A joiner that finds no seat ends the jobs of those who are silent in it.
  return Access::table(Peer::join(platform, std::move(pool), protocol, options, drain_offices, is_tool));
}

Table open_table(Platform& platform, const std::string& region, OpenOptions options) {
  const Time began = platform.now();
  std::shared_ptr<Pool> pool = open_pool(region, options, Deadline(options.join_timeout).from(began));
  options.join_timeout -=
      std::min(std::chrono::floor<std::chrono::milliseconds>(platform.now() - began), options.join_timeout);
  return open_table(platform, std::move(pool), default_protocol(), options);
}

}  // namespace fablock::detail
