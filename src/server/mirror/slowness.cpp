#include "server/mirror/slowness.hpp"

#include <algorithm>
#include <limits>

namespace fablock::detail::server::mirror {
namespace {

// Threads begin to queue for cores well before a machine has no idle time left.
constexpr unsigned kFullPercent = 85;

std::uint16_t percent(Duration part, Duration whole) {
  if (whole <= Duration::zero()) return 0;
  return std::clamp<std::int64_t>(100 * part / whole, 0, std::numeric_limits<std::uint16_t>::max());
}

unsigned fullness_of(const MachineLoad& load, unsigned added) {
  return load.cores == 0 ? 0 : 100 * (load.wanted + added) / load.cores;
}

}  // namespace

// A stall is often stolen time too, so the two are not added up.
unsigned slowness_of(const MachineLoad& load, unsigned added) {
  return std::max(load.stalled, load.stolen) + std::max(fullness_of(load, added), kFullPercent) -
         kFullPercent;
}

std::string describe(const MachineLoad& load, unsigned added) {
  return text(slowness_of(load, added), " (", load.stalled, "% stalled, ", load.stolen, "% stolen, ",
              fullness_of(load, added), "% full)");
}

void RecentLoad::add_sample(Time now, const MachineTimes& times) {
  samples_.push_back({now, times});
  if (samples_.size() == 1) return;
  if (samples_.size() > tuning_.samples + 1) samples_.pop_front();
  usual_ = between(samples_.front(), samples_.back());
  latest_ = between(samples_.end()[-2], samples_.back());
}

MachineLoad RecentLoad::between(const Sample& first, const Sample& last) {
  const auto gain = [&](Duration MachineTimes::*total) { return last.times.*total - first.times.*total; };
  const Duration length = last.at - first.at, stolen = gain(&MachineTimes::stolen);
  const Duration wanted = gain(&MachineTimes::busy) + stolen, all = wanted + gain(&MachineTimes::idle);
  // Only time that is wanted can be stolen. But the few wake-ups of a nearly idle machine say little.
  return {.stalled = percent(gain(&MachineTimes::stalled), length),
          .stolen = percent(stolen, std::max(wanted, all / 2)),
          .cores = percent(all, length),
          .wanted = percent(wanted, length),
          .own = percent(gain(&MachineTimes::own), length)};
}

bool Comparison::is_clearly_slower(unsigned one, unsigned other) const {
  return one > other + other / 2 + tuning_.clearly_slower;
}

bool Comparison::is_about_as_fast(Number follower) const {
  return slowness(follower) <= slowness_of(own_.usual()) + tuning_.about_as_fast;
}

bool Comparison::favours(std::optional<Number> fastest) {
  const unsigned usual = slowness_of(own_.usual());
  if (!fastest || !is_clearly_slower(usual, slowness(*fastest))) {
    slower_since_.reset();
    return false;
  }
  if (!slower_since_) slower_since_ = own_.sampled_at();
  // Slowness that came with the lead would probably go along with it again.
  const bool came_with_the_lead = was_invited_ && *slower_since_ < began_ + tuning_.settling &&
                                  is_clearly_slower(usual, slowness_as_follower_);
  const Duration needed = came_with_the_lead ? tuning_.rest : tuning_.slower_for;
  // One pause stays in the usual figure for a while, but is soon gone from the latest.
  return own_.sampled_at() >= *slower_since_ + needed &&
         is_clearly_slower(slowness_of(own_.latest()), slowness(*fastest));
}

std::string Comparison::describe(Number self) const {
  std::string all = "Slowness: " + mirror::describe(own_.usual(), 0) + " here";
  for (const Number other : others(self))
    all += text(", ", mirror::describe(followers_[other], own_.usual().own), " at mirror ", other);
  return all;
}

}  // namespace fablock::detail::server::mirror
