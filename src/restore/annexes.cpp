#include "restore/annexes.hpp"

#include "catalogue/erase.hpp"
#include "catalogue/offices.hpp"
#include "column/source_table.hpp"
#include "region/quotas.hpp"
#include "restore/mend.hpp"
#include "retention/retention.hpp"

namespace fablock::detail {
namespace {

void mend_label(Pool& pool, const Ring& ring, const Annex& annex, Losses& losses) {
  if (has_labelled_annex(ring)) return;
  const SourceTable table(ring, annex.sources);
  if (read_line(ring.fabric, table.map.count()) == Line{}) {
    losses.name(ring.entry.name,
                "the start of its annex was wiped, so any sources and limits that it had may be lost");
    losses.keep();
    table.write_count(table.map.capacity());  // Every slot is then read.
    make_durable(pool, ring.fabric);
  }
  post_label(ring, annex);
  ring.fabric.fence();
}

void mend_limits(const Ring& ring, const Annex& annex, Losses& losses) {
  const RetentionLines lines(ring.layout, ring.entry, annex);
  if (attempt([&] { return read_retention(ring); }).is(Errc::corrupt)) {
    losses.name(ring.entry.name, "its limits were damaged, so it drops nothing until keep() is called again");
    losses.keep();
    lines.write_policy(ring.fabric, {});
  }
  // A full disk may refuse even to read a page that nobody has written.
  const auto policy = attempt([&] { return read_policy(ring.fabric, lines); });
  if (!policy.is(Errc::no_space) && policy.value()) show_limits_in_label(ring);
}

}  // namespace

void mend_annex(Pool& pool, const Ring& ring, Losses& losses) {
  const Annex annex = annex_of(ring);
  if (!annex) return;
  mend_label(pool, ring, annex, losses);
  mend_limits(ring, annex, losses);
}

void erase_unowned_annexes(Pool& pool, Fabric& fabric, const Layout& layout,
                           std::span<const DomainIndex> owned) {
  const std::uint32_t stripes = layout.geometry().stripes;
  const DomainIndex last = read_quotas(fabric, layout).domains;
  for (std::uint32_t stripe = 0; stripe < stripes; ++stripe) {
    const OfficeSpace space = read_office_space(fabric, layout, stripe);
    AddressRange run{};
    for (DomainIndex index = stripe == 0 ? stripes : stripe; index <= last; index += stripes) {
      if (std::ranges::binary_search(owned, index)) {
        erase(pool, fabric, std::exchange(run, {}));
      } else if (const Extent annex = annex_in(layout, space, index).whole; annex.size != 0) {
        run = {run.begin != 0 ? run.begin : annex.address, annex.address + annex.size};
      }
    }
    erase(pool, fabric, run);
  }
}

}  // namespace fablock::detail
