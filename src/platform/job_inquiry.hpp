// Whoever may read one region and write another can copy a seat, and so make the second name a job of the
// first. So before an operator's command kills a healthy job, it ends that job's lock and asks the keeper to
// look at its seat. A keeper that then still has its lock sits in another region.
//
// The question is a SIGCHLD that carries a random number. The answer is a thread of the keeper that is named
// after the number, which no other process can feign. With no answer the job is killed, so a keeper that is
// slow, cut off or of an earlier release is never spared.
#pragma once

#include "platform/job.hpp"

namespace fablock::detail {

class JobInquiry {
 public:
  // The seat's life must have been revoked or evicted by now. Several inquiries wait side by side.
  explicit JobInquiry(const JobName& job);

  // It waits while the keeper runs and has yet to answer, for five seconds at most since it was asked.
  bool is_of_another_region();

 private:
  void ask() const;

  JobName job_;
  std::uint32_t question_;
  Time deadline_;
  bool answered_ = false;
};

// For a keeper that has found its seat in order, in a look that began after the question came.
void answer_inquiry(std::uint32_t question);

}  // namespace fablock::detail
