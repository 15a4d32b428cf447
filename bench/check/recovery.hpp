// Times the recovery from each fault, as the peers that waited for it saw it.
#pragma once

#include "check/verdict.hpp"

namespace fablock::bench {

class RecoveryCheck {
 public:
  // Events come in any order, but before the grants that they explain.
  void add(const Event& event);
  // `waiting_since` is when the domain stopped serving calls that were waiting for it.
  void add_grant(const Event& grant, Duration waiting_since, const Rules& rules, Verdict& verdict);
  bool expects_grant(std::uint32_t domain) const { return interrupted_.contains(domain); }
  // A caller that was struck itself, or that needed other domains too, has other reasons to be late.
  bool only_waited(const Event& call) const { return call.parts == 1 && fault_during(call) == nullptr; }
  std::uint32_t faults_between(Duration from, Duration to, const Rules& rules) const;
  void finish(const Rules& rules, Verdict& verdict) const;

 private:
  // A life, as one clock saw it.
  using Sighting = std::tuple<std::uint16_t, std::uint16_t, std::uint32_t>;

  void judge_reclaim(Duration from, Duration to, const Event& event, const Rules& rules,
                     Verdict& verdict) const;
  bool survived(std::uint16_t peer, Duration from, Duration to) const;
  const char* kind_of(const Event& fault, Duration revoked) const;
  const Event* fault_during(const Event& call) const;
  std::optional<Duration> revocation_after(const Event& fault) const;

  std::multimap<std::uint32_t, Event> interrupted_;  // Calls ended by a death or a revocation, by domain.
  std::map<std::pair<std::uint16_t, Duration>, Event> faults_;  // By peer and time.
  std::array<Duration, kMaxPeers> last_called_{};
  std::map<Sighting, Duration> revoked_;
  std::map<Sighting, Duration> swept_;
};

}  // namespace fablock::bench
