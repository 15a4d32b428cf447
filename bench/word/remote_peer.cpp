#include "bench/word/remote_peer.hpp"

#include <cmath>
#include <map>
#include <random>
#include <sstream>

namespace fablock::bench {

RemotePeer::RemotePeer(const std::string& url) : table_(Table::open(link_to(url)).value()) {}

std::string RemotePeer::link_to(const std::string& url) {
  std::string linked;
  std::istringstream addresses(url.substr(url.rfind('/') + 1));
  for (std::string address; std::getline(addresses, address, ',');) {
    linked += (linked.empty() ? "tcp://" : ",") + links_.emplace_back(address).address();
  }
  return linked;
}

void RemotePeer::hold(std::uint32_t number) {
  const Domain domain = table_.find(std::to_string(number)).value();
  domain.lock()->mark_clean();
  guards_.push_back(domain.lock().value());
}

void RemotePeer::start_working(const Traffic& traffic) {
  while (traffic.rate_per_worker > 0 && workers_.size() < traffic.workers) {
    workers_.emplace_back([this, traffic](const std::stop_token& stop) { work(traffic, stop); });
  }
}

void RemotePeer::stop_working() {
  for (std::jthread& worker : workers_) worker.request_stop();
}

// Errors are expected here, since the peer may be cut off and revoked at any point.
void RemotePeer::work(const Traffic& traffic, const std::stop_token& stop) const {
  std::vector<double> weights(traffic.end - traffic.first);
  for (std::size_t i = 0; i < weights.size(); ++i) weights[i] = std::pow(i + 1, -traffic.zipf);
  std::discrete_distribution<std::uint32_t> popularity(weights.begin(), weights.end());
  std::exponential_distribution<> gap(traffic.rate_per_worker);
  std::mt19937 random(std::random_device{}());
  std::map<std::uint32_t, Domain> domains;
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(std::chrono::duration<double>(gap(random)));
    const std::uint32_t number = traffic.first + popularity(random);
    if (!domains.contains(number)) {
      const Result<Domain> found = table_.find(std::to_string(number));
      if (!found) continue;
      domains.emplace(number, *found);
    }
    std::ignore = domains.at(number).lock(std::chrono::seconds(1));
  }
}

void RemotePeer::set_round_trip(detail::Duration round_trip) {
  for (test::Proxy& link : links_) link.set_round_trip(round_trip);
}

void RemotePeer::cut_off() {
  for (test::Proxy& link : links_) link.cut(test::Proxy::kBoth);
}

void RemotePeer::heal() {
  for (test::Proxy& link : links_) link.heal();
}

}  // namespace fablock::bench
