// The two lines that a domain has beside its lock. Every word of them is checked, and none depends on another
// landing with it. Decoders fail with Errc::corrupt if a word is damaged.
#pragma once

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

// Of the lines that a column may keep.
inline constexpr std::uint64_t kNoLimit = ~std::uint64_t{0};

// The domain's owner writes this line.
inline Address head_line(const Layout& layout, DomainIndex index) { return layout.domain(index).column(0); }

// After a hold was cut short: no epoch before `epoch` committed a row at or after `tail`.
struct Cut {
  Epoch epoch = 0;
  std::uint64_t tail = 0;
};

struct HeadLine {
  std::uint64_t head = 0;  // The first row that has not been dropped. It moves before any space is reused.
  bool erasing = false;    // Dropped rows may still be in the ring.
  Epoch horizon = 0;       // Every hold from this epoch on that was cut short is among the cuts.
  std::array<Cut, 3> cuts{};
  bool never_promised = false;        // No row of it has ever named a decider. Older formats do not say.
  bool has_annex = false;             // See column/annex.hpp. It is never cleared.
  bool phase_shows_promises = false;  // No row is promised to it unless its record has a Phase.
};

Line encode_head_line(const Layout& layout, const DomainEntry& entry, const HeadLine& contents);
HeadLine decode_head_line(const Layout& layout, const DomainEntry& entry, const Line& line);
// It checks nothing, and is right if the line is intact.
bool may_have_annex(const Line& line);
// Needs only that one word to be intact.
std::uint64_t decode_head(const Layout& layout, const DomainEntry& entry, const Line& line);

// A domain with plain bytes has no rows, and so no use for its last cut. Its owner changes that word before
// it writes a byte for the second time, so a backup that finds the line the same can go by comparing the
// bytes.
inline constexpr std::size_t kRewritesOffset = kLineBytes - sizeof(std::uint64_t);
std::uint64_t encode_rewrites(const Layout& layout, const DomainEntry& entry, Epoch epoch,
                              std::uint64_t count);
// Whether the hold of that epoch was the last to count one.
bool shows_rewrites(const HeadLine& line, Epoch epoch);

// The catalogue's owner writes this line, if the domain is a column or has a redo in doubt, and so can do it
// without that lock.
inline Address delivery_line(const Layout& layout, DomainIndex index) {
  return layout.domain(index).column(1);
}

// What operations on several domains have decided for this one.
struct Deliveries {
  std::uint64_t tail = 0;           // Committed, whatever the record says.
  std::uint64_t head = 0;           // Dropped, whatever the head line says.
  std::uint64_t proposed_head = 0;  // Dropped too, if the root says that a truncation has been decided.
  Epoch redo = 0;                   // The redo that this epoch's hold prepared is committed.
};

void put_deliveries(const Layout& layout, const DomainEntry& entry, const Deliveries& deliveries, Line& line);
Deliveries decode_deliveries(const Layout& layout, const DomainEntry& entry, const Line& line);

// If the domain has plain data, its owner writes one word of that line: the offset from which nobody has
// written the extent. See table/blank.hpp. It is not known for the oldest domains of format 1.
void put_blank_start(const Layout& layout, const DomainEntry& entry, std::optional<std::uint64_t> start,
                     Line& line);
std::optional<std::uint64_t> decode_blank_start(const Layout& layout, const DomainEntry& entry,
                                                const Line& line);

// put_blank_start() also puts a hash of the generation and the extent, which spares a reader with no lock a
// look at the entry. If it is damaged, that look is all that it costs.
void put_fingerprint(const Layout& layout, const DomainEntry& entry, Line& line);
bool has_fingerprint(const Layout& layout, const DomainEntry& entry, const Line& line);

// The line's last two words are a copy of the entry's extent, on the domain's own stripe, for a restore that
// finds the two of different ages. A growth takes it out until it has been committed. It is empty if it is
// absent, torn or another generation's. It has no name and no origin.
void put_extent_copy(const Layout& layout, const DomainEntry& entry, Line& line);
void clear_extent_copy(Line& line);
std::optional<DomainEntry> decode_extent_copy(const Layout& layout, DomainIndex index,
                                              std::uint64_t generation, const Line& line);

// Starts the writes of both lines for a domain that has nothing in it.
void post_empty_column(Fabric& fabric, const Layout& layout, const DomainEntry& entry,
                       bool has_annex = false);

}  // namespace fablock::detail
