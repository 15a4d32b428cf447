#include "catalogue/deeds.hpp"

#include <bit>

#include "catalogue/lines.hpp"
#include "platform/hash.hpp"
#include "region/header.hpp"

namespace fablock::detail {
namespace {

// The rest of a table's geometry is its pool's.
struct Deed {
  std::uint64_t table_id;
  std::uint64_t domains;
  std::uint64_t spare_lines;
  std::uint64_t size;
  Duration::rep dead_after;
  Epoch floor;
  std::uint32_t tool_seats, first_peers;
  std::uint64_t checksum = 0;
};

Address deed_line(const Layout& layout, std::uint32_t stripe) {
  return stripe * layout.stripe_bytes() + Layout::catalogue(35);
}

// No table's id is in the seed, since the reader may have another's.
std::uint64_t checksum_of(Deed deed, Address address) {
  deed.checksum = 0;
  return hash(std::span(&deed, 1), address);
}

std::optional<Deed> read_deed(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  const auto deed = std::bit_cast<Deed>(read_line(fabric, deed_line(layout, stripe)));
  return deed.checksum == checksum_of(deed, deed_line(layout, stripe)) ? std::optional(deed) : std::nullopt;
}

void post_deed(Fabric& fabric, const Layout& layout, std::uint32_t stripe, Epoch floor) {
  const Geometry& table = layout.geometry();
  Deed deed{table.table_id,           table.domains, table.spare_lines, table.size,
            table.dead_after.count(), floor,         table.tool_seats,  table.first_peers};
  deed.checksum = checksum_of(deed, deed_line(layout, stripe));
  post_line(fabric, deed_line(layout, stripe), std::bit_cast<Line>(deed));
}

}  // namespace

void post_deeds(Fabric& fabric, const Layout& layout, Epoch floor) {
  for (std::uint32_t stripe = 1; stripe < layout.geometry().stripes; ++stripe)
    post_deed(fabric, layout, stripe, floor);
}

void post_missing_deeds(Fabric& fabric, const Layout& layout) {
  const Result<Root> root = attempt([&] { return read_root(fabric, layout); });
  if (root.is(Errc::corrupt)) return;  // The restore that this needs writes them.
  for (std::uint32_t stripe = 1; stripe < layout.geometry().stripes; ++stripe) {
    if (!read_deed(fabric, layout, stripe)) post_deed(fabric, layout, stripe, root->epoch_floor);
  }
}

// It is as usual for a later stripe to have the older table, so nothing is concluded from a damaged root.
// Format 1 had no such root, and is older than any deed.
std::optional<Geometry> later_table(Fabric& fabric, const PoolSpec& spec) {
  const Header header = read_header(fabric, spec);
  const Layout& layout = header.layout;
  const Result<Root> root =
      attempt([&] { return version_of(header.format) == 1 ? Root{} : read_root(fabric, layout); });
  if (root.is(Errc::corrupt)) return {};
  Geometry latest = layout.geometry();
  Epoch highest = root->epoch_floor;
  for (std::uint32_t stripe = 1; stripe < latest.stripes; ++stripe) {
    const Deed deed = read_deed(fabric, layout, stripe).value_or(Deed{});
    if (deed.floor <= highest) continue;
    highest = deed.floor;
    latest.table_id = deed.table_id;
    latest.domains = static_cast<std::uint32_t>(deed.domains);
    latest.spare_lines = static_cast<std::uint32_t>(deed.spare_lines);
    latest.size = deed.size;
    latest.dead_after = Duration(deed.dead_after);
    latest.tool_seats = deed.tool_seats;
    latest.first_peers = deed.first_peers;
  }
  return latest.table_id != layout.salt() ? std::optional(latest) : std::nullopt;
}

}  // namespace fablock::detail
