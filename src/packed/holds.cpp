#include "packed/holds.hpp"

#include <bit>

#include "platform/shared_clock.hpp"
#include "table/holder.hpp"

namespace fablock::detail {
namespace {

// The second note of a hold's line has the name of its holder's clock, its end on that clock, and its length.
// So no two holds of one life are alike, and a release that is tried again cannot clear the next.
RetentionLines::Note note_of_time(Platform& platform, const RetentionLines& lines, Address line, Time until) {
  const Duration length = std::max(until - platform.now(), Duration{});
  return lines.seal(
      line + sizeof(RetentionLines::Note),
      {shared_clock_name(platform), static_cast<std::uint64_t>(until.time_since_epoch().count()),
       static_cast<std::uint64_t>(length.count())});
}

bool is_over(Peer& peer, const RetentionLines& lines, Address line, const RetentionLines::Note& note) {
  const auto words = lines.unseal(line + sizeof note, note);
  if (!words) return false;
  const auto [clock, end, length] = *words;
  const Time now = peer.platform().now();
  const Time latest = clock == shared_clock_name(peer.platform()) ? Time(Duration(end))
                                                                  : Deadline(Duration(length)).from(now);
  return now >= peer.timekeeping.holds.note_end(line, note.checksum, latest);
}

std::optional<RowHold> decode_hold(const Layout& layout, const RetentionLines& lines, Address line,
                                   const RetentionLines::Note& note) {
  const auto words = lines.unseal(line, note);
  if (!words || (*words)[1] >= layout.seats()) return std::nullopt;
  return RowHold{(*words)[0], {static_cast<Seat>((*words)[1]), static_cast<Life>((*words)[2])}};
}

// One for each line. It adds the lines of this life's holds that are over to `own_ended`, if that is given.
std::vector<std::optional<RowHold>> read_holds(Holding& holding, const RetentionLines& lines,
                                               std::vector<Address>* own_ended = nullptr) {
  Member& member = *holding.tenure().member;
  const std::vector<RetentionLines::Note> notes = read_notes(member.fabric, lines.holds());
  std::vector<std::optional<RowHold>> holds(notes.size() / 2);
  for (std::size_t line = 0; line < holds.size(); ++line) {
    const Address address = lines.holds().begin + line * kLineBytes;
    const std::optional<RowHold> hold = decode_hold(member.layout, lines, address, notes[2 * line]);
    if (!hold) continue;
    const SeatedLife holder = hold->holder;
    if (member.roster.ask_revoked(holder.seat, holder.life)) continue;  // [dead-hold-nothing]
    if (!is_over(holding.peer(), lines, address, notes[2 * line + 1]))
      holds[line] = hold;
    else if (own_ended != nullptr && holder.seat == member.seat && holder.life == member.life)
      own_ended->push_back(address);
  }
  return holds;
}

}  // namespace

// A full disk may refuse to read a page that was never written, and that has no hold.
std::optional<RowHold> earliest_hold(Holding& holding) {
  const std::optional<RetentionLines> lines = retention_lines(Owner(holding).ring);
  if (!lines) return std::nullopt;
  const auto holds = attempt([&] { return read_holds(holding, *lines); });
  if (holds.is(Errc::no_space)) return std::nullopt;
  return std::ranges::min(*holds, {}, [](const auto& hold) { return hold ? hold->from : kNoLimit; });
}

std::string describe(Holding& holding, const RowHold& hold) {
  return text(name_process(*holding.tenure().member, hold.holder.seat, hold.holder.life), ", in seat ",
              hold.holder.seat, ", holds a snapshot of the dataset '", holding.entry().name, "' from row ",
              hold.from);
}

PlacedHold place_hold(Holding& holding, RowNumber from, Time until) {
  Member& member = *holding.tenure().member;
  const RetentionLines lines(member.layout, holding.entry(), Owner(holding).make_annex());
  std::vector<Address> ended;
  const std::vector<std::optional<RowHold>> holds = read_holds(holding, lines, &ended);
  const auto free = std::ranges::find_if(holds, [](const auto& hold) { return !hold; });
  if (free == holds.end()) {
    fail(Errc::busy, "the dataset '", holding.entry().name, "' has all its ", holds.size(),
         " held snapshots: release one, or try again later");
  }
  const Address address = lines.holds().begin + (free - holds.begin()) * kLineBytes;
  for (const Address other : ended) {
    if (other != address) write_line(member.fabric, other, {});
  }
  const RetentionLines::Note time = note_of_time(member.platform, lines, address, until);
  holding.peer().timekeeping.holds.note_end(address, time.checksum, until);
  const auto line =
      std::bit_cast<Line>(NoteLine{lines.seal(address, {from, member.seat, member.life}), time});
  write_line(member.fabric, address, line);
  return {address, line};
}

std::vector<RowHold> unreleased_holds(const Ring& ring, const RetentionLines& lines) {
  const std::vector<RetentionLines::Note> notes = read_notes(ring.fabric, lines.holds());
  std::vector<RowHold> holds;
  for (std::size_t line = 0; line < notes.size() / 2; ++line) {
    const Address address = lines.holds().begin + line * kLineBytes;
    if (const auto hold = decode_hold(ring.layout, lines, address, notes[2 * line])) holds.push_back(*hold);
  }
  return holds;
}

void clear_ended_holds(Holding& holding) {
  const std::optional<RetentionLines> lines = retention_lines(Owner(holding).ring);
  std::vector<Address> ended;
  if (lines) read_holds(holding, *lines, &ended);
  for (const Address address : ended) write_line(holding.fabric(), address, {});
  holding.fabric().complete();
}

void note_release(Peer& peer, const PlacedHold& hold) {
  peer.timekeeping.holds.note_release(hold.address, std::bit_cast<NoteLine>(hold.line).back().checksum);
}

void clear_hold(Fabric& fabric, const PlacedHold& hold) {
  if (read_line(fabric, hold.address) == hold.line) write_line(fabric, hold.address, {});
  fabric.complete();
}

}  // namespace fablock::detail
