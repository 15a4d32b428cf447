// Carries out a plan. It looks at the cluster again and again, and makes the calls that the plan still needs.
//
// No promise rests on it. A stripe decides when a listener takes over, and a machine erases only what has
// been replaced (server/mirror/moving.cpp). So it may be killed, paused or run twice at once.
#pragma once

#include <future>

#include "cli/rebalance/plan.hpp"

namespace fablock::cli {

class Rebalancer {
 public:
  using Clock = std::chrono::steady_clock;

  Rebalancer(ClusterView& view, std::set<std::string> leaving, Plan plan)
      : view_(view), leaving_(std::move(leaving)), plan_(std::move(plan)), tasks_(view.stripes()) {}

  // It prints its progress, and fails if there is none for so long.
  void run(Clock::duration patience);

 private:
  struct Task {
    std::array<bool, mirror::kMirrors> has_moved{};
    std::uint64_t copied_bytes = 0;
    bool has_begun = false, was_preferred = false;
    bool is_led = false;  // By the planned leader, at some moment. It may move on if that machine is slow.
    int asked_to_lead = 0, refusals = 0;
    Clock::time_point ask_again{};
    Clock::time_point tidy_at = Clock::now();  // It last had no replaced mirror to drop.
    std::string waits_for{}, failure{};
  };
  struct Call {
    std::uint32_t stripe;
    std::string machine;
    std::future<Result<>> outcome;
  };
  using Request = std::function<void(const machine::RemoteMachine&)>;

  bool follows_plan() const;
  void plan_again();
  // Each is true once its part of the plan is done.
  bool step();
  bool tend_mirrors(std::uint32_t stripe, std::multiset<std::string>& busy);
  bool tend_lead(std::uint32_t stripe);
  bool drop_extras(std::uint32_t stripe);
  void note_moves(std::uint32_t stripe);
  void begin_move(std::uint32_t stripe, std::multiset<std::string>& busy);
  void start_listener(std::uint32_t stripe, mirror::Number number, const std::string& machine);
  void note_copy(std::uint32_t stripe, const ClusterView::Held& held);
  std::vector<std::uint32_t> most_urgent_first() const;
  void call(std::uint32_t stripe, const std::string& machine, Request request);
  void collect_outcomes();
  std::string hindrances() const;

  ClusterView& view_;
  const std::set<std::string> leaving_;
  Plan plan_;
  std::vector<Task> tasks_;
  std::vector<Call> calls_;
  std::size_t moved_ = 0;
  bool all_have_moved_ = false, has_asked_a_leader_ = false;
  Clock::time_point progress_at_ = Clock::now(), told_at_ = Clock::now();
  bool tells_of_copies_ = false;
};

}  // namespace fablock::cli
