#include "fabric/word/rollback_check.hpp"

#include "fabric/word/room_watch.hpp"

namespace fablock::detail::word {
namespace {

// The server had just welcomed this client, so it is the saved position that it refuses.
Error explained(const Error& refusal, const Attach& shown) {
  if (refusal.code() != Errc::refused) return refusal;
  return {Errc::refused,
          text(refusal.what(), ". An earlier client of this user saw stripe ", shown.stripe, " go further",
               shown.read_only != 0 ? " at another address" : "", ", so confirmed writes are missing")};
}

}  // namespace

RollbackCheck::RollbackCheck(Remote& remote, SavedPositions& saved, const Welcome& welcome, Attach control)
    : remote_(remote), saved_(saved), served_(welcome.region), stripes_(remote.stripes()) {
  const SavedPositions::Recalled recalled = saved.recall(welcome, remote.stripes());
  control.region = recalled.region;
  for (control.stripe = 0; control.stripe < remote.stripes(); ++control.stripe) {
    Questions& questions = stripes_[control.stripe];
    control.seen = recalled.here[control.stripe];
    Attach reader = control;
    reader.seen = recalled.anywhere[control.stripe];
    reader.read_only = 1;
    const bool went_further = reader.seen.index > control.seen.index;
    questions.deciding = std::make_unique<Question>(remote, went_further ? reader : control);
    if (went_further && control.seen.index != 0)
      questions.stopping = std::make_unique<Question>(remote, control);
  }
}

// A client that has been refused leaves at once, and the stripe should still stop for the others.
RollbackCheck::~RollbackCheck() {
  Platform& platform = remote_.platform();
  const Time until = platform.now() + std::chrono::milliseconds(250);
  std::unique_lock lock(mutex_);
  const std::vector<RequestTicket> questions = std::move(unawaited_);
  lock.unlock();
  for (const RequestTicket& question : questions) {
    while (!question->finished() && !platform.expired(until)) question->sleep(platform, until);
  }
}

void RollbackCheck::start(std::uint32_t stripe, const std::function<void(const Result<>&)>& then) {
  const auto conclude = [this, stripe, then](const Result<>& result) {
    if (result) remote_.start_saving(stripe, saved_);
    then(result);
  };
  const auto is_answered = [&](const Question& question) {
    return question.attach.region == served_ && remote_.has_seen(stripe, question.attach.seen);
  };
  const Error over(Errc::unavailable, "the check is over");
  if (Question* const stopping = stripes_[stripe].stopping.get();
      stopping != nullptr && !is_answered(*stopping)) {
    RequestTicket asked = stopping->link.call(greeting(), [stopping, over](const LinkRequest& answered) {
      if (!answered.error) stopping->link.end(over);
    });
    const std::scoped_lock lock(mutex_);
    unawaited_.push_back(std::move(asked));
  }
  Question& deciding = *stripes_[stripe].deciding;
  if (is_answered(deciding)) return conclude({});
  deciding.link.call(greeting(), [&deciding, conclude, over](const LinkRequest& answered) {
    if (answered.error) return conclude(explained(*answered.error, deciding.attach));
    deciding.link.end(over);
    conclude({});
  });
}

}  // namespace fablock::detail::word
