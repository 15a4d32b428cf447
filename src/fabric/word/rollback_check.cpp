#include "fabric/word/rollback_check.hpp"

#include "fabric/word/room_watch.hpp"

namespace fablock::detail::word {
namespace {

// The server had just welcomed this client, so it is the saved position that it refuses.
Error explained(const Error& refusal, std::uint32_t stripe) {
  if (refusal.code() != Errc::refused) return refusal;
  return {Errc::refused, text(refusal.what(), ". An earlier client of this user saw stripe ", stripe,
                              " go further, so confirmed writes are missing")};
}

}  // namespace

RollbackCheck::RollbackCheck(Remote& remote, SavedPositions& saved, const RegionId& served, Attach control)
    : remote_(remote),
      saved_(saved),
      recalled_(saved.recall(served)),
      same_restore_(recalled_.region == served) {
  control.region = recalled_.region;
  for (control.stripe = 0; control.stripe < remote.stripes(); ++control.stripe) {
    control.seen = recalled_.seen[control.stripe];
    links_.emplace_back(remote, control);
  }
}

void RollbackCheck::start(std::uint32_t stripe, const std::function<void(const Result<>&)>& then) {
  const auto conclude = [this, stripe, then](const Result<>& result) {
    if (result) remote_.start_saving(stripe, saved_);
    then(result);
  };
  if (same_restore_ && remote_.has_seen(stripe, recalled_.seen[stripe])) return conclude({});
  links_[stripe].call(greeting(), [this, stripe, conclude](const LinkRequest& answered) {
    if (answered.error) return conclude(explained(*answered.error, stripe));
    links_[stripe].end({Errc::unavailable, "the check is over"});
    conclude({});
  });
}

}  // namespace fablock::detail::word
