#include "table/refusal_counts.hpp"

#include "catalogue/offices.hpp"
#include "membership/seats.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kCountBits = 40;

// 0 if there is none. In a small region seats share them, so a count there can miss some rows.
Address line_for(Fabric& fabric, const Layout& layout, OfficeSpaces& spaces, DomainIndex index, Seat seat) {
  const Extent lines = refusal_lines(layout, spaces.on(fabric, layout.stripe_of(index)), index);
  return lines.size == 0 ? 0 : lines.address + seat * kLineBytes % lines.size;
}

CheckedWord count_word(const Layout& layout, Address line, std::uint64_t generation) {
  return {line, 0, kCountBits, layout.salt() + generation};
}

}  // namespace

void add_refusals(Fabric& fabric, const Layout& layout, OfficeSpaces& spaces, Seat seat,
                  const Tally::Refusals& refusals) {
  const auto for_each_line = [&](auto&& visit) {
    for (const auto& [column, rows] : refusals) {
      if (const Address line = line_for(fabric, layout, spaces, column.first, seat))
        visit(line, count_word(layout, line, column.second), rows);
    }
  };
  for_each_line([&](Address line, const CheckedWord&, std::uint64_t) { request_line(fabric, line); });
  fabric.fence();
  for_each_line([&](Address address, const CheckedWord& word, std::uint64_t rows) {
    Line line{};
    word.put(line, (word.get(load_line(fabric, address)).value_or(0) + rows) & low_bits(kCountBits));
    post_line(fabric, address, line);
  });
  fabric.fence();
}

RefusalReader::RefusalReader(Fabric& fabric, const Layout& layout)
    : fabric_(fabric), layout_(layout), spaces_(layout) {
  const Result<Address> place = attempt([&] { return find_seat_counts(fabric, layout); });
  if (place.is(Errc::corrupt) || *place == 0) return;
  for (Seat seat = 0;
       const SeatCounts& counts : read_seat_counts(fabric, layout, *place, every_seat(layout))) {
    if (counts.refused_by.any()) refused_.emplace_back(seat, counts);
    ++seat;
  }
}

std::vector<Address> RefusalReader::lines_of(DomainIndex index) {
  std::vector<Address> lines;
  for (const auto& [seat, counts] : refused_) {
    if (index == kCatalogueIndex || !counts.refused_by[index % counts.refused_by.size()]) continue;
    const Address line = line_for(fabric_, layout_, spaces_, index, seat);
    if (line != 0 && std::ranges::count(lines, line) == 0) lines.push_back(line);
  }
  return lines;
}

std::vector<std::uint64_t> RefusalReader::read(std::span<const DomainEntry> entries) {
  std::vector<std::uint64_t> counts(entries.size());
  const auto for_each_line = [&](auto&& visit) {
    for (std::size_t i = 0; i < entries.size(); ++i) {
      const Result<> visited = attempt([&] {
        for (const Address line : lines_of(entries[i].index)) visit(i, line);
      });
      // A full disk may refuse even to read a page that nobody has written.
      if (!visited.is(Errc::corrupt) && !visited.is(Errc::no_space)) visited.value();
    }
  };
  for_each_line([&](std::size_t, Address line) { request_line(fabric_, line); });
  fabric_.fence();
  for_each_line([&](std::size_t i, Address line) {
    counts[i] += count_word(layout_, line, entries[i].generation).get(load_line(fabric_, line)).value_or(0);
  });
  return counts;
}

}  // namespace fablock::detail
