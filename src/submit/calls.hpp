// The public calls for one column or dataset. `fill` gives the job its rows.
#pragma once

#include "submit/job.hpp"

namespace fablock::detail {

using FillJob = std::function<void(Job&)>;

Receipt append_job(const Column& column, Deadline deadline, const FillJob& fill);
Result<Submission> submit_job(const Column& column, const SubmitOptions& options, const FillJob& fill);

// A submit in two steps, for a caller that cannot sleep. The first takes the rows' place, and never waits.
Result<Submission> place_job(const Column& column, const SubmitOptions& options, const FillJob& fill);
Result<Submission> place_rows(const Column& column, std::span<const Bytes> rows,
                              const SubmitOptions& options = {});
// Whether the second would return at once.
bool has_room(const Submission& submission);
// Any thread or task may take the second. If it fails, the rows have been taken back, and no receipt or flush
// tells of them.
Result<> wait_for_room(const Submission& submission, Deadline deadline);

}  // namespace fablock::detail
