#include "table/silent_stripes.hpp"

#include "catalogue/lines.hpp"
#include "fabric/silence_limit.hpp"
#include "membership/patience.hpp"
#include "platform/interruption.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kLookEvery{10};

bool catalogue_answers(const Member& member) {
  const Result<> read = attempt([&] { read_line(member.fabric, kRootLine); });
  if (!read.is(Errc::timeout)) read.value();
  return bool(read);
}

}  // namespace

bool keep_in_reach_of_catalogue(const Member& member, Stripes locked, Time deadline,
                                const std::function<void()>& give_back) {
  if (locked == only_stripe(0) || !member.pool.costs().network) return true;
  if (const UnlessSilent briefly(member.platform, member.fabric); catalogue_answers(member)) return true;
  give_back();
  if (!outwait_silent_catalogue(member, deadline))
    fail(Errc::timeout, "the catalogue cannot be reached: ", member.fabric.trouble());
  return false;
}

bool outwait_silent_catalogue(const Member& member, Time deadline, const std::atomic<bool>* cancel) {
  // Each read that is given up stays queued, so there are few of them.
  constexpr std::chrono::milliseconds kLongestRead{250};
  Platform& platform = member.platform;
  deadline = std::min({deadline, member.fabric.deadline(), kFarOff});
  while (!platform.expired(deadline) && (cancel == nullptr || !*cancel)) {
    const ScopedDeadline bounded(member.fabric, std::min(deadline, platform.now() + kLongestRead));
    if (catalogue_answers(member)) return true;
  }
  return false;
}

void outwait_silent_stripes(Peer& peer, Stripes stripes, Time deadline) {
  Platform& platform = peer.platform();
  deadline = std::min(deadline, kFarOff);
  std::shared_ptr<Tenure> tenure;
  for (std::uint32_t stripe = 1; stripe < peer.layout().geometry().stripes; ++stripe) {
    if ((stripes & only_stripe(stripe)) == 0) continue;
    while (peer.pool().silent_for(stripe, patience::kLostStripe) && !platform.expired(deadline)) {
      if (!tenure) tenure = peer.tenure(deadline);
      peer.during(*tenure, [&] { tenure->member->require_alive(); });
      platform.sleep_until(std::min(deadline, platform.now() + kLookEvery));
    }
  }
}

}  // namespace fablock::detail
