// One call of submit() or append(), and the queue of a column's calls.
#pragma once

#include <boost/container/small_vector.hpp>
#include <list>

#include "column/owner.hpp"
#include "column/tied_call.hpp"
#include "fablock/submit.hpp"
#include "offer/parcel.hpp"
#include "packed/packer.hpp"
#include "submit/losses.hpp"
#include "submit/tries.hpp"
#include "table/fence.hpp"

namespace fablock::detail {

struct ColumnQueue;

struct Job {
  enum State : std::uint32_t { kWaiting, kLeading, kDone };
  enum class Place : std::uint8_t { queued, written, offered };
  // Of one that has been taken to be written. Whoever comes first decides: its writer, or its caller.
  enum class Fate : std::uint8_t { open, stored, left_out };
  struct Part {
    ColumnQueue* column;
    OnDirty on_dirty;
  };

  void add_row(Bytes row);
  void lend_row(Bytes row);
  void add_bulk(std::shared_ptr<const Bulk> rows);
  void lend_bulk(std::shared_ptr<const Bulk> rows);
  template <class Visit>
  void for_each_row(Visit&& visit) const {
    if (lent) return visit(*lent);
    detail::for_each_row({rows.data(), rows.size()}, visit);
  }
  std::size_t bytes() const { return bulk ? bulk->bytes : lent ? lent->size() : rows.size(); }
  // Only a release can do that, so such a job is left for a visit.
  bool clears_notice(bool dirty) const { return dirty && part.on_dirty == OnDirty::mark_clean; }
  // False if the other has come first.
  bool seal(Fate wanted) {
    Fate found = Fate::open;
    return fate.compare_exchange_strong(found, wanted);
  }
  bool joint() const { return !other_parts.empty(); }
  template <class Visit>
  void for_each_part(Visit&& visit) const {
    visit(part);
    std::ranges::for_each(other_parts, visit);
  }
  bool goes_to(const ColumnQueue& column) const {
    return part.column == &column || std::ranges::count(other_parts, &column, &Part::column) != 0;
  }

  // These are fixed once it is queued.
  boost::container::small_vector<std::byte, 72> rows;  // Packed. A joint job has one for each column.
  std::optional<Bytes> lent;  // In place of them: the large row of a caller that waits, and writes it itself.
  std::shared_ptr<const Bulk> bulk;  // In place of them: a dataset's rows that are written as blocks.
  std::uint64_t lines = 0;           // That the rows take in a column.
  std::uint32_t row_count = 0;
  Part part{};
  std::vector<Part> other_parts;
  bool blocking = false;  // Its caller waits in append().
  bool may_offer = true;
  Fence fence;
  Time queued_at{};
  std::shared_ptr<Submitter> submitter;
  std::shared_ptr<ReceiptQueue> receipts;
  std::uint64_t tag = 0;
  std::uint64_t caller = 0;  // The serial of a submission's Caller.
  std::uint64_t sender = 0;  // That of its Hearer.

  // The backlog's lock guards these.
  std::optional<LossLog::Loss> loss;  // If it is one, until its receipt has been read.
  std::vector<std::pair<std::shared_ptr<ReceiptQueue>, std::uint64_t>> later_receipts;  // With their tags.
  std::uint64_t serial = 0;
  std::size_t charge = 0;  // What it counts for in the queue's limits.
  bool withdrawn = false;  // Its caller has had its error in another way, so no flush or queue tells of it.
  Place place = Place::queued;
  Token offer_token{};         // The best that is known, while it is offered.
  bool abandoned = false;      // Its caller has left with that token, so it is never tried again.
  std::uint32_t sleeping = 0;  // Threads that wait for `state` to change.

  Receipt receipt;  // Whoever has taken the job fills it in. It is final once `state` is kDone.
  std::atomic<bool> admitted{false};   // It has had room in the queue, or has ended with no need of any.
  std::atomic<Fate> fate{Fate::open};  // If it is stored, `receipt` has the token of this peer's own commit.
  std::atomic<std::uint32_t> state{kWaiting};
};

using Jobs = std::list<std::shared_ptr<Job>>;

// Behind a backlog a job has long left the processor's cache. Its lines are then best fetched side by side.
inline void prefetch(const Job& job) {
  for (std::size_t at = 0; at < sizeof job; at += kLineBytes)
    __builtin_prefetch(reinterpret_cast<const std::byte*>(&job) + at, /*for writing*/ 1);
}

// Jobs that share one fate, and are on their way back from a hold that has ended.
struct Returned {
  Jobs jobs;
  std::optional<Token> doubt{};  // If they may have been committed.
  bool offered = false;
  std::optional<Error>
      refusal{};  // What they end with if they were not, since another try would only meet it again.
};

// The backlog's lock guards it. Whoever has it in its stage moves it on with Submitter::dispatch().
struct ColumnQueue {
  enum class Stage : std::uint8_t {
    idle,      // It has no jobs.
    due,       // It waits for its next try, by whichever thread comes first.
    claimed,   // A thread or a task is working on it.
    parked,    // A joint job is first, and waits to be first in its other columns.
    offering,  // The exchange offers its jobs to `route`.
    served     // The exchange holds its lock.
  };

  explicit ColumnQueue(std::shared_ptr<OpenDomain> open) : open(std::move(open)) {}
  const DomainEntry& entry() const { return open->entry(); }

  const std::shared_ptr<OpenDomain> open;
  Stage stage = Stage::idle;
  Jobs waiting;
  std::size_t charged = 0;
  std::atomic<std::uint64_t> pending{0};  // Submissions that have no receipt.

  LifeId pruned_for = 0;  // The jobs that were tied to earlier lives than this one have been taken out.
  Tries tries;
  Sight last_sight;  // When this peer unlocked it after a visit, or read its record to find a route.
  Traffic traffic;
  std::optional<Route> route;
  bool may_be_served = true;    // Nothing has shown otherwise since its last route, or its first use.
  std::uint32_t undecided = 0;  // Parcels.
  bool listed = false;          // The exchange knows that it has jobs to offer.
  std::vector<Returned> returned;
  std::optional<std::pair<Epoch, Error>>
      damage;     // That hold cannot be made to end, since its lock is damaged.
  Packer packer;  // For a dataset. The holder of its lock uses it.
};

// Says which of a column's first jobs one commit has room for. A dataset's log is small, so making this may
// pack it, and jobs that do not fit then wait for the next commit. Bulk goes first, since it packs the rows
// before it.
class CommitRoom {
 public:
  CommitRoom(ColumnQueue& column, Holding& holding)
      : free_(holding.entry().dataset ? column.packer.make_room(holding) : kMaxPosition) {}

  bool takes(const Job& job) {
    const bool first = std::exchange(used_, used_ + job.lines) == 0;
    return first || (!job.bulk && used_ <= free_);
  }

 private:
  std::uint64_t free_;
  std::uint64_t used_ = 0;
};

// Whether work that has met this error should go on, if need be in the next life.
inline bool passes(const Error& error) {
  return error.code() == Errc::revoked || error.code() == Errc::timeout ||
         (error.code() == Errc::unavailable && error.transient());
}

inline Error revoked_error() { return {Errc::revoked, "this peer was revoked and has lost its locks"}; }
inline Error unlocked_error() { return {Errc::cancelled, kGuardUnlocked}; }
inline Error closed_error() { return {Errc::timeout, "the table was closed before the row was committed"}; }

// Stores the jobs' rows from `at` on, without flushing them, and returns their end. Each job's receipt then
// says what a commit would give, or has the error for which the job was left out.
Position store_jobs(Holding& holding, Position at, const Jobs& jobs);
// Fills in the receipts of offered jobs, whose rows the token's hold has put side by side from that position
// on.
void place_jobs(const Jobs& jobs, const Token& token, Position position, bool dirty);
// The same for those of which only the offer is known.
void leave_jobs_unplaced(const Jobs& jobs, bool dirty);
// Fails unless that many lines fit at `at`.
void require_lines(const ColumnQueue& column, Owner& owner, Position at, std::uint64_t lines);

}  // namespace fablock::detail
