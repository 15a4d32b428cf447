#include "platform/interruption.hpp"

#include <algorithm>
#include <utility>

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// A stop cannot change the word that a thread sleeps on, so it is missed if it comes just as the thread lies
// down.
constexpr Duration kLongestDeafness = std::chrono::seconds(1);

thread_local constinit Interruption* innermost = nullptr;

}  // namespace

Interruption::Interruption(std::function<bool()> asked)
    : asked_(std::move(asked)), outer_(exchange_current(this)) {}

Interruption::Interruption(std::stop_token stop, const char* why)
    : stop_(std::move(stop)), why_(why), outer_(exchange_current(this)) {}

Interruption::~Interruption() { innermost = outer_; }

Interruption* Interruption::current() { return innermost; }

Interruption* Interruption::exchange_current(Interruption* next) { return std::exchange(innermost, next); }

bool Interruption::poll(Time now) {
  if (happened_) return true;
  if (has_token()) return happened_ = stop_.stop_requested() || (outer_ != nullptr && outer_->poll(now));
  if (!first_poll_) first_poll_ = now, next_poll_ = now + kPeriod;  // A short wait never asks.
  if (now < next_poll_) return false;
  next_poll_ = now + kPeriod;
  just_asked_ = true;
  Interruption* const running = exchange_current(nullptr);  // `asked` may call the library itself.
  happened_ = asked_();
  innermost = running;
  return happened_;
}

// A long wait asks ever less often. A signal cuts the sleep short, and then the next question is soon asked.
Duration Interruption::longest_sleep(Time now) {
  if (!std::exchange(just_asked_, false)) return kPeriod;
  return std::clamp((now - first_poll_.value_or(now)) / 4, kPeriod, kLongestDeafness);
}

Time Interruption::before_sleep(Platform& platform, const std::atomic<std::uint32_t>& word, Time deadline) {
  const Time now = platform.now();
  if (!has_token()) return std::min(deadline, now + longest_sleep(now));
  waker_.platform = &platform;
  waker_.word = &word;
  if (!happened_ && stop_.stop_requested()) return happened_ = true, now;
  if (outer_ != nullptr) deadline = outer_->before_sleep(platform, word, deadline);
  return std::min(deadline, now + kLongestDeafness);
}

void Interruption::Waker::operator()() const {
  if (const auto* const sleeping_on = word.load()) platform.load()->wake(sleeping_on);
}

Error Interruption::explain(Error error) {
  if (error.code() != Errc::timeout) return error;
  for (const Interruption* each = innermost; each != nullptr && each->has_token(); each = each->outer_) {
    if (each->stop_.stop_requested()) return {Errc::cancelled, text(each->why_, ": ", error.what())};
  }
  return error;
}

void request_stop(std::stop_source& source) { source.request_stop(); }

}  // namespace fablock::detail
