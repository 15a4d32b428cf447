// The public calls for one column or dataset. `fill` gives the job its rows.
#pragma once

#include "submit/job.hpp"

namespace fablock::detail {

using FillJob = std::function<void(Job&)>;

Receipt append_job(const Column& column, Deadline deadline, const FillJob& fill);
Result<Submission> submit_job(const Column& column, const SubmitOptions& options, const FillJob& fill);

}  // namespace fablock::detail
