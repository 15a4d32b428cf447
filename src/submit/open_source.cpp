#include "submit/open_source.hpp"

namespace fablock::detail {

Error OpenSource::shut_out() const {
  return {Errc::source_closed, text("the source '", name_, "' of '", column_,
                                    "' has been opened again, removed, or closed by a restore")};
}

Error OpenSource::failed_at(std::uint64_t offset, std::string_view cause) const {
  return {Errc::source_closed, text("the source '", name_, "' of '", column_,
                                    "' must be opened again, since its offset ", offset, " failed: ", cause)};
}

Error OpenSource::refusal() const {
  return cause_->code() == Errc::source_closed ? *cause_ : failed_at(closed_at_, cause_->what());
}

void OpenSource::expect_another(std::uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t due = due_.load(std::memory_order_relaxed);
  due_later_.insert(std::max(due, offset));
  due_.store(std::min(due, offset), std::memory_order_relaxed);
  more_are_due_.store(true, std::memory_order_relaxed);
}

void OpenSource::expect_next() {
  const std::scoped_lock lock(mutex_);
  due_.store(due_later_.extract(due_later_.begin()).value(), std::memory_order_relaxed);
  more_are_due_.store(!due_later_.empty(), std::memory_order_relaxed);
}

void OpenSource::close(std::uint64_t offset, const Error& cause) {
  if (offset > closed_at_) return;
  closed_at_ = offset;
  cause_ = std::make_unique<Error>(cause);
}

void OpenSource::enter(SourceStep& step) {
  step.previous = queued_.load(std::memory_order_relaxed);
  const std::uint64_t due = due_.load(std::memory_order_relaxed);
  for (const std::uint64_t owed : {due, taken_back_}) {
    if (cause_ || owed <= step.previous || step.offset <= owed) continue;
    close(owed, {Errc::invalid_argument, "its call took nothing, and was not made again"});  // [failed-call]
  }
  if (cause_) throw refusal();
  if (step.offset <= step.previous) {
    fail(Errc::invalid_argument, "the offsets of the source '", name_, "' must rise, and ", step.offset,
         " is not above ", step.previous);
  }
  queued_.store(step.offset, std::memory_order_relaxed);
  if (due == step.offset && more_are_due_.load(std::memory_order_relaxed)) expect_next();
}

void OpenSource::end(SourceStep& step, const Receipt& receipt, bool caller_waited) {
  if (std::exchange(step.ended, true)) return;
  if (!receipt.error) return committed_.store(std::max(step.offset, committed()), std::memory_order_release);
  const bool may_try_again = caller_waited && receipt.is(Errc::timeout) &&
                             receipt.outcome == Outcome::not_committed &&
                             queued_.load(std::memory_order_relaxed) == step.offset;
  if (!may_try_again) return close(step.offset, *receipt.error);
  queued_.store(step.previous, std::memory_order_relaxed);
  taken_back_ = std::max(taken_back_, step.offset);
  expect(step.offset);
}

}  // namespace fablock::detail
