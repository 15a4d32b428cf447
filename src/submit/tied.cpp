#include "submit/tied.hpp"

#include "column/sent.hpp"
#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

class TiedJob final : public Tie::Pending {
 public:
  explicit TiedJob(Submission submission) : submission_(std::move(submission)) {}

  void cancel() override {
    const Job* const known = Submitter::job_of(submission_);
    if (Submitter::is_done(submission_) || (known != nullptr && known->blocking)) return;
    Submitter& submitter = Submitter::of(submission_);
    if (const std::shared_ptr<Job> job = submitter.need_job_of(submission_))
      submitter.queue.cancel(job, unlocked_error());
  }

  bool has_ended(Tie& tie) override {
    if (!Submitter::is_done(submission_)) return false;
    const Job* const job = Submitter::job_of(submission_);
    if (job == nullptr) return true;
    const Receipt& receipt = job->receipt;
    if (receipt.outcome == Outcome::unknown && !sent_in(receipt.token))
      tie.outlast(receipt.token.domain, receipt.token.epoch);
    return true;
  }

 private:
  const Submission submission_;
};

}  // namespace

bool works_under_a_guard(const Peer& peer, const Fence& fence, std::uint64_t caller) {
  const auto has_locked = [&](const auto& life) {
    return life->peer == peer.serial && life->locked_by(caller);
  };
  // An unlock cancels a tied call, so that one can wait.
  return (fence.is_bound_to_own_guard() && !fence.unlocking().stop_possible()) ||
         std::ranges::any_of(peer.process_guards()->lives_with_guards(), has_locked);
}

void hand_to_guard(const TiedCall& call, const Submission& submission) {
  if (call.tie() != nullptr) call.tie()->add(std::make_unique<TiedJob>(submission));
}

}  // namespace fablock::detail
