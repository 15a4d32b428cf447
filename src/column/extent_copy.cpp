#include "column/extent_copy.hpp"

#include "catalogue/catalogue.hpp"
#include "catalogue/column_lines.hpp"
#include "catalogue/writer.hpp"

namespace fablock::detail {

void mend_extent_copy(Holding& holding) {
  Fabric& fabric = holding.fabric();
  const Member& member = *holding.tenure().member;
  const DomainEntry& held = holding.entry();
  const Address address = delivery_line(member.layout, held.index);
  if (decode_extent_copy(member.layout, held.index, held.generation, read_line(fabric, address))) return;
  // Other peers deliver promises into that line, under the catalogue's lock.
  const auto write_copy = [&](Hold&) {
    const std::optional<DomainEntry> entry = domain_at(fabric, member.layout, held.index);
    if (!entry || entry->generation != held.generation) return;
    Line line = read_line(fabric, address);
    put_extent_copy(member.layout, *entry, line);
    write_line(fabric, address, line);
  };
  const Result<> mended =
      attempt([&] { with_catalogue(holding.tenure().locks, member.platform.now(), write_copy); });
  if (mended.is(Errc::revoked)) mended.value();
}

}  // namespace fablock::detail
