// A column's annex: durable state beside the column, on its own stripe, for its sources and its retention.
//
// Its place is fixed (region/annex_space.hpp), so a growth leaves it alone, and a write that comes after the
// column's deletion can reach no other kind of data. It holds garbage until Owner::make_annex() has zeroed it
// and set HeadLine::has_annex. A deletion erases it, a backup copies it, and a restore keeps it as it is.
#pragma once

#include "column/ring.hpp"
#include "region/office_space.hpp"

namespace fablock::detail {

// Each part is whole lines. All are empty if the region has no room for this index's.
struct Annex {
  Extent whole{};
  Extent sources{};
  Extent added_columns{};
  Extent retention{};

  explicit operator bool() const { return whole.size != 0; }
};

Annex annex_in(const Layout& layout, const OfficeSpace& space, DomainIndex index);
// It reads one line of the column's stripe.
Annex annex_of(const Ring& ring);

// Zeroes it, and labels it as this column's. A fence finishes that.
void post_new_annex(Pool& pool, const Ring& ring, const Annex& annex);
// The same for one that holds zeros, of a column that is being created with that line of limits.
void post_limits_in_new_annex(const Ring& ring, const Annex& annex, const Line& policy);
// Only labels it.
void post_label(const Ring& ring, const Annex& annex);
// What HeadLine::has_annex said, for whoever replaces a damaged head line.
bool has_labelled_annex(const Ring& ring, const std::optional<OfficeSpace>& space = {});
// Whether the flag or the label says that it is in use. Either may be damaged, or older than the other.
bool uses_annex(const Ring& ring);

// The rest are for an annex that is in use. Zeros read as no sources and no limits, so only the label tells a
// wiped annex from an empty one. This fails with Errc::corrupt if the label is gone.
void require_labelled_annex(const Ring& ring);
// The label also says whether the line of limits has been written. The owner notes that afterwards.
bool label_shows_limits(const Ring& ring);
void show_limits_in_label(const Ring& ring);

}  // namespace fablock::detail
