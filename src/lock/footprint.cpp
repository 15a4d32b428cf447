#include "lock/footprint.hpp"

#include <set>

#include "fabric/access.hpp"
#include "lock/tuning.hpp"
#include "membership/seats.hpp"
#include "platform/hash.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kBitsInAWord = 40, kBits = Line().size() * kBitsInAWord;
constexpr std::uint64_t kOnes = ~std::uint64_t{0};
constexpr Line kBlank{kOnes, kOnes, kOnes, kOnes, kOnes, kOnes, kOnes, kOnes};

// A life that would write a line more often than this leaves it blank for a while.
constexpr unsigned kMostWrites = 16;
constexpr Duration kCountedOver = 100ms, kBlankFor = 1s;
// Even a call with no time waits so long for another thread's write, which only a silent server holds up.
constexpr Duration kShortestWait = 100ms;

CheckedWord word_in(const Layout& layout, Address line, std::size_t word) {
  return {line, word, kBitsInAWord, layout.salt()};
}

// All of a domain's bits are in one line, so that one write adds it.
std::uint32_t line_for(DomainIndex index) {
  return (hash(std::span(&index, 1)) >> 32) % OfficeMap::kFootprintLines;
}

std::array<unsigned, 3> bits_for(DomainIndex index) {
  std::uint64_t rest = hash(std::span(&index, 1));
  std::array<unsigned, 3> bits{};
  for (unsigned& bit : bits) bit = std::exchange(rest, rest / kBits) % kBits;
  return bits;
}

bool has_bit(const Line& line, unsigned bit) {
  return (line[bit / kBitsInAWord] >> bit % kBitsInAWord & 1) != 0;
}

Line with_checks(const Layout& layout, Address address, Line line) {
  for (std::size_t word = 0; word < line.size(); ++word) word_in(layout, address, word).put(line, line[word]);
  return line;
}

Line load_bits(Fabric& fabric, const Layout& layout, Address address) {
  Line line = load_line(fabric, address);
  for (std::size_t word = 0; word < line.size(); ++word)
    line[word] = word_in(layout, address, word).get(line).value_or(kOnes);  // [footprint-damage]
  return line;
}

bool covers(const Line& line, DomainIndex index) {
  return std::ranges::all_of(bits_for(index), [&](unsigned bit) { return has_bit(line, bit); });
}

std::optional<OfficeMap> map_on(Member& member, std::uint32_t stripe) {
  const OfficeSpace space = member.office_spaces.on(member.fabric, stripe);
  return space ? std::optional(OfficeMap(member.layout, space, {})) : std::nullopt;
}

}  // namespace

void post_new_footprint(Fabric& fabric, const OfficeMap& map, Seat seat, bool empty) {
  for (std::uint32_t line = 0; line < OfficeMap::kFootprintLines; ++line) {
    const Address address = map.footprint(seat, line);
    post_line(fabric, address, empty ? with_checks(map.layout(), address, {}) : kBlank);
  }
}

bool footprint_has(Fabric& fabric, const OfficeMap& map, Seat seat, DomainIndex index) {
  const Address address = map.footprint(seat, line_for(index));
  request_line(fabric, address);
  fabric.fence();
  return index == kCatalogueIndex || covers(load_bits(fabric, map.layout(), address), index);
}

Footprints::Footprints(Member& member, std::uint32_t stripe, std::span<const Seat> seats) {
  const std::optional<OfficeMap> map = map_on(member, stripe);
  if (!map) return;
  seats_by_bit_.assign(std::size_t{kBits} * OfficeMap::kFootprintLines, SeatSet().set());
  for (const Seat seat : seats)
    member.fabric.invalidate(map->footprint(seat), OfficeMap::kFootprintLines * kLineBytes);
  member.fabric.fence();
  for (const Seat seat : seats) {
    for (std::uint32_t number = 0; number < OfficeMap::kFootprintLines; ++number) {
      const Line line = load_bits(member.fabric, member.layout, map->footprint(seat, number));
      for (unsigned bit = 0; bit < kBits; ++bit)
        seats_by_bit_[number * kBits + bit][seat] = has_bit(line, bit);
    }
  }
}

// The catalogue's lock is used before a region has its offices.
SeatSet Footprints::seats_in(DomainIndex index) const {
  SeatSet seats = SeatSet().set();
  if (seats_by_bit_.empty() || index == kCatalogueIndex) return seats;
  for (const unsigned bit : bits_for(index)) seats &= seats_by_bit_[line_for(index) * kBits + bit];
  return seats;
}

bool worth_reading_footprints(const Member& member, std::size_t seats, std::size_t lines) {
  return Tuning(member.pool.costs()).reads_first(seats * OfficeMap::kFootprintLines, lines);
}

bool repairs_read_every_slot(const Member& member) {
  const std::uint32_t quota = member.roster.seats() - member.layout.seats_beyond_quota();
  return Tuning(member.pool.costs()).reads_every_slot(quota, member.roster.live_count());
}

Footprints footprints_for_repairs(Member& member, DomainIndex index, std::size_t repairs) {
  if (repairs <= 1) return {};
  const std::vector<Seat> seats =
      repairs_read_every_slot(member) ? first_seats(member.roster.seats()) : member.roster.present_seats();
  if (!worth_reading_footprints(member, seats.size(), repairs * seats.size())) return {};
  return {member, member.layout.stripe_of(index), seats};
}

std::size_t FootprintWriter::number_for(DomainIndex index) const {
  return member_.layout.stripe_of(index) * OfficeMap::kFootprintLines + line_for(index);
}

void FootprintWriter::enter(std::span<const DomainIndex> domains) {
  std::set<std::size_t> outdated;
  std::unique_lock lock(mutex_);
  for (const DomainIndex index : domains) {
    if (index == kCatalogueIndex) continue;
    OwnLine& mine = lines_[number_for(index)];
    if (follows_calls_ || mine.at_rest_from.size() <= kBits) mine.at_rest_from[index] = kNever;
    const bool may_shrink = mine.written == kBlank ? member_.platform.now() >= mine.blank_until
                                                   : mine.at_rest_from.size() >= mine.trim_at;
    if (!covers(mine.written, index) || may_shrink) outdated.insert(number_for(index));
  }
  lock.unlock();
  for (const std::size_t number : outdated) write(number);
}

void FootprintWriter::leave(DomainIndex index, Duration stay) {
  if (index == kCatalogueIndex) return;
  const Time from = stay == Duration::zero() ? Time::min() : member_.platform.now() + stay;
  const std::lock_guard lock(mutex_);
  lines_[number_for(index)].at_rest_from[index] = from;
}

void FootprintWriter::write(std::size_t number) {
  const std::optional<OfficeMap> map = map_on(member_, number / OfficeMap::kFootprintLines);
  const Address address = map ? map->footprint(member_.seat, number % OfficeMap::kFootprintLines) : 0;
  OwnLine& mine = lines_[number];
  const Time deadline = std::max(member_.fabric.deadline(), member_.platform.now() + kShortestWait);
  if (!mine.writing.try_enter() && !mine.writing.enter(member_.platform, deadline))
    fail(Errc::timeout, "stripe ", number / OfficeMap::kFootprintLines, " takes no more writes");
  const Passage passage(mine.writing, member_.platform);

  std::unique_lock lock(mutex_);
  const Line line = map ? next_line(mine, address) : kBlank;
  if (line == kBlank) mine.blank_until = member_.platform.now() + kBlankFor;
  const bool changes = std::exchange(mine.written, {}) != line;
  lock.unlock();
  if (map && changes) write_line(member_.fabric, address, line);
  lock.lock();
  mine.written = line;
}

Line FootprintWriter::next_line(OwnLine& mine, Address address) {
  const Time now = member_.platform.now();
  if (mine.written == kBlank || mine.at_rest_from.size() >= mine.trim_at) {
    std::erase_if(mine.at_rest_from, [&](const auto& domain) { return domain.second <= now; });
    mine.trim_at = mine.at_rest_from.size() * 5 / 4 + 4;
  }
  if (now >= mine.counted_from + kCountedOver) {
    mine.counted_from = now;
    mine.writes = 0;
  }
  if ((follows_calls_ && ++mine.writes > kMostWrites) || mine.at_rest_from.size() > kBits) return kBlank;
  // [footprint-inherits]
  if (!member_.roster.known_swept(member_.seat, last_ended(member_.life - 1))) return kBlank;

  Line line{};
  for (const auto& [index, since] : mine.at_rest_from) {
    for (const unsigned bit : bits_for(index))
      line[bit / kBitsInAWord] |= std::uint64_t{1} << bit % kBitsInAWord;
  }
  return with_checks(member_.layout, address, line);
}

}  // namespace fablock::detail
