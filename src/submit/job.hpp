// One call of submit() or append().
#pragma once

#include <boost/container/small_vector.hpp>
#include <list>

#include "column/owner.hpp"
#include "column/packed_rows.hpp"
#include "column/tied_call.hpp"
#include "fablock/submit.hpp"
#include "packed/packer.hpp"
#include "platform/prefetch.hpp"
#include "submit/losses.hpp"
#include "submit/open_source.hpp"
#include "table/fence.hpp"

namespace fablock::detail {

struct ColumnQueue;

// Rows, each behind its size.
using PackedBytes = boost::container::small_vector<std::byte, 88>;

inline std::size_t packed_size(Bytes row, const SourceStep& step) {
  return sizeof(RowSize) + row.size() + (step ? sizeof(SourceStamp) : 0);
}
// With a `step` it stamps the row, and gives the last of a call its offset.
void pack_row(PackedBytes& into, Bytes row, const SourceStep& step, bool last);

// What the queue's accounts know of a call. It is fixed once the call is queued.
struct CallRecord {
  std::uint64_t serial = 0;
  Time queued_at{};
  ReceiptQueue* receipts = nullptr;  // Until the call's rows have their receipt.
  std::uint64_t tag = 0;
  std::uint64_t caller = 0;  // The serial of a submission's Caller.
  std::uint64_t sender = 0;  // That of its LossListener.
};

struct Job : CallRecord {
  enum State : std::uint32_t { kWaiting, kLeading, kDone };
  enum class Place : std::uint8_t { queued, written, offered };
  // Of one that has been taken to be written. Whoever comes first decides: its writer, or its caller.
  enum class Fate : std::uint8_t { open, stored, left_out };
  struct Part {
    ColumnQueue* column;
    OnDirty on_dirty;
  };

  void add_row(Bytes row, bool last = true);
  SourceStamp stamp() const {
    return step ? SourceStamp{step.source->opening(), step.offset} : SourceStamp{};
  }
  void lend_row(Bytes row);
  // Anybody may then write a row or a bulk that was lent.
  void end_loan();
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
  PackedBytes rows;           // A joint job has one for each column.
  std::optional<Bytes> lent;  // In place of them: the large row of a caller that waits, and writes it itself.
  std::shared_ptr<const Bulk> bulk;  // In place of them: a dataset's rows that are written as blocks.
  std::uint64_t lines = 0;           // That the rows take in a column.
  std::uint32_t row_count = 0;
  Part part{};
  std::vector<Part> other_parts;
  bool blocking = false;  // Its caller waits in append().
  bool has_tie = false;   // Its column is under() a guard.
  bool may_offer = true;
  SourceStep step;  // The queue's mutex guards what changes in it.
  Fence fence;
  Time deadline = kNever;  // Of a caller that waits.
  std::shared_ptr<Submitter> submitter;

  // The queue's mutex guards these.
  std::optional<LossLog::Loss> loss;  // If it is one, until its receipt has been read.
  std::vector<std::pair<std::shared_ptr<ReceiptQueue>, std::uint64_t>> later_receipts;  // With their tags.
  std::size_t charge = 0;  // What it counts for in the queue's limits.
  bool withdrawn = false;  // Its caller has had its error in another way, so no flush or queue tells of it.
  Place place = Place::queued;
  Token offer_token{};         // The best that is known, while it is offered.
  bool abandoned = false;      // Its caller has left with that token, so it is never tried again.
  bool left_offered = false;   // That caller was in append(), and the job could still land.
  bool unattended = false;     // Its caller is in append(), but leaves the work to tasks.
  std::uint32_t sleeping = 0;  // Threads that wait for `state` to change.

  Receipt receipt;  // Whoever has taken the job fills it in. It is final once `state` is kDone.
  std::atomic<bool> admitted{false};   // It has had room in the queue, or has ended with no need of any.
  std::atomic<Fate> fate{Fate::open};  // If it is stored, `receipt` has the token of this peer's own commit.
  std::atomic<std::uint32_t> state{kWaiting};
};

using Jobs = std::list<std::shared_ptr<Job>>;

// Whether work that has met this error should go on, if need be in the next life.
inline bool passes(const Error& error) {
  return error.code() == Errc::revoked || error.code() == Errc::timeout ||
         (error.code() == Errc::unavailable && error.transient());
}

inline Error revoked_error() { return {Errc::revoked, "this peer was revoked and has lost its locks"}; }
inline Error unlocked_error() { return {Errc::cancelled, kGuardUnlocked}; }
inline Error closed_error() { return {Errc::timeout, "the table was closed before the row was committed"}; }

}  // namespace fablock::detail
