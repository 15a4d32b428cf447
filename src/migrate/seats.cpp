// Version 1 had no check on a seat's door or beat, and another on its swept mark.
#include "membership/seats.hpp"

#include "fabric/access.hpp"
#include "migrate/steps.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

Life old_swept_mark(std::uint64_t word, const Layout& layout) {
  const auto life = static_cast<Life>(word);
  return word == (hash(std::span(&life, 1), layout.salt()) << 32 | life) ? life : 0;
}

}  // namespace

// A line that passes its check has been done already, or is the migrator's own.
void migrate_seats(Fabric& fabric, const Layout& layout) {
  const std::vector<Seat> seats = every_seat(layout);
  const std::vector<Door> doors = read_doors(fabric, layout, seats);
  const std::vector<Beat> beats = read_beats(fabric, layout, seats);
  const std::vector<std::optional<Life>> marks = read_swept(fabric, layout, seats);
  for (const Seat seat : seats) {
    const SeatLines lines = Layout::seat(seat);
    if (!doors[seat].life) post_door(fabric, layout, seat, doors[seat].unchecked);
    if (beats[seat].damaged) {
      const auto life = static_cast<Life>(load_word(fabric, lines.beat()) >> 32);
      post_beat(fabric, layout, seat, {life, beats[seat].count});
    }
    if (!marks[seat])
      post_swept(fabric, layout, seat, old_swept_mark(load_word(fabric, lines.swept()), layout));
  }
}

}  // namespace fablock::detail
