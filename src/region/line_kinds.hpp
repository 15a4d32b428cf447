// Every kind of line that a region has, so that a test of damage can leave none out.
#pragma once

#include <string_view>

#include "region/layout.hpp"

namespace fablock::detail {

enum class LineKind : std::uint8_t {
  header,
  roster_bell,
  catalogue,
  seat_claim,
  seat_door,
  beat,
  occupant,
  swept,
  bucket,
  ledger,
  entry,
  baton,
  record,
  claim,
  door,
  bell,
  column,
  slot,
  spare,
  data,
  unused,  // Stays last.
};

inline constexpr std::size_t kLineKinds = static_cast<std::size_t>(LineKind::unused) + 1;

// Whose a line of the domains' part of a table is. Its slots are counted after its fixed lines.
struct PlaceInDomain {
  std::uint64_t index, line;
};
PlaceInDomain place_in_domain(const Layout& layout, Address line);

LineKind kind_of(const Layout& layout, Address line);
std::string_view name(LineKind kind);

}  // namespace fablock::detail
