#include "fabric/word/relay_trunk.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWaitForRelay = 100ms, kWaitForServer = 1s;
constexpr Duration kLookEvery = 1s, kLongestShunning = 16s;

}  // namespace

// Each trunk's task may look at the list until it has stopped.
RelayTrunk::~RelayTrunk() {
  for (Trunk& trunk : trunks_) trunk.stop();
}

Trunk* RelayTrunk::newest() {
  return trunks_.empty() || trunks_.back().has_ended() ? nullptr : &trunks_.back();
}

Trunk* RelayTrunk::dial(Time now) {
  trunks_.remove_if([](const Trunk& it) { return it.is_spent(); });
  next_dial_ = now + kLookEvery;
  const auto connect = [this](Signal& ready) {
    std::unique_ptr<Socket> socket = network_.connect_to_relay(name_, ready);
    if (!socket) fail(Errc::not_found, "this host has no relay");
    return socket;
  };
  const auto on_change = [this](const Trunk& trunk) {
    if (newest() == nullptr || newest() == &trunk) has_failed_ = !trunk.is_ready();
  };
  // While the lanes go by themselves, nobody waits for the answer.
  const Duration patience = has_failed_ ? kLookEvery : kWaitForRelay;
  const Result<> made = attempt([&] {
    trunks_.emplace_back(platform_, start_task_, Trunk::Setup{connect, secret_, patience, on_change});
  });
  if (!made) has_failed_ = true;
  tidy();
  return made ? newest() : nullptr;
}

void RelayTrunk::tidy() {
  for (Trunk& trunk : trunks_) {
    if (!trunk.has_lanes() && &trunk != &trunks_.back()) trunk.retire();
  }
}

void RelayTrunk::shun(Way& way, Time now) {
  way.untaken_since = kNever;
  if (now >= way.shunned_until) way.shunned_until = now + way.pauses.next(platform_, kLongestShunning);
}

bool RelayTrunk::is_shunned(Way& way, Time now) {
  if (way.untaken_since < now - kWaitForServer) shun(way, now);
  return now < way.shunned_until;
}

// A trunk is silent if the relay is paused, but also if the servers are. A new one shows which.
std::unique_ptr<Connection> RelayTrunk::connect(const std::string& address, Signal& ready,
                                                const ServerUsers* users) {
  if (has_failed_) return nullptr;
  const Time now = platform_.now();
  Way& way = ways_[address];
  if (is_shunned(way, now)) return nullptr;
  Trunk* trunk = newest();
  if (trunk == nullptr || (trunk->is_ready() && !trunk->answers(now))) trunk = dial(now);
  if (trunk == nullptr) return nullptr;

  way.untaken_since = std::min(way.untaken_since, now);
  const auto on_taken = [&way] { way = {}; };
  const auto on_gone = [this, &way, trunk, now](const Lane& lane) {
    const bool is_judged = lane.has_ended() || platform_.now() - now >= kWaitForServer;
    if (!lane.was_taken() && is_judged && trunk->is_ready()) shun(way, platform_.now());
    if (way.untaken_since == now) way.untaken_since = kNever;
    tidy();
  };
  return std::make_unique<Lane>(platform_, *trunk, ready,
                                Lane::Setup{address, true, users, on_taken, on_gone});
}

bool RelayTrunk::is_back(const std::string& address, Time now) {
  if (newest() == nullptr && now >= next_dial_) dial(now);
  const Trunk* const trunk = newest();
  if (trunk == nullptr || !trunk->answers(now)) return false;
  has_failed_ = false;
  return !is_shunned(ways_[address], now);
}

}  // namespace fablock::detail::word
