// What a path needs to commit this peer's jobs under its own hold of the column.
#pragma once

#include "column/owner.hpp"
#include "submit/path.hpp"

namespace fablock::detail {

// How many lines separate writes may take in one commit. Retention drops only committed rows, so a column
// with a limit takes one lap at most. See also lines_to_join().
std::uint64_t lines_of_a_commit(Holding& holding);

// Says which of a column's first jobs one commit has room for. A dataset's log is small, so making this may
// pack it, and jobs that do not fit then wait for the next commit. If even the first does not, the dataset is
// full and waiting gains nothing, so this commit answers them all. Bulk goes first, since it packs the rows
// before it.
class CommitRoom {
 public:
  CommitRoom(ColumnState& column, Holding& holding)
      : dataset_(holding.entry().dataset),
        free_(dataset_ ? column.packer.make_room(holding) : lines_of_a_commit(holding)) {}

  bool takes(const Job& job) {
    const bool first = std::exchange(used_, used_ + job.lines) == 0;
    if (dataset_ && first && !job.bulk && used_ > free_) free_ = kMaxPosition;
    return first || (!job.bulk && used_ <= free_);
  }

 private:
  bool dataset_;
  std::uint64_t free_;
  std::uint64_t used_ = 0;
};

std::uint64_t lines_in(const JobRun& run);
// Fails unless that many lines fit at `at`.
void require_lines(const ColumnState& column, Owner& owner, Position at, std::uint64_t lines);
// Stores the run's rows from `at` on, without flushing them, and returns their end. Each job's receipt then
// says what a commit would give, or has the error for which the job was left out.
Position store_run(ColumnState& column, Holding& holding, Position at, const JobRun& run);
// After store_run() has failed. From now on no caller leaves with a token of this hold. True if one already
// has, and then the hold must end as cut_short(), or that token would be settled by a later hold's rows.
bool leave_out(const Lock& lock, const JobRun& run);
Grant cut_short(Grant grant);
// Once a full disk has refused a run, this gives back the pages that its first rows took.
void free_pages_of_refused(Owner& owner, const JobRun& run);
// For a commit that has met that error. There is a token if it may have landed.
inline RunAnswer failed_commit(const std::optional<Token>& token, const Error& cause) {
  return token ? RunAnswer::in_doubt(*token, cause) : RunAnswer::not_committed(cause);
}
void release_column(const SubmitContext& context, Holding& holding, const Grant& outcome);

}  // namespace fablock::detail
