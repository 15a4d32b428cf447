// For a binding whose signals end a wait as a deadline does. An append that has been offered ends in doubt
// then, but its peer still hears the verdict. With this the caller can come back for it.
#pragma once

#include "fablock/column.hpp"
#include "platform/platform.hpp"

namespace fablock::detail {

struct Job;
class Submitter;

class LeftOffer {
 public:
  using Append = std::function<Receipt(Deadline)>;

  // Calls `append`, unless the last call has left an offer. Then it waits for that one's receipt, and appends
  // again only if the offer was not taken.
  Receipt append_or_resume(Platform& platform, Deadline deadline, const Append& append);
  bool pending() const { return job_ != nullptr; }

  // For an append that is ending with that receipt.
  static void note(Peer& peer, const std::shared_ptr<Job>& job, const Receipt& receipt);

 private:
  std::shared_ptr<Submitter> submitter_;
  std::shared_ptr<Job> job_;
  Receipt in_doubt_;
};

}  // namespace fablock::detail
