#include "check/recovery.hpp"

namespace fablock::bench {
namespace {

constexpr Duration kForgetAfter = std::chrono::seconds(10);
constexpr Duration kTimeToRevoke = std::chrono::milliseconds(10);

}  // namespace

void RecoveryCheck::add(const Event& event) {
  if (event.is_call()) {
    last_called_[event.peer] = std::max(last_called_[event.peer], event.called);
    const bool cut_short = event.answer == Answer::crashed || event.error == Errc::revoked;
    if (cut_short) interrupted_.emplace(event.domain, event);
  } else if (event.op == Op::kill || event.op == Op::pause) {
    faults_[{event.peer, event.called}] = event;
  } else {
    auto& times = event.op == Op::revoked ? revoked_ : swept_;
    Duration& first = times.try_emplace({event.clock, event.seat, event.life}, event.called).first->second;
    first = std::min(first, event.called);
  }
}

void RecoveryCheck::add_grant(const Event& grant, Duration waiting_since, const Rules& rules,
                              Verdict& verdict) {
  for (auto [entry, end] = interrupted_.equal_range(grant.domain); entry != end;) {
    const Event& call = entry->second;
    const Event* fault = call.clock == grant.clock ? fault_during(call) : nullptr;
    const std::optional<Duration> revoked = fault != nullptr ? revocation_after(*fault) : std::nullopt;
    const bool recovered = revoked && grant.granted >= *revoked && grant.epoch > call.epoch;
    const bool stalled = recovered && (call.epoch != 0 || waiting_since < *revoked);
    if (stalled && only_waited(grant)) {
      const Duration from = std::max(*revoked, waiting_since);
      verdict.regrant.add(grant.granted - from);
      verdict.outage[kind_of(*fault, *revoked)].add(grant.granted - std::max(fault->called, waiting_since));
      judge_reclaim(from, grant.granted, grant, rules, verdict);
    }
    const bool over = recovered || grant.granted > call.called + kForgetAfter;
    entry = over ? interrupted_.erase(entry) : std::next(entry);
  }
}

std::uint32_t RecoveryCheck::faults_between(Duration from, Duration to, const Rules& rules) const {
  std::uint32_t count = 0;
  for (std::uint32_t peer = 0; peer < rules.peers; ++peer)
    count += std::distance(faults_.lower_bound({peer, from}), faults_.lower_bound({peer, to}));
  return count;
}

void RecoveryCheck::finish(const Rules& rules, Verdict& verdict) const {
  std::set<std::pair<std::uint16_t, std::uint32_t>> lives;
  for (const auto& [sighting, revoked] : revoked_) {
    const auto& [clock, seat, life] = sighting;
    lives.emplace(seat, life);
    // Another machine may have done the sweep, or one sweep may have served the seat's next life too.
    const auto swept = swept_.find(sighting);
    if (swept == swept_.end()) continue;
    verdict.sweep.add(swept->second - revoked);
    judge_reclaim(revoked, swept->second, {.seat = seat, .life = life, .called = revoked}, rules, verdict);
  }
  verdict.revocations = lives.size();
}

// The promise needs a survivor. While every peer is dead, paused or rejoining, nobody can reclaim anything.
void RecoveryCheck::judge_reclaim(Duration from, Duration to, const Event& event, const Rules& rules,
                                  Verdict& verdict) const {
  const bool late = to - from > kReclaimLimit;
  verdict.late_reclaims += late ? 1 : 0;
  bool somebody_survived = false;
  for (std::uint16_t peer = 0; late && peer < rules.peers; ++peer)
    somebody_survived |= survived(peer, from, to);
  verdict.expect(!(late && somebody_survived && rules.deadlines), Promise::reclaim, event, "reclaimed ",
                 (to - from).count() / 1'000'000, " ms after the revocation");
}

bool RecoveryCheck::survived(std::uint16_t peer, Duration from, Duration to) const {
  const auto next = faults_.upper_bound({peer, to});
  if (next == faults_.begin() || std::prev(next)->second.peer != peer) return true;
  const Event& last = std::prev(next)->second;
  const bool came_back = last.op == Op::pause || last_called_[peer] > last.called;
  return came_back && last.called < from - kReclaimLimit;
}

// A neighbour that is struck before it has had time to revoke the victim has not survived either.
const char* RecoveryCheck::kind_of(const Event& fault, Duration revoked) const {
  if (fault.op == Op::pause) return "pause";
  const auto neighbour = static_cast<std::uint16_t>(fault.peer ^ 1U);
  const Duration until = std::min(revoked, fault.called + kTimeToRevoke);
  const bool neighbour_struck =
      faults_.lower_bound({neighbour, fault.called}) != faults_.lower_bound({neighbour, until});
  return fault.host_lost || neighbour_struck ? "kill_host_lost" : "kill_host_survives";
}

const Event* RecoveryCheck::fault_during(const Event& call) const {
  const auto next = faults_.lower_bound({call.peer, call.called});
  if (next == faults_.end() || next->second.peer != call.peer) return nullptr;
  return call.answer == Answer::crashed || next->second.called <= call.ended ? &next->second : nullptr;
}

std::optional<Duration> RecoveryCheck::revocation_after(const Event& fault) const {
  const auto found = revoked_.find({fault.clock, fault.seat, fault.life});
  if (found == revoked_.end()) return std::nullopt;
  return found->second;
}

}  // namespace fablock::bench
