// What Column::submit gives back: the outcome of rows that are on their way. docs/submit.md is the manual.
//
// Order. One peer's rows for a column are committed in the order in which its submits and appends were
// called, even if a submit must wait for room. A submit_all() may be waiting for a Guard. So an append that
// is bound to one, or whose thread has locked one, waits behind it for at most 3 s, and fails with
// Errc::busy.
//
// Exactly once. The library carries a submission through revocations, its own peer's and others'. It ends as
// not committed only for a lasting cause, such as a full or deleted column. Rows that are submitted while the
// process has a Guard open are the exception: unless that guard is unlocked first, they never land after its
// life, and end with Errc::revoked instead. Column::independent() opts out.
// A row ends as unknown only if it is in doubt when the table is closed or cannot rejoin, or settle() fails
// for good.
//
// Closing. The last handle of a Table waits up to kCloseTimeout for its submissions. Those left end with
// Errc::timeout. A line on standard error counts every loss that no flush has reported and whose receipt
// nobody has read. exit() does likewise for the tables that are still open.
//
// Threads. These are cheap handles that any number of threads may copy and use. They do not keep a Table
// open.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "fablock/column.hpp"

namespace fablock {

namespace detail {
struct Job;
struct LightRow;
struct LossEntry;
class ReceiptQueue;
class Submitter;
}  // namespace detail

// What a peer queues before submit() waits for room. Each submission counts as its rows and 512 bytes more.
// A larger one is taken once nothing else is queued, or else when its turn comes to be committed. Whatever
// the other stripes have queued, each stripe has room for an equal share of kMaxQueuedBytes.
inline constexpr std::size_t kMaxQueuedBytes = std::size_t{32} << 20;
inline constexpr std::size_t kMaxQueuedBytesPerColumn = std::size_t{4} << 20;
inline constexpr std::chrono::seconds kCloseTimeout{10};

class Receipts;

// One call of submit(). Dropping it cancels nothing.
class Submission {
 public:
  // Whether the receipt is ready. It never waits.
  bool done() const;
  // Fails with Errc::timeout if the receipt is not ready by then, and at once with Errc::invalid_argument if
  // the rows need a lock that this thread has pinned. They stay on their way.
  Result<Receipt> wait(Deadline deadline = Deadline::never()) const;
  // Has the receipt go there too, at once if it is ready.
  Result<> report_to(const Receipts& receipts, std::uint64_t tag) const;

 private:
  friend class detail::Submitter;
  explicit Submission(std::shared_ptr<detail::Job> job) : job_(std::move(job)) {}
  explicit Submission(std::shared_ptr<detail::LightRow> row) : row_(std::move(row)) {}

  // It has one of these.
  std::shared_ptr<detail::Job> job_;
  std::shared_ptr<detail::LightRow> row_;
};

struct TaggedReceipt {
  std::uint64_t tag = 0;
  Receipt receipt;
};

// Collects the receipts of one table's submissions as they become ready. They stay until they are taken.
class Receipts {
 public:
  explicit Receipts(const Table& table);

  // Moves all that are ready to the end of `into`, and gives their number. With none ready it waits for the
  // first, and gives 0 at the deadline.
  Result<std::size_t> take(std::vector<TaggedReceipt>& into,
                           Deadline deadline = std::chrono::seconds(0)) const;
  // For an event loop: it is readable while receipts are ready. Do not read or close it.
  Result<int> descriptor() const;

 private:
  friend class detail::Submitter;
  friend class Submission;

  std::shared_ptr<detail::ReceiptQueue> queue_;
};

struct SubmitOptions {
  // How long to wait while the queue is full. Then submit() fails with Errc::timeout, and has taken nothing.
  Deadline room = Deadline::never();
  // Where the receipt goes too, with `tag`.
  const Receipts* receipts = nullptr;
  std::uint64_t tag = 0;
};

// Submits one row for each column. They are committed to all the columns or to none.
Result<Submission> submit_all(std::span<const Column> columns, std::span<const Bytes> rows,
                              const SubmitOptions& options = {});

// Waits until every earlier submission of this peer has its receipt. If any since this thread's last flush
// was not committed, it fails with the first one's error, and says how many there were. A thread may be
// flushing for another, so an earlier loss counts too, until its own sender has flushed, its receipt has been
// read, or forget_losses() is called.
Result<> flush(const Table& table, Deadline deadline = Deadline::never());

// Says that the losses which flushes have reported are dealt with, so that they are not reported again.
Result<> forget_losses(const Table& table);

// A moment in a table's submissions, for work that may run on any thread. If a pool's thread both submits and
// flushes for several jobs, its plain flush() can tell one job of another's loss, and then succeed.
class FlushMark {
 public:
  explicit FlushMark(const Table& table);

 private:
  friend class detail::Submitter;

  std::shared_ptr<detail::Submitter> submitter_;
  std::shared_ptr<const detail::LossEntry> first_;
};

// Waits as flush() does. It fails if any submission has been lost since the mark was made, on whichever
// thread, and whoever else has been told. So make the mark before the submits.
Result<> flush(const Table& table, const FlushMark& since, Deadline deadline = Deadline::never());

// What Column::submit and Column::append have done in this peer.
struct AppendCounts {
  std::uint64_t rows = 0;     // Its own rows that were committed.
  std::uint64_t offered = 0;  // Those of them that another peer committed.
  std::uint64_t served = 0;   // Other peers' rows that it committed.
  std::uint64_t grants = 0;   // The locks that it took for all these.
};

AppendCounts append_counts(const Table& table);

}  // namespace fablock
