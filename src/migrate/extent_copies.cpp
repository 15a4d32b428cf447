// Version 2 kept a domain's extent only in its entry. What is damaged stays so.
#include "catalogue/change.hpp"
#include "catalogue/column_lines.hpp"
#include "migrate/steps.hpp"

namespace fablock::detail {

void copy_extents(Fabric& fabric, const Layout& layout) {
  const Result<DomainIndex> recorded = attempt([&] { return highest_index(fabric, layout); });
  const DomainIndex highest = recorded.is(Errc::corrupt) ? layout.geometry().domains : *recorded;
  Change change(fabric, layout);
  change.prefetch_entries(highest);
  std::vector<DomainEntry> entries;
  std::vector<Address> lines;
  for (DomainIndex index = 1; index <= highest; ++index) {
    const auto entry = attempt([&] {
      return decode_entry(layout, index, change.line(state_line(layout, index)),
                          change.line(name_line(layout, index)));
    });
    if (entry.is(Errc::corrupt) || !*entry) continue;
    entries.push_back(**entry);
    lines.push_back(delivery_line(layout, index));
  }
  change.prefetch(lines);
  for (const DomainEntry& entry : entries) {
    // Before a restore the domain's stripe may be newer than its entry, and know better.
    const Address address = delivery_line(layout, entry.index);
    if (attempt([&] { decode_deliveries(layout, entry, change.line(address)); }) &&
        !decode_extent_copy(layout, entry.index, entry.generation, change.line(address)))
      put_extent_copy(layout, entry, change.edit_line(address));
  }
  change.write();
}

}  // namespace fablock::detail
