#include "catalogue/clock_floor.hpp"

#include "catalogue/floors.hpp"
#include "fabric/access.hpp"

namespace fablock::detail {
namespace {

// Any life may write the line, and die halfway. So each word has its own check, and is zero until it is
// written.
struct ClockFloor {
  std::optional<Epoch> base;            // The root's floor when this one began.
  std::optional<std::uint64_t> origin;  // The date then, in ticks.
  std::optional<Epoch> floor;
  // The name of the start that `floor` is for, mixed with that, so that half a write matches none.
  std::optional<std::uint64_t> start;

  Epoch at(std::uint64_t ticks) const {
    if (!base || !origin) return floor.value_or(0);
    const Epoch rise = std::min(ticks - std::min(ticks, *origin), restore_margin(*base) / 2);
    return std::max(floor.value_or(0), *base + rise);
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
  const bool begun = stored.base && stored.origin && stored.floor;
  if (begun && stored.start == (start ^ *stored.floor)) return *stored.floor;
  // A line that is still blank after this read of the root has let no floor into that.
  if (!stored.base) {
    const Epoch base = read_root(fabric, layout).epoch_floor;
    stored = decode(layout, read_line(fabric, kClockFloorLine));
    stored.base = stored.base.value_or(base);
  }
  stored.origin = stored.origin.value_or(now);
  stored.floor = begun ? stored.at(now) : stored.floor.value_or(0);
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

Epoch read_clock_floor(Fabric& fabric, const Layout& layout, Date date) {
  const Result<ClockFloor> stored =
      attempt([&] { return decode(layout, read_line(fabric, kClockFloorLine)); });
  return stored.is(Errc::corrupt) ? 0 : stored->at(ticks_at(date));
}

void check_clock_floor(Fabric& fabric, const Layout& layout) {
  decode(layout, read_line(fabric, kClockFloorLine));
}

void post_no_clock_floor(Fabric& fabric) { post_line(fabric, kClockFloorLine, {}); }

}  // namespace fablock::detail
