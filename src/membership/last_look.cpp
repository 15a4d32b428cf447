#include "membership/last_look.hpp"

#include "fabric/access.hpp"
#include "membership/job_ender.hpp"
#include "membership/silence.hpp"
#include "platform/interruption.hpp"

namespace fablock::detail {
namespace {

// For each batch of reads, and for a revocation with the end of its job.
constexpr std::chrono::seconds kPatience{1};
// The region itself may have been away between two tries. So a peer gets this long to show that it is back.
constexpr std::chrono::seconds kLastChance{1};
// One whose connections died with a server may wait most of that before it dials again.
constexpr std::chrono::seconds kLastChanceOverANetwork{2};
constexpr std::chrono::milliseconds kPause{20};

struct Suspect {
  SeatedLife who;
  Beat beat;
  Cause cause = Cause::none;  // Of its death.
  Sighting seen{};
};

class LastLook {
 public:
  LastLook(const Member& member, const Notebook& notebook) : member_(member), notebook_(notebook) {}

  bool take(std::span<const Seat> seats, const HasExited& has_exited) {
    Time until = member_.platform.now();  // Each suspect's beat still had its count then.
    std::vector<Suspect> suspects = read_the_others(seats);
    if (suspects.empty()) return false;
    recall(suspects);
    if (has_exited) note_exits(suspects, has_exited);
    // Two machines' clocks do not show how much time has passed between their tries. So each adds a little.
    const auto needs_watching = [&, began = until](const Suspect& suspect) {
      return suspect.cause == Cause::none && suspect.seen.foreign && !is_overdue(suspect, began);
    };
    until = watch(suspects, kLastChance, needs_watching).value_or(until);
    keep(suspects, until);
    for (Suspect& suspect : suspects) {
      if (suspect.cause == Cause::none && is_overdue(suspect, until)) suspect.cause = Cause::silent;
    }
    std::erase_if(suspects, [&](const Suspect& suspect) { return suspect.cause == Cause::none; });
    std::erase_if(suspects, [&](const Suspect& suspect) { return is_held_up(suspect); });
    watch(suspects, member_.pool.costs().network ? kLastChanceOverANetwork : kLastChance,
          [&](const Suspect& suspect) { return suspect.cause == Cause::silent && !is_in_doubt(suspect); });
    return revoke(std::move(suspects));
  }

 private:
  static std::vector<Seat> seats_of(const std::vector<Suspect>& suspects) {
    std::vector<Seat> seats;
    seats.reserve(suspects.size());
    for (const Suspect& suspect : suspects) seats.push_back(suspect.who.seat);
    return seats;
  }

  std::vector<Suspect> read_the_others(std::span<const Seat> seats) const {
    std::vector<Suspect> others;
    for (const Seat seat : seats) {
      const SeatState state = member_.roster.state(seat);
      if (seat != member_.seat && state.live()) others.push_back({{seat, state.life}, {}});
    }
    const OwnDeadline bounded(member_.fabric, member_.platform.now() + kPatience);
    const std::vector<Beat> beats = read_beats(member_.fabric, member_.layout, seats_of(others));
    for (std::size_t i = 0; i < others.size(); ++i) {
      others[i].beat = beats[i];
      others[i].seen = {others[i].who.life, beats[i].count, member_.platform.now()};
    }
    return others;
  }

  void note_exits(std::vector<Suspect>& suspects, const HasExited& has_exited) const {
    std::vector<Seat> seats = seats_of(suspects);
    seats.push_back(member_.seat);
    const OwnDeadline bounded(member_.fabric, member_.platform.now() + kPatience);
    const auto occupants = read_occupants(member_.fabric, member_.layout, seats);
    const Occupant me{.process = member_.platform.process(),
                      .host = occupants.back().value_or(Occupant{}).host};
    for (std::size_t i = 0; i < suspects.size(); ++i) {
      const std::optional<Occupant>& other = occupants[i];
      if (other && other->life == suspects[i].who.life && other->neighbour_of(me) &&
          has_exited(other->name_in(member_.layout)))
        suspects[i].cause = Cause::exited;
    }
  }

  static Sightings sightings_of(const std::vector<Suspect>& suspects) {
    Sightings sightings;
    for (const Suspect& suspect : suspects) sightings[suspect.who.seat] = suspect.seen;
    return sightings;
  }

  void recall(std::vector<Suspect>& suspects) const {
    Sightings sightings = sightings_of(suspects);
    const OwnDeadline bounded(member_.fabric, member_.platform.now() + kPatience);
    notebook_.recall(sightings);
    for (Suspect& suspect : suspects) suspect.seen = sightings.at(suspect.who.seat);
  }

  void keep(const std::vector<Suspect>& suspects, Time until) const {
    const OwnDeadline bounded(member_.fabric, member_.platform.now() + kPatience);
    notebook_.keep(sightings_of(suspects), until);
  }

  // As a watcher counts it, from the beat that was due next.
  bool is_overdue(const Suspect& suspect, Time at) const {
    Silence silence(suspect.who.life, member_.layout.geometry().dead_after);
    silence.observe(suspect.beat, member_.platform.now(), member_.pool.recovered_at());
    return at - suspect.seen.since > silence.time_left() + silence.interval();
  }

  // Its revocation was asked for earlier, and is not worth another wait. This try may have a fence command.
  bool is_held_up(const Suspect& suspect) {
    return !member_.pool.revocation_obstacle(suspect.who.seat).empty() && is_clear(suspect) &&
           !ask_to_revoke(suspect);
  }

  // Whether it has no job that may still run.
  bool is_clear(const Suspect& suspect) {
    const OwnDeadline bounded(member_.fabric, member_.platform.now() + kPatience);
    return !jobs_.clear({&suspect.who, 1}).empty();
  }

  // Another peer has found it dead already.
  bool is_in_doubt(const Suspect& suspect) const {
    const OwnDeadline bounded(member_.fabric, member_.platform.now() + kPatience);
    const JobLine line(member_.layout.salt(), suspect.who.seat, suspect.who.life);
    return line.read(member_.fabric).doubt.has_value();
  }

  // True once it is complete.
  bool ask_to_revoke(const Suspect& suspect) const {
    member_.pool.revoke(suspect.who.seat, {suspect.who.life, member_.seat, suspect.cause});
    return member_.pool.revoked_through(suspect.who.seat) >= suspect.who.life;
  }

  // Stays that long while any suspect is `doubted`. It drops those that beat meanwhile, or that may
  // have been cut off, unless they have exited. Gives when it last looked, if it did.
  std::optional<Time> watch(std::vector<Suspect>& suspects, Duration longest,
                            const std::function<bool(const Suspect&)>& doubted) const {
    Platform& platform = member_.platform;
    const Time began = platform.now();
    std::optional<Time> looked;
    const auto awaited = [&](const Suspect& suspect) {
      return doubted(suspect) && !member_.roster.known_revoked(suspect.who.seat, suspect.who.life);
    };
    while (looked < began + longest && std::ranges::any_of(suspects, awaited)) {
      platform.sleep_until(platform.now() + kPause);
      if (platform.expired(kFarOff)) fail(Errc::timeout, "the last look was interrupted");
      looked = platform.now();
      const OwnDeadline bounded(member_.fabric, *looked + kPatience);
      const std::vector<Beat> beats = read_beats(member_.fabric, member_.layout, every_seat(member_.layout));
      const bool interrupted = member_.pool.recovered_at() > began;
      std::erase_if(suspects, [&](const Suspect& suspect) {
        return suspect.cause != Cause::exited && (interrupted || beats[suspect.who.seat] != suspect.beat);
      });
    }
    return looked;
  }

  bool revoke(std::vector<Suspect> dead) {
    Platform& platform = member_.platform;
    const auto revoked = [&](const Suspect& suspect) {
      const OwnDeadline bounded(member_.fabric, platform.now() + kPatience);
      return is_clear(suspect) && ask_to_revoke(suspect);
    };
    const auto is_hopeless = [&](const Suspect& suspect) { return jobs_.has_failed(suspect.who); };
    const Time deadline = platform.now() + kPatience;
    std::size_t ended = std::erase_if(dead, revoked);
    while (!std::ranges::all_of(dead, is_hopeless) && !platform.expired(deadline)) {
      platform.sleep_until(platform.now() + kPause / 4);
      ended += std::erase_if(dead, revoked);
    }
    if (ended == 0) return false;
    const OwnDeadline bounded(member_.fabric, platform.now() + kPatience);
    ring_roster_bell(platform, member_.fabric);
    return true;
  }

  const Member& member_;
  const Notebook& notebook_;
  JobEnder jobs_{member_};
};

}  // namespace

bool take_last_look(const Member& member, std::span<const Seat> seats, const Notebook& notebook,
                    const HasExited& has_exited) {
  return LastLook(member, notebook).take(seats, has_exited);
}

}  // namespace fablock::detail
