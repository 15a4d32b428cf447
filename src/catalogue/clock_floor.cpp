#include "catalogue/clock_floor.hpp"

#include "catalogue/floors.hpp"
#include "fabric/access.hpp"

namespace fablock::detail {
namespace {

// Any life may write the line, and die halfway. So each word has its own check, and is zero until it is
// written.
struct ClockFloor {
  std::optional<Epoch> base;            // The root's floor, less what the clock has added to it.
  std::optional<std::uint64_t> origin;  // The date when a domain was first opened, in ticks.
  std::optional<Epoch> floor;
  // The name of the start that `floor` is for, mixed with that, so that half a write matches none.
  std::optional<std::uint64_t> start;

  bool begun() const { return base && origin && floor; }
  Epoch reached() const { return std::max(base.value_or(0), floor.value_or(0)); }

  // `highest` is an epoch from which domains go on. Grants alone have put it above the floor, so the base
  // moves up by as much, and the clock's own share stays within its bound.
  void raise(std::uint64_t ticks, Epoch highest) {
    const Epoch moved = base.value() + (highest - std::min(highest, reached()));
    const Epoch rise = std::min(ticks - std::min(ticks, origin.value()), restore_margin(moved) / 2);
    floor = std::max({reached(), highest, moved + rise});
    base = moved;
  }
};

constexpr std::array kFields{&ClockFloor::base, &ClockFloor::origin, &ClockFloor::floor, &ClockFloor::start};

CheckedWord word_of(const Layout& layout, std::size_t word) {
  return {kClockFloorLine, word, kEpochBits, layout.salt()};
}

ClockFloor decode(const Layout& layout, const Line& line) {
  ClockFloor stored;
  for (std::size_t word = 0; word < kFields.size(); ++word) {
    stored.*kFields[word] = word_of(layout, word).get(line);
    if (line[word] != 0 && !(stored.*kFields[word])) fail_damaged_line(kClockFloorLine);
  }
  return stored;
}

ClockFloor read_if_intact(Fabric& fabric, const Layout& layout) {
  const Result<ClockFloor> stored =
      attempt([&] { return decode(layout, read_line(fabric, kClockFloorLine)); });
  return stored.is(Errc::corrupt) ? ClockFloor{} : stored.value();
}

Line encode(const Layout& layout, const ClockFloor& stored) {
  Line line{};
  for (std::size_t word = 0; word < kFields.size(); ++word)
    word_of(layout, word).put(line, (stored.*kFields[word]).value());
  return line;
}

// A wild date would overflow if it were converted from nanoseconds.
std::uint64_t ticks_at(Date date) {
  const auto since_1970 = std::chrono::floor<std::chrono::microseconds>(date.time_since_epoch());
  return std::max<std::int64_t>(std::chrono::floor<EpochTick>(since_1970).count(), 0);
}

Epoch floor_for(Member& member) {
  Fabric& fabric = member.fabric;
  const Layout& layout = member.layout;
  ClockFloor stored = decode(layout, load_line(fabric, kClockFloorLine));
  const std::uint64_t start = member.pool.start_name() & low_bits(kEpochBits);
  const std::uint64_t now = ticks_at(member.platform.date());
  if (stored.begun() && stored.start == (start ^ *stored.floor)) return *stored.floor;
  // The line is read after the root, so that it knows of any floor that a deleted domain has carried there.
  const Epoch of_new_domains = read_root(fabric, layout).epoch_floor;
  stored = decode(layout, read_line(fabric, kClockFloorLine));
  if (stored.begun()) {
    stored.raise(now, of_new_domains);
  } else {
    stored = {
        stored.base.value_or(of_new_domains), stored.origin.value_or(now), stored.floor.value_or(0), {}};
  }
  stored.start = start ^ *stored.floor;
  member.platform.mark("floor.new_start", member.seat);
  post_line(fabric, kClockFloorLine, encode(layout, stored));
  fabric.complete();
  return *stored.floor;
}

}  // namespace

void request_clock_floor(LockTable& locks) {
  if (locks.has_floor()) return;
  if (locks.member().pool.start_name() == 0) return locks.set_floor(0);
  request_line(locks.member().fabric, kClockFloorLine);
}

void adopt_clock_floor(LockTable& locks) {
  if (locks.has_floor()) return;
  const Result<Epoch> floor = attempt([&] { return floor_for(locks.member()); });
  locks.set_floor(floor.is(Errc::corrupt) ? 0 : floor.value());
}

Epoch read_clock_floor(Fabric& fabric, const Layout& layout) {
  return read_if_intact(fabric, layout).reached();
}

Epoch raised_by_the_clock(Epoch highest, Fabric& fabric, const Layout& layout, Date date) {
  ClockFloor stored = read_if_intact(fabric, layout);
  if (stored.begun()) stored.raise(ticks_at(date), highest);
  return std::max(highest, stored.reached());
}

void check_clock_floor(Fabric& fabric, const Layout& layout) {
  decode(layout, read_line(fabric, kClockFloorLine));
}

void post_no_clock_floor(Fabric& fabric) { post_line(fabric, kClockFloorLine, {}); }

}  // namespace fablock::detail
