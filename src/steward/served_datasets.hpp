// How a steward packs its datasets' logs and keeps them within their retention, without letting go of them.
//
// It packs between two passes, in one batch, from its own copy of the log. Whatever needs a read is left to a
// survey (dataset_survey.hpp), which begins while the log still has room. A dataset has one survey at a time,
// and the steward writes its heads only while it has none.
//
// It does this only behind servers. If anything is amiss, or the dataset is full, it gives the dataset up for
// this hold, and sends one sender at a time to pack it under the lock.
#pragma once

#include <deque>

#include "steward/column_tasks.hpp"
#include "steward/dataset_survey.hpp"
#include "steward/log_image.hpp"
#include "steward/term_stream.hpp"

namespace fablock::detail {

struct ServedColumn;
struct ServedDataset;

// Only advance() and the surveys make accesses. Only move_out() and the destructor wait. Not thread-safe.
class ServedDatasets : private TermStream {
 public:
  explicit ServedDatasets(Term& term);

  // For a dataset that has just been taken, once the column has its limit. The line is empty if it is
  // damaged.
  void move_in(ServedColumn& column, const DomainEntry& entry, const std::optional<HeadLine>& line);
  // Comes before the office may let go of it.
  void move_out(ServedColumn& column);
  // It comes between two passes. False if it did nothing. It does nothing while a backup is `copying`.
  bool advance(Time now, bool copying);

  // The rest are for a column that has a `dataset`.

  // Whether a parcel should wait until the log has been packed. begin_parcel() comes first, and then this for
  // each run. `end` is where the log ends in the present pass.
  void begin_parcel() { ++parcel_; }
  bool awaits_room(const ServedColumn& column, Position end, std::uint64_t lines);
  // For frames that a pass is about to write.
  void note_frames(const ServedColumn& column, Position at, Bytes frames);
  // The timekeeper's word.
  void note_expiry(const ServedColumn& column, RowNumber expired);

 private:
  using Shared = std::shared_ptr<ServedDataset>;

  struct Survey {
    Shared column;
    SurveyOrders orders;
    LogImage image;
    AccessBatch batch;
    std::optional<Surveyed> found{};  // Empty if it failed.
  };

  void make_due(const Shared& dataset);
  void start_survey(const Shared& dataset);
  void see_survey(Survey& survey, Time now);
  // Writes whatever the dataset needs now, in one batch.
  void tidy(const Shared& dataset, Time now);
  void pack(ServedDataset& dataset);
  void move_log_head(ServedDataset& dataset);
  void clear_dropped_rows(ServedDataset& dataset);
  void write_head_line(ServedDataset& dataset);
  void give_up(ServedDataset& dataset);
  void forget_idle_images(Time now);

  std::deque<Shared> due_;
  std::deque<std::pair<Time, Shared>> with_images_;  // With the time at which each is next looked at.
  std::uint64_t parcel_ = 0;
  bool copying_ = false;
  ColumnTasks<Survey> surveys_;
};

}  // namespace fablock::detail
