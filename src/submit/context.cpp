#include "submit/context.hpp"

#include "steward/settle.hpp"

namespace fablock::detail {

SubmitContext::SubmitContext(Peer& peer, std::function<void()> after_task)
    : peer(peer),
      platform(peer.platform()),
      layout(peer.layout()),
      over_network(peer.pool().costs().network),
      after_task_(std::move(after_task)) {}

Result<std::shared_ptr<Tenure>> SubmitContext::life(Time deadline) const {
  const auto ask = [&] { return attempt([&] { return peer.tenure(deadline); }); };
  Result<std::shared_ptr<Tenure>> found = ask();
  if (found && (*found)->member->over) {
    peer.report(**found, {Errc::revoked, {}});
    found = ask();
  }
  return found.is(Errc::revoked) ? ask() : found;
}

// A full disk says nothing of a commit that is in doubt, so the question is asked again.
std::optional<Position> SubmitContext::locate(const Domain& column, const Token& token) const {
  const Time deadline = resolve(kCloseTimeout);
  const Interruption closed = until_closed();
  const auto position = locate_in(column, token, deadline);
  if (position.is(Errc::no_space)) fail(Errc::unavailable, position.error().what());
  return position.value();
}

void SubmitContext::start_task(Lock& lock, std::function<void()> body,
                               std::function<void(Lock&, const Error&)> failed) {
  lock.later([this, body = std::move(body), failed = std::move(failed)]() mutable {
    const Result<> started = attempt([&] {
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
