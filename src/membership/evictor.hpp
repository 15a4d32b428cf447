// Finds dead peers for a process that has no seat, and so no place in the ring of watchers.
#pragma once

#include <map>

#include "membership/job_ender.hpp"
#include "membership/silence.hpp"

namespace fablock::detail {

// Revokes the lives that stay silent or have exited: dead peers that nobody watches, and lives that nobody
// won.
class Evictor {
 public:
  struct Sighting {
    SeatedLife who;
    Beat beat;
  };

  Evictor(Platform& platform, Pool& pool, const Layout& layout, Fabric& observer, Occupant me)
      : platform_(platform), pool_(pool), layout_(layout), observer_(observer), me_(std::move(me)) {}

  // Gives those that are beating.
  std::vector<Sighting> look(std::span<const SeatedLife> lives);
  // How soon to look again.
  Duration interval() const { return interval_; }

 private:
  struct Suspect {
    explicit Suspect(const Silence& silence) : silence(silence) {}

    Silence silence;
    std::optional<ProcessId> neighbour{};
    std::atomic<bool> exited{false};
    std::unique_ptr<Activity> exit_watch{};
  };

  Suspect& suspect(SeatedLife who);
  void watch_exit(SeatedLife who, Suspect& suspect);

  Platform& platform_;
  Pool& pool_;
  const Layout& layout_;
  Fabric& observer_;
  const Occupant me_;
  std::map<Seat, std::unique_ptr<Suspect>> suspects_;
  JobEnder jobs_{platform_, pool_, observer_, layout_};
  Duration interval_{};
};

}  // namespace fablock::detail
