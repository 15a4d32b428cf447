#include "membership/seats.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "fabric/access.hpp"
#include "fabric/job_line.hpp"
#include "membership/revocations.hpp"
#include "region/checked_word.hpp"
#include "region/quotas.hpp"

namespace fablock::detail {
namespace {

using std::chrono::milliseconds;

constexpr std::uint64_t kRoutine = 2;  // In the roster bell.

// Each word carries its own check, so a write that is cut short never looks like damage.
void put(Line& line, const Layout& layout, Address address, std::size_t word, std::uint64_t value) {
  CheckedWord(address, word, 32, layout.salt()).put(line, value);
}

std::optional<std::uint32_t> get(const Line& line, const Layout& layout, Address address, std::size_t word) {
  return CheckedWord(address, word, 32, layout.salt()).get(line);
}

// Reads one line of each seat in one batch.
template <class Load>
auto read_each(Fabric& fabric, const Layout& layout, std::span<const Seat> seats,
               Address (SeatLines::*line)() const, Load load) {
  for (const Seat seat : seats) request_line(fabric, (Layout::seat(seat).*line)());
  fabric.fence();
  std::vector<decltype(load(fabric, layout, 0))> found;
  found.reserve(seats.size());
  for (const Seat seat : seats) found.push_back(load(fabric, layout, seat));
  return found;
}

enum DoorWord { kUncheckedDoor, kCheckedDoor, kFirstRevocationCount };

Door load_door(Fabric& fabric, const Layout& layout, Seat seat) {
  return decode_door(layout, seat, load_line(fabric, Layout::seat(seat).door()));
}

// The pulse needs no check, since a watcher asks only whether it has changed.
enum BeatWord { kPulse, kLife, kLease, kGrace, kInterval, kQueuedThreads, kLongestWait, kWaitedFor };

// The pulse has the life too, with the program's version laid over its high bits.
constexpr unsigned kVersionAt = 8;

// These share a word with the number of queued threads.
constexpr std::uint32_t kMigrator = 1U << 24;
constexpr std::uint32_t kNeedsLostStripe = 1U << 25;
constexpr unsigned kLostStripeAt = 26;

Beat load_beat(Fabric& fabric, const Layout& layout, Seat seat) {
  const Address address = Layout::seat(seat).beat();
  const Line line = load_line(fabric, address);
  const auto count = static_cast<std::uint32_t>(line[kPulse]);
  const auto life = get(line, layout, address, kLife);
  const auto lease = get(line, layout, address, kLease);
  const auto grace = get(line, layout, address, kGrace);
  const auto interval = get(line, layout, address, kInterval);
  if (!life || !lease || !grace || !interval) return {.count = count, .damaged = true};
  const std::uint32_t threads = get(line, layout, address, kQueuedThreads).value_or(0);
  const ThreadQueue queue{threads % kMigrator,
                          milliseconds(get(line, layout, address, kLongestWait).value_or(0)),
                          get(line, layout, address, kWaitedFor).value_or(0)};
  return {*life,
          count,
          milliseconds(*lease),
          milliseconds(*grace),
          std::chrono::microseconds(*interval),
          queue,
          (threads & kMigrator) != 0,
          {static_cast<std::uint8_t>(threads >> kLostStripeAt), (threads & kNeedsLostStripe) != 0}};
}

ProgramVersion load_version(Fabric& fabric, const Layout& layout, Seat seat) {
  const Address address = Layout::seat(seat).beat();
  const Line line = load_line(fabric, address);
  const auto mixed = static_cast<std::uint32_t>(line[kPulse] >> 32);
  return (mixed ^ get(line, layout, address, kLife).value_or(mixed)) >> kVersionAt;
}

// A word server sends no more than is asked for.
void request_life(Fabric& fabric, Address address, std::size_t word) {
  fabric.invalidate(address + word * sizeof(std::uint64_t), sizeof(std::uint64_t));
}

std::optional<Life> load_life(Fabric& fabric, const Layout& layout, Address address, std::size_t word) {
  Line line{};
  fabric.load(address + word * sizeof(std::uint64_t),
              std::as_writable_bytes(std::span(line).subspan(word, 1)));
  return get(line, layout, address, word);
}

std::optional<Life> load_swept(Fabric& fabric, const Layout& layout, Seat seat) {
  return load_life(fabric, layout, Layout::seat(seat).swept(), 0);
}

enum OccupantWord { kLifeAndProcess, kKernel, kHost, kHostAndLifeline = 6, kChecksum };

std::optional<Occupant> load_occupant(Fabric& fabric, const Layout& layout, Seat seat) {
  return decode_occupant(layout, load_line(fabric, Layout::seat(seat).identity()));
}

// Where the beat is damaged the door is the other witness, and where both are, somebody may sit there.
Life load_newest_life(Fabric& fabric, const Layout& layout, Seat seat) {
  if (const auto life = load_life(fabric, layout, Layout::seat(seat).beat(), kLife)) return *life;
  return read_doors(fabric, layout, std::span(&seat, 1)).front().life.value_or(kRetiredLife);
}

}  // namespace

void post_new_seats(Fabric& fabric, const Layout& layout) {
  post_word(fabric, Layout::roster_bell(), 1);
  for (Seat seat = 0; seat < layout.seats(); ++seat) {
    post_door(fabric, layout, seat, 0);
    post_beat(fabric, layout, seat, {});
    post_swept(fabric, layout, seat, 0);
  }
}

void post_door(Fabric& fabric, const Layout& layout, Seat seat, Life life,
               const RevocationCounts& revocations) {
  const Address address = Layout::seat(seat).door();
  Line line{life};
  put(line, layout, address, kCheckedDoor, life);
  for (std::size_t word = kFirstRevocationCount; const RevocationCount count : revocations)
    line[word++] = std::bit_cast<std::uint64_t>(count);
  post_line(fabric, address, line);
}

Door decode_door(const Layout& layout, Seat seat, const Line& line) {
  Door door{static_cast<Life>(line[kUncheckedDoor]),
            get(line, layout, Layout::seat(seat).door(), kCheckedDoor)};
  for (std::size_t word = kFirstRevocationCount; RevocationCount & count : door.revocations)
    count = std::bit_cast<RevocationCount>(line[word++]);
  return door;
}

std::vector<Door> read_doors(Fabric& fabric, const Layout& layout, std::span<const Seat> seats) {
  return read_each(fabric, layout, seats, &SeatLines::door, load_door);
}

Duration beat_interval(Duration lease) { return std::min(lease / 4, Duration(milliseconds(25))); }

void post_beat(Fabric& fabric, const Layout& layout, Seat seat, const Beat& beat) {
  const Address address = Layout::seat(seat).beat();
  // If a crash tears what a migration writes, the next takes the life from the pulse, as format 1 had it.
  const bool of_a_peer = !beat.migrator && beat.lease != milliseconds(0);
  const ProgramVersion version = of_a_peer ? this_version() : 0;
  Line line{std::uint64_t{beat.life ^ version << kVersionAt} << 32 | beat.count};
  put(line, layout, address, kLife, beat.life);
  put(line, layout, address, kLease, beat.lease.count());
  put(line, layout, address, kGrace, beat.grace.count());
  put(line, layout, address, kInterval, beat.interval.count());
  const std::uint32_t lost = std::uint32_t{beat.lost_stripe.number} << kLostStripeAt |
                             (beat.lost_stripe.needed ? kNeedsLostStripe : 0);
  put(line, layout, address, kQueuedThreads,
      lost | (beat.migrator ? kMigrator : beat.queue.threads % kMigrator));
  put(line, layout, address, kLongestWait,
      std::min<std::uint64_t>(beat.queue.longest_wait.count(), UINT32_MAX));
  put(line, layout, address, kWaitedFor, beat.queue.domain);
  post_line(fabric, address, line);
}

std::vector<Beat> read_beats(Fabric& fabric, const Layout& layout, std::span<const Seat> seats) {
  return read_each(fabric, layout, seats, &SeatLines::beat, load_beat);
}

std::vector<ProgramVersion> read_versions(Fabric& fabric, const Layout& layout, std::span<const Seat> seats) {
  return read_each(fabric, layout, seats, &SeatLines::beat, load_version);
}

std::string host_label(const std::string& host) {
  if (host.size() <= Occupant::kMaxHostLength) return host;
  return text(host.substr(0, Occupant::kMaxHostLength - 9), '~', std::hex,
              std::hash<std::string>{}(host) >> 32);
}

std::optional<Occupant> decode_occupant(const Layout& layout, const Line& line) {
  const auto is_sealed = [&](bool has_job_record) {
    return line[kChecksum] == occupant_seal(layout.salt(), line, has_job_record);
  };
  if (!is_sealed(false) && !is_sealed(true)) return std::nullopt;
  const auto* host = reinterpret_cast<const char*>(&line[kHost]);
  return Occupant{static_cast<Life>(line[kLifeAndProcess] >> 32),
                  {line[kKernel], static_cast<std::uint32_t>(line[kLifeAndProcess])},
                  {host, strnlen(host, Occupant::kMaxHostLength)},
                  static_cast<std::uint32_t>(line[kHostAndLifeline] >> 32)};
}

Line encode_occupant(const Layout& layout, const Occupant& occupant) {
  Line line{};
  line[kLifeAndProcess] = std::uint64_t{occupant.life} << 32 | occupant.process.number;
  line[kKernel] = occupant.process.kernel;
  line[kHostAndLifeline] = std::uint64_t{occupant.lifeline} << 32;
  occupant.host.copy(reinterpret_cast<char*>(&line[kHost]), Occupant::kMaxHostLength);
  line[kChecksum] = occupant_seal(layout.salt(), line, false);
  return line;
}

void write_occupant(Fabric& fabric, const Layout& layout, Seat seat, const Occupant& occupant) {
  write_line(fabric, Layout::seat(seat).identity(), encode_occupant(layout, occupant));
}

std::vector<std::optional<Occupant>> read_occupants(Fabric& fabric, const Layout& layout,
                                                    std::span<const Seat> seats) {
  return read_each(fabric, layout, seats, &SeatLines::identity, load_occupant);
}

void post_swept(Fabric& fabric, const Layout& layout, Seat seat, Life life) {
  const Address address = Layout::seat(seat).swept();
  Line line{};
  put(line, layout, address, 0, life);
  post_line(fabric, address, line);
}

std::vector<std::optional<Life>> read_swept(Fabric& fabric, const Layout& layout,
                                            std::span<const Seat> seats) {
  return read_each(fabric, layout, seats, &SeatLines::swept, load_swept);
}

void ring_roster_bell(Platform& platform, Fabric& fabric, News news) {
  post_word(fabric, Layout::roster_bell(),
            platform.random() << 2 | (news == News::routine ? kRoutine : 0) | 1);
  fabric.complete();
}

bool is_routine(std::uint64_t bell) { return (bell & kRoutine) != 0; }

std::vector<Seat> first_seats(std::uint32_t count) {
  std::vector<Seat> seats(count);
  std::iota(seats.begin(), seats.end(), 0);
  return seats;
}

std::vector<Seat> open_seats(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  return first_seats(read_open_seats(fabric, layout, stripe));
}

std::vector<Life> read_newest_lives(Fabric& fabric, const Layout& layout, std::span<const Seat> seats) {
  return read_each(fabric, layout, seats, &SeatLines::beat, load_newest_life);
}

std::vector<SeatState> read_seats(Fabric& fabric, Pool& pool, const Layout& layout, std::uint32_t count) {
  count = std::min(count, layout.seats());
  request_banks(fabric, layout, 0);
  for (Seat seat = 0; seat < count; ++seat) {
    request_life(fabric, Layout::seat(seat).beat(), kLife);
    request_life(fabric, Layout::seat(seat).swept(), 0);
  }
  fabric.fence();
  fabric.dispatch();
  const std::vector<std::optional<Revocation>> revocations = read_sound_revocations(pool, 0, count);
  if (const std::uint32_t open = load_open_seats(fabric, layout, 0); open > count)
    return read_seats(fabric, pool, layout, open);
  std::vector<SeatState> states(count);
  for (Seat seat = 0; seat < count; ++seat) {
    const Life newest = load_newest_life(fabric, layout, seat);
    const Revocation revocation = revocations[seat].value_or(Revocation{});
    SeatState& state = states[seat];
    state.swept = load_swept(fabric, layout, seat).value_or(0);
    state.revoked = std::max(revocation.life, state.swept);
    state.revoker = revocation.by;
    // A life begins only after the one before it is revoked. One that began during these reads rings after
    // them.
    state.life = std::clamp(newest, state.revoked, next_life(state.revoked).value_or(state.revoked));
  }
  return states;
}

}  // namespace fablock::detail
