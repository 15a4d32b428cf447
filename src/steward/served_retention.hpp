// How a steward keeps its columns within their retention, without letting go of them.
//
// It moves a head in the batch of the pass that needs the room, ahead of that pass's frames, and never past a
// row of that pass. A head must be the start of a row. The steward notes some of its own as it goes, and
// looks for those of earlier rows shortly before it needs them. For age it follows the timekeeper's word.
//
// Sources' offsets must be stored before their rows go (U3). That takes several round trips, so a task does
// it ahead of need, while the office keeps the column.
//
// It leaves a dataset to the lock, and a column with a restore's gap.
#pragma once

#include <deque>
#include <list>
#include <set>

#include "column/retention_lines.hpp"
#include "fabric/batch_stream.hpp"
#include "lock/office/term.hpp"

namespace fablock::detail {

struct ServedColumn;
struct RetainedColumn;

// Only advance() and those tasks make accesses, and only move_out() and the destructor wait. Not thread-safe.
class ServedRetention {
 public:
  explicit ServedRetention(Term& term);

  // For a column that has just been taken.
  void move_in(ServedColumn& column, const DomainEntry& entry);
  // Comes before the office may let go of it.
  void move_out(const ServedColumn& column);
  // False if it did nothing. No head moves while a backup is `copying`.
  bool advance(Time now, bool copying);

  // Comes before a run is placed at those positions past `retention_due`, and may raise the column's limit.
  // False if the run does not fit yet, and soon may.
  bool make_room(ServedColumn& column, Position at, Position end);
  // Adds the drops that have been decided, and a fence. With `sparing`, they need no new page.
  void write_drops(AccessBatch& batch, bool sparing);
  // Their batch is going to be posted.
  void note_drops_written();

 private:
  using Shared = std::shared_ptr<RetainedColumn>;

  struct Question {
    Shared column;
    ReadSlot lines{}, sources{};
    std::vector<std::pair<Position, ReadSlot>> probes{};
  };

  struct OffsetTask {
    Shared column;
    Position reached = 0;
    std::atomic<bool> done{false};
    std::unique_ptr<Activity> activity{};
  };

  // Gives how far the head may go now, if it is wanted at `head`, and soon at `later`.
  Position await_offsets(const Shared& column, Position head, Position later);
  void ask(const Shared& column);
  void post_questions();
  void add_probes(Question& question);
  void see_answer(const Question& question);
  void see_probes(const Question& question);
  void drop(const Shared& column, Position head);

  Platform& platform_;
  Pool& pool_;
  Fabric& fabric_;
  const OfficeMap map_;
  const std::shared_ptr<BatchStream> stream_;
  AccessBatch batch_;
  BatchTicket answered_;
  std::deque<Shared> to_ask_;
  std::vector<Question> asked_;
  std::deque<std::pair<Time, Shared>> polls_;  // Of the timekeeper's word, in order of time.
  std::vector<Shared> expired_, dropping_;
  bool copying_ = false;
  std::list<OffsetTask> tasks_;
};

}  // namespace fablock::detail
