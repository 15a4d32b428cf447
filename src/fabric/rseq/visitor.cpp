#include "fabric/rseq/visitor.hpp"

#include <sched.h>
#include <sys/resource.h>

#include "fabric/rseq/switch_out.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

enum Outcome : std::uint32_t { kUnderWay, kArrived, kRefused };

// Where this process has the right. A limit on real-time work could kill it.
void outrank_real_time_threads() {
  rlimit limit{};
  if (calls_are_filtered() || getrlimit(RLIMIT_RTTIME, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY)
    return;
  const sched_param highest{sched_get_priority_max(SCHED_FIFO)};
  sched_setscheduler(0, SCHED_FIFO, &highest);
}

}  // namespace

struct Visitor::Visit {
  explicit Visit(std::optional<std::uint64_t> idle) : idle_before(idle) {}
  Visit(const Visit&) = delete;
  ~Visit() {
    if (fork_check.forked()) std::ignore = thread.release();
  }

  void make(unsigned processor, const std::function<void()>& there) {
    outcome = visit(processor, there) ? kArrived : kRefused;
    system_platform().wake(&outcome);
  }
  // False if there is no thread to spare.
  bool make_aside(unsigned processor, const std::function<void()>& there) {
    const auto body = [this, processor, &there] {
      outrank_real_time_threads();
      make(processor, there);
    };
    return static_cast<bool>(
        attempt([&] { thread = system_platform().start_thread("fablock-visit", body); }));
  }
  bool is_under_way() const { return outcome == kUnderWay && !fork_check.forked(); }

  const ForkCheck fork_check;
  const std::optional<std::uint64_t> idle_before;  // Once an earlier visit has been refused.
  std::atomic<std::uint32_t> outcome{kUnderWay};
  std::unique_ptr<Activity> thread;
};

Visitor::~Visitor() = default;

bool Visitor::saw_a_switch(unsigned processor, std::uint64_t purpose, Time deadline) {
  Platform& platform = system_platform();
  const auto [visit, is_new] = find_or_add({processor, purpose});
  if (is_new && (deadline == kNever || !visit->make_aside(processor, there_))) visit->make(processor, there_);
  while (visit->is_under_way() && !platform.expired(deadline))
    platform.wait(visit->outcome, kUnderWay, deadline);
  if (visit->outcome == kArrived) return true;
  return visit->idle_before && idle_count(processor).value_or(*visit->idle_before) != visit->idle_before;
}

// One that was refused is tried again, since a cpuset can change.
std::pair<std::shared_ptr<Visitor::Visit>, bool> Visitor::find_or_add(const Key& key) {
  const unsigned processor = key.first;
  const std::scoped_lock lock(mutex_);
  std::erase_if(visits_, [&](const auto& other) {
    return other.first.first == processor && other.first != key && !other.second->is_under_way();
  });
  const auto found = visits_.find(key);
  std::optional<std::uint64_t> idle;
  if (found != visits_.end()) {
    const Visit& last = *found->second;
    if (last.is_under_way() || last.outcome == kArrived) return {found->second, false};
    idle = last.idle_before ? last.idle_before : idle_count(processor);
  }
  return {visits_[key] = std::make_shared<Visit>(idle), true};
}

}  // namespace fablock::detail
