// The syncs by which an owner orders its writes across a loss of power, as for R5 in redo.hpp. Each waits for
// the writes that are under way, and then until the disk has that part. They do nothing unless the region is
// a file on a disk that was opened by its path. None syncs the whole file, which would take as long as other
// domains' owners keep writing.
#pragma once

#include "column/ring.hpp"

namespace fablock::detail {

// The record, the head and the deliveries of the domain at that index.
void save_lines(const Ring& ring, DomainIndex index);
// The ring's rows or plain bytes, and then its lines.
void save_domain(const Ring& ring);
// The ring's entry in the catalogue, without which a restore would not know the domain.
void save_entry(const Ring& ring);
void save_extent(const Ring& ring, const Extent& extent);

}  // namespace fablock::detail
