#include "lock/footprint.hpp"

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

// A life that would write more often than this leaves its footprint blank for a while.
constexpr unsigned kMostWrites = 50;
constexpr Duration kCountedOver = 100ms, kBlankFor = 1s;
// Even a call with no time waits so long for another thread's write, which only a silent server holds up.
constexpr Duration kShortestWait = 100ms;

CheckedWord word_in(const OfficeMap& map, Seat seat, std::size_t word) {
  return {map.footprint(seat), word, kBitsInAWord, map.salt()};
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

Line with_checks(const OfficeMap& map, Seat seat, Line line) {
  for (std::size_t word = 0; word < line.size(); ++word) word_in(map, seat, word).put(line, line[word]);
  return line;
}

Line load_bits(Fabric& fabric, const OfficeMap& map, Seat seat) {
  Line line = load_line(fabric, map.footprint(seat));
  for (std::size_t word = 0; word < line.size(); ++word)
    line[word] = word_in(map, seat, word).get(line).value_or(kOnes);  // [footprint-damage]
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
  post_line(fabric, map.footprint(seat), empty ? with_checks(map, seat, {}) : kBlank);
}

bool footprint_has(Fabric& fabric, const OfficeMap& map, Seat seat, DomainIndex index) {
  request_line(fabric, map.footprint(seat));
  fabric.fence();
  return index == kCatalogueIndex || covers(load_bits(fabric, map, seat), index);
}

Footprints::Footprints(Member& member, std::uint32_t stripe, std::span<const Seat> seats) {
  const std::optional<OfficeMap> map = map_on(member, stripe);
  if (!map) return;
  seats_by_bit_.assign(kBits, SeatSet().set());
  for (const Seat seat : seats) request_line(member.fabric, map->footprint(seat));
  member.fabric.fence();
  for (const Seat seat : seats) {
    const Line line = load_bits(member.fabric, *map, seat);
    for (unsigned bit = 0; bit < kBits; ++bit) seats_by_bit_[bit][seat] = has_bit(line, bit);
  }
}

// The catalogue's lock is used before a region has its offices.
SeatSet Footprints::seats_in(DomainIndex index) const {
  SeatSet seats = SeatSet().set();
  if (seats_by_bit_.empty() || index == kCatalogueIndex) return seats;
  for (const unsigned bit : bits_for(index)) seats &= seats_by_bit_[bit];
  return seats;
}

Footprints footprints_for_repairs(Member& member, DomainIndex index, std::size_t repairs) {
  if (repairs <= 1) return {};
  const Tuning tuning(member.pool.costs());
  const bool all = tuning.reads_every_slot(member.layout.seats(), member.roster.live_count());
  const std::vector<Seat> seats = all ? every_seat(member.layout) : member.roster.present_seats();
  if (!tuning.reads_footprints(seats.size(), repairs * seats.size())) return {};
  return {member, member.layout.stripe_of(index), seats};
}

void FootprintWriter::enter(std::span<const DomainIndex> domains) {
  Stripes outdated = 0;
  std::unique_lock lock(mutex_);
  for (const DomainIndex index : domains) {
    if (index == kCatalogueIndex) continue;
    const std::uint32_t stripe = member_.layout.stripe_of(index);
    Stripe& mine = stripes_[stripe];
    if (follows_calls_ || mine.at_rest_from.size() <= kBits) mine.at_rest_from[index] = kNever;
    const bool may_shrink = mine.written == kBlank ? member_.platform.now() >= mine.blank_until
                                                   : mine.at_rest_from.size() >= mine.trim_at;
    if (!covers(mine.written, index) || may_shrink) outdated |= only_stripe(stripe);
  }
  lock.unlock();
  for (; outdated != 0; outdated &= outdated - 1) write(std::countr_zero(outdated));
}

void FootprintWriter::leave(DomainIndex index, Duration stay) {
  if (index == kCatalogueIndex) return;
  const Time from = stay == Duration::zero() ? Time::min() : member_.platform.now() + stay;
  const std::lock_guard lock(mutex_);
  stripes_[member_.layout.stripe_of(index)].at_rest_from[index] = from;
}

void FootprintWriter::write(std::uint32_t stripe) {
  const std::optional<OfficeMap> map = map_on(member_, stripe);
  Stripe& mine = stripes_[stripe];
  const Time deadline = std::max(member_.fabric.deadline(), member_.platform.now() + kShortestWait);
  if (!mine.writing.try_enter() && !mine.writing.enter(member_.platform, deadline))
    fail(Errc::timeout, "stripe ", stripe, " takes no more writes");
  const Passage passage(mine.writing, member_.platform);

  std::unique_lock lock(mutex_);
  const Line line = map ? next_line(mine, *map) : kBlank;
  if (line == kBlank) mine.blank_until = member_.platform.now() + kBlankFor;
  const bool changes = std::exchange(mine.written, {}) != line;
  lock.unlock();
  if (map && changes) write_line(member_.fabric, map->footprint(member_.seat), line);
  lock.lock();
  mine.written = line;
}

Line FootprintWriter::next_line(Stripe& mine, const OfficeMap& map) {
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
  return with_checks(map, member_.seat, line);
}

}  // namespace fablock::detail
