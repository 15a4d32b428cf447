#include "daemon/peer_steward.hpp"

#include "lock/office/watch.hpp"
#include "steward/steward.hpp"
#include "table/open_domain.hpp"

namespace fablock::detail {

void serve_as_peer(const Table& table, const OfficeMap& map, const std::stop_token& stop) {
  Peer& peer = Access::peer(table);
  Platform& platform = peer.platform();
  const std::shared_ptr<Tenure> tenure = peer.tenure(kNever);
  for (; !stop.stop_requested(); platform.sleep_until(platform.now() + OfficeWatch::kInterval)) {
    const std::unique_ptr<Term> term =
        Term::try_take(tenure->locks.candidate(), map, {.rank = Rank::standalone});
    if (!term) continue;
    Steward steward(*term);
    steward.run(stop);
    steward.resign();
  }
}

}  // namespace fablock::detail
