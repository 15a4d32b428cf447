#include "packed/holds.hpp"

#include <bit>

#include "table/holder.hpp"

namespace fablock::detail {
namespace {

// One for each line.
std::vector<std::optional<RowHold>> read_holds(Member& member, const RetentionLines& lines) {
  const std::vector<RetentionLines::Note> notes = read_notes(member.fabric, lines.holds());
  std::vector<std::optional<RowHold>> holds(notes.size() / 2);
  for (std::size_t line = 0; line < holds.size(); ++line) {
    const auto words = lines.unseal(lines.holds().begin + line * kLineBytes, notes[2 * line]);
    if (!words || (*words)[1] >= member.layout.seats()) continue;
    const SeatedLife holder{static_cast<Seat>((*words)[1]), static_cast<Life>((*words)[2])};
    if (member.roster.ask_revoked(holder.seat, holder.life)) continue;  // [dead-hold-nothing]
    holds[line] = RowHold{(*words)[0], holder};
  }
  return holds;
}

}  // namespace

// A full disk may refuse to read a page that was never written, and that has no hold.
std::optional<RowHold> earliest_hold(Holding& holding) {
  const std::optional<RetentionLines> lines = retention_lines(Owner(holding).ring);
  if (!lines) return std::nullopt;
  const auto holds = attempt([&] { return read_holds(*holding.tenure().member, *lines); });
  if (holds.is(Errc::no_space)) return std::nullopt;
  return std::ranges::min(*holds, {}, [](const auto& hold) { return hold ? hold->from : kNoLimit; });
}

std::string describe(Holding& holding, const RowHold& hold) {
  return text(name_process(*holding.tenure().member, hold.holder.seat, hold.holder.life), ", in seat ",
              hold.holder.seat, ", holds a snapshot of the dataset '", holding.entry().name, "' from row ",
              hold.from);
}

PlacedHold place_hold(Holding& holding, RowNumber from) {
  Member& member = *holding.tenure().member;
  const RetentionLines lines(member.layout, holding.entry(), Owner(holding).make_annex());
  const std::vector<std::optional<RowHold>> holds = read_holds(member, lines);
  const auto free = std::ranges::find_if(holds, [](const auto& hold) { return !hold; });
  if (free == holds.end()) {
    fail(Errc::busy, "the dataset '", holding.entry().name, "' has all its ", holds.size(),
         " held snapshots: release one, or try again later");
  }
  const Address address = lines.holds().begin + (free - holds.begin()) * kLineBytes;
  const auto line = std::bit_cast<Line>(NoteLine{lines.seal(address, {from, member.seat, member.life})});
  write_line(member.fabric, address, line);
  return {address, line};
}

void clear_hold(Fabric& fabric, const PlacedHold& hold) {
  if (read_line(fabric, hold.address) == hold.line) write_line(fabric, hold.address, {});
  fabric.complete();
}

}  // namespace fablock::detail
