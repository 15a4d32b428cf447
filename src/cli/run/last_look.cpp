#include "cli/run/last_look.hpp"

#include "cli/run/sightings.hpp"
#include "fabric/access.hpp"
#include "fabric/file/medium.hpp"
#include "membership/seats.hpp"
#include "membership/silence.hpp"
#include "platform/job.hpp"
#include "platform/proc.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

// For each batch of reads, for a killed job to go, and for a revocation.
constexpr std::chrono::seconds kPatience{1};
// The region itself may have been away between two tries. So a peer gets this long to show that it is back.
constexpr std::chrono::seconds kLastChance{1};
constexpr std::chrono::milliseconds kPause{20};

struct Suspect {
  SeatedLife who;
  Beat beat;
  std::optional<PeerName> neighbour;
  Cause cause = Cause::none;  // Of its death.
  Sighting seen{};

  // Empty unless it runs a job on this host.
  std::optional<JobFate> end_job() const {
    const std::optional<JobName> name = job();
    return name ? std::optional(name->end(Time::clock::now() + kPatience)) : std::nullopt;
  }
  std::optional<JobName> job() const { return neighbour ? JobName::of_peer(*neighbour) : std::nullopt; }
};

// A job has exited only once all of it is known to have ended.
bool finish_if_exited(const Suspect& suspect) {
  if (const std::optional<JobName> job = suspect.job())
    return has_exited(job->keeper()) && suspect.end_job() == JobFate::gone;
  return suspect.neighbour && has_exited(static_cast<pid_t>(suspect.neighbour->process.number));
}

class LastLook {
 public:
  explicit LastLook(const Member& member) : member_(member) {}

  bool take() {
    Time until = member_.platform.now();  // Each suspect's beat still had its count then.
    std::vector<Suspect> suspects = read_the_others();
    recall(suspects);
    for (Suspect& suspect : suspects) {
      if (finish_if_exited(suspect)) suspect.cause = Cause::exited;
    }
    // Two machines' clocks do not show how much time has passed between their tries. So each adds a little.
    const auto needs_watching = [&, began = until](const Suspect& suspect) {
      return suspect.cause == Cause::none && suspect.seen.foreign && !is_overdue(suspect, began);
    };
    until = watch(suspects, needs_watching).value_or(until);
    keep(suspects, until);
    for (Suspect& suspect : suspects) {
      if (suspect.cause == Cause::none && is_overdue(suspect, until)) suspect.cause = Cause::silent;
    }
    std::erase_if(suspects, [&](const Suspect& suspect) { return suspect.cause == Cause::none; });
    std::erase_if(suspects, [&](const Suspect& suspect) { return is_held_up(suspect); });
    watch(suspects, [](const Suspect& suspect) { return suspect.cause == Cause::silent; });
    return revoke(std::move(suspects));
  }

 private:
  std::vector<Suspect> read_the_others() const {
    std::vector<Seat> seats;
    std::vector<Suspect> others;
    for (Seat seat = 0; seat < member_.layout.seats(); ++seat) {
      const SeatState state = member_.roster.state(seat);
      if (seat == member_.seat || !state.live()) continue;
      seats.push_back(seat);
      others.push_back({{seat, state.life}, {}, std::nullopt});
    }
    const OwnDeadline bounded(member_.fabric, member_.platform.now() + kPatience);
    const std::vector<Beat> beats = read_beats(member_.fabric, member_.layout, seats);
    const auto occupants = read_occupants(member_.fabric, member_.layout, seats);
    const Occupant me{.process = member_.platform.process(), .host = own_host()};
    for (std::size_t i = 0; i < others.size(); ++i) {
      others[i].beat = beats[i];
      others[i].seen = {others[i].who.life, beats[i].count, member_.platform.now()};
      const std::optional<Occupant>& occupant = occupants[i];
      if (occupant && occupant->life == others[i].who.life && occupant->neighbour_of(me))
        others[i].neighbour = occupant->name_in(member_.layout);
    }
    return others;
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

  std::string own_host() const {
    const auto mine = read_occupants(member_.fabric, member_.layout, std::span(&member_.seat, 1));
    return mine.front().value_or(Occupant{}).host;
  }

  // As a watcher counts it, from the beat that was due next.
  bool is_overdue(const Suspect& suspect, Time at) const {
    Silence silence(suspect.who.life, member_.layout.geometry().dead_after);
    silence.observe(suspect.beat, member_.platform.now(), member_.pool.recovered_at());
    return at - suspect.seen.since > silence.time_left() + silence.interval();
  }

  // Its revocation was asked for earlier, and is not worth another wait. This try may have a fence command.
  bool is_held_up(const Suspect& suspect) const {
    return !member_.pool.revocation_obstacle(suspect.who.seat).empty() && !ask_to_revoke(suspect);
  }

  // True once it is complete.
  bool ask_to_revoke(const Suspect& suspect) const {
    member_.pool.revoke(suspect.who.seat, {suspect.who.life, member_.seat, suspect.cause});
    return member_.pool.revoked_through(suspect.who.seat) >= suspect.who.life;
  }

  // Stays for kLastChance while any suspect is `doubted`. It drops those that beat meanwhile, or that may
  // have been cut off, unless they have exited. Gives when it last looked, if it did.
  std::optional<Time> watch(std::vector<Suspect>& suspects,
                            const std::function<bool(const Suspect&)>& doubted) const {
    Platform& platform = member_.platform;
    const Time began = platform.now();
    std::optional<Time> looked;
    while (looked < began + kLastChance && std::ranges::any_of(suspects, doubted)) {
      platform.sleep_until(platform.now() + kPause);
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

  bool revoke(std::vector<Suspect> dead) const {
    std::erase_if(dead, [](const Suspect& suspect) {
      return suspect.cause == Cause::silent && suspect.end_job() == JobFate::lingers;
    });
    if (dead.empty()) return false;
    const auto revoked = [&](const Suspect& suspect) { return ask_to_revoke(suspect); };
    try_for(kPatience, [&] { return std::ranges::count_if(dead, revoked) == std::ssize(dead); });
    const OwnDeadline bounded(member_.fabric, member_.platform.now() + kPatience);
    ring_roster_bell(member_.platform, member_.fabric);
    return std::ranges::any_of(dead, revoked);
  }

  const Member& member_;
  const Notebook notebook_{member_};
};

}  // namespace

bool revoke_the_dead(Peer& peer) {
  const Result<bool> revoked =
      attempt([&] { return LastLook(*peer.tenure(peer.platform().now())->member).take(); });
  return revoked && *revoked;
}

}  // namespace fablock::cli
