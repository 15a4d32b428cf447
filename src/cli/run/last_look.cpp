#include "cli/run/last_look.hpp"

#include <fmt/core.h>

#include <fstream>
#include <map>

#include "fabric/access.hpp"
#include "fabric/file/medium.hpp"
#include "membership/seats.hpp"
#include "membership/silence.hpp"
#include "platform/job.hpp"
#include "platform/proc.hpp"
#include "platform/state_folder.hpp"
#include "platform/system.hpp"

namespace fablock::cli {
namespace {

using namespace detail;
namespace fs = std::filesystem;

// For each batch of reads, and for a revocation.
constexpr std::chrono::seconds kPatience{1};
// The region itself may have been away between two tries. So a peer gets this long to show that it is back.
constexpr std::chrono::seconds kLastChance{1};

struct Sighting {
  Life life = 0;
  std::uint32_t count = 0;
  Time since;  // The beat had that count by then.
};

using Sightings = std::map<Seat, Sighting>;

// Of one region, by one machine's steady clock. Losing them only costs another lease.
class Notebook {
 public:
  explicit Notebook(const Member& member) {
    if (const fs::path folder = state_folder(); !folder.empty())
      path_ = folder / fmt::format("{:016x}.{}.beats", member.layout.salt(), member.platform.host_name());
  }

  Sightings read() const {
    std::ifstream file(path_);
    Sightings sightings;
    if (std::string clock; !std::getline(file, clock) || clock != clock_) return sightings;
    Seat seat = 0;
    Duration::rep since = 0;
    for (Sighting one; file >> seat >> one.life >> one.count >> since && file.get() == '\n';)
      sightings[seat] = {one.life, one.count, Time(Duration(since))};
    return sightings;
  }

  void write(const Sightings& sightings) const {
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

 private:
  fs::path path_;
  const std::string clock_ = fmt::format("{:x} {}", this_boot(), time_namespace());
};

struct Suspect {
  SeatedLife who;
  Beat beat;
  std::optional<PeerName> neighbour;
  Cause cause = Cause::none;  // Of its death.

  std::optional<JobName> job() const { return neighbour ? JobName::of_peer(*neighbour) : std::nullopt; }
};

// A job has exited only once all of it is known to have ended.
bool finish_if_exited(const Suspect& suspect) {
  if (const std::optional<JobName> job = suspect.job()) return has_exited(job->keeper()) && job->end();
  return suspect.neighbour && has_exited(static_cast<pid_t>(suspect.neighbour->process.number));
}

class LastLook {
 public:
  explicit LastLook(const Member& member) : member_(member) {}

  bool take() {
    const Time began = member_.platform.now();
    std::vector<Suspect> suspects = read_the_others();
    const Notebook notebook(member_);
    const Sightings earlier = notebook.read();
    Sightings sightings;
    for (Suspect& suspect : suspects) {
      Sighting seen{suspect.who.life, suspect.beat.count, member_.platform.now()};
      const auto known = earlier.find(suspect.who.seat);
      if (known != earlier.end() && known->second.life == seen.life && known->second.count == seen.count)
        seen.since = known->second.since;
      sightings[suspect.who.seat] = seen;
      if (finish_if_exited(suspect)) {
        suspect.cause = Cause::exited;
      } else if (began - seen.since > allowance(suspect)) {
        suspect.cause = Cause::silent;
      }
    }
    notebook.write(sightings);
    std::erase_if(suspects, [&](const Suspect& suspect) { return suspect.cause == Cause::none; });
    std::erase_if(suspects, [&](const Suspect& suspect) { return is_held_up(suspect); });
    spare_those_that_beat(suspects);
    return revoke(suspects);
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
      const std::optional<Occupant>& occupant = occupants[i];
      if (occupant && occupant->life == others[i].who.life && occupant->neighbour_of(me))
        others[i].neighbour = occupant->name_in(member_.layout);
    }
    return others;
  }

  std::string own_host() const {
    const auto mine = read_occupants(member_.fabric, member_.layout, std::span(&member_.seat, 1));
    return mine.front().value_or(Occupant{}).host;
  }

  // As a watcher counts it, from the beat that was due next.
  Duration allowance(const Suspect& suspect) const {
    Silence silence(suspect.who.life, member_.layout.geometry().dead_after);
    silence.observe(suspect.beat, member_.platform.now(), member_.pool.recovered_at());
    return silence.time_left() + silence.interval();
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

  void spare_those_that_beat(std::vector<Suspect>& suspects) const {
    if (std::ranges::count(suspects, Cause::silent, &Suspect::cause) == 0) return;
    const Time began = member_.platform.now();
    member_.platform.sleep_until(began + kLastChance);
    const OwnDeadline bounded(member_.fabric, member_.platform.now() + kPatience);
    const std::vector<Beat> beats = read_beats(member_.fabric, member_.layout, every_seat(member_.layout));
    const bool interrupted = member_.pool.recovered_at() > began;
    std::erase_if(suspects, [&](const Suspect& suspect) {
      return suspect.cause == Cause::silent && (interrupted || beats[suspect.who.seat] != suspect.beat);
    });
  }

  bool revoke(const std::vector<Suspect>& dead) const {
    if (dead.empty()) return false;
    for (const Suspect& suspect : dead) {
      if (const std::optional<JobName> job = suspect.job(); job && suspect.cause == Cause::silent) job->end();
    }
    const auto revoked = [&](const Suspect& suspect) { return ask_to_revoke(suspect); };
    try_for(kPatience, [&] { return std::ranges::count_if(dead, revoked) == std::ssize(dead); });
    const OwnDeadline bounded(member_.fabric, member_.platform.now() + kPatience);
    ring_roster_bell(member_.platform, member_.fabric);
    return std::ranges::any_of(dead, revoked);
  }

  const Member& member_;
};

}  // namespace

bool revoke_the_dead(Peer& peer) {
  const Result<bool> revoked =
      attempt([&] { return LastLook(*peer.tenure(peer.platform().now())->member).take(); });
  return revoked && *revoked;
}

}  // namespace fablock::cli
