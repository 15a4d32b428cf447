#include "check/grants.hpp"

namespace fablock::bench {
namespace {

constexpr std::uint64_t kStreak = 8;
// A wait that is longer than this has only the grants of its last part counted.
constexpr Duration kMemory = std::chrono::seconds(3);

}  // namespace

void GrantCheck::add(const Event& call, const Rules& rules, Verdict& verdict) {
  // A holder commits other peers' rows too, but never while its caller has a guard.
  const bool same_grant = call.epoch == epoch_ && call.shared && shared_;
  ClockView& view = clocks_[call.clock];
  if (same_grant) return check_bypass(call, view, rules, verdict);

  const sim::Succession succession{
      .last_epoch = epoch_,
      .last_still_held = call.granted < view.held_until,
      .last_came_later = call.granted < view.last_called,
      // A peer whose history is lost may have come in between, and cleared the notice.
      .last_unfinished = abandoned_ && rules.lost_peers.empty(),
      .epoch = call.epoch,
      .told_dirty = call.dirty};
  succession.judge([&](bool kept, Promise promise, std::string_view complaint) {
    verdict.expect(kept, promise, call, complaint, "; before it, peer ", peer_, " had epoch ", epoch_);
  });
  verdict.dirty_grants += call.dirty ? 1 : 0;
  ++grants_;
  check_bypass(call, view, rules, verdict);
  count_streak(call, verdict);

  view.last_called = std::max(view.last_called, call.called);
  view.last_granted = call.granted;
  view.recent.push_back({std::max(view.last_called, view.held_until), grants_});
  while (view.recent.front().not_before < view.last_called - kMemory) view.recent.pop_front();
  // Only a call that went on to succeed proves that its life had not been revoked by then.
  if (call.answer == Answer::done && !call.shared) view.held_until = call.unlocking;
  epoch_ = call.epoch;
  peer_ = call.peer;
  shared_ = call.shared;
  abandoned_ = call.abandoned;
}

void GrantCheck::check_bypass(const Event& call, const ClockView& view, const Rules& rules,
                              Verdict& verdict) const {
  // Every grant from the first that certainly came later has passed the waiter, whatever its own clock.
  const auto passed_since = [&](Duration time) -> std::uint64_t {
    if (view.recent.empty() || view.recent.back().not_before <= time) return 0;
    return grants_ - std::ranges::upper_bound(view.recent, time, {}, &Past::not_before)->number;
  };
  if (call.parts == 1) {
    verdict.max_bypass_from_call = std::max(verdict.max_bypass_from_call, passed_since(call.called));
  }
  if (call.announced == Duration{}) return;
  const std::uint64_t passed = passed_since(call.announced);
  verdict.max_bypass = std::max(verdict.max_bypass, passed);
  verdict.expect(sim::within_bypass_bound(passed, rules.peers), Promise::bypass, call, "a waiter was passed ",
                 passed, " times");
}

void GrantCheck::count_streak(const Event& call, Verdict& verdict) {
  const bool again = call.peer == peer_;
  if (streak_ >= kStreak && call.parts == 1 && !call.shared) {
    (again ? verdict.reacquire_accesses : verdict.challenger_accesses).add(call.accesses);
  }
  streak_ = again ? streak_ + 1 : 1;
}

}  // namespace fablock::bench
