#include "submit/tied.hpp"

#include "column/sent.hpp"
#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

class TiedJob final : public Tie::Pending {
 public:
  TiedJob(Submitter& submitter, std::shared_ptr<Job> job)
      : submitter_(submitter.shared_from_this()), job_(std::move(job)) {}

  void cancel() override {
    if (job_->state != Job::kDone && !job_->blocking) submitter_->queue.cancel(job_, unlocked_error());
  }

  bool has_ended(Tie& tie) override {
    if (job_->state != Job::kDone) return false;
    const Receipt& receipt = job_->receipt;
    if (receipt.outcome == Outcome::unknown && !sent_in(receipt.token))
      tie.outlast(receipt.token.domain, receipt.token.epoch);
    return true;
  }

 private:
  const std::shared_ptr<Submitter> submitter_;
  const std::shared_ptr<Job> job_;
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

void hand_to_guard(const TiedCall& call, Submitter& submitter, const std::shared_ptr<Job>& job) {
  if (call.tie() != nullptr) call.tie()->add(std::make_unique<TiedJob>(submitter, job));
}

}  // namespace fablock::detail
