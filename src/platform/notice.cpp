#include "platform/notice.hpp"

#include <algorithm>

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

bool is_final(const std::optional<Error>& cause) { return cause && cause->code() == Errc::revoked; }

}  // namespace

Notice::Notice() = default;
Notice::~Notice() = default;

void Notice::listen(Callback callback) {
  std::unique_lock lock(mutex_);
  if (const std::optional<Error> cause = cause_) {
    lock.unlock();
    return callback(*cause);
  }
  if (!audience_) {
    const auto audience = std::make_shared<Audience>();
    audiences_.remove_if([](const auto& old) { return old.expired(); });
    audiences_.push_back(audience);
    audience_ = audience;
  }
  // The callback may unlock the guard, which destroys the listener that it runs in.
  listeners_.emplace_back(
      audience_->call.get_token(),
      [audience = audience_.get(), kept = std::make_shared<Callback>(std::move(callback))] {
        (*std::shared_ptr(kept))(audience->cause.value());
      });
}

int Notice::descriptor() {
  const std::lock_guard lock(mutex_);
  if (!beacon_) beacon_.emplace();
  if (cause_) beacon_->light();
  return beacon_->descriptor();
}

void Notice::withdraw(const std::function<void()>& meanwhile) {
  decltype(listeners_) leaving;
  decltype(audiences_) told;
  {
    const std::lock_guard lock(mutex_);
    leaving.swap(listeners_);
    told.swap(audiences_);
    audience_.reset();
    beacon_.reset();
  }
  const auto is_told_elsewhere = [](const std::weak_ptr<Audience>& known) {
    const std::shared_ptr<Audience> audience = known.lock();
    return audience && audience->teller.load() != std::this_thread::get_id();
  };
  while (meanwhile && std::ranges::any_of(told, is_told_elsewhere)) {
    meanwhile();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

void Notice::give(const Error& cause) {
  std::unique_lock lock(mutex_);
  if (is_final(cause_)) return;
  was_given_ = true;
  cause_ = cause;
  if (beacon_) beacon_->light();
  const std::shared_ptr<Audience> audience = std::exchange(audience_, nullptr);
  lock.unlock();
  if (!audience) return;
  audience->cause = cause;
  // A callback may block, or close the table, so no thread of the peer's will do, unless there is no other.
  const auto tell = [audience] {
    audience->teller = std::this_thread::get_id();
    audience->call.request_stop();
  };
  if (!attempt([&] { std::thread(tell).detach(); })) tell();
}

void Notice::give_for_good(const Error& cause) {
  if (const std::lock_guard lock(mutex_); std::exchange(for_good_, true)) return;
  give(cause);
}

void Notice::retract() {
  const std::lock_guard lock(mutex_);
  if (for_good_ || is_final(cause_)) return;
  cause_.reset();
  if (beacon_) beacon_->put_out();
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
  if (const std::lock_guard lock(mutex_); cause.code() == Errc::revoked) end_ = cause;
  for (const auto& notice : all()) notice->give(cause);
  given_ = true;
}

void Notices::retract() {
  if (!given_.exchange(false)) return;
  for (const auto& notice : all()) notice->retract();
}

std::vector<std::shared_ptr<Notice>> Notices::all() {
  std::vector<std::shared_ptr<Notice>> alive;
  const std::lock_guard lock(mutex_);
  for (const auto& each : notices_) {
    if (auto notice = each.lock()) alive.push_back(std::move(notice));
  }
  return alive;
}

}  // namespace fablock::detail
