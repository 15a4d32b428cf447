#include "cli/run/sightings.hpp"

#include <fmt/core.h>

#include <fstream>

#include "fabric/access.hpp"
#include "platform/hash.hpp"
#include "platform/proc.hpp"
#include "platform/state_folder.hpp"
#include "platform/system.hpp"

namespace fablock::cli {
namespace {

using namespace detail;
namespace fs = std::filesystem;

enum SweptWord : std::uint8_t { kBeat = 1, kClock, kSince, kUntil, kChecksum };

std::uint64_t word_for(const Sighting& sighting) {
  return std::uint64_t{sighting.life} << 32 | sighting.count;
}
std::uint64_t word_for(Time time) { return time.time_since_epoch().count(); }
Time time_in(std::uint64_t word) { return Time(Duration(word)); }

std::uint64_t checksum(const Line& line, const Layout& layout, Seat seat) {
  return hash(std::span(line).subspan(kBeat, kChecksum - kBeat), layout.salt() + seat);
}

// A namespace's number goes to the next one as soon as it has ended, whatever that one's offset.
std::uint64_t this_clock() {
  const std::string offsets = file_contents("/proc/self/timens_offsets");
  return hash(std::span(offsets), this_boot() ^ time_namespace());
}

}  // namespace

Notebook::Notebook(const Member& member) : member_(member), clock_(this_clock()) {
  if (const fs::path folder = state_folder(); !folder.empty())
    path_ = folder / fmt::format("{:016x}.{}.beats", member.layout.salt(), member.platform.host_name());
}

void Notebook::recall(Sightings& sightings) const {
  const Sightings own = read_folder();
  const std::map<Seat, Line> lines = read_lines(sightings);
  const Time now = member_.platform.now();
  for (auto& [seat, seen] : sightings) {
    const Line& line = lines.at(seat);
    if (line[kChecksum] == checksum(line, member_.layout, seat) && line[kBeat] == word_for(seen)) {
      seen.foreign = line[kClock] != clock_;
      seen.since = time_in(seen.foreign ? word_for(now) - (line[kUntil] - line[kSince]) : line[kSince]);
    }
    if (const auto known = own.find(seat); known != own.end() && known->second.is_of_same_beat(seen)) {
      seen.since = std::min(seen.since, known->second.since);
      seen.foreign = false;
    }
  }
}

// The first word is written back as it was.
void Notebook::keep(const Sightings& sightings, Time until) const {
  write_folder(sightings);
  for (auto [seat, line] : read_lines(sightings)) {
    const Sighting& seen = sightings.at(seat);
    line[kBeat] = word_for(seen);
    line[kClock] = clock_;
    line[kSince] = word_for(seen.since);
    line[kUntil] = word_for(std::max(seen.since, until));
    line[kChecksum] = checksum(line, member_.layout, seat);
    post_line(member_.fabric, Layout::seat(seat).swept(), line);
  }
  member_.fabric.complete();
}

Sightings Notebook::read_folder() const {
  std::ifstream file(path_);
  Sightings sightings;
  if (std::uint64_t clock = 0; !(file >> clock) || clock != clock_) return sightings;
  Seat seat = 0;
  Duration::rep since = 0;
  for (Sighting one; file >> seat >> one.life >> one.count >> since && file.get() == '\n';)
    sightings[seat] = {one.life, one.count, Time(Duration(since))};
  return sightings;
}

void Notebook::write_folder(const Sightings& sightings) const {
  if (path_.empty()) return;
  std::error_code ignored;
  fs::create_directories(path_.parent_path(), ignored);
  const fs::path draft = fmt::format("{}.{:x}", path_.string(), system_platform().random());
  std::ofstream file(draft);
  file << clock_ << '\n';
  for (const auto& [seat, one] : sightings)
    file << fmt::format("{} {} {} {}\n", seat, one.life, one.count, one.since.time_since_epoch().count());
  file.close();
  if (file) fs::rename(draft, path_, ignored);
  fs::remove(draft, ignored);
}

std::map<Seat, Line> Notebook::read_lines(const Sightings& sightings) const {
  for (const auto& [seat, seen] : sightings) request_line(member_.fabric, Layout::seat(seat).swept());
  member_.fabric.fence();
  std::map<Seat, Line> lines;
  for (const auto& [seat, seen] : sightings)
    lines[seat] = load_line(member_.fabric, Layout::seat(seat).swept());
  return lines;
}

}  // namespace fablock::cli
