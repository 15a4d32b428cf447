// How slow a mirror's machine is, and when that is a reason to move the lead. These rules only choose among
// planned hand-overs, so no promise rests on them. journal/slow-leaders.md has the measurements.
//
// A machine's slowness is the percentage of time that it loses, plus the percentage by which it is too full.
// A follower is judged as it would be with the leader's work added to its own.
//
// An idle machine shows nothing of what its leads will cost under load, so they are counted too. A follower
// whose machine leads more other stripes than the leader's is taken to be a little slow, and one whose
// machine leads fewer gets the lead unless it is slow. Under load a slow leader leaves sooner, and no other
// moves. But it adds to another machine's leads only if its own is full, or very slow.
//
// Stripes that share machines know nothing of each other's plans, and would all move to the same one. So
// unless the matter is urgent they take turns, in which each sees what the last move has done. Their mirrors
// on one machine mostly have different ranks, and the preferred one goes last.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <string>

#include "server/mirror/messages.hpp"
#include "server/mirror/tuning.hpp"

namespace fablock::detail::server::mirror {

// What a mirror has to do.
struct MirrorWork {
  std::uint64_t logged_bytes = 0;  // A total.
  bool leads = false;
};

// Totals that only grow. All but the first are summed over the cores that the process may use.
struct MachineTimes {
  Duration stalled{};  // The time by which a thread that only naps has overslept.
  Duration stolen{};   // The hypervisor ran something else.
  Duration busy{}, idle{};
  Duration own{};  // This mirror's part of `busy`.
};

// `added` is more work for the machine, in the unit of MachineLoad::wanted.
unsigned slowness_of(const MachineLoad& load, unsigned added = 0);
std::string describe(const MachineLoad& load, unsigned added);

// The last few samples of one mirror's machine.
class RecentLoad {
 public:
  explicit RecentLoad(const Tuning& tuning) : tuning_(tuning) {}

  bool wants_sample(Time now) const { return samples_.empty() || now >= samples_.back().at + tuning_.sample; }
  void add_sample(Time now, const MachineTimes& times, unsigned other_leads);
  // This mirror has led slowly, and is not to get the lead back for a while.
  void begin_rest();

  const MachineLoad& usual() const { return usual_; }
  const MachineLoad& latest() const { return latest_; }
  // For the leader. A load that has just begun must not make this machine look like a place to go.
  MachineLoad reported() const;
  Time sampled_at() const { return samples_.back().at; }

 private:
  struct Sample {
    Time at;
    MachineTimes times;
  };
  static MachineLoad between(const Sample& first, const Sample& last);

  const Tuning& tuning_;
  std::deque<Sample> samples_;
  MachineLoad usual_, latest_;
  Time rests_until_{};
};

// Compares a leader's machine with its followers', during one term.
class Comparison {
 public:
  Comparison(const RecentLoad& own, const Tuning& tuning, unsigned rank, bool was_invited)
      : own_(own), tuning_(tuning), turns_((rank + kMirrors - 1) % kMirrors), was_invited_(was_invited) {}

  void hear(Number follower, const MachineLoad& load) { followers_[follower] = load; }
  unsigned slowness(Number follower) const;
  bool was_invited() const { return was_invited_; }
  // Whether the stripe's preference for that follower is worth a hand-over. It never is under a heavy load.
  bool yields_to_preference(Number follower) const;
  // The leader calls this at each tick, with the fastest follower that could take over. It is true if that
  // one should.
  bool favours(std::optional<Number> fastest);
  // Its machine leads fewer other stripes than this one, and is not too slow for that to help.
  bool could_take_from_pile(Number follower) const;
  // As favours(), with the fastest of those.
  bool sheds_to(std::optional<Number> taker);
  // Gives all three machines' figures, for the log.
  std::string describe(Number self) const;

 private:
  unsigned own_work() const { return std::max(own_.usual().own, own_.latest().own); }
  bool is_loaded() const { return own_work() >= tuning_.loaded; }
  // The steward and the kernel's work for the packets take about as much again as the mirror itself. A
  // follower has a quarter of that sum already.
  unsigned work_of_leading() const { return 3 * own_work() / 2; }
  unsigned charge_for_a_lead() const;
  Duration patience(unsigned theirs) const;

  const RecentLoad& own_;
  const Tuning& tuning_;
  const unsigned turns_;  // Of others, ahead of its own.
  const bool was_invited_;
  const Time began_ = own_.sampled_at();
  const unsigned slowness_as_follower_ = slowness_of(own_.usual());
  std::array<MachineLoad, kMirrors> followers_{};
  std::optional<Time> slower_since_, piled_since_;
};

}  // namespace fablock::detail::server::mirror
