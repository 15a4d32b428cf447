#include "column/annex.hpp"

#include "catalogue/erase.hpp"
#include "catalogue/offices.hpp"
#include "column/owner.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kMostAddedColumnBytes = 16 << 10, kShareOfAddedColumns = 16;

// Every word of the annex's first line. The last is inverted once the column has been given limits.
std::uint64_t label_of(const Ring& ring) {
  const std::array<std::uint64_t, 2> covered{ring.entry.index, ring.entry.generation};
  return hash(std::span(covered), ring.layout.salt());
}

Annex parts_of(const Extent& whole) {
  if (whole.size == 0) return {};
  const Extent retention = retention_part_of(whole);
  const std::uint64_t added = std::min(
      whole.size / kShareOfAddedColumns / (2 * kLineBytes) * (2 * kLineBytes), kMostAddedColumnBytes);
  return {.whole = whole,
          .sources = {whole.address + kLineBytes, whole.size - kLineBytes - added - retention.size},
          .added_columns = {whole.address + whole.size - retention.size - added, added},
          .retention = retention};
}

// A steward reads these of every annex, and a full disk may refuse to read a page that nobody has written.
void post_first_lines(Fabric& fabric, const Annex& annex, const Line& policy) {
  post_line(fabric, annex.sources.address, {});
  post_line(fabric, annex.retention.address, policy);
  post_line(fabric, annex.retention.address + kLineBytes, {});
}

}  // namespace

Annex annex_in(const Layout& layout, const OfficeSpace& space, DomainIndex index) {
  return parts_of(annex_extent(layout, space, index));
}

Annex annex_of(const Ring& ring) {
  return parts_of(annex_extent(ring.fabric, ring.layout, ring.entry.index));
}

void post_label(const Ring& ring, const Annex& annex) {
  Line label;
  label.fill(label_of(ring));
  post_line(ring.fabric, annex.whole.address, label);
}

void post_new_annex(Pool& pool, const Ring& ring, const Annex& annex) {
  erase(pool, ring.fabric, {annex.whole.address, annex.whole.address + annex.whole.size});
  ring.fabric.fence();
  post_label(ring, annex);
  post_first_lines(ring.fabric, annex, {});
}

void post_limits_in_new_annex(const Ring& ring, const Annex& annex, const Line& policy) {
  Line label;
  label.fill(label_of(ring));
  label.back() = ~label.back();
  post_line(ring.fabric, annex.whole.address, label);
  post_first_lines(ring.fabric, annex, policy);
}

bool has_labelled_annex(const Ring& ring, const std::optional<OfficeSpace>& space) {
  const Result<bool> found = attempt([&] {
    const Annex annex = space ? annex_in(ring.layout, *space, ring.entry.index) : annex_of(ring);
    return annex && std::ranges::count(read_line(ring.fabric, annex.whole.address), label_of(ring)) != 0;
  });
  // A full disk may refuse even to read a page that nobody has written.
  return !found.is(Errc::corrupt) && !found.is(Errc::no_space) && found.value();
}

bool uses_annex(const Ring& ring) {
  const Result<HeadLine> line = attempt([&] { return ring.read_head_line(); });
  return (!line.is(Errc::corrupt) && line->has_annex) || has_labelled_annex(ring);
}

void require_labelled_annex(const Ring& ring) {
  if (has_labelled_annex(ring)) return;
  fail(Errc::corrupt, "the annex of '", ring.entry.name,
       "', which has its sources and limits, is damaged: restore the region");
}

bool label_shows_limits(const Ring& ring) {
  return read_line(ring.fabric, annex_of(ring).whole.address).back() == ~label_of(ring);
}

void show_limits_in_label(const Ring& ring) {
  const Address address = annex_of(ring).whole.address;
  Line label = read_line(ring.fabric, address);
  label.back() = ~label_of(ring);
  write_line(ring.fabric, address, label);
}

Annex Owner::annex() const {
  const std::uint32_t stripe = ring.layout.stripe_of(ring.entry.index);
  return annex_in(ring.layout, holding_.tenure().locks.office_spaces().on(ring.fabric, stripe),
                  ring.entry.index);
}

Annex Owner::make_annex() {
  const Annex place = annex();
  if (!place) {
    fail(Errc::pool_full, "the region is too small for '", ring.entry.name,
         "' to have sources, retention or added columns: format it with more bytes, or with fewer domains");
  }
  HeadLine line = ring.read_head_line();
  if (std::exchange(line.has_annex, true)) return place;
  post_new_annex(holding_.tenure().member->pool, ring, place);
  ring.fabric.fence();
  holding_.head_is_current_in = 0;
  ring.write_head_line(line);
  return place;
}

}  // namespace fablock::detail
