#include "submit/context.hpp"

#include "steward/settle.hpp"

namespace fablock::detail {

SubmitContext::SubmitContext(Peer& peer, std::function<void()> after_task)
    : peer(peer),
      platform(peer.platform()),
      layout(peer.layout()),
      over_network(peer.pool().costs().network),
      after_task_(std::move(after_task)) {}

// Any number of lives may end while it waits. Each turn needs a new one, so the loop cannot spin.
Result<std::shared_ptr<Tenure>> SubmitContext::life(Time deadline) const {
  for (;;) {
    Result<std::shared_ptr<Tenure>> found = attempt([&] { return peer.any_tenure(deadline); });
    if (!found || !(*found)->member->over) return found;
    peer.report(**found, {Errc::revoked, {}});
  }
}

// A full disk says nothing of a commit that is in doubt, so the question is asked again.
std::optional<Located> SubmitContext::locate(const Domain& column, const Token& token) const {
  const Time deadline = resolve(kCloseTimeout);
  const Interruption closed = until_closed();
  const auto located = locate_in(column, token, deadline);
  if (located.is(Errc::no_space)) fail(Errc::unavailable, located.error().what());
  return located.value();
}

void SubmitContext::start_task(Lock& lock, std::function<void()> body,
                               std::function<void(Lock&, const Error&)> failed) {
  lock.later([this, body = std::move(body), failed = std::move(failed)]() mutable {
    const Result<> started = attempt_in_memory([&] {
      tasks.start([this, body = std::move(body)] {
        body();
        after_task_();
      });
    });
    if (started) return;
    Lock lock(mutex);
    failed(lock, started.error());
  });
}

void SubmitContext::stop() {
  stopping_ = true;
  request_stop(closing_);
}

}  // namespace fablock::detail
