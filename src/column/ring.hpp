// A column's memory: a ring of lines in the domain's extent, its tail in the record, and two words beside it.
// A position counts lines from the column's creation, and lies at that count modulo the ring's capacity.
#pragma once

#include "catalogue/catalogue.hpp"
#include "fablock/column.hpp"

namespace fablock::detail {

// Set in the cargo while other columns may not yet have committed this column's last row. See promise.hpp.
inline constexpr std::uint64_t kPromising = kPassedOver >> 1;
inline constexpr Position kMaxPosition = kPromising - 1;

inline bool is_promising(const Cargo& cargo) { return (cargo.value & kPromising) != 0; }

// The first row that has not been dropped. The owner writes it, before it reuses any space.
inline Address head_line(const Layout& layout, DomainIndex index) { return layout.domain(index).column(0); }
// A tail that the column has committed, whatever its record says. Written under the catalogue's lock.
inline Address promise_line(const Layout& layout, DomainIndex index) {
  return layout.domain(index).column(1);
}

struct Ring {
  Fabric& fabric;
  const Layout& layout;
  const DomainEntry& entry;

  std::uint64_t capacity() const { return entry.extent.size / kLineBytes; }

  // Whole lines only, so that a store never fetches.
  void store(Position at, Bytes lines) const;
  void flush(Position from, Position to) const;
  // Flushes and fences.
  void publish(Position from, Position to) const;
  // Starts a read, which can then share its fence with others.
  void request(Position from, Position to) const;
  // Never from a stale cache.
  void read(Position at, std::span<std::byte> lines) const;

  // These fail with Errc::corrupt if the line is damaged.
  Position read_head() const;
  Position read_promise() const;
  Cargo read_cargo() const { return read_record(fabric, layout, entry.index).cargo; }
  bool exists() const { return still_exists(fabric, layout, entry); }
};

}  // namespace fablock::detail
