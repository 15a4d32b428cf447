// The part of a stripe's data that is set aside for its offices. lock/office/map.hpp says what lies in it.
//
// Only a format, a migration or a restore places it, so what a peer has read of it once stays true.
#pragma once

#include <atomic>
#include <vector>

#include "region/layout.hpp"

namespace fablock::detail {

struct OfficeId {
  std::uint32_t stripe = 0;
  std::uint32_t shard = 0;

  auto operator<=>(const OfficeId&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct OfficeSpace {
  Address start = 0;              // On a page. 0 if the stripe has no offices.
  std::uint32_t ring_bytes = 1;   // Of each sender, in the first office. A power of two.
  std::uint32_t offices = 1;      // A power of two.
  std::uint32_t annex_scale = 0;  // The annexes follow the offices. See annex_space.hpp.

  explicit operator bool() const { return start != 0; }
  bool operator==(const OfficeSpace&) const = default;
};

// Each of its eight checked words says the same. The line after it has the space's neighbours.
inline Address office_space_line(const Layout& layout, std::uint32_t stripe) {
  return stripe * layout.stripe_bytes() + Layout::catalogue(37);
}

Line encode_office_space(const Layout& layout, std::uint32_t stripe, const OfficeSpace& space);
// Fails with Errc::corrupt unless two words agree.
OfficeSpace decode_office_space(const Layout& layout, std::uint32_t stripe, const Line& line);
// Needs no seat, and no other stripe.
OfficeSpace read_office_space(Fabric& fabric, const Layout& layout, std::uint32_t stripe);

// Reads each stripe's once, when it is first asked for. Thread-safe.
class OfficeSpaces {
 public:
  explicit OfficeSpaces(const Layout& layout) : layout_(layout), known_(layout.geometry().stripes) {}

  const Layout& layout() const { return layout_; }
  OfficeSpace on(Fabric& fabric, std::uint32_t stripe);
  // With a fence between them, these spare a later on() its round trip. Damage is left for that to report.
  void request(Fabric& fabric, std::uint32_t stripe);
  void load(Fabric& fabric, std::uint32_t stripe);

 private:
  const Layout layout_;
  std::vector<std::atomic<std::uint64_t>> known_;
};

}  // namespace fablock::detail
