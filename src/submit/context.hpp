// What a peer's queue and paths both need: its lives, its tasks, their mutex, and the news of its close.
#pragma once

#include <stop_token>

#include "column/token.hpp"
#include "platform/memory.hpp"
#include "platform/task_set.hpp"
#include "submit/demand.hpp"
#include "submit/pacing.hpp"
#include "submit/queue_lock.hpp"

namespace fablock::detail {

class SubmitContext {
 public:
  // Each task calls `after_task` as it ends.
  SubmitContext(Peer& peer, std::function<void()> after_task);

  // The present life. It gives Errc::revoked only if the peer will never have another.
  Result<std::shared_ptr<Tenure>> life(Time deadline) const;
  // Runs `body` again in each new life, and after each timeout, until it gets an answer or the peer closes.
  // While it `is_tied` to a life, it does not wait for the next.
  template <class Body>
  auto through_lives(Body&& body, const std::function<bool()>& is_tied = nullptr)
      -> Result<std::invoke_result_t<Body, const std::shared_ptr<Tenure>&>>;
  // Where a commit that is in doubt has landed, or nothing if it never did. It is for through_lives().
  std::optional<Located> locate(const Domain& column, const Token& token) const;

  // It starts once the lock is let go. `failed` runs instead if there is no thread or memory for a task.
  void start_task(Lock& lock, std::function<void()> body, std::function<void(Lock&, const Error&)> failed);
  // On memory, the columns that a task hands back wait for this. It comes by itself when the task ends.
  void leave_work_to_tasks() const { after_task_(); }

  // The table is closing: no new work starts, and each task should soon return.
  void stop();
  bool stopping() const { return stopping_; }
  // The same, for a visit's wait.
  const std::atomic<bool>* stop_flag() const { return &stopping_; }
  // While the result lives, the close ends the calling task's waits. Otherwise it would end the life under
  // them.
  Interruption until_closed() const { return {closing_.get_token(), "the table was closed"}; }

  Time resolve(Deadline deadline) const { return deadline.from(platform.now()); }
  std::uint32_t stripe_of(const DomainEntry& column) const { return layout.stripe_of(column.index); }

  Peer& peer;  // Until it is closed.
  Platform& platform;
  const Layout layout;
  const bool over_network;
  QueueMutex mutex{platform};
  Demand demand;
  AppendCounts counts;                            // The mutex guards it.
  std::atomic<std::uint32_t> threads_serving{0};  // Offices, on memory.
  TaskSet tasks{platform};

 private:
  const std::function<void()> after_task_;
  std::atomic<bool> stopping_{false};
  std::stop_source closing_;
};

template <class Body>
auto SubmitContext::through_lives(Body&& body, const std::function<bool()>& is_tied)
    -> Result<std::invoke_result_t<Body, const std::shared_ptr<Tenure>&>> {
  while (!stopping_) {
    const auto found = life(platform.now() + pacing::kSlowTick);
    if (found.is(Errc::timeout) && is_tied && is_tied()) return revoked_error();
    if (found.is(Errc::timeout)) continue;
    if (!found) return found.error();
    auto result = attempt_in_memory([&] { return peer.during(**found, [&] { return body(*found); }); });
    if (result.is(Errc::cancelled) && stopping_) break;
    if (result || !passes(result.error())) return result;
    if (result.is(Errc::unavailable)) platform.sleep_until(platform.now() + pacing::kRetryLife);
  }
  return closed_error();
}

}  // namespace fablock::detail
