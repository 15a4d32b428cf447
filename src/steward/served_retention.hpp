// How a steward keeps its columns within their retention, without letting go of them.
//
// It moves a head as column/head_plan.hpp says, in the batch of the pass that needs the room. The drop
// follows that pass's commit, unless the ring has no room for its frames. A run waits until its drop can be
// made, so no batch leaves a column past its limit, unless its newest call is larger than that. For age it
// follows the timekeeper's word.
//
// While a pass is judged, a drop is only a plan. Nothing else changes until the pass's batch is certain.
//
// Sources' offsets must be stored before their rows go (U3). That takes several round trips, so a task does
// it ahead of need, while the office keeps the column.
//
// It leaves the drops of a column with a restore's gap to the lock. For datasets, see served_datasets.hpp.
#pragma once

#include <deque>

#include "column/retention_lines.hpp"
#include "column/row_plan.hpp"
#include "lock/office/records.hpp"
#include "steward/parcel.hpp"
#include "steward/row_starts.hpp"
#include "steward/served_datasets.hpp"
#include "steward/term_stream.hpp"

namespace fablock::detail {

struct ServedColumn;
struct RetainedColumn;

// Only advance() and those tasks make accesses, and only move_out() and the destructor wait. Not thread-safe.
class ServedRetention : private TermStream {
 public:
  explicit ServedRetention(Term& term);

  // As OfficeHooks'.
  std::vector<Address> lines_for_adoption(DomainIndex index, const ColumnLines& lines) const;
  // For a column that has just been taken.
  void move_in(ServedColumn& column, const DomainEntry& entry);
  // Comes before the office may let go of it.
  void move_out(ServedColumn& column);
  ServedDatasets& datasets() { return datasets_; }
  // Whether any column that it has been given may have had a policy, or was a dataset.
  bool is_in_use() const { return is_in_use_; }
  // False if it did nothing. No head moves while a backup is `copying`.
  bool advance(Time now, bool copying);

  // The position past which the column has no room, after the drop that rows up to `end` call for. It is
  // empty if that drop cannot be made yet, and the call then sets about whatever is lacking.
  std::optional<Position> room_for(const ServedColumn& column, Position end);
  // Whether a later pass can make room for a run of so many lines. If not, only the lock can answer it.
  static bool will_make_room(const ServedColumn& column, std::uint64_t lines);
  // Whether rows up to `end` may share a commit, though the ring has no room for them before a drop.
  static bool may_share_a_drop(const ServedColumn& column, Position end);
  // For a run that ends there, and that room_for() has found room for.
  void plan_drop(const ServedColumn& column, Position end);
  // Plans the drops that no run has asked for. It comes between two passes.
  void plan_due_drops();
  void forget_plans();
  // Adds the planned drops, and a fence. With `sparing`, they need no new page.
  void write_drops(AccessBatch& batch, bool sparing) const;

  // These are for a batch that is going to be posted. The second is called for each run that it commits to a
  // column that concerns_retention(), and the third after the last of those.
  void note_drops_written();
  static void note_rows(const ServedColumn& column, RowPlan plan, PackedRows rows, bool joined);
  void note_commit(const ServedColumn& column);

 private:
  using Shared = std::shared_ptr<RetainedColumn>;

  struct Question {
    Shared column;
    ReadSlot lines{}, sources{};
    std::vector<std::pair<RowStarts::Probe, ReadSlot>> probes{};
  };

  struct OffsetTask {
    Shared column;
    std::optional<Position> reached{};  // Empty if it failed.
  };

  // Empty as for room_for().
  std::optional<Position> head_for(const Shared& column, Position end);
  // False if it should be tried again.
  bool plan_due_drop(const Shared& column);
  void plan(const Shared& column, Position head);
  void make_due(const Shared& column);
  // Whether the head may move there. If not, a task stores the offsets that far, or further.
  bool has_offsets_before(const Shared& column, Position head);
  void ask(const Shared& column);
  void post_questions();
  void add_probes(Question& question);
  void see_answer(const Question& question);
  // The lines are those of the policy, of the timekeeper's word, and the first of the sources.
  void see_lines(const Shared& column, const Line& policy, const Line& expiry, const Line& sources);
  void see_policy(const Shared& column, const RetentionPolicy& policy, const Line& sources);

  BatchTicket answered_;
  std::deque<Shared> to_ask_;
  std::vector<Question> asked_;
  std::deque<std::pair<Time, Shared>> polls_;  // Of the timekeeper's word, in order of time.
  std::vector<Shared> due_, dropping_;
  bool copying_ = false, is_in_use_ = false;
  ServedDatasets datasets_;
  ColumnTasks<OffsetTask> tasks_;
};

}  // namespace fablock::detail
