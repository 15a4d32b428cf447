// One opening of a source, in the peer that made it. All its rows pass through that peer's queue, which keeps
// their order (P1) and hears of each refusal. So it is here that a row's previous offset is checked (U4 in
// column/source_table.hpp), and whoever else commits the row need only check the opening.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "column/source_table.hpp"

namespace fablock::detail {

class OpenSource;

// A job's place among its source's.
struct SourceStep {
  std::shared_ptr<OpenSource> source{};  // Null for a job that has none.
  std::uint64_t offset = 0;
  std::uint64_t previous = 0;
  bool ended = false;  // The source has heard what became of it.

  explicit operator bool() const { return source != nullptr; }
};

class alignas(kLineBytes) OpenSource {
 public:
  OpenSource(std::string name, std::string column, SourceOpening opening, std::uint64_t offset)
      : opening_(opening),
        committed_(offset),
        queued_(offset),
        name_(std::move(name)),
        column_(std::move(column)) {}

  const std::string& name() const { return name_; }
  SourceOpening opening() const { return opening_; }
  std::uint64_t committed() const { return committed_.load(std::memory_order_acquire); }
  // The errors of a row that comes too late, and of one behind an offset that has failed.
  Error shut_out() const;
  Error failed_at(std::uint64_t offset, std::string_view cause = "it was not committed") const;

  // Each call begins with this. If it then fails with nothing queued, no later offset may go before this one.
  void expect(std::uint64_t offset) {
    const std::uint64_t queued = queued_.load(std::memory_order_relaxed);
    const std::uint64_t due = due_.load(std::memory_order_relaxed);
    if (offset <= queued || offset == due) return;
    due <= queued ? due_.store(offset, std::memory_order_relaxed) : expect_another(offset);
  }

  // The queue's mutex guards these. The first fails unless the step may be queued.
  void enter(SourceStep& step);
  // Only a caller who was waiting, and has run out of time, may try the same offset again.
  void end(SourceStep& step, const Receipt& receipt, bool caller_waited);
  bool refuses(const SourceStep& step) const { return step.offset > closed_at_; }
  Error refusal() const;

  // The last offset that this peer's own commit has stored. Only the thread that holds the column uses it.
  std::uint64_t stored = 0;

 private:
  void expect_another(std::uint64_t offset);
  void expect_next();
  void close(std::uint64_t offset, const Error& cause);

  const SourceOpening opening_;
  std::atomic<std::uint64_t> committed_;
  std::atomic<std::uint64_t> queued_;  // The last offset that has entered the queue.
  std::atomic<std::uint64_t> due_{0};  // If it is past that, it is the lowest that a call has tried since.
  std::atomic<bool> more_are_due_{false};
  // The highest offset that has left the queue again. A call that began just before may have taken it for
  // queued, and so replaced it in `due_`.
  std::uint64_t taken_back_ = 0;
  std::uint64_t closed_at_ = ~std::uint64_t{0};
  std::unique_ptr<const Error> cause_;
  const std::string name_, column_;
  std::mutex mutex_;
  std::set<std::uint64_t> due_later_;  // That guards it.
};

}  // namespace fablock::detail
