#include "region/line_kinds.hpp"

namespace fablock::detail {
namespace {

using enum LineKind;

LineKind kind_in_domain(const Layout& layout, Address address) {
  constexpr auto kFixed = std::to_array({record, claim, door, bell, column, column});
  static_assert(kFixed.size() == DomainLines::kFixedLines);
  const auto [index, line] = place_in_domain(layout, address);
  if (index > layout.geometry().domains) return unused;
  if (line >= kFixed.size()) return line < kFixed.size() + layout.seats() ? slot : spare;
  return index == kCatalogueIndex && kFixed.at(line) == column ? unused : kFixed.at(line);
}

LineKind kind_in_seat(Address offset) {
  constexpr auto kLines = std::to_array({seat_claim, seat_door, beat, occupant, swept});
  static_assert(kLines.size() == SeatLines::kCount);
  return kLines.at(offset / kLineBytes % kLines.size());
}

}  // namespace

PlaceInDomain place_in_domain(const Layout& layout, Address line) {
  const auto stripe = static_cast<std::uint32_t>(line / layout.stripe_bytes());
  const std::uint32_t stripes = layout.geometry().stripes;
  const DomainLines first = layout.domain(stripe), second = layout.domain(stripe + stripes);
  const bool lies_apart = layout.for_servers() && line >= first.slots;
  const Address offset = line - (lies_apart ? first.slots : first.base);
  const std::uint64_t stride = lies_apart ? second.slots - first.slots : second.base - first.base;
  return {offset / stride * stripes + stripe,
          offset % stride / kLineBytes + (lies_apart ? DomainLines::kFixedLines : 0)};
}

LineKind kind_of(const Layout& layout, Address line) {
  const Address offset = line % layout.stripe_bytes();
  if (line == layout.baton()) return baton;
  if (offset >= layout.table_bytes()) return data;
  if (offset >= layout.domain(0).base) return kind_in_domain(layout, line);
  if (offset >= Layout::catalogue(0) && offset < Layout::seat(0).base) return catalogue;
  if (line >= layout.entry(layout.geometry().domains + 1)) return unused;
  if (line >= layout.entry(0)) return entry;
  if (line >= layout.ledger(0)) return ledger;
  if (line >= layout.bucket(0)) return bucket;
  if (line >= Layout::seat(0).base) return kind_in_seat(line - Layout::seat(0).base);
  return line == Layout::header() ? header : roster_bell;
}

std::string_view name(LineKind kind) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"header",     "roster bell", "catalogue", "seat's claim", "seat's door", "beat",   "occupant",
       "swept mark", "bucket",      "ledger",    "entry",        "baton",       "record", "claim",
       "door",       "bell",        "column",    "slot",         "spare",       "data",   "unused"});
  static_assert(kNames.size() == kLineKinds);
  return kNames.at(static_cast<std::size_t>(kind));
}

}  // namespace fablock::detail
