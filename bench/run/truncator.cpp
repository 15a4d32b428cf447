#include "run/truncator.hpp"

namespace fablock::bench {
namespace {

// Every peer looks, so one of them comes much sooner.
constexpr Duration kLookEvery = std::chrono::milliseconds(20);

}  // namespace

void run_truncator(Peer& peer) {
  Board& board = peer.board;
  while (board.status(peer.number).finished < board.settings.workers) {
    peer.host.sleep_until(peer.host.now() + kLookEvery);
    peer.meter.publish();
    if (board.status(peer.number).ready < board.settings.workers || !board.signals().truncations_wanted)
      continue;
    board.signals().truncations_wanted = false;
    for (std::uint32_t domain = 0; domain < board.settings.domains; ++domain) {
      std::atomic<bool>& wanted = board.column(domain).wants_truncation;
      if (!wanted) continue;
      board.signals().truncations_wanted = true;  // Others go on with the rest, should this one have to wait.
      if (peer.columns[domain] && wanted.exchange(false)) truncate_audited(peer, domain);
    }
  }
}

bool truncate_audited(Peer& peer, std::uint32_t domain) {
  const Settings& settings = peer.board.settings;
  Result<Guard> guard = peer.columns[domain]->domain().lock(std::chrono::milliseconds(settings.timeout_ms));
  const Result<Bounds> rows = guard ? bounds(*guard) : guard.error();
  if (!rows) return false;
  const Position audited = settings.checked() ? peer.board.column(domain).audited.load() : rows->tail;
  return audited > rows->head && truncate(*guard, audited);
}

}  // namespace fablock::bench
