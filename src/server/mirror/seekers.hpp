// The clients that a mirror has lately sent to the leader. One that keeps coming back cannot use that leader.
// Many that each come once, as commands do, show nothing. Nor do visits from before that leader could serve,
// or visits that are far apart, between which the client has waited for a leader that showed life.
#pragma once

#include <unordered_map>
#include <utility>

#include "server/mirror/tail.hpp"
#include "server/mirror/tuning.hpp"

namespace fablock::detail::server::mirror {

class Seekers {
 public:
  explicit Seekers(const Tuning& tuning) : tuning_(tuning) {}

  void note(std::uint64_t stream, Ticks now) {
    Visits& visits = by_stream_.try_emplace(stream, Visits{now}).first->second;
    visits.last = last_ = now;
    if (now >= visits.first + tuning_.stuck) last_stuck_ = now;
  }
  // `serving` is the term of a leader that has committed an entry, or else 0.
  void tick(Ticks now, Term serving) {
    if (std::exchange(serving_, serving) != serving || serving == 0) by_stream_.clear(), last_stuck_ = 0;
    std::erase_if(by_stream_, [&](const auto& one) { return now > one.second.last + kRemembered; });
  }

  Ticks last() const { return last_; }
  bool any_stuck(Ticks now) const { return last_stuck_ != 0 && now <= last_stuck_ + tuning_.shunned; }

 private:
  static constexpr Ticks kRemembered = 30;

  struct Visits {
    Ticks first = 0, last = 0;
  };

  const Tuning& tuning_;
  std::unordered_map<std::uint64_t, Visits> by_stream_;
  Term serving_ = 0;
  Ticks last_ = 0, last_stuck_ = 0;
};

}  // namespace fablock::detail::server::mirror
