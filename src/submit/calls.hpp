// The public calls for one column or dataset. `fill` gives the job its rows.
#pragma once

#include "submit/job.hpp"

namespace fablock::detail {

using FillJob = std::function<void(Job&)>;
// The usual way, for a column's rows. It checks them.
void fill_with(Job& job, const Column& column, std::span<const Bytes> rows);

// A column's own rows need no job if they are light.
Result<Submission> submit_rows(const Column& column, std::span<const Bytes> rows,
                               const SubmitOptions& options, SourceStep step = {});
Receipt append_job(const Column& column, Deadline deadline, const FillJob& fill);
Result<Submission> submit_job(const Column& column, const SubmitOptions& options, const FillJob& fill);

// A submit in two steps, for a caller that cannot sleep. The first takes the rows' place, and never waits.
Result<Submission> place_job(const Column& column, const SubmitOptions& options, const FillJob& fill);
Result<Submission> place_rows(const Column& column, std::span<const Bytes> rows,
                              const SubmitOptions& options = {}, SourceStep step = {});
// Whether the second would return at once.
bool has_room(const Submission& submission);
// Fails if the present caller would wait there for its own unlock.
Result<> check_room(const Submission& submission);
// Any thread or task may take the second. If it fails, the rows have been taken back, and no receipt or flush
// tells of them.
Result<> wait_for_room(const Submission& submission, Deadline deadline);

// For a caller that awaits a submission for one column. The first fails if it would wait for itself. The
// second ends the wait as an append's deadline does, with a receipt of which no flush tells. It is empty if
// the rows have their own receipt, or are being committed and are not to end in doubt `at_any_cost`.
Result<> check_await(const Submission& submission);
Result<std::optional<Receipt>> abandon(const Submission& submission, bool at_any_cost);

}  // namespace fablock::detail
