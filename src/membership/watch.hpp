// Finds dead peers and revokes them. Revoking a live one by mistake costs it a life, and nobody an answer.
#pragma once

#include <list>
#include <map>

#include "membership/assistant.hpp"
#include "membership/evictor.hpp"
#include "membership/member.hpp"
#include "membership/unmatched_obstacles.hpp"

namespace fablock::detail {

class ExitWatch;

// Watches the next few live seats in the ring. It looks further only while none of them is beating, so the
// cost does not grow with the number of peers and any number may die at once.
class SilenceWatch {
 public:
  explicit SilenceWatch(Member& member) : member_(member) {}

  // Reads the watched beats in one batch, which ends any reads that the caller has requested too. It allows
  // every life at least `grace`. A `restful` watcher looks no sooner for a short lease, until that life is
  // late. It watches those of `exits` wherever they sit.
  void look(Duration grace, bool restful, const ExitWatch& exits);
  std::vector<Seat> late_seats() const;
  // How soon a life that is late needs another look.
  Duration next_look() const;
  // Whether a quiet life may be in a caller's way, and so needs a look at each prompt beat.
  bool judges_a_rival() const;

 private:
  static constexpr std::size_t kLeastWidth = 2;

  std::vector<Seat> next_seats() const;
  std::vector<Seat> with_the_silent(std::vector<Seat> seats) const;
  void add_a_prompt_one(std::vector<Seat>& seats) const;
  void adjust_width(std::span<const Seat> seats);
  void revoke_the_dead();
  void note_absences();
  void ask_about_the_late();

  Member& member_;
  std::size_t width_ = kLeastWidth;
  bool restful_ = false;
  UnmatchedObstacles unmatched_;
  std::map<Seat, Silence> silences_;
  JobEnder jobs_{member_};
};

// Has the kernel report the exit of the next peer in the ring that is another process of the same host. A
// neighbour that is late may be paused, and so watch nobody. Then the one after it is watched too.
class ExitWatch {
 public:
  // `wake` is raised when there is an exit to act on. It must outlive the assistant.
  ExitWatch(Member& member, Occupant me, Signal& wake, Assistant& assistant)
      : member_(member),
        me_(std::move(me)),
        wake_(wake),
        assistant_(assistant),
        neighbours_(member.layout.seats()) {}
  ExitWatch(const ExitWatch&) = delete;
  ~ExitWatch();

  // Revokes the watched peers that have exited, and follows changes of the roster.
  void look(const std::vector<Seat>& late);
  std::vector<Seat> seats() const;
  // Empty unless that life is known to be of this host.
  std::optional<ProcessId> process_of(SeatedLife who) const;
  Duration next_look() const;

 private:
  struct Neighbour {
    Life life = 0;
    std::optional<ProcessId> process;  // Empty if that life is on another host.
    std::uint32_t lifeline = 0;
  };

  struct Subscription {
    std::atomic<bool> exited{false};
    std::unique_ptr<Activity> watching;  // The assistant starts and ends it.
  };

  struct Target {
    SeatedLife who;
    bool runs_a_job = false;
    std::shared_ptr<Subscription> subscription;
  };

  bool revoking(const Target& target) const;
  bool is_stranger(Seat seat) const;
  void meet_strangers(Seat first);
  void choose_targets(const std::vector<Seat>& late);
  void add_target(SeatedLife who);
  void unsubscribe(const Target& target);

  Member& member_;
  const Occupant me_;
  Signal& wake_;
  Assistant& assistant_;
  std::vector<Neighbour> neighbours_;
  std::optional<std::uint32_t> roster_ticket_;
  std::vector<Seat> late_;
  std::list<Target> targets_;
  JobEnder jobs_{member_};
};

}  // namespace fablock::detail
