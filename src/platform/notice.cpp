#include "platform/notice.hpp"

#include <thread>

#include "platform/fail.hpp"

namespace fablock::detail {

Notice::Notice() = default;
Notice::~Notice() = default;

void Notice::listen(Callback callback) {
  std::unique_lock lock(mutex_);
  if (const std::optional<Error> cause = cause_) {
    lock.unlock();
    return callback(*cause);
  }
  // The callback may unlock the guard, which destroys the listener that it runs in.
  listeners_.emplace_back(lost_.get_token(), [this, kept = std::make_shared<Callback>(std::move(callback))] {
    const Error cause = cause_.value();
    (*std::shared_ptr(kept))(cause);
  });
}

int Notice::descriptor() {
  const std::lock_guard lock(mutex_);
  if (!beacon_) beacon_.emplace();
  if (cause_) beacon_->light();
  return beacon_->descriptor();
}

void Notice::withdraw() {
  decltype(listeners_) leaving;
  const std::lock_guard lock(mutex_);
  leaving.swap(listeners_);
  beacon_.reset();
}

void Notice::give(const Error& cause) {
  std::unique_lock lock(mutex_);
  if (cause_) return;
  cause_ = cause;
  if (beacon_) beacon_->light();
  const bool heard = !listeners_.empty();
  lock.unlock();
  // A callback may block, or close the table, so no thread of the peer's will do, unless there is no other.
  auto tell = [lost = lost_]() mutable { lost.request_stop(); };
  if (!heard || !attempt([&] { std::thread(tell).detach(); })) tell();
}

std::shared_ptr<Notice> Notices::add() {
  auto notice = std::make_shared<Notice>();
  const std::lock_guard lock(mutex_);
  if (end_) notice->give(*end_);
  if (notices_.size() == notices_.capacity())
    std::erase_if(notices_, [](const auto& old) { return old.expired(); });
  notices_.push_back(notice);
  return notice;
}

void Notices::give(const Error& cause) {
  std::unique_lock lock(mutex_);
  if (cause.code() == Errc::revoked) end_ = cause;
  const std::vector<std::weak_ptr<Notice>> all = std::exchange(notices_, {});
  lock.unlock();
  for (const auto& each : all) {
    if (const auto notice = each.lock()) notice->give(cause);
  }
}

}  // namespace fablock::detail
