#include "membership/sightings.hpp"

#include "fabric/access.hpp"
#include "platform/hash.hpp"
#include "platform/proc.hpp"

namespace fablock::detail {
namespace {

enum SweptWord : std::uint8_t { kBeat = 1, kClock, kSince, kUntil, kChecksum };

std::uint64_t word_for(const Sighting& sighting) {
  return std::uint64_t{sighting.life} << 32 | sighting.count;
}
std::uint64_t word_for(Time time) { return time.time_since_epoch().count(); }
Time time_in(std::uint64_t word) { return Time(Duration(word)); }

std::uint64_t checksum(const Line& line, const Layout& layout, Seat seat) {
  return hash(std::span(line).subspan(kBeat, kChecksum - kBeat), layout.salt() + seat);
}

// One that cannot be named is like no other.
std::uint64_t name_the_clock(Platform& platform) {
  const Result<std::uint64_t> name = attempt(steady_clock_name);
  return name ? *name : platform.random();
}

}  // namespace

Notebook::Notebook(const Member& member) : member_(member), clock_(name_the_clock(member.platform)) {}

void Notebook::recall(Sightings& sightings) const {
  const std::map<Seat, Line> lines = read_lines(sightings);
  const Time now = member_.platform.now();
  for (auto& [seat, seen] : sightings) {
    const Line& line = lines.at(seat);
    if (line[kChecksum] == checksum(line, member_.layout, seat) && line[kBeat] == word_for(seen)) {
      seen.foreign = line[kClock] != clock_;
      seen.since = time_in(seen.foreign ? word_for(now) - (line[kUntil] - line[kSince]) : line[kSince]);
    }
  }
}

// Only on memory is the first word written back, as it was a moment before.
void Notebook::keep(const Sightings& sightings, Time until) const {
  for (auto [seat, line] : read_lines(sightings)) {
    const Sighting& seen = sightings.at(seat);
    line[kBeat] = word_for(seen);
    line[kClock] = clock_;
    line[kSince] = word_for(seen.since);
    line[kUntil] = word_for(std::max(seen.since, until));
    line[kChecksum] = checksum(line, member_.layout, seat);
    const Address address = Layout::seat(seat).swept() + kBeat * sizeof(std::uint64_t);
    const auto words = std::as_bytes(std::span(line).subspan(kBeat));
    member_.fabric.store(address, words);
    member_.fabric.flush(address, words.size());
  }
  member_.fabric.complete();
}

std::map<Seat, Line> Notebook::read_lines(const Sightings& sightings) const {
  for (const auto& [seat, seen] : sightings) request_line(member_.fabric, Layout::seat(seat).swept());
  member_.fabric.fence();
  std::map<Seat, Line> lines;
  for (const auto& [seat, seen] : sightings)
    lines[seat] = load_line(member_.fabric, Layout::seat(seat).swept());
  return lines;
}

}  // namespace fablock::detail
