#include "fabric/word/dialler.hpp"

namespace fablock::detail::word {

Dialler::Dialler(Platform& platform, Network& network, const Secret& secret, const ServerUsers& users,
                 const std::string& first_address)
    : platform_(platform),
      network_(network),
      secret_(secret),
      users_(secret ? nullptr : &users),
      urgent_(platform, network, secret, machines_, std::bind_front(&Platform::start_urgent_task, &platform)),
      ordinary_(platform, network, secret, machines_, std::bind_front(&Platform::start_task, &platform)),
      relay_(platform, network, secret, split_address(first_address),
             std::bind_front(&Platform::start_task, &platform)) {}

Trunks* Dialler::trunks_of(Route route) {
  if (!secret_ || route == Route::alone) return nullptr;
  return route == Route::urgent ? &urgent_ : &ordinary_;
}

std::unique_ptr<Connection> Dialler::connect(const Endpoint& endpoint, Route route, Signal& ready) {
  const auto& [address, choice] = endpoint;
  if (Network* const own = network_.private_way(address))
    return std::make_unique<SocketConnection>(*own, address, choice, Secret{}, ready, users_);
  if (route == Route::relayed) {
    if (std::unique_ptr<Connection> lane = relay_.connect(address, ready, users_)) return lane;
  }
  Trunks* const trunks = trunks_of(route);
  if (trunks == nullptr || !machines_.takes_trunks(address, platform_.now()))
    return std::make_unique<SocketConnection>(network_, address, choice, secret_, ready, users_);
  const Trunks::Found found = trunks->find(address, choice);
  return std::make_unique<Lane>(platform_, found.trunk, ready,
                                Lane::Setup{.address = found.by_another_address ? address : "",
                                            .on_gone = [trunks](const Lane&) { trunks->tidy(); }});
}

void Dialler::prepare_for_failover(std::uint32_t stripe, std::vector<std::string> mirrors, Route route) {
  if (Trunks* const trunks = trunks_of(route); trunks != nullptr && !mirrors.empty())
    trunks->keep_open(stripe, std::move(mirrors));
}

}  // namespace fablock::detail::word
