#include "server/mirror/slowness.hpp"

#include <algorithm>
#include <limits>

namespace fablock::detail::server::mirror {
namespace {

// Threads begin to queue for cores well before a machine has no idle time left.
constexpr unsigned kFullPercent = 80;

std::uint16_t percent(Duration part, Duration whole) {
  if (whole <= Duration::zero()) return 0;
  return std::clamp<std::int64_t>(100 * part / whole, 0, std::numeric_limits<std::uint16_t>::max());
}

unsigned fullness_of(const MachineLoad& load, unsigned added) {
  return load.cores == 0 ? 0 : 100 * (load.wanted + added) / load.cores;
}

// Only time that is wanted can be stolen. But the few wake-ups of a nearly idle machine say little, so
// MachineLoad::stolen takes at least this much as wanted.
constexpr unsigned kLeastWantedPercent = 50;

// Of the whole machine.
unsigned stolen_of(const MachineLoad& load, unsigned added) {
  return load.stolen * std::clamp(fullness_of(load, added), kLeastWantedPercent, 100U) / 100;
}

// A stall is often stolen time too, so the two are not added up.
unsigned loss_of(const MachineLoad& load, unsigned added = 0) {
  return std::max<unsigned>(load.stalled, stolen_of(load, added));
}

bool is_slower_by(unsigned margin, unsigned one, unsigned other) { return one > other + other / 2 + margin; }

}  // namespace

unsigned slowness_of(const MachineLoad& load, unsigned added) {
  return loss_of(load, added) + std::max(fullness_of(load, added), kFullPercent) - kFullPercent;
}

std::string describe(const MachineLoad& load, unsigned added) {
  return text(slowness_of(load, added), " (", load.stalled, "% stalled, ", stolen_of(load, added),
              "% stolen, ", fullness_of(load, added), "% full, ", load.other_leads, " other leads)");
}

void RecentLoad::add_sample(Time now, const MachineTimes& times, unsigned other_leads) {
  samples_.push_back({now, times});
  if (samples_.size() == 1) return;
  if (samples_.size() > tuning_.samples + 1) samples_.pop_front();
  usual_ = between(samples_.front(), samples_.back());
  latest_ = between(samples_.end()[-2], samples_.back());
  usual_.other_leads = other_leads;
  usual_.rests = now < rests_until_ ? 1 : 0;
}

void RecentLoad::begin_rest() {
  rests_until_ = sampled_at() + tuning_.rest;
  usual_.rests = 1;
}

MachineLoad RecentLoad::reported() const {
  MachineLoad load = usual_;
  load.wanted = std::max(load.wanted, latest_.wanted);
  return load;
}

MachineLoad RecentLoad::between(const Sample& first, const Sample& last) {
  const auto gain = [&](Duration MachineTimes::*total) { return last.times.*total - first.times.*total; };
  const Duration length = last.at - first.at, stolen = gain(&MachineTimes::stolen);
  const Duration wanted = gain(&MachineTimes::busy) + stolen, all = wanted + gain(&MachineTimes::idle);
  return {.stalled = percent(gain(&MachineTimes::stalled), length),
          .stolen = percent(stolen, std::max(wanted, all * kLeastWantedPercent / 100)),
          .cores = percent(all, length),
          .wanted = percent(wanted, length),
          .own = percent(gain(&MachineTimes::own), length)};
}

// A leader whose machine has time to spare keeps up, and a second lead might sink the other machine.
unsigned Comparison::charge_for_a_lead() const {
  if (!is_loaded()) return tuning_.piling;
  const bool is_full = std::max(fullness_of(own_.usual(), 0), fullness_of(own_.latest(), 0)) >= kFullPercent;
  return is_full ? 0 : tuning_.piling_under_load;
}

unsigned Comparison::slowness(Number follower) const {
  const MachineLoad& its = followers_[follower];
  const unsigned more_leads = its.other_leads - std::min(its.other_leads, own_.usual().other_leads);
  const unsigned piling = more_leads * more_leads * charge_for_a_lead();
  return std::max(slowness_of(its, work_of_leading()), loss_of(its, work_of_leading()) + piling);
}

bool Comparison::yields_to_preference(Number follower) const {
  return !is_loaded() && followers_[follower].other_leads <= own_.usual().other_leads &&
         slowness(follower) <= slowness_of(own_.usual()) + tuning_.about_as_fast;
}

Duration Comparison::patience(unsigned theirs) const {
  // Slowness that came with the lead would probably go along with it again.
  if (was_invited_ && *slower_since_ < began_ + tuning_.settling &&
      is_slower_by(tuning_.clearly_slower, slowness_of(own_.usual()), slowness_as_follower_))
    return is_loaded() ? tuning_.rest_under_load : tuning_.rest;
  const unsigned worst_loss = std::max(loss_of(own_.usual()), loss_of(own_.latest()));
  if (is_loaded() && is_slower_by(tuning_.far_slower_under_load, worst_loss, theirs))
    return tuning_.far_slower_under_load_for;
  if (is_slower_by(tuning_.far_slower, loss_of(own_.usual()), theirs)) return tuning_.far_slower_for;
  return tuning_.slower_for + turns_ * tuning_.turn;
}

bool Comparison::favours(std::optional<Number> fastest) {
  const auto is_slower = [&](const MachineLoad& own) {
    return fastest && is_slower_by(tuning_.clearly_slower, slowness_of(own), slowness(*fastest));
  };
  // A loaded leader would be seconds behind by the time that the usual figure showed it.
  if (!is_slower(own_.usual()) && !(is_loaded() && is_slower(own_.latest()))) {
    slower_since_.reset();
    return false;
  }
  if (!slower_since_) slower_since_ = own_.sampled_at();
  // One pause stays in the usual figure for a while, but is soon gone from the latest.
  return own_.sampled_at() >= *slower_since_ + patience(slowness(*fastest)) && is_slower(own_.latest());
}

// A mirror of format 5 reports no cores, and its leads are unknown.
bool Comparison::could_take_from_pile(Number follower) const {
  const MachineLoad& its = followers_[follower];
  return !is_loaded() && its.cores != 0 && its.rests == 0 && its.other_leads < own_.usual().other_leads &&
         slowness(follower) <= loss_of(own_.usual()) + tuning_.piling;
}

bool Comparison::sheds_to(std::optional<Number> taker) {
  if (!taker) {
    piled_since_.reset();
    return false;
  }
  if (!piled_since_) piled_since_ = own_.sampled_at();
  return own_.sampled_at() >= *piled_since_ + tuning_.far_slower_for + turns_ * tuning_.turn;
}

std::string Comparison::describe(Number self) const {
  std::string all = "Slowness here: " + mirror::describe(own_.usual(), 0);
  for (const Number other : others(self))
    all += text("; at mirror ", other, ": ", mirror::describe(followers_[other], work_of_leading()));
  return all;
}

}  // namespace fablock::detail::server::mirror
