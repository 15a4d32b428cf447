#include "table/silent_stripes.hpp"

#include "membership/patience.hpp"

namespace fablock::detail {

void outwait_silent_stripes(Peer& peer, Stripes stripes, Time deadline) {
  constexpr std::chrono::milliseconds kLookEvery{10};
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
