#include "column/chore_hold.hpp"

namespace fablock::detail {

bool hold_for_chore(Peer& peer, const std::shared_ptr<Tenure>& tenure, const DomainEntry& entry,
                    Time deadline, const std::function<void(Holding&)>& work) {
  const auto shared = std::make_shared<Holding>(peer.shared_from_this(), tenure, entry);
  Holding& holding = *shared;
  if (!holding.acquire(deadline)) return false;
  const SeenThrough seen_through = holding.see_through(deadline);
  const Result<> done = attempt([&] {
    Owner(holding).repair(deadline);
    work(holding);
    holding.fabric().complete();
  });
  done&& holding.chore ? holding.release(holding.hold().grant()) : holding.give_back(deadline);
  if (!done.is(Errc::timeout)) done.value();
  return bool(done);
}

}  // namespace fablock::detail
