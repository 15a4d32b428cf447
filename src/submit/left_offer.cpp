#include "submit/left_offer.hpp"

#include "column/offered.hpp"
#include "platform/call_locals.hpp"
#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

struct Listening {
  LeftOffer* offer = nullptr;
};

}  // namespace

void LeftOffer::note(Peer& peer, const std::shared_ptr<Job>& job, const Receipt& receipt) {
  LeftOffer* const offer = call_locals(peer.platform()).get<Listening>().offer;
  if (offer == nullptr || receipt.outcome != Outcome::unknown || hold_in(receipt.token) == receipt.token)
    return;
  offer->submitter_ = Submitter::of(peer).shared_from_this();
  offer->job_ = job;
  offer->in_doubt_ = receipt;
}

Receipt LeftOffer::append_or_resume(Platform& platform, Deadline deadline, const Append& append) {
  if (job_) {
    const Result<bool> ended = submitter_->maker.call(
        [&] { return submitter_->queue.wait(*job_, submitter_->context.resolve(deadline)); });
    if (!ended || !*ended) {
      in_doubt_.error = ended ? Interruption::explain(*in_doubt_.error) : ended.error();
      return in_doubt_;
    }
    Receipt receipt = std::exchange(job_, nullptr)->receipt;
    if (receipt.outcome != Outcome::not_committed || !receipt.is(Errc::timeout)) return receipt;
  }
  LeftOffer*& listening = call_locals(platform).get<Listening>().offer;
  LeftOffer* const outer = std::exchange(listening, this);
  Result<Receipt> receipt = attempt([&] { return append(deadline); });
  listening = outer;
  return *std::move(receipt);
}

}  // namespace fablock::detail
